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

func (s *Server) checkToken(writer http.ResponseWriter, request *http.Request) error {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) == 1 {
		return nil
	}
	writer.Header().Set("WWW-Authenticate", "Bearer")
	return newError(http.StatusUnauthorized, "unauthorized", "this route needs 'Authorization: Bearer TOKEN' with the token in the node's token_file")
}
