package api

import (
	"context"
	"io"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

func (s *Server) serveAltDA(ctx context.Context) error {
	inputs := &altda.Server{PublishInput: s.publishInput, WriteInput: s.reads.WriteData, MaxReadCount: maxNetworkReadCount, Logger: s.node.Logger}
	s.node.Logger.Info("alt-DA server listening", "url", s.GetAltDAURL())
	return s.newHTTPServer(inputs.ListRoutes(), nil).Serve(ctx, s.altDAListener)
}

// authorizePut returns the operator's token if the caller has it.
func (s *Server) authorizePut(writer http.ResponseWriter, request *http.Request) (tokens.Token, error) {
	secret := altda.GetToken(request)
	if len(secret) < minTokenLength {
		return tokens.Token{}, altda.RefuseCaller(writer)
	}
	token, err := s.findToken(request.Context(), s.node.NewCredential(secret), true)
	if isTokenRefused(err) || err == nil && !token.IsOperator() {
		return tokens.Token{}, altda.RefuseCaller(writer)
	}
	return token, err
}

func (s *Server) publishInput(writer http.ResponseWriter, request *http.Request) (round.Reference, error) {
	token, err := s.authorizePut(writer, request)
	if err != nil {
		return round.Reference{}, err
	}
	var published publishing.Acknowledgement
	err = s.useBody(writer, request, token, func(ticket *submission.Ticket, body io.Reader) (err error) {
		queued := newQueueRequest(request, token, round.DefaultNamespace, ticket)
		queued.DeriveKey = altda.DeriveKey
		published, err = s.node.Publish(request.Context(), queued, body)
		return err
	})
	if err == nil && published.IsDurabilityReduced && !s.node.Config.AltDAAllowsReduced {
		err = altda.ErrReducedDurability
	}
	return published.Reference, err
}
