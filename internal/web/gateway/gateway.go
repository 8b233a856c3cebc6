// Package gateway serves applications and rollups over HTTP without being a member. It reads as a
// client, and passes submissions to the active publisher with their callers' tokens. It keeps
// only caches, so any replica can answer any request.
package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/read/archive"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/openapi"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

const (
	// DefaultCacheBytes is the default of Options.CacheBytes.
	DefaultCacheBytes = 64 << 20
	// DefaultFailoverTimeout is the default of Options.FailoverTimeout. It is below a proxy's default timeout of 60 s.
	DefaultFailoverTimeout = 45 * time.Second

	// Of the cache, decoded indexes get 1/indexShareDivisor, certificate documents 1/documentShareDivisor, and an archive 1/archiveShareDivisor.
	indexShareDivisor, documentShareDivisor, archiveShareDivisor = 4, 16, 3

	maxReadCount, maxQueryCount, maxSubscriberCount, maxSubmissionCount = 1024, 256, 2048, 1024
	// maxConnectionCount exceeds the requests that all routes admit, so that probes and refusals get a connection.
	maxConnectionCount = 10_240

	// The gateway polls the checkpoint every idlePollPeriod, and is ready for readinessTimeout after a success.
	idlePollPeriod, readinessTimeout = 2 * time.Second, 20 * time.Second
)

// Options configure a gateway. Only Network and Logger are required.
type Options struct {
	Network *network.File
	Logger  *slog.Logger
	// Timeout is reader.Options.Timeout.
	Timeout time.Duration
	// CacheBytes bounds all caches together. Zero means DefaultCacheBytes.
	CacheBytes int
	// ArchiveLocation, if not empty, supplies the data that has expired or is unavailable.
	ArchiveLocation string
	// PublisherURLs are the APIs of all publishers. Without any, the gateway only reads.
	PublisherURLs []string
	// FailoverTimeout is how long a submission waits for an active publisher. Zero means DefaultFailoverTimeout.
	FailoverTimeout time.Duration
	// AllowedHosts and AllowedOrigins are those of httpserver.Server.
	AllowedHosts, AllowedOrigins []string
	// AllowsReducedDurability acknowledges alt-DA inputs that depend on the full-custody nodes.
	AllowsReducedDurability bool
}

type gateway struct {
	options   Options
	reader    *reader.Reader
	fallback  *archive.Fallback
	catalog   *listing.Catalog
	forwarder *forwarder
	// polledAt is when the network last answered a poll, or nil.
	polledAt atomic.Pointer[time.Time]
	// isPollFailing is set if the last poll has failed.
	isPollFailing atomic.Bool
}

// Serve runs a gateway on listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	cacheBytes := cmp.Or(options.CacheBytes, DefaultCacheBytes)
	indexBytes, documentBytes, archiveBytes := cacheBytes/indexShareDivisor, cacheBytes/documentShareDivisor, 0
	if options.ArchiveLocation != "" {
		archiveBytes = cacheBytes / archiveShareDivisor
	}
	source, err := reader.Open(reader.Options{Network: options.Network, Timeout: options.Timeout, CacheBytes: cacheBytes - indexBytes - documentBytes - archiveBytes})
	if err != nil {
		return err
	}
	defer source.Close()
	fallback, err := archive.NewFallback(source, options.ArchiveLocation, archiveBytes)
	if err != nil {
		return err
	}
	defer fallback.Close()
	g := &gateway{options: options, reader: source, fallback: fallback, catalog: listing.NewCatalog(listing.ReaderSource{Reader: source}, indexBytes), forwarder: newForwarder(options)}
	defer g.forwarder.client.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	defer poller.Wait()
	defer cancel()
	poller.Go(func() { g.pollNetwork(ctx) })

	metrics := g.newMetrics()
	options.Logger.Info("listening", "url", "http://"+listener.Addr().String(), "publisher_count", len(options.PublisherURLs))
	return httpserver.Server{
		Logger: options.Logger, Routes: metrics.countActiveRequests(g.listRoutes(documentBytes, metrics)), OnResponse: metrics.recordResponse,
		AllowedHosts: append([]string{httpserver.AnySingleLabelHost}, options.AllowedHosts...), AllowedHostsSetting: "--allowed-hosts",
		AllowedOrigins: options.AllowedOrigins, MaxConnectionCount: maxConnectionCount,
	}.Serve(ctx, listener)
}

func (g *gateway) listRoutes(documentCacheBytes int, metrics *metrics) []httpserver.Route {
	catalog := archive.Catalog{Catalog: g.catalog, Fallback: g.fallback, IsNetworkFailing: g.isPollFailing.Load}
	reads := readapi.NewHandlers(g.fallback, catalog, readapi.Limits{
		MaxReadCount: maxReadCount, MaxQueryCount: maxQueryCount, MaxSubscriberCount: maxSubscriberCount, DocumentCacheBytes: documentCacheBytes,
	})
	inputs := &altda.Server{PublishInput: g.publishInput, WriteInput: reads.WriteData, MaxReadCount: maxReadCount, Logger: g.options.Logger}
	return slices.Concat(reads.ListRoutes(), inputs.ListRoutes(), []httpserver.Route{
		{Method: http.MethodPost, Path: dataPath, Handle: g.forwarder.postSubmission},
		{Method: http.MethodPost, Path: batchesPath, Handle: g.forwarder.postSubmission},
		{Method: http.MethodGet, Path: "/v1/publisher", Handle: httpserver.LimitReads(g.forwarder.getPublisher, maxQueryCount)},
		{Method: http.MethodGet, Path: "/v1/openapi.json", Handle: openapi.GetDescription},
		{Method: http.MethodGet, Path: "/metrics", Handle: httpserver.NewMetricsHandler(metrics.registry)},
		{Method: http.MethodGet, Path: "/healthz", Handle: httpserver.GetHealth},
		{Method: http.MethodGet, Path: "/readyz", Handle: g.getReadiness},
	})
}

// pollNetwork keeps the connections, the configuration and the retention floor current while no request does.
func (g *gateway) pollNetwork(ctx context.Context) {
	for {
		_, err := g.catalog.PollCheckpoint(ctx)
		switch wasFailing := g.isPollFailing.Swap(err != nil); {
		case ctx.Err() != nil:
		case err == nil:
			if g.polledAt.Store(new(time.Now())); wasFailing {
				g.options.Logger.Info("the network answers again")
			}
		case !wasFailing:
			g.options.Logger.Warn("cannot read the network's checkpoint", "error", err)
		}
		if err == nil && !sleep.For(ctx, idlePollPeriod) || ctx.Err() != nil {
			return
		}
	}
}

func (g *gateway) isReady() bool {
	polledAt := g.polledAt.Load()
	return polledAt != nil && time.Since(*polledAt) < readinessTimeout
}

// getReadiness ignores the publishers: their failure would take every replica out of service, although reads work.
func (g *gateway) getReadiness(writer http.ResponseWriter, _ *http.Request) error {
	if !g.isReady() {
		return httpserver.NewError(http.StatusServiceUnavailable, "not_ready", "no member has supplied a committed checkpoint in the last %s", readinessTimeout)
	}
	return httpserver.WriteJSON(writer, httpserver.Probe{Status: "ready"})
}
