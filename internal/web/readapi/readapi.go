// Package readapi serves the read routes that members and gateways share. They
// depend on no node, only on interfaces that supply verified data.
package readapi

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// documentLifetime bounds how long a certificate document can lack a configuration update, or outlive its rounds.
const documentLifetime = 5 * time.Second

// Source supplies verified data. Its methods are those of reader.Reader.
type Source interface {
	FetchRange(ctx context.Context, reference round.Reference, offset, length int64, output io.Writer) error
	FetchAll(ctx context.Context, references []round.Reference, write func(index int, data []byte) error) error
	ReadCheckedBundle(context.Context, round.Reference) (*certificate.Bundle, error)
}

// Catalog lists namespaces from any cursor. Its methods are those of listing.Catalog.
type Catalog interface {
	ReadPage(context.Context, listing.Query) (listing.Page, error)
	FollowPage(context.Context, listing.Query) (listing.Page, error)
	ReadCheckpoint(context.Context) (*checkpoint.Checkpoint, error)
	GetCheckpoint() *checkpoint.Checkpoint
}

// Limits bound the memory of the routes.
type Limits struct {
	// MaxReadCount bounds the concurrent reads of data, and MaxQueryCount the concurrent requests of each other route.
	MaxReadCount, MaxQueryCount int
	MaxSubscriberCount          int
	// DocumentCacheBytes bounds the kept certificate documents.
	DocumentCacheBytes int
}

// Handlers serves the read routes.
type Handlers struct {
	source    Source
	catalog   Catalog
	limits    Limits
	documents sharedcache.Cache[round.Reference, []byte]
}

// NewHandlers returns the handlers of one server.
func NewHandlers(source Source, catalog Catalog, limits Limits) *Handlers {
	h := &Handlers{source: source, catalog: catalog, limits: limits}
	h.documents.MaxBytes, h.documents.Lifetime = limits.DocumentCacheBytes, documentLifetime
	h.documents.CountBytes = func(document []byte) int { return len(document) }
	return h
}

// ListRoutes returns the routes. Each call has its own counters for Limits.
func (h *Handlers) ListRoutes() []httpserver.Route {
	limitQueries := func(handle httpserver.Handler) httpserver.Handler {
		return httpserver.LimitReads(handle, h.limits.MaxQueryCount)
	}
	return []httpserver.Route{
		{Method: http.MethodGet, Path: "/v1/data/{reference}", Handle: httpserver.LimitReads(h.getData, h.limits.MaxReadCount)},
		{Method: http.MethodGet, Path: "/v1/data/{reference}/certificates", Handle: limitQueries(h.getCertificates)},
		{Method: http.MethodGet, Path: "/v1/rounds/latest", Handle: limitQueries(h.getLatestRound)},
		{Method: http.MethodGet, Path: "/v1/namespaces/{name}/entries", Handle: limitQueries(h.getEntries)},
		{Method: http.MethodGet, Path: "/v1/namespaces/{name}/events", Handle: httpserver.LimitStreams(h.streamEntries, h.limits.MaxSubscriberCount)},
	}
}

// LatestRound is the reply of GET /v1/rounds/latest: the last round that a committed checkpoint counts.
type LatestRound struct {
	// Round is 0 for an empty chain.
	Round      round.Number `json:"round"`
	HeaderHash round.Hash   `json:"header_hash"`
	// OldestRound is the first round that has not expired.
	OldestRound round.Number `json:"oldest_round"`
	// Cursor follows Round in every namespace.
	Cursor string `json:"cursor"`
}

func (h *Handlers) getLatestRound(writer http.ResponseWriter, request *http.Request) error {
	committed, err := h.catalog.ReadCheckpoint(request.Context())
	if err != nil {
		return err
	}
	writer.Header().Set("Cache-Control", "no-store")
	return httpserver.WriteJSON(writer, LatestRound{
		Round: committed.Round.Number, HeaderHash: committed.Round.Hash, OldestRound: committed.GetFloor(),
		Cursor: listing.GetCursorAfter(committed.Round, committed.Term).Format(""),
	})
}

func (h *Handlers) getCertificates(writer http.ResponseWriter, request *http.Request) error {
	reference, err := round.ParseReference(request.PathValue("reference"))
	if err != nil {
		return err
	}
	document, err := h.documents.Get(request.Context(), reference, func(ctx context.Context) ([]byte, error) {
		bundle, err := h.source.ReadCheckedBundle(ctx, reference)
		if err != nil {
			return nil, err
		}
		return json.Marshal(bundle)
	})
	if err != nil {
		return err
	}
	return httpserver.WriteBody(writer, httpserver.ContentTypeJSON, document)
}
