package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cobalt-relay/colonnade/internal/tcp"
)

const (
	// connectionTimeout ends a TCP connection whose peer acknowledges nothing.
	connectionTimeout = 30 * time.Second
	// probeCount unanswered probes, of a connection or of a publisher, span its timeout.
	probeCount = 6
)

var defaultHTTPClient = &http.Client{Transport: &http.Transport{
	DialContext: (&net.Dialer{
		Timeout: connectionTimeout,
		Control: func(_, _ string, conn syscall.RawConn) error {
			tcp.SetUserTimeout(conn, connectionTimeout)
			return nil
		},
		KeepAliveConfig: net.KeepAliveConfig{
			Enable: true, Idle: connectionTimeout / probeCount, Interval: connectionTimeout / probeCount, Count: probeCount - 1,
		},
	}).DialContext,
	// The rest is as in http.DefaultTransport.
	Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true,
	IdleConnTimeout: 90 * time.Second, TLSHandshakeTimeout: 10 * time.Second, ExpectContinueTimeout: time.Second,
}}

// waitForSilence returns ErrNoActivePublisher once url has neither taken bytes of body nor answered
// for FailoverTimeout, or the error of ctx. The kernel keeps a paused publisher's connections open.
func (p Publisher) waitForSilence(ctx context.Context, url string, body *hashingReader) error {
	timeout := cmp.Or(p.FailoverTimeout, DefaultFailoverTimeout)
	for progressAt, sentBytes := time.Now(), int64(0); waitFor(ctx, timeout/probeCount); {
		if length := body.length.Load(); length != sentBytes || !p.isSilent(ctx, url) {
			progressAt, sentBytes = time.Now(), length
		} else if time.Since(progressAt) >= timeout {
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
