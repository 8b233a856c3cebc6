package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
)

func TestAltDAAcceptsReducedDurabilityOnlyOnRequest(t *testing.T) {
	expected := round.Reference{Round: round.ID{Number: 1}, Length: 5, Digest: sha256.Sum256([]byte("frame"))}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		fmt.Fprintf(writer, `{"reference": %q, "is_durability_reduced": true}`, expected)
	}))
	defer server.Close()
	backend := altDABackend{publisher: client.Publisher{URL: server.URL}, logger: slog.New(slog.DiscardHandler)}
	_, err := backend.PublishInput(t.Context(), "first", strings.NewReader("frame"))
	require.ErrorIs(t, err, altda.ErrReducedDurability)
	backend.allowsReducedDurability = true
	reference, err := backend.PublishInput(t.Context(), "second", strings.NewReader("frame"))
	require.NoError(t, err)
	require.Equal(t, expected, reference)
}
