package api

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

const minTokenLength = 16

// ReadToken returns the bearer token in a token file.
func ReadToken(path string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("token_file: %w", err)
	}
	token := strings.TrimSpace(string(text))
	if len(token) < minTokenLength {
		return "", fmt.Errorf("token_file %s has %d characters, expected %d or more; delete it to get a new token", path, len(token), minTokenLength)
	}
	return token, nil
}

func loadOrCreateToken(path string) (string, error) {
	token, err := ReadToken(path)
	if errors.Is(err, fs.ErrNotExist) {
		token = rand.Text()
		err = vfs.WriteFile(vfs.OS, path, []byte(token+"\n"))
	}
	return token, err
}

// checkToken admits the operator's token to every route, and a customer's to one.
func (s *Server) checkToken(writer http.ResponseWriter, request *http.Request) error {
	token, err := s.authenticateBearer(writer, request)
	if err == nil && token.Name != round.DefaultNamespace && request.Pattern != "POST /v1/data" {
		return newError(http.StatusForbidden, "forbidden", "the token of %q can only publish; this route needs the operator's token", token.Name)
	}
	return err
}

// authenticateBearer returns the request's token. That of this node's token file has no Hash.
func (s *Server) authenticateBearer(writer http.ResponseWriter, request *http.Request) (tokens.Token, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") && len(token) >= minTokenLength {
		if subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) == 1 {
			return tokens.Token{Name: round.DefaultNamespace}, nil
		}
		found, err := s.node.FindToken(request.Context(), token)
		if !errors.Is(err, tokens.ErrUnknown) && !errors.Is(err, tokens.ErrRevoked) {
			return found, err
		}
	}
	return tokens.Token{}, refuseToken(writer)
}

func refuseToken(writer http.ResponseWriter) error {
	writer.Header().Set("WWW-Authenticate", "Bearer")
	return newError(http.StatusUnauthorized, "unauthorized", "this route needs 'Authorization: Bearer TOKEN' with the token in the node's token_file, or a customer's valid token to publish")
}
