package client_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// mockPublisher is active while termCounter is positive.
type mockPublisher struct {
	url         string
	termCounter atomic.Int64
	// keys receives the Idempotency-Key of each upload.
	keys chan string
}

// startMockPublisher acknowledges uploads, unless fail is not nil and handles them.
func startMockPublisher(t *testing.T, termCounter int64, fail http.HandlerFunc) *mockPublisher {
	mock, mux := &mockPublisher{keys: make(chan string, 100)}, http.NewServeMux()
	mock.termCounter.Store(termCounter)
	mux.HandleFunc("GET /v1/publisher", func(writer http.ResponseWriter, _ *http.Request) {
		counter := mock.termCounter.Load()
		fmt.Fprintf(writer, `{"state": %q, "term": {"counter": %d}}`, map[bool]string{true: "active", false: "standby"}[counter > 0], counter)
	})
	mux.HandleFunc("POST /v1/data", func(writer http.ResponseWriter, request *http.Request) {
		data, _ := io.ReadAll(request.Body)
		mock.keys <- request.Header.Get("Idempotency-Key")
		if fail != nil {
			fail(writer, request)
			return
		}
		fmt.Fprintf(writer, `{"reference": %q, "is_durability_reduced": true}`, round.Reference{Round: round.ID{Number: 1}, Length: int64(len(data)), Digest: sha256.Sum256(data)})
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	mock.url = server.URL
	return mock
}

func newRefusal(statusCode int, code string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, fmt.Sprintf(`{"error": %q}`, code), statusCode)
	}
}

func TestSubmitFollowsAFailover(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"killed":  func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"frozen":  func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"cut off": newRefusal(http.StatusServiceUnavailable, "not_certified"),
		"full":    newRefusal(http.StatusServiceUnavailable, "queue_full"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			standby := startMockPublisher(t, 0, nil)
			failing := startMockPublisher(t, 1, func(writer http.ResponseWriter, request *http.Request) {
				standby.termCounter.Store(2)
				fail(writer, request)
			})
			publisher := client.Publisher{URL: standby.url, StandbyURLs: []string{failing.url}}
			published, err := publisher.Submit(t.Context(), io.MultiReader(strings.NewReader("data")), client.SubmitOptions{})
			require.NoError(t, err)
			require.Equal(t, sha256.Sum256([]byte("data")), published.Reference.Digest())
			require.True(t, published.IsDurabilityReduced)
			require.Len(t, standby.keys, 1)
			key := <-failing.keys
			require.NotEmpty(t, key)
			require.Equal(t, key, <-standby.keys)
		})
	}
}

func TestSubmitWithStandbysEndsInBoundedTime(t *testing.T) {
	standby := startMockPublisher(t, 0, nil)
	submitTo := func(target *mockPublisher) error {
		publisher := client.Publisher{URL: target.url, StandbyURLs: []string{standby.url}, FailoverTimeout: time.Second}
		_, err := publisher.Publish(t.Context(), strings.NewReader("data"))
		return err
	}
	require.ErrorIs(t, submitTo(standby), client.ErrNoActivePublisher)
	require.ErrorContains(t, submitTo(startMockPublisher(t, 1, newRefusal(http.StatusServiceUnavailable, "not_certified"))), "not_certified")
	for code, statusCode := range map[string]int{"unauthorized": http.StatusUnauthorized, "queue_full": http.StatusServiceUnavailable} {
		refusing := startMockPublisher(t, 1, newRefusal(statusCode, code))
		require.ErrorContains(t, submitTo(refusing), code)
		require.Len(t, refusing.keys, 1)
	}
	require.Empty(t, standby.keys)
}

func TestPublishFailsWithReducedDurability(t *testing.T) {
	reference, err := client.Publisher{URL: startMockPublisher(t, 1, nil).url}.Publish(t.Context(), strings.NewReader("data"))
	require.ErrorIs(t, err, client.ErrReducedDurability)
	require.EqualValues(t, 4, reference.Length())
}
