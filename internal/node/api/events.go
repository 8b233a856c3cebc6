package api

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const maxEventStreamCount = 64

type custodyEvent struct {
	RequiredGroupCount int   `json:"required_group_count"`
	AdvertisedColumns  []int `json:"advertised_columns"`
}

type equivocationEvent struct {
	Round   round.Number `json:"round"`
	Headers []Header     `json:"headers"`
}

func isStreamed(notice core.Event) bool {
	switch notice.(type) {
	case core.RoundAccepted, core.RoundUnavailable, discovery.PromisedHistoryChanged, headers.EquivocationRecorded:
		return true
	default:
		return false
	}
}

func (s *Server) streamEvents(writer http.ResponseWriter, request *http.Request) error {
	notices, cancel := s.node.Subscribe(isStreamed)
	defer cancel()
	heartbeat := time.NewTicker(httpserver.HeartbeatInterval)
	defer heartbeat.Stop()
	isOpen, err := httpserver.StartEventStream(writer, request)
	if !isOpen {
		return err
	}
	for err == nil {
		if err := http.NewResponseController(writer).Flush(); err != nil {
			return err
		}
		select {
		case notice, isOpen := <-notices:
			if !isOpen {
				return nil
			}
			err = s.writeEvent(request.Context(), writer, notice)
		case <-heartbeat.C:
			_, err = io.WriteString(writer, ": heartbeat\n\n")
		case <-request.Context().Done():
			return nil
		}
	}
	return err
}

func (s *Server) writeEvent(ctx context.Context, writer io.Writer, notice core.Event) error {
	var name string
	var data any
	switch notice := notice.(type) {
	case core.RoundAccepted:
		name, data = "verdict", s.newRound(node.RoundState{
			ID: notice.Header.ID, Status: node.VerdictAccepted, ReleasedAt: notice.Header.ReleasedAt, Verdict: notice.Verdict,
			SampledAt: s.node.GetSamplingTime(notice),
		})
	case core.RoundUnavailable:
		name, data = "verdict", s.newRound(node.RoundState{ID: notice.Header.ID, Status: node.VerdictUnavailable, ReleasedAt: notice.Header.ReleasedAt})
	case headers.EquivocationRecorded:
		name, data = "equivocation", equivocationEvent{notice.First.Number, []Header{newHeader(notice.First), newHeader(notice.Second)}}
	case discovery.PromisedHistoryChanged:
		status, err := s.node.GetStatus(ctx)
		if err != nil {
			return err
		}
		name, data = "custody", custodyEvent{status.RequiredGroupCount, status.AdvertisedColumns}
	}
	encoded, err := json.Marshal(data)
	if err == nil {
		_, err = fmt.Fprintf(writer, "event: %s\ndata: %s\n\n", name, encoded)
	}
	return err
}
