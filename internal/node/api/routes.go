package api

import (
	_ "embed"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

//go:embed openapi.json
var openAPIDescription []byte

// route is one operation.
type route struct {
	method, path string
	handle       routeHandler
}

// listRoutes returns every route. A test holds openapi.json to this list.
func (s *Server) listRoutes() []route {
	return []route{
		{http.MethodGet, "/v1/node", s.getNode},
		{http.MethodGet, "/v1/rounds/{number}", s.getRound},
		{http.MethodGet, "/v1/rounds/{number}/trace", s.getTrace},
		{http.MethodGet, "/v1/rounds/{number}/header", s.getHeader},
		{http.MethodGet, "/v1/rounds/{number}/certificate", limitNetworkReads(s.getCertificate)},
		{http.MethodGet, "/v1/rounds/{number}/columns/{index}", s.getColumn},
		{http.MethodGet, "/v1/events", limitEventStreams(s.streamEvents)},
		{http.MethodPut, "/v1/custody", s.putCustody},
		{http.MethodPost, "/v1/data", s.postData},
		{http.MethodGet, "/v1/publisher", s.getPublisher},
		{http.MethodPost, launchPath, s.postLaunch},
		{http.MethodGet, TokensPath, s.getTokens},
		{http.MethodPost, TokensPath, s.postToken},
		{http.MethodDelete, TokensPath + "/{name}", s.deleteToken},
		{http.MethodPost, TokenImportPath, s.postTokenImport},
		{http.MethodGet, "/v1/data/{reference}", limitNetworkReads(s.getData)},
		{http.MethodGet, "/v1/coverage", s.getCoverage},
		{http.MethodGet, profilePath, s.getProfile},
		{http.MethodGet, "/v1/openapi.json", getOpenAPIDescription},
		{http.MethodGet, "/metrics", s.getMetrics},
		{http.MethodGet, "/healthz", s.getHealth},
		{http.MethodGet, "/readyz", s.getReadiness},
		{http.MethodGet, "/{$}", getDashboard},
	}
}

// newHandler serves routes. authorize guards every method other than GET.
func (s frontend) newHandler(routes []route, authorize func(http.ResponseWriter, *http.Request) error) http.Handler {
	mux := http.NewServeMux()
	methodsByPath := map[string][]string{}
	for _, route := range routes {
		mux.Handle(route.method+" "+route.path, s.guardRoute(route, authorize))
		methodsByPath[route.path] = append(methodsByPath[route.path], route.method)
	}
	for path, methods := range methodsByPath {
		mux.HandleFunc(path, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Allow", strings.Join(methods, ", "))
			s.writeFailure(writer, request, newError(http.StatusMethodNotAllowed, "method_not_allowed", "method is %.20q, expected one of %v", request.Method, methods))
		})
	}
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		s.writeFailure(writer, request, newError(http.StatusNotFound, "not_found", "no route for path %.200q", request.URL.Path))
	})
	return mux
}

func (s frontend) guardRoute(route route, authorize func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(rawWriter http.ResponseWriter, request *http.Request) {
		writer := &responseWriter{ResponseWriter: rawWriter}
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		err := checkHost(request.Host, s.allowedHosts)
		if err == nil && route.method != http.MethodGet {
			err = authorize(writer, request)
		}
		if err == nil {
			err = checkQuery(request.URL.RawQuery)
		}
		if err == nil {
			err = route.handle(writer, request)
		}
		switch {
		case err == nil:
		case writer.hasBody:
			// Breaking the connection keeps a truncated body from looking complete.
			s.logger.Debug("response aborted", "path", request.URL.Path, "error", err)
			panic(http.ErrAbortHandler)
		default:
			s.writeFailure(writer, request, err)
		}
	}
}

// checkHost refuses host names that the operator did not list. Otherwise a web
// page could reach a loopback API by DNS rebinding.
func checkHost(host string, allowedHosts []string) error {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	isHost := func(name string) bool {
		return strings.EqualFold(strings.TrimSuffix(name, "."), strings.TrimSuffix(host, "."))
	}
	address, _ := netip.ParseAddr(strings.Trim(host, "[]"))
	if address.IsValid() || isHost("localhost") || slices.ContainsFunc(allowedHosts, isHost) {
		return nil
	}
	return newError(http.StatusForbidden, "forbidden_host", "Host %.200q is not an IP address, localhost or in api_allowed_hosts", host)
}

func getOpenAPIDescription(writer http.ResponseWriter, _ *http.Request) error {
	return writeBody(writer, contentTypeJSON, openAPIDescription)
}

// checkQuery refuses the malformed parameters that url.URL.Query would discard.
func checkQuery(query string) error {
	if _, err := url.ParseQuery(query); err != nil {
		return newBadRequest("query %.200q is malformed: %v", query, err)
	}
	return nil
}
