package api

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// AltDABackend is the network as an alt-DA server without a node sees it.
type AltDABackend interface {
	// PublishInput may return an *Error to choose the response.
	PublishInput(ctx context.Context, idempotencyKey string, input io.Reader) (round.Reference, error)
	FetchInput(context.Context, round.Reference, io.Writer) error
}

// ServeAltDA runs an alt-DA server on a loopback listener until ctx ends. token is
// that of backend, or empty if it only reads.
func ServeAltDA(ctx context.Context, listener net.Listener, backend AltDABackend, token string, logger *slog.Logger) error {
	inputs := &altda.Server{
		MaxReadCount: maxNetworkReadCount,
		PublishInput: func(writer http.ResponseWriter, request *http.Request, deriveKey func(round.Hash) string) (round.Reference, error) {
			_, password, _ := request.BasicAuth()
			if token != "" && !altda.IsOwnProcess(request) && subtle.ConstantTimeCompare([]byte(password), []byte(token)) != 1 {
				return round.Reference{}, altda.RefuseCaller(writer)
			}
			input, err := io.ReadAll(httpserver.LimitBody(writer, request, 64<<20))
			if err != nil {
				return round.Reference{}, fmt.Errorf("%w: %w", publisher.ErrIncomplete, err)
			}
			return backend.PublishInput(request.Context(), deriveKey(sha256.Sum256(input)), bytes.NewReader(input))
		},
		WriteInput: func(writer http.ResponseWriter, request *http.Request, reference round.Reference) error {
			writer.Header().Set("Content-Type", httpserver.ContentTypeBytes)
			writer.Header().Set("Content-Length", strconv.FormatInt(reference.Length, 10))
			return backend.FetchInput(request.Context(), reference, writer)
		},
	}
	logger.Info("alt-DA server listening", "url", "http://"+listener.Addr().String())
	return httpserver.Server{Logger: logger, Routes: inputs.ListRoutes(), ErrorMappings: errorMappings, AllowedHostsSetting: "api_allowed_hosts"}.Serve(ctx, listener)
}
