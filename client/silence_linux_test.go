package client_test

import (
	"net"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/client"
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
