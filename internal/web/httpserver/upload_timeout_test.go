package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledUploadGetsATemporaryError(t *testing.T) {
	t.Parallel()
	limits := connectionLimits{maxCount: 1, evictionAge: unlimited, stallTimeout: 2 * time.Second, unreadBodyTimeout: unlimited}
	send := startLimitedServer(t, limits, func(writer http.ResponseWriter, request *http.Request) {
		_, err := io.ReadAll(LimitBody(writer, request, 100))
		writeError(writer, ConvertError(fmt.Errorf("%w: %w", io.ErrUnexpectedEOF, err), ErrorMapping{io.ErrUnexpectedEOF, http.StatusBadRequest, "bad_request"}))
	})
	require.Contains(t, readResponseBody(t, send(formatRequest("/", "Content-Length: 2")+"x")), `"error":"unavailable"`)
}
