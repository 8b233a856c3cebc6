package api

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// isSubmission reports whether the request's route publishes.
func isSubmission(request *http.Request) bool {
	return request.Pattern == "POST /v1/data" || request.Pattern == batchPattern
}

// getBearerToken returns "" unless the request has a token of a valid length.
func getBearerToken(request *http.Request) string {
	if secret := httpserver.GetBearerToken(request); len(secret) >= minTokenLength {
		return secret
	}
	return ""
}

func (s *Server) isOwnToken(credential tokens.Credential) bool {
	return credential.GetOperatorKey() == s.node.GetOwnToken().GetOperatorKey()
}

// checkToken admits the operator's token to every route, and a customer's to those that publish.
func (s *Server) checkToken(writer http.ResponseWriter, request *http.Request) error {
	if s.isFromLaunchSigner(request) {
		return nil
	}
	token, err := s.authenticateBearer(writer, request)
	isUpload := isSubmission(request)
	if err != nil && isUpload && httpserver.ConvertError(err, errorMappings...).StatusCode == http.StatusServiceUnavailable {
		s.discardUpload(writer, request)
	}
	if err == nil && !token.IsOperator() && !isUpload {
		return httpserver.NewError(http.StatusForbidden, "forbidden", "the token of %q can only publish; this route needs the operator's token", token.Name)
	}
	return err
}

// findToken admits the operator's token without a term, since the queue and the token log check it again.
// Unless isNetworkRoute is set, the route concerns only this node, and its own token file suffices.
func (s *Server) findToken(ctx context.Context, credential tokens.Credential, isNetworkRoute bool) (tokens.Token, error) {
	token, err := s.node.FindKnownToken(credential)
	switch {
	case errors.Is(err, tokens.ErrRevoked) || token.IsOperator():
	case s.isOwnToken(credential) && (!isNetworkRoute || !s.node.IsPublisher()):
		return tokens.Token{Name: round.DefaultNamespace}, nil
	default:
		token, err = s.node.FindToken(ctx, credential)
	}
	if err == nil && token.IsOperator() {
		s.tokenFile.adoptToken(ctx, credential)
	}
	return token, err
}

func isTokenRefused(err error) bool {
	return errors.Is(err, tokens.ErrUnknown) || errors.Is(err, tokens.ErrRevoked)
}

// authenticateBearer returns the request's token.
func (s *Server) authenticateBearer(writer http.ResponseWriter, request *http.Request) (tokens.Token, error) {
	secret := getBearerToken(request)
	if secret == "" {
		return tokens.Token{}, refuseToken(writer)
	}
	credential := s.node.NewCredential(secret)
	token, err := s.findToken(request.Context(), credential, isSubmission(request) || strings.Contains(request.Pattern, TokensPath))
	if !isTokenRefused(err) {
		return token, err
	}
	refusal := refuseToken(writer)
	if strings.HasPrefix(secret, "\ufeff") {
		refusal.Message = "the token starts with a byte order mark; save its file as UTF-8 without one"
	} else if s.isOwnToken(credential) {
		refusal.Message = "this publisher's token_file does not have the operator's token; use that token once, and the file gets it, " +
			"or replace a lost one with 'colonnade network update --reset-operator-token'"
	}
	return tokens.Token{}, refusal
}

func refuseToken(writer http.ResponseWriter) *Error {
	writer.Header().Set("WWW-Authenticate", "Bearer")
	return httpserver.NewError(http.StatusUnauthorized, "unauthorized", "this route needs 'Authorization: Bearer TOKEN' with the token in the node's token_file, or a customer's valid token to publish")
}
