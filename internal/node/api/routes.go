package api

import (
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/openapi"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

// listRoutes returns every route. A test holds openapi.json to this list.
func (s *Server) listRoutes() []httpserver.Route {
	return append(s.reads.ListRoutes(), []httpserver.Route{
		{Method: http.MethodGet, Path: "/v1/node", Handle: s.getNode},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}", Handle: s.getRound},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}/trace", Handle: s.getTrace},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}/header", Handle: s.getHeader},
		{Method: http.MethodGet, Path: "/v1/rounds/{number}/certificate", Handle: httpserver.LimitReads(s.getCertificate, maxNetworkReadCount)},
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
		{Method: http.MethodGet, Path: "/v1/coverage", Handle: s.getCoverage},
		{Method: http.MethodGet, Path: profilePath, Handle: s.getProfile},
		{Method: http.MethodGet, Path: "/v1/openapi.json", Handle: openapi.GetDescription},
		{Method: http.MethodGet, Path: "/metrics", Handle: s.getMetrics},
		{Method: http.MethodGet, Path: "/healthz", Handle: s.getHealth},
		{Method: http.MethodGet, Path: "/readyz", Handle: s.getReadiness},
		{Method: http.MethodGet, Path: "/{$}", Handle: getDashboard},
	}...)
}

const (
	// maxNetworkReadCount bounds, for each route, the requests that wait for peers.
	maxNetworkReadCount = 256
	// maxQueryCount replaces it for lists and for a reference's certificates, which need more memory.
	maxQueryCount = 32
	// indexCacheBytes fits a member's memory.
	indexCacheBytes = 4 << 20
)

func newReadHandlers(source *reader.Reader) *readapi.Handlers {
	catalog := listing.NewCatalog(listing.ReaderSource{Reader: source}, indexCacheBytes)
	catalog.LimitReadAhead()
	return readapi.NewHandlers(source, catalog, readapi.Limits{MaxReadCount: maxNetworkReadCount, MaxQueryCount: maxQueryCount, MaxSubscriberCount: maxEventStreamCount})
}
