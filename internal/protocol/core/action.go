package core

import (
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// Action is an output of the machine. The driver performs actions in order and
// never blocks on one.
type Action interface{ isAction() }

// Send queues a control message. It is dropped if Peer is not connected.
type Send struct {
	Peer    identity.NodeID
	Message wire.Control
	// ReportsSent makes the driver answer with ChunkSent, as for a SendChunk.
	ReportsSent bool
}

// SendChunk queues a chunk. The driver answers with
// ChunkSent, unless the peer disconnects first.
type SendChunk struct {
	Peer      identity.NodeID
	Chunk     commitment.VerifiedChunk
	RequestID uint64
	// PacingRate, unless it is 0, is the bits per second at which a live chunk's packets leave.
	PacingRate int64
}

// Dial connects to a peer. The driver answers with PeerConnected, DialFailed or RelayRequired.
type Dial struct {
	Peer      identity.NodeID
	PublicKey []byte
	Addresses []string
	// IsDirectOnly gives RelayRequired instead of a relayed connection.
	IsDirectOnly bool
	// IsUrgent puts the connection ahead of those to other members, while ShapingChanged applies.
	IsUrgent bool
}

// Disconnect closes the connection to Peer. PeerDisconnected follows.
type Disconnect struct {
	Peer   identity.NodeID
	Reason string
	// IsBan is set if the peer provably misbehaved. The machine also closes its
	// later connections until the ban expires.
	IsBan bool
}

// RunJob runs Job outside the event loop. The driver answers with JobFinished.
type RunJob struct {
	ID  uint64
	Job Job
}

// JoinTopics sets the gossipsub topics: one per column.
type JoinTopics struct{ Columns round.ColumnSet }

// GossipColumn publishes a whole column, given as its chunks in row order.
type GossipColumn struct {
	Header *round.Header
	Chunks []commitment.VerifiedChunk
}

// Notice shows the driver a notice, for logs, metrics and the event stream.
type Notice struct{ Event Event }

func (Send) isAction()         {}
func (SendChunk) isAction()    {}
func (Dial) isAction()         {}
func (Disconnect) isAction()   {}
func (RunJob) isAction()       {}
func (JoinTopics) isAction()   {}
func (GossipColumn) isAction() {}
func (Notice) isAction()       {}
