package altda_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
)

func TestRefusedPutIsLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		server := &altda.Server{Logger: slog.New(slog.NewTextHandler(&log, nil)), PublishInput: func(http.ResponseWriter, *http.Request) (round.Reference, error) {
			return round.Reference{}, altda.ErrReducedDurability
		}}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/put", nil)
		request.Header.Set("Content-Type", "application/octet-stream")
		for range 10 {
			require.ErrorIs(t, server.ListRoutes()[0].Handle(httptest.NewRecorder(), request), altda.ErrReducedDurability)
		}
		require.Regexp(t, `^[^\n]*level=WARN[^\n]*reduced_durability[^\n]*\n$`, log.String())
	})
}
