package client

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/net/failover"
	"github.com/cobalt-relay/colonnade/internal/net/tcp"
)

const (
	// connectionTimeout ends a TCP connection whose peer acknowledges nothing, if the call can continue on another.
	connectionTimeout = 30 * time.Second
	// closedWindowTimeout ends a connection whose peer is up and takes no bytes. A slow reader reopens its window only after minutes.
	closedWindowTimeout = 5 * time.Minute
	// maxOutageDuration keeps the timeouts within the range of the socket options.
	maxOutageDuration = 24 * time.Hour
	// keepAliveCount unanswered probes of a connection span its timeout.
	keepAliveCount = 14
)

// getConnectionTimeout outlasts FailoverTimeout with one URL, because the end of the connection then ends the call.
func (p Publisher) getConnectionTimeout() time.Duration {
	if len(p.StandbyURLs) > 0 {
		return connectionTimeout
	}
	timeout := min(cmp.Or(p.FailoverTimeout, DefaultFailoverTimeout), maxOutageDuration)
	return max(connectionTimeout, timeout+timeout/failover.ProbeCount)
}

// setConnectionTimeout makes the kernel end a dead connection, whichever transport has dialed it.
func (p Publisher) setConnectionTimeout(info httptrace.GotConnInfo) {
	socket := tcp.GetSocket(info.Conn)
	if socket == nil {
		return
	}
	timeout := p.getConnectionTimeout()
	period := timeout / keepAliveCount
	// This fails on a closed socket, or on a system without the options, whose own limits then apply.
	_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: period, Interval: period, Count: keepAliveCount - 1})
	if raw, err := socket.SyscallConn(); err == nil {
		tcp.SetUserTimeout(raw, timeout)
	}
}

// watchReceiveWindow lengthens the timeout of socket while its peer's window is closed, which the kernel would count as silence.
func (p Publisher) watchReceiveWindow(ctx context.Context, socket *atomic.Pointer[net.TCPConn]) {
	for sleep.For(ctx, connectionTimeout/failover.ProbeCount) {
		if raw := tcp.GetRawConn(socket.Load()); raw != nil {
			timeout := p.getConnectionTimeout()
			if tcp.IsWindowClosed(raw) {
				timeout = max(timeout, closedWindowTimeout)
			}
			tcp.SetUserTimeout(raw, timeout)
		}
	}
}

// isSilent reports whether a probe of url got no response. Any response counts, because a proxy may forward
// only submissions. A probe that only waited at the connection limit of HTTPClient shows no silence, so
// it is repeated outside that limit, unless a wrapper hides the transport.
func (p Publisher) isSilent(ctx context.Context, url string) bool {
	var hasResponse, isWaitingInPool atomic.Bool
	_, err := p.getTerm(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn:              func(string) { isWaitingInPool.Store(true) },
		DNSStart:             func(httptrace.DNSStartInfo) { isWaitingInPool.Store(false) },
		ConnectStart:         func(string, string) { isWaitingInPool.Store(false) },
		GotConn:              func(httptrace.GotConnInfo) { isWaitingInPool.Store(false) },
		GotFirstResponseByte: func() { hasResponse.Store(true) },
	}), url)
	if err == nil || hasResponse.Load() {
		return false
	}
	httpClient := *cmp.Or(p.HTTPClient, http.DefaultClient)
	transport, isStandard := cmp.Or(httpClient.Transport, http.DefaultTransport).(*http.Transport)
	if !isWaitingInPool.Load() || !isStandard || transport.MaxConnsPerHost == 0 {
		return !isWaitingInPool.Load()
	}
	unlimited := transport.Clone()
	defer unlimited.CloseIdleConnections()
	unlimited.MaxConnsPerHost, httpClient.Transport, p.HTTPClient = 0, unlimited, &httpClient
	return p.isSilent(ctx, url)
}
