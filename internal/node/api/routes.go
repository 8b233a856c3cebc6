package api

import (
	_ "embed"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/openapi"
)

// listRoutes returns every route. A test holds openapi.json to this list.
func (s *Server) listRoutes() []httpserver.Route {
	return []httpserver.Route{
		{Method: http.MethodGet, Path: "/v1/node", Handle: s.getNode},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}", Handle: s.getRound},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}/trace", Handle: s.getTrace},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}/header", Handle: s.getHeader},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}/certificate", Handle: limitNetworkReads(s.getCertificate)},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}/columns/{index}", Handle: s.getColumn},
		{Method: http.MethodGet, Path: "/v1/events", Handle: httpserver.LimitStreams(s.streamEvents, maxEventStreamCount)},
		{Method: http.MethodPut, Path: "/v1/custody", Handle: s.putCustody},
		{Method: http.MethodPost, Path: "/v1/data", Handle: s.postData},
		{Method: http.MethodPost, Path: "/v1/batches", Handle: s.postBatch},
		{Method: http.MethodGet, Path: "/v1/publisher", Handle: s.getPublisher},
		{Method: http.MethodPost, Path: launchPath, Handle: s.postLaunch},
		{Method: http.MethodGet, Path: TokensPath, Handle: s.getTokens},
		{Method: http.MethodPost, Path: TokensPath, Handle: s.postToken},
		{Method: http.MethodDelete, Path: TokensPath + "/{name}", Handle: s.deleteToken},
		{Method: http.MethodPost, Path: TokenImportPath, Handle: s.postTokenImport},
		{Method: http.MethodGet, Path: "/v1/data/{reference}", Handle: limitNetworkReads(s.reads.GetData)},
		{Method: http.MethodGet, Path: "/v1/coverage", Handle: s.getCoverage},
		{Method: http.MethodGet, Path: profilePath, Handle: s.getProfile},
		{Method: http.MethodGet, Path: "/v1/openapi.json", Handle: openapi.GetDescription},
		{Method: http.MethodGet, Path: "/metrics", Handle: s.getMetrics},
		{Method: http.MethodGet, Path: "/healthz", Handle: s.getHealth},
		{Method: http.MethodGet, Path: "/readyz", Handle: s.getReadiness},
		{Method: http.MethodGet, Path: "/{$}", Handle: getDashboard},
	}
}

// maxNetworkReadCount bounds, for each route, the requests that wait for peers.
const maxNetworkReadCount = 256

func limitNetworkReads(handle httpserver.Handler) httpserver.Handler {
	return httpserver.LimitReads(handle, maxNetworkReadCount)
}
