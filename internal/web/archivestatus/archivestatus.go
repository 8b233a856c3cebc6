// Package archivestatus serves the probes and metrics of an archiver.
package archivestatus

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cobalt-relay/colonnade/internal/read/archive"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const metricPrefix = "colonnade_archive_"

// Serve answers requests until ctx ends. Its replies are no secret, so it accepts every Host.
func Serve(ctx context.Context, listener net.Listener, logger *slog.Logger, getStatus func() archive.Status) error {
	getReadiness := func(writer http.ResponseWriter, _ *http.Request) error {
		if status := getStatus(); status.CompleteAt.IsZero() {
			return httpserver.NewError(http.StatusServiceUnavailable, "not_ready", "the age of the oldest round that the archive lacks is unknown")
		} else if status.IsLagging() {
			return httpserver.NewError(http.StatusServiceUnavailable, "not_ready", "the archive is complete up to round %d and %s behind, and rounds expire after %s",
				status.ArchivedRound, status.GetLag().Round(time.Second), status.Retention)
		}
		return httpserver.WriteJSON(writer, httpserver.Probe{Status: "ready"})
	}
	return httpserver.Server{Logger: logger, AllowedHosts: []string{httpserver.AnyHost}, Routes: []httpserver.Route{
		{Method: http.MethodGet, Path: "/metrics", Handle: httpserver.NewMetricsHandler(newRegistry(getStatus))},
		{Method: http.MethodGet, Path: "/healthz", Handle: httpserver.GetHealth},
		{Method: http.MethodGet, Path: "/readyz", Handle: getReadiness},
	}}.Serve(ctx, listener)
}

func newRegistry(getStatus func() archive.Status) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, getValue)
	}
	addCounter := func(name, help string, getValue func() int64) {
		promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("lag_seconds", "Upper bound on the age of the oldest round that is not stored, or the retention window if that is unknown.", func() float64 { return getStatus().GetLag().Seconds() })
	addGauge("retention_seconds", "The lag beyond which rounds may expire.", func() float64 { return getStatus().Retention.Seconds() })
	addGauge("archived_round", "The last stored round before the first that is missing.", func() float64 { return float64(getStatus().ArchivedRound) })
	addGauge("committed_round", "The last round of the newest known checkpoint.", func() float64 { return float64(getStatus().CommittedRound) })
	addCounter("segments_total", "Stored segments.", func() int64 { return getStatus().SegmentCount })
	addCounter("entries_total", "Stored entries.", func() int64 { return getStatus().EntryCount })
	addCounter("bytes_total", "Bytes of the stored segments.", func() int64 { return getStatus().ByteCount })
	addCounter("failures_total", "Failed attempts, which are repeated.", func() int64 { return getStatus().FailureCount })
	addCounter("missing_certificates_total", "Rounds whose certificates the network had lost.", func() int64 { return getStatus().MissingCertificateCount })
	return registry
}
