package api

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node/publisher"
)

func TestStalledUploadGetsATemporaryError(t *testing.T) {
	t.Parallel()
	limits := connectionLimits{maxCount: 1, evictionAge: unlimited, stallTimeout: 2 * time.Second, unreadBodyTimeout: unlimited}
	send := startLimitedServer(t, limits, func(writer http.ResponseWriter, request *http.Request) {
		_, err := io.ReadAll(limitBody(writer, request, 100))
		writeError(writer, fmt.Errorf("%w: %w", publisher.ErrIncomplete, err))
	})
	require.Contains(t, readResponseBody(t, send(formatRequest("/", "Content-Length: 2")+"x")), `"error":"unavailable"`)
}
