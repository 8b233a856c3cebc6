package api

import (
	"errors"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// TokensPath is the collection of customers' tokens. Every method needs the operator's token.
const TokensPath = "/v1/tokens"

// NewToken is the body of POST /v1/tokens, without Token, and its reply.
type NewToken struct {
	Name  string `json:"name"`
	Token string `json:"token,omitempty"`
}

// TokenList is the reply of GET /v1/tokens and DELETE /v1/tokens/{name}.
type TokenList struct {
	Tokens []node.TokenStatus `json:"tokens"`
}

// changeToken passes the request's token to change, which checks it again once the chain is read.
func (s *Server) changeToken(writer http.ResponseWriter, request *http.Request, change func(requesterID tokens.ID) error) error {
	requester, err := s.authenticateBearer(writer, request)
	if err == nil {
		err = change(requester.GetID())
	}
	if errors.Is(err, tokens.ErrRevoked) {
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
	err := s.changeToken(writer, request, func(requesterID tokens.ID) (err error) {
		secret, err = s.node.CreateToken(request.Context(), body.Name, requesterID)
		return err
	})
	if err != nil {
		return err
	}
	return writeJSON(writer, NewToken{Name: body.Name, Token: secret})
}

func (s *Server) getTokens(writer http.ResponseWriter, request *http.Request) error {
	if err := s.checkToken(writer, request); err != nil {
		return err
	}
	if err := s.node.WaitForTokens(request.Context()); err != nil {
		return err
	}
	return s.writeTokens(writer)
}

func (s *Server) writeTokens(writer http.ResponseWriter) error {
	statuses, err := s.node.ListTokens()
	if err != nil {
		return err
	}
	return writeJSON(writer, TokenList{statuses})
}

func (s *Server) deleteToken(writer http.ResponseWriter, request *http.Request) error {
	err := s.changeToken(writer, request, func(requesterID tokens.ID) error {
		return s.node.RevokeToken(request.Context(), request.PathValue("name"), requesterID)
	})
	if err != nil {
		return err
	}
	_ = s.replaceRevokedToken(request.Context()) // watchToken repeats and logs a failure.
	return s.writeTokens(writer)
}
