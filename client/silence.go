package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/net/tcp"
)

const (
	// connectionTimeout ends a TCP connection whose peer acknowledges nothing, if the call can continue on another.
	connectionTimeout = 30 * time.Second
	// closedWindowTimeout ends a connection whose peer is up and takes no bytes. A slow reader reopens its window only after minutes.
	closedWindowTimeout = 5 * time.Minute
	// maxOutageDuration keeps the timeouts within the range of the socket options.
	maxOutageDuration = 24 * time.Hour
	// probeCount unanswered probes of a publisher, and keepAliveCount of a connection, span its timeout.
	probeCount, keepAliveCount = 6, 14
)

// getConnectionTimeout outlasts FailoverTimeout with one URL, because the end of the connection then ends the call.
func (p Publisher) getConnectionTimeout() time.Duration {
	if len(p.StandbyURLs) > 0 {
		return connectionTimeout
	}
	timeout := min(cmp.Or(p.FailoverTimeout, DefaultFailoverTimeout), maxOutageDuration)
	return max(connectionTimeout, timeout+timeout/probeCount)
}

// getSocket returns the TCP socket of conn, or nil.
func getSocket(conn net.Conn) *net.TCPConn {
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn()
	}
	socket, _ := conn.(*net.TCPConn)
	return socket
}

// getRawConn returns nil if socket is nil or has no descriptor.
func getRawConn(socket *net.TCPConn) (raw syscall.RawConn) {
	if socket != nil {
		raw, _ = socket.SyscallConn()
	}
	return raw
}

// countQueuedBytes returns the length of the send queue of socket, which may be nil.
func countQueuedBytes(socket *net.TCPConn) int {
	if raw := getRawConn(socket); raw != nil {
		return tcp.CountQueuedBytes(raw)
	}
	return 0
}

// setConnectionTimeout makes the kernel end a dead connection, whichever transport has dialed it.
func (p Publisher) setConnectionTimeout(info httptrace.GotConnInfo) {
	socket := getSocket(info.Conn)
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
	for sleep.For(ctx, connectionTimeout/probeCount) {
		if raw := getRawConn(socket.Load()); raw != nil {
			timeout := p.getConnectionTimeout()
			if tcp.IsWindowClosed(raw) {
				timeout = max(timeout, closedWindowTimeout)
			}
			tcp.SetUserTimeout(raw, timeout)
		}
	}
}

// waitForSilence returns ErrNoActivePublisher once url has neither taken bytes of body nor answered
// for FailoverTimeout, or the error of ctx. The kernel keeps a paused publisher's connections open.
// On a slow link, the send queue of socket can take longer than that to drain.
func (p Publisher) waitForSilence(ctx context.Context, url string, body *hashingReader, socket *atomic.Pointer[net.TCPConn]) error {
	timeout := cmp.Or(p.FailoverTimeout, DefaultFailoverTimeout)
	// silentSince is the start of the first unanswered probe, because an outage may have begun only then.
	var silentSince time.Time
	for sentBytes, queuedBytes := int64(0), 0; sleep.For(ctx, timeout/probeCount); {
		earlierQueuedBytes := queuedBytes
		silentSince = cmp.Or(silentSince, time.Now())
		queuedBytes = countQueuedBytes(socket.Load())
		if length := body.length.Load(); length != sentBytes || queuedBytes < earlierQueuedBytes || !p.isSilent(ctx, url) {
			silentSince, sentBytes = time.Time{}, length
		} else if time.Since(silentSince) >= timeout {
			return fmt.Errorf("%w: the one that took the submission has not answered for %s", ErrNoActivePublisher, timeout)
		}
	}
	return ctx.Err()
}

// isSilent reports whether a probe of url got no response. Any response counts, because a proxy may forward
// only submissions. A probe that only waited at the connection limit of HTTPClient shows no silence.
func (p Publisher) isSilent(ctx context.Context, url string) bool {
	var hasResponse, isWaitingInPool atomic.Bool
	_, err := p.getTerm(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn:              func(string) { isWaitingInPool.Store(true) },
		DNSStart:             func(httptrace.DNSStartInfo) { isWaitingInPool.Store(false) },
		ConnectStart:         func(string, string) { isWaitingInPool.Store(false) },
		GotConn:              func(httptrace.GotConnInfo) { isWaitingInPool.Store(false) },
		GotFirstResponseByte: func() { hasResponse.Store(true) },
	}), url)
	return err != nil && !hasResponse.Load() && !isWaitingInPool.Load()
}
