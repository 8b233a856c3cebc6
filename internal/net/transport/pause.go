package transport

import (
	"context"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
)

const (
	// A process that has not run for minPauseDuration was paused. It checks every pauseCheckPeriod.
	pauseCheckPeriod = time.Second
	minPauseDuration = 2 * time.Second
	// backlogDuration is the time allowed for reading the packets that arrived during a pause.
	backlogDuration = 500 * time.Millisecond
)

// pauseDetector tells when the socket holds packets from a pause of this process.
// Most dials among them have timed out. Answering each with a handshake, which is
// retransmitted for 5 s, would fill a slow uplink.
type pauseDetector struct {
	mutex                sync.Mutex
	checkedAt, resumedAt time.Time
}

func (d *pauseDetector) run(ctx context.Context) {
	d.checkBacklog(time.Now())
	timerfd.RunPeriodically(ctx, pauseCheckPeriod, func() { d.checkBacklog(time.Now()) })
}

// checkBacklog records that the process runs at now, and reports whether a pause
// ended less than backlogDuration before.
func (d *pauseDetector) checkBacklog(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.checkedAt.IsZero() && now.Sub(d.checkedAt) > minPauseDuration {
		d.resumedAt = now
	}
	d.checkedAt = now
	return now.Sub(d.resumedAt) < backlogDuration
}
