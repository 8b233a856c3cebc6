package upload

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// Item is one message that waits for the uplink: Chunk, or else Message.
type Item struct {
	Peer      identity.NodeID
	Class     Class
	Chunk     commitment.VerifiedChunk
	RequestID uint64
	Message   wire.Control
	// DueAt orders the peers of a class, the earliest first. It may be in the past. 0 means the time of Enqueue.
	DueAt time.Duration
	// OnSent, if not nil, is called when the item is passed to the transport. It
	// is not called for an item that is canceled or whose peer disconnects.
	OnSent func()

	isDone       bool
	messageBytes int
	// backlogBytes is the scheduler's counter that includes this item, or nil.
	backlogBytes *int
}

// Cancel withdraws the item and reports whether it was still queued.
func (i *Item) Cancel() bool {
	wasQueued := !i.isDone
	if wasQueued && i.backlogBytes != nil {
		*i.backlogBytes -= i.getLinkBytes()
	}
	i.isDone = true
	return wasQueued
}

// getLinkBytes returns what a queued item is charged against the uplink.
func (i *Item) getLinkBytes() int {
	if i.Class < ClassRebuild {
		return i.messageBytes + ChunkOverheadBytes
	}
	return i.messageBytes
}
