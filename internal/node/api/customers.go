package api

import (
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// TokensPath is the collection of customers' tokens. Every method needs the operator's token.
const TokensPath = "/v1/tokens"

// TokenImportPath takes a TokenImport. It needs the token in the publisher's token file, since the network has none yet.
const TokenImportPath = "/v1/token-import"

// TokenImport confirms the tokens of an earlier release, except those that it revokes.
type TokenImport struct {
	RevokedNames []string `json:"revoked_names,omitempty"`
}

// NewToken is the body of POST /v1/tokens, without Token, and its reply.
type NewToken struct {
	Name  string `json:"name"`
	Token string `json:"token,omitempty"`
}

// TokenList is the reply of GET /v1/tokens and DELETE /v1/tokens/{name}.
type TokenList struct {
	Tokens []node.TokenStatus `json:"tokens"`
	// IsImportPending is set if Tokens are those of an earlier release, and await a TokenImport.
	IsImportPending bool `json:"is_import_pending,omitzero"`
}

// changeToken passes the request's token to change, which signs the entry with it.
func (s *Server) changeToken(writer http.ResponseWriter, request *http.Request, change func(requester tokens.Credential) error) error {
	err := change(s.node.NewCredential(getBearerToken(request)))
	if isTokenRefused(err) {
		return refuseToken(writer)
	}
	return err
}

func (s *Server) postToken(writer http.ResponseWriter, request *http.Request) error {
	var body NewToken
	if err := readJSON(writer, request, `{"name": NAME}`, &body); err != nil {
		return err
	}
	var secret string
	err := s.changeToken(writer, request, func(requester tokens.Credential) (err error) {
		secret, err = s.node.CreateToken(request.Context(), body.Name, requester)
		return err
	})
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, NewToken{Name: body.Name, Token: secret})
}

func (s *Server) getTokens(writer http.ResponseWriter, request *http.Request) error {
	if s.node.IsPublisher() && s.isOwnToken(s.node.NewCredential(getBearerToken(request))) {
		if pending, _ := s.node.ListPendingImport(request.Context()); pending != nil { // The next call fails with the same error.
			return httpserver.WriteJSON(writer, TokenList{Tokens: pending, IsImportPending: true})
		}
	}
	if err := s.checkToken(writer, request); err != nil {
		return err
	}
	if err := s.node.WaitForTokens(request.Context()); err != nil {
		return err
	}
	// The table that admitted the token may have been stale.
	if err := s.checkToken(writer, request); err != nil {
		return err
	}
	return s.writeTokens(writer)
}

func (s *Server) writeTokens(writer http.ResponseWriter) error {
	statuses, err := s.node.ListTokens()
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, TokenList{Tokens: statuses})
}

func (s *Server) deleteToken(writer http.ResponseWriter, request *http.Request) error {
	err := s.changeToken(writer, request, func(requester tokens.Credential) error {
		name := request.PathValue("name")
		if name == round.DefaultNamespace && s.node.IsPublisher() {
			return s.tokenFile.replaceToken(request.Context(), requester)
		}
		return s.node.RevokeToken(request.Context(), name, requester)
	})
	if err != nil {
		return err
	}
	return s.writeTokens(writer)
}

func (s *Server) postTokenImport(writer http.ResponseWriter, request *http.Request) error {
	var body TokenImport
	if err := readJSON(writer, request, `{"revoked_names": [NAME]}`, &body); err != nil {
		return err
	}
	if err := s.node.ConfirmImport(request.Context(), body.RevokedNames); err != nil {
		return err
	}
	return s.writeTokens(writer)
}
