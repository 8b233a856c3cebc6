package node

import (
	"sync"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// subscriptionCapacity is how many notices a subscriber may fall behind.
const subscriptionCapacity = 1024

type noticeFeed struct {
	mutex   sync.Mutex
	filters map[chan core.Event]func(core.Event) bool
}

func (f *noticeFeed) subscribe(filter func(core.Event) bool) (<-chan core.Event, func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.filters == nil {
		f.filters = map[chan core.Event]func(core.Event) bool{}
	}
	notices := make(chan core.Event, subscriptionCapacity)
	f.filters[notices] = filter
	return notices, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.filters, notices)
	}
}

func (f *noticeFeed) publish(notice core.Event) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for notices, filter := range f.filters {
		if !filter(notice) {
			continue
		}
		select {
		case notices <- notice:
		default:
			delete(f.filters, notices)
			close(notices)
		}
	}
}

// Subscribe returns the notices that filter selects, from now until cancel is
// called. filter runs on the event loop. The channel is closed if its reader
// falls 1,024 notices behind, so that a gap is never silent.
func (n *Node) Subscribe(filter func(core.Event) bool) (notices <-chan core.Event, cancel func()) {
	return n.feed.subscribe(filter)
}
