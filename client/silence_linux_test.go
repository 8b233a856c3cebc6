package client_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestUploadConnectionLimitsRetransmission(t *testing.T) {
	var milliseconds atomic.Int64
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		conn, err := info.Conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		// A canceled request for the state may have closed its connection.
		_ = conn.Control(func(descriptor uintptr) {
			value, _ := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			milliseconds.Store(int64(value))
		})
	}})
	url := startMockPublisher(t, 1, nil).url
	// With one URL, the connection must outlast an outage of FailoverTimeout.
	for expected, publisher := range map[time.Duration]client.Publisher{
		30 * time.Second: {URL: url, StandbyURLs: []string{url}},
		70 * time.Second: {URL: url},
		7 * time.Minute:  {URL: url, FailoverTimeout: 6 * time.Minute},
	} {
		_, err := publisher.Submit(ctx, strings.NewReader("data"), client.SubmitOptions{})
		require.NoError(t, err)
		require.Equal(t, expected.Milliseconds(), milliseconds.Load())
	}
}

// The client's send queue takes the whole body at once. The server reads it for twice the timeout, and answers no probe.
func TestDrainingSendQueueIsNotTakenForAPause(t *testing.T) {
	t.Parallel()
	const timeout, chunkCount, chunkBytes = 3 * time.Second, 60, 2 << 10
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			panic(http.ErrAbortHandler)
		}
		var received bytes.Buffer
		for err := error(nil); err == nil; time.Sleep(2 * timeout / chunkCount) {
			_, err = io.CopyN(&received, request.Body, chunkBytes)
		}
		_, reply, _ := answerAsActive(&http.Request{Body: io.NopCloser(&received)}, 1)
		_, _ = io.WriteString(writer, reply)
	}))
	defer server.Close()
	raw, err := server.Listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 2*chunkBytes))
	}))
	server.Start()
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		_ = info.Conn.(*net.TCPConn).SetWriteBuffer(2 * chunkCount * chunkBytes) // A probe's connection may be closed.
	}})
	publisher := client.Publisher{URL: server.URL, FailoverTimeout: timeout}
	_, err = publisher.Publish(ctx, bytes.NewReader(make([]byte, chunkCount*chunkBytes)))
	require.NoError(t, err)
}

// A server that reads 2 kB/s reopens a large receive window only after the connection's user timeout.
func TestSlowProxyDoesNotEndAnUploadWithSeveralURLs(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	slowUntil := time.Now().Add(45 * time.Second)
	var uploadCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var received bytes.Buffer
		if request.Method == http.MethodPost && uploadCount.Add(1) == 1 {
			for err := error(nil); err == nil && time.Now().Before(slowUntil); time.Sleep(time.Second) {
				_, err = io.CopyN(&received, request.Body, 2000)
			}
		}
		_, reply, _ := answerAsActive(&http.Request{Method: request.Method, Body: io.NopCloser(io.MultiReader(&received, request.Body))}, 1)
		_, _ = io.WriteString(writer, reply)
	}))
	defer server.Close()
	_, err := client.Publisher{URL: server.URL, StandbyURLs: []string{server.URL}}.Publish(t.Context(), bytes.NewReader(make([]byte, 8<<20)))
	require.NoError(t, err)
	require.EqualValues(t, 1, uploadCount.Load())
}
