package httpserver

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// Probe is the reply of /healthz and /readyz.
type Probe struct {
	Status string `json:"status"`
}

// GetHealth serves /healthz for a process that is alive whenever it answers.
func GetHealth(writer http.ResponseWriter, _ *http.Request) error {
	return WriteJSON(writer, Probe{Status: "ok"})
}

// NewMetricsHandler serves /metrics.
func NewMetricsHandler(registry *prometheus.Registry) Handler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
		return nil
	}
}
