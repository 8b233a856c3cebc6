package api

import (
	"encoding/json"
	"io"
	"net/http"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const maxJSONBodyBytes = 4096

func (s *Server) getNode(writer http.ResponseWriter, request *http.Request) error {
	if err := s.node.WaitForCustody(request.Context()); err != nil {
		return err
	}
	status, err := s.node.GetStatus(request.Context())
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, status)
}

func (s *Server) getCoverage(writer http.ResponseWriter, request *http.Request) error {
	report, err := s.node.GetCoverage(request.Context())
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, report)
}

// readJSON decodes the request's body, whose expected form is given for the error.
func readJSON(writer http.ResponseWriter, request *http.Request, form string, body any) error {
	text, err := io.ReadAll(httpserver.LimitBody(writer, request, maxJSONBodyBytes))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, body); err != nil {
		return httpserver.NewBadRequest("body is not %s: %v", form, err)
	}
	return nil
}

func (s *Server) putCustody(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		GroupCount int `json:"group_count"`
	}
	if err := readJSON(writer, request, `{"group_count": N}`, &body); err != nil {
		return err
	}
	if body.GroupCount < custody.MinGroupCount || body.GroupCount > round.ColumnCount {
		return httpserver.NewBadRequest("group_count is %d, expected %d to %d", body.GroupCount, custody.MinGroupCount, round.ColumnCount)
	}
	if err := s.node.OfferGroupCount(request.Context(), body.GroupCount); err != nil {
		return err
	}
	return s.getNode(writer, request)
}

func (s *Server) getMetrics(writer http.ResponseWriter, request *http.Request) error {
	promhttp.HandlerFor(s.node.Metrics, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
	return nil
}

func (s *Server) getHealth(writer http.ResponseWriter, request *http.Request) error {
	if err := s.node.Inspect(request.Context(), func(*protocol.Machine) {}); err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, httpserver.Probe{Status: "ok"})
}

func (s *Server) getReadiness(writer http.ResponseWriter, request *http.Request) error {
	status, err := s.node.GetStatus(request.Context())
	switch failure := health.FindFailure(status.Problems); {
	case err != nil:
		return err
	case failure != nil:
		return httpserver.NewError(http.StatusServiceUnavailable, "not_ready", "%s: %s", failure.Code, failure.Message)
	case status.PeerCount == 0 || !status.IsCaughtUp:
		return httpserver.NewError(http.StatusServiceUnavailable, "not_ready", "node is starting and has not learned the newest round from its peers yet")
	default:
		return httpserver.WriteJSON(writer, httpserver.Probe{Status: "ready"})
	}
}
