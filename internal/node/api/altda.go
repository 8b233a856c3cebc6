package api

import (
	"context"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/web/altda"
)

func (s *Server) serveAltDA(ctx context.Context) error {
	inputs := &altda.Server{PublishInput: s.publishInput, WriteInput: s.reads.WriteData, MaxReadCount: maxNetworkReadCount}
	s.node.Logger.Info("alt-DA server listening", "url", s.GetAltDAURL())
	return s.newHTTPServer(inputs.ListRoutes(), s.authorizePut).Serve(ctx, s.altDAListener)
}

// authorizePut admits a caller that has the operator's token as its password, or that could read the token's file.
func (s *Server) authorizePut(writer http.ResponseWriter, request *http.Request) error {
	if altda.IsOwnProcess(request) {
		return nil
	}
	_, password, _ := request.BasicAuth()
	if isValid, err := s.checkPassword(request.Context(), password); isValid || err != nil {
		return err
	}
	return altda.RefuseCaller(writer)
}
