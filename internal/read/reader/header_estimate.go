package reader

import (
	"cmp"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// headerEstimate is the expected size of a header. That of a full round would leave most of a fast link idle during a
// list of small ones. But it keeps requests from congesting a slow link, on which a single header also arrives
// quickly. So only a whole page of headers without a slow reply lowers the estimate. It is safe for concurrent use.
type headerEstimate struct {
	mutex sync.Mutex
	// byteCount is 0 until the first change.
	byteCount int
	// quickCount headers of quickBytes have arrived since the last change.
	quickCount, quickBytes int
}

func (e *headerEstimate) getBytes(fullBytes int) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return cmp.Or(e.byteCount, fullBytes)
}

// addReply lowers the estimate by at most half.
func (e *headerEstimate) addReply(headers []*round.Header, duration time.Duration, fullBytes int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, header := range headers {
		e.quickCount, e.quickBytes = e.quickCount+1, e.quickBytes+len(header.Encode())
	}
	switch current := cmp.Or(e.byteCount, fullBytes); {
	case duration > QuickReplyTime:
		e.byteCount = min(2*current, fullBytes)
	case e.quickCount >= wire.MaxRoundsPerRequest:
		e.byteCount = max(e.quickBytes/e.quickCount, current/2)
	default:
		return
	}
	e.quickCount, e.quickBytes = 0, 0
}
