package api

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

const (
	minTokenLength   = 16
	tokenCheckPeriod = time.Second
)

// ReadToken returns the bearer token in a token file. It is not decoded, because recorded digests cover its exact bytes.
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

// loadOrCreateToken writes a new token if the file is missing or holds revokedToken, which may be empty.
func loadOrCreateToken(path, revokedToken string) (string, error) {
	token, err := ReadToken(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && token == revokedToken {
		token = rand.Text()
		err = vfs.WriteFile(vfs.OS, path, []byte(token+"\n"))
	}
	return token, err
}

// replaceRevokedToken gives a publisher a new token once the chain has revoked the one in its token file.
func (s *Server) replaceRevokedToken(ctx context.Context) error {
	s.tokenMutex.Lock()
	defer s.tokenMutex.Unlock()
	secret, own := s.node.GetOperatorToken()
	if !own.IsRevoked {
		return nil
	}
	secret, err := loadOrCreateToken(s.tokenPath, secret)
	if err != nil {
		return err
	}
	s.logger.Warn("operator token is revoked; the token file has a new one", "token_file", s.tokenPath)
	return s.node.ReplaceOperatorToken(ctx, secret)
}

func (s *Server) watchToken(ctx context.Context) {
	var previous error
	for ticks := time.Tick(tokenCheckPeriod); s.node.Config.PublisherKeyFile != ""; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		err := s.replaceRevokedToken(ctx)
		if err != nil && previous == nil && ctx.Err() == nil {
			s.logger.Error("operator token is revoked; write a new one into the token file", "token_file", s.tokenPath, "error", err)
		}
		previous = err
	}
}

// checkToken admits the operator's token to every route, and a customer's to one.
func (s *Server) checkToken(writer http.ResponseWriter, request *http.Request) error {
	token, err := s.authenticateBearer(writer, request)
	isUpload := request.Pattern == "POST /v1/data"
	if err != nil && isUpload && convertError(err).StatusCode == http.StatusServiceUnavailable {
		s.discardUpload(writer, request)
	}
	if err == nil && token.Name != round.DefaultNamespace && !isUpload {
		return newError(http.StatusForbidden, "forbidden", "the token of %q can only publish; this route needs the operator's token", token.Name)
	}
	return err
}

// authenticateBearer returns the request's token.
func (s *Server) authenticateBearer(writer http.ResponseWriter, request *http.Request) (tokens.Token, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") && len(token) >= minTokenLength {
		if secret, own := s.node.GetOperatorToken(); subtle.ConstantTimeCompare([]byte(token), []byte(secret)) == 1 && !own.IsRevoked {
			return own, nil
		}
		found, err := s.node.FindToken(request.Context(), token)
		if !errors.Is(err, tokens.ErrUnknown) && !errors.Is(err, tokens.ErrRevoked) {
			return found, err
		}
	}
	refusal := refuseToken(writer)
	if strings.HasPrefix(token, "\ufeff") {
		refusal.Message = "the token starts with a byte order mark; save its file as UTF-8 without one"
	}
	return tokens.Token{}, refusal
}

func refuseToken(writer http.ResponseWriter) *Error {
	writer.Header().Set("WWW-Authenticate", "Bearer")
	return newError(http.StatusUnauthorized, "unauthorized", "this route needs 'Authorization: Bearer TOKEN' with the token in the node's token_file, or a customer's valid token to publish")
}
