package gateway

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const metricPrefix = "colonnade_gateway_"

// metrics has no label whose values a caller chooses.
type metrics struct {
	registry       *prometheus.Registry
	responses      *prometheus.CounterVec
	durations      *prometheus.HistogramVec
	activeRequests *prometheus.GaugeVec
}

func (g *gateway) newMetrics() *metrics {
	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(m.registry)
	m.responses = factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "responses_total", Help: "Responses by route and HTTP status. The status of an aborted response is 0.",
	}, []string{"route", "status"})
	m.durations = factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: metricPrefix + "response_seconds", Help: "Time from a request to the end of its response.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 9),
	}, []string{"route"})
	m.activeRequests = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: metricPrefix + "active_requests", Help: "Requests in progress, including subscriptions.",
	}, []string{"route"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "ready", Help: "1 while /readyz replies 200."}, func() float64 {
		if g.isReady() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + "latest_round", Help: "The last round of the newest known checkpoint."}, func() float64 {
		if committed := g.catalog.GetCheckpoint(); committed != nil {
			return float64(committed.Round.Number)
		}
		return 0
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + "network_received_bytes_total", Help: "Bytes received from members."},
		func() (byteCount float64) {
			for _, traffic := range g.reader.GetTransportStatus().Traffic {
				byteCount += float64(traffic.ReceivedBytes)
			}
			return byteCount
		})
	return m
}

func (m *metrics) countActiveRequests(routes []httpserver.Route) []httpserver.Route {
	for index, route := range routes {
		gauge := m.activeRequests.WithLabelValues(route.Path)
		routes[index].Handle = func(writer http.ResponseWriter, request *http.Request) error {
			gauge.Inc()
			defer gauge.Dec()
			return route.Handle(writer, request)
		}
	}
	return routes
}

func (m *metrics) recordResponse(path string, statusCode int, duration time.Duration) {
	m.responses.WithLabelValues(path, strconv.Itoa(statusCode)).Inc()
	m.durations.WithLabelValues(path).Observe(duration.Seconds())
}
