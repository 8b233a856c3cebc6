package gateway_test

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/web/gateway"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	validToken  = "valid-token-0123456789"
	otherToken  = "other-token-0123456789"
	octetStream = "application/octet-stream"
)

func startNetwork(t *testing.T) *readertest.Network {
	return readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// startGateway returns the gateway's URL. Without options.Network, it starts a network that has no round.
func startGateway(t *testing.T, options gateway.Options) string {
	return serveGateway(t, listenOnLoopback(t), options)
}

func serveGateway(t *testing.T, listener net.Listener, options gateway.Options) string {
	if options.Logger = slog.New(slog.DiscardHandler); options.Network == nil {
		options.Network = startNetwork(t).File
	}
	var server errgroup.Group
	server.Go(func() error { return gateway.Serve(t.Context(), listener, options) })
	t.Cleanup(func() { require.NoError(t, server.Wait()) })
	return fmt.Sprintf("http://127.0.0.1:%d", listener.Addr().(*net.TCPAddr).Port)
}

type reply struct {
	statusCode int
	header     http.Header
	body       []byte
}

// getStatus returns the status code, and the code of an error.
func (r reply) getStatus() string {
	var refusal httpserver.Error
	_ = json.Unmarshal(r.body, &refusal) // Another body has no code.
	return strings.TrimSpace(fmt.Sprint(r.statusCode, " ", cmp.Or(refusal.Code, r.header.Get("Colonnade-Error"))))
}

// startRequest takes headers that alternate names and values.
func startRequest(t *testing.T, method, url, body string, headers ...string) *http.Response {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := (&http.Client{Timeout: 2 * time.Minute}).Do(request)
	require.NoError(t, err)
	return response
}

func sendRequest(t *testing.T, method, url, body string, headers ...string) reply {
	response := startRequest(t, method, url, body, headers...)
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return reply{response.StatusCode, response.Header, received}
}

func sendRawRequest(t *testing.T, url, text string) *http.Response {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	return response
}

// receivedSubmission is a whole upload with a valid token.
type receivedSubmission struct {
	target, key string
	digest      round.Hash
}

// mockPublisher acknowledges each key with a reference whose round is the key's index, from 1 on.
type mockPublisher struct {
	*httptest.Server
	// termCounter is 0 for a standby.
	termCounter atomic.Uint64
	// afterUpload, if set, runs before the reply. It can change that.
	afterUpload atomic.Pointer[func(*http.Request, map[string]any)]

	mutex       sync.Mutex
	submissions []receivedSubmission
}

func startPublisher(t *testing.T, termCounter uint64) *mockPublisher {
	p := &mockPublisher{}
	p.termCounter.Store(termCounter)
	p.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		statusCode, body := p.handleRequest(request)
		writer.WriteHeader(statusCode)
		_ = json.NewEncoder(writer).Encode(body)
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *mockPublisher) handleRequest(request *http.Request) (statusCode int, body map[string]any) {
	switch counter := p.termCounter.Load(); {
	case request.Method == http.MethodGet:
		return http.StatusOK, map[string]any{"state": map[bool]string{true: "active", false: "standby"}[counter > 0], "term": map[string]any{"counter": counter}}
	case request.Header.Get("Authorization") != "Bearer "+validToken && request.Header.Get("Authorization") != "Bearer "+otherToken:
		return http.StatusUnauthorized, map[string]any{"error": "unauthorized"}
	case counter == 0:
		return http.StatusServiceUnavailable, map[string]any{"error": "standby"}
	}
	data, err := io.ReadAll(request.Body)
	if err != nil || len(data) == 0 {
		return http.StatusBadRequest, map[string]any{"error": "bad_request"}
	}
	received := receivedSubmission{request.URL.String(), request.Header.Get("Idempotency-Key"), sha256.Sum256(data)}
	p.mutex.Lock()
	if !slices.Contains(p.submissions, received) {
		p.submissions = append(p.submissions, received)
	}
	number := round.Number(1 + slices.Index(p.submissions, received))
	p.mutex.Unlock()
	body = map[string]any{"reference": round.Reference{Round: round.ID{Number: number}, Length: int64(len(data)), Digest: received.digest}}
	if request.URL.Path == "/v1/batches" {
		var entries []any
		for line := range strings.Lines(string(data)) {
			var entry struct{ Data []byte }
			_ = json.Unmarshal([]byte(line), &entry) // The tests send valid batches.
			entries = append(entries, map[string]any{"reference": round.Reference{Round: round.ID{Number: number}, Length: int64(len(entry.Data)), Digest: sha256.Sum256(entry.Data)}})
		}
		body = map[string]any{"entries": entries}
	}
	if afterUpload := p.afterUpload.Load(); afterUpload != nil {
		(*afterUpload)(request, body)
	}
	return http.StatusOK, body
}

func (p *mockPublisher) setAfterUpload(afterUpload func(*http.Request, map[string]any)) {
	p.afterUpload.Store(&afterUpload)
}

func (p *mockPublisher) listSubmissions() []receivedSubmission {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.submissions)
}
