// Package httpserver is what the HTTP servers of nodes and gateways share: routing, the
// check of Host, error responses, and the limits that keep one client from occupying a server.
package httpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxHeaderBytes  = 16 << 10
	shutdownTimeout = 2 * time.Second
	// maxEchoedBytes bounds a response header that depends on the request. nginx takes headers of over 4 KiB for a failure of the server.
	maxEchoedBytes = 512
)

// These elements of Server.AllowedHosts match several names.
const (
	AnyHost = "*"
	// AnySingleLabelHost matches the names without a dot, such as that of a proxy's upstream group. No web page has one as its public domain.
	AnySingleLabelHost = "(single label)"
)

// Handler either writes the whole response or returns an error, which the server turns into one.
type Handler func(http.ResponseWriter, *http.Request) error

// Route is one operation.
type Route struct {
	Method, Path string
	Handle       Handler
	// HasBodilessErrors moves an error into the headers Colonnade-Error and Colonnade-Error-Message.
	HasBodilessErrors bool
}

// Server serves routes on a listener.
type Server struct {
	Logger *slog.Logger
	Routes []Route
	// Authorize, if not nil, guards every method other than GET.
	Authorize Handler
	// AllowedHosts are accepted in Host, beside IP addresses and localhost. AllowedHostsSetting names their source in errors.
	AllowedHosts        []string
	AllowedHostsSetting string
	// ErrorMappings describe the errors of Routes that are neither an *Error nor a reader's.
	ErrorMappings []ErrorMapping
	// AllowedOrigins are those of the web pages that may call the server.
	AllowedOrigins []string
	// MaxConnectionCount defaults to the constant of that name.
	MaxConnectionCount int
	// OnResponse, if not nil, receives the Path of each request that had a route. statusCode is 0 if the response was aborted.
	OnResponse func(path string, statusCode int, duration time.Duration)
}

// Serve answers requests until ctx ends, which also cancels those in progress.
func (s Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:        allowOrigins(s.newHandler(), s.AllowedOrigins),
		BaseContext:    func(net.Listener) context.Context { return ctx },
		ErrorLog:       slog.NewLogLogger(s.Logger.Handler(), slog.LevelError), // It gets handlers' panics and failed accepts.
		MaxHeaderBytes: maxHeaderBytes,
	}
	limits := defaultConnectionLimits
	limits.maxCount = cmp.Or(s.MaxConnectionCount, limits.maxCount)
	listener = limits.applyLimits(server, listener)
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return errors.Join(fmt.Errorf("serve HTTP API: %w", err), server.Close())
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		return server.Close()
	}
	return nil
}

func (s Server) newHandler() http.Handler {
	// Patterns without a method have their own mux, because they could conflict with the wildcards of other routes.
	mux, refusals := http.NewServeMux(), http.NewServeMux()
	mux.Handle("/", refusals)
	methodsByPath := map[string][]string{}
	for _, route := range s.Routes {
		mux.Handle(route.Method+" "+route.Path, s.guardRoute(route))
		methodsByPath[route.Path] = append(methodsByPath[route.Path], route.Method)
	}
	for pattern, methods := range methodsByPath {
		refusals.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Allow", strings.Join(methods, ", "))
			writeError(writer, NewError(http.StatusMethodNotAllowed, "method_not_allowed", "method is %.20q, expected one of %v", request.Method, methods))
		})
	}
	refusals.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writeError(writer, NewError(http.StatusNotFound, "not_found", "no route for path %.200q", request.URL.Path))
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { mux.ServeHTTP(writer, cleanPath(request)) })
}

// cleanPath returns request without the empty and relative elements of its path, which a base URL with a final slash
// causes. The mux would redirect instead, with a header that can exceed maxEchoedBytes.
func cleanPath(request *http.Request) *http.Request {
	escaped := request.URL.EscapedPath()
	cleaned := path.Clean("/" + escaped)
	if strings.HasSuffix(escaped, "/") && cleaned != "/" {
		cleaned += "/"
	}
	if cleaned == escaped {
		return request
	}
	request = request.WithContext(request.Context())
	request.URL = new(*request.URL)
	request.URL.RawPath = cleaned
	request.URL.Path, _ = url.PathUnescape(cleaned) // Its elements are those of a valid path.
	return request
}

func (s Server) guardRoute(route Route) http.HandlerFunc {
	return func(rawWriter http.ResponseWriter, request *http.Request) {
		writer := &responseWriter{ResponseWriter: rawWriter, statusCode: http.StatusOK}
		if startedAt := time.Now(); s.OnResponse != nil {
			defer func() { s.OnResponse(route.Path, writer.statusCode, time.Since(startedAt)) }()
		}
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		err := s.checkHost(request.Host)
		if err == nil && route.Method != http.MethodGet && s.Authorize != nil {
			err = s.Authorize(writer, request)
		}
		if err == nil {
			err = checkQuery(request.URL.RawQuery)
		}
		if err == nil {
			err = route.Handle(writer, request)
		}
		switch {
		case err == nil:
		case writer.hasBody:
			// Breaking the connection keeps a truncated body from looking complete.
			s.Logger.Debug("response aborted", "path", request.URL.Path, "error", err)
			writer.statusCode = 0
			// A proxy takes a connection that closes before the header for a failure of the whole server.
			_ = http.NewResponseController(rawWriter).Flush()
			panic(http.ErrAbortHandler)
		case route.HasBodilessErrors:
			writeBodilessError(writer, ConvertError(err, s.ErrorMappings...))
		default:
			writeError(writer, ConvertError(err, s.ErrorMappings...))
		}
	}
}

// checkHost refuses host names that the operator did not list. Otherwise a web
// page could reach a loopback API by DNS rebinding.
func (s Server) checkHost(host string) error {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	isHost := func(name string) bool {
		return name == AnyHost || name == AnySingleLabelHost && !strings.Contains(host, ".") ||
			strings.EqualFold(strings.TrimSuffix(name, "."), strings.TrimSuffix(host, "."))
	}
	address, _ := netip.ParseAddr(strings.Trim(host, "[]"))
	if address.IsValid() || isHost("localhost") || slices.ContainsFunc(s.AllowedHosts, isHost) {
		return nil
	}
	return NewError(http.StatusForbidden, "forbidden_host", "Host %.200q is not an IP address, localhost or in %s", host, s.AllowedHostsSetting)
}

// checkQuery refuses the malformed parameters that url.URL.Query would discard.
func checkQuery(query string) error {
	if _, err := url.ParseQuery(query); err != nil {
		return NewBadRequest("query %.200q is malformed: %v", query, err)
	}
	return nil
}

// LimitBody returns the request's body, which fails after maxBytes.
func LimitBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) io.Reader {
	return http.MaxBytesReader(writer, request.Body, maxBytes)
}

// ParseInteger parses text, the value of the parameter name, or returns a response with status 400.
func ParseInteger(name, text string, lowest, highest uint64) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil || value < lowest || value > highest {
		return 0, NewBadRequest("%s is %.40q, expected an integer from %d to %d", name, text, lowest, highest)
	}
	return value, nil
}

// GetBearerToken returns the token in the request's Authorization header, or "".
func GetBearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}
