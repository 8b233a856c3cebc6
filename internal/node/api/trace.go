package api

import (
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/confirmation"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

func (s *Server) getTrace(writer http.ResponseWriter, request *http.Request) error {
	id, err := parseRoundID(request)
	if err != nil {
		return err
	}
	var trace confirmation.Trace
	var isFound bool
	err = s.node.Inspect(request.Context(), func(machine *protocol.Machine) {
		trace, isFound = machine.Confirmation.GetTrace(id.Number)
	})
	if err != nil {
		return err
	}
	if !isFound {
		return httpserver.NewError(http.StatusNotFound, "not_found", "round %d is not among those that this process confirmed recently", id.Number)
	}
	return httpserver.WriteJSON(writer, trace)
}
