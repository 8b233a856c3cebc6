package listing

import (
	"sync"

	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// maxWindowRounds reads at once fill 25 Mbit/s at a round trip of 60 ms, and minWindowRounds congest no supported link.
	minWindowRounds, maxWindowRounds = 16, 256
	// pageWeight is the number of rounds for which a page of headers counts.
	pageWeight = 8
)

// readWindow adapts the number of concurrent reads to the link, which a client never measures. It grows with each
// quick read and shrinks with each slow one, because reads that queue on a slow link are hedged, and then time out.
// Its zero value is the smallest window. It is safe for concurrent use.
type readWindow struct {
	mutex      sync.Mutex
	extraCount int
}

func (w *readWindow) getRoundCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return minWindowRounds + w.extraCount
}

// measureRead runs read, which takes the room of weight rounds.
func (w *readWindow) measureRead(source Source, weight int, read func()) {
	startedAt := source.GetTime()
	if read(); source.GetTime().Sub(startedAt) > reader.QuickReplyTime {
		weight = -weight
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.extraCount = min(max(0, w.extraCount+weight), maxWindowRounds-minWindowRounds)
}
