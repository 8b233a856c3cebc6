package failover

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/net/tcp"
)

// ProbeCount unanswered probes of a publisher span the timeout of WaitForSilence.
const ProbeCount = 6

// Progress is how far one attempt has come. It is safe for concurrent use.
type Progress struct {
	// CountBytes returns the number of bytes that the attempt has passed to its connection or taken from it.
	CountBytes func() int64
	// Socket is nil until the attempt has a TCP connection.
	Socket atomic.Pointer[net.TCPConn]
}

func (p *Progress) countQueuedBytes() int {
	if raw := tcp.GetRawConn(p.Socket.Load()); raw != nil {
		return tcp.CountQueuedBytes(raw)
	}
	return 0
}

// WaitForSilence returns ErrNoActivePublisher once the attempt has not progressed and the probe isSilent has been true
// for timeout, or the error of ctx. The kernel keeps a paused publisher's connections open. On a slow link,
// the socket's send queue can take longer than timeout to drain, and probes wait behind it.
func (p *Progress) WaitForSilence(ctx context.Context, timeout time.Duration, isSilent func() bool) error {
	// silentSince is the start of the first unanswered probe, because an outage may have begun only then.
	var silentSince time.Time
	for earlierBytes, queuedBytes := int64(0), 0; sleep.For(ctx, timeout/ProbeCount); {
		earlierQueuedBytes := queuedBytes
		silentSince = cmp.Or(silentSince, time.Now())
		queuedBytes = p.countQueuedBytes()
		if byteCount := p.CountBytes(); byteCount != earlierBytes || queuedBytes < earlierQueuedBytes || !isSilent() {
			silentSince, earlierBytes = time.Time{}, byteCount
		} else if time.Since(silentSince) >= timeout {
			return fmt.Errorf("%w: the one that took the submission has not answered for %s", ErrNoActivePublisher, timeout)
		}
	}
	return ctx.Err()
}
