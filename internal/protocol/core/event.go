package core

import (
	"net/netip"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// Event is an input from the driver, or a notice from one component to the
// others. Every component sees every event and ignores the types it does not use.
type Event interface{ isEvent() }

// EventMarker makes a struct of another package an Event when it is embedded.
type EventMarker struct{}

// Started is the first event of a machine.
type Started struct{}

// TimerExpired tells the machine that its deadline has passed.
type TimerExpired struct{}

// JobFinished reports that the Run method of a RunJob action returned.
type JobFinished struct{ ID uint64 }

// PeerConnected reports that messages can be exchanged with a peer, whichever
// side dialed. It alternates with PeerDisconnected for each peer. Messages sent
// to a peer arrive exactly once until PeerDisconnected. wire.GetLane puts each into one
// of three classes, and a message can overtake those of another class:
//
//   - Control messages of live rounds, and pings, arrive in order.
//   - Chunks of live rounds arrive in order unless a packet is lost or reordered.
//   - All others, among them requests and their chunks, arrive in order.
type PeerConnected struct {
	Peer identity.NodeID
	// RoundTrip is the transport's estimate, or 0 if it has none.
	RoundTrip time.Duration
	// IsRelayed is set if NAT forces the connection through a third node.
	IsRelayed bool
	// Quota is zero unless the connection counts toward the limits for clients.
	Quota ClientQuota
}

// ClientQuota describes the limits that apply to a client's inbound connection.
type ClientQuota struct {
	// Limit bounds all clients, and HighLoadLimit replaces it after a ClientLoadChanged with IsHigh.
	Limit, HighLoadLimit int
	// Subnet, if valid, may have 1/SubnetShare of either.
	Subnet      netip.Prefix
	SubnetShare int
}

// PeerDisconnected reports that the connection to a peer ended.
type PeerDisconnected struct{ Peer identity.NodeID }

// PeerPinned reports that the connection to a peer carries a relay reservation
// for NAT traversal, so it is in use even without messages.
type PeerPinned struct{ Peer identity.NodeID }

// DialFailed reports that a Dial action gave no connection.
type DialFailed struct {
	Peer identity.NodeID
	// IsRefused is set if Peer has completed the handshake, so it is up, and has closed the connection because of a limit.
	IsRefused bool
}

// RelayRequired reports that the peer of a Dial with IsDirectOnly is up, and that NAT allows no direct connection.
type RelayRequired struct{ Peer identity.NodeID }

// MessageReceived carries a validated message from a connected peer. The
// message may be shared and must not be modified.
type MessageReceived struct {
	Peer    identity.NodeID
	Message wire.Message
}

// ChunkSent reports that the transport's congestion controller let the chunk
// of one unreported SendChunk action to Peer leave the node, or the
// message of a Send with ReportsSent.
type ChunkSent struct{ Peer identity.NodeID }

// AddressesChanged carries the multiaddresses at which peers can reach this node.
type AddressesChanged struct{ Addresses []string }

// RoundReleased makes the publisher's machine disseminate a round. Columns are
// whole columns; they and the header are already committed to the store.
type RoundReleased struct {
	Header  *round.Header
	Columns []commitment.VerifiedChunk
	// FirstRequiredRound is 0, or the round may count only if every one from that to its parent does.
	FirstRequiredRound round.Number
}

// ColumnGossiped carries a whole column that gossipsub delivered and verified.
type ColumnGossiped struct {
	Header *round.Header
	Column commitment.VerifiedChunk
}

// DirectoryChanged replaces Context.Directory. The simulator supplies it; in a
// node the discovery component raises it as a notice.
type DirectoryChanged struct{ Directory *membership.Directory }

func (EventMarker) isEvent()            {}
func (Started) isEvent()                {}
func (TimerExpired) isEvent()           {}
func (JobFinished) isEvent()            {}
func (PeerConnected) isEvent()          {}
func (PeerDisconnected) isEvent()       {}
func (PeerPinned) isEvent()             {}
func (DialFailed) isEvent()             {}
func (RelayRequired) isEvent()          {}
func (MessageReceived) isEvent()        {}
func (ChunkSent) isEvent()              {}
func (AddressesChanged) isEvent()       {}
func (RoundReleased) isEvent()          {}
func (ColumnGossiped) isEvent()         {}
func (DirectoryChanged) isEvent()       {}
func (CustodyChanged) isEvent()         {}
func (HeaderVerified) isEvent()         {}
func (RoundActivated) isEvent()         {}
func (BatchCommitted) isEvent()         {}
func (CommitFailed) isEvent()           {}
func (RoundAccepted) isEvent()          {}
func (RoundUnavailable) isEvent()       {}
func (TermStarted) isEvent()            {}
func (TermEnded) isEvent()              {}
func (RoundCertified) isEvent()         {}
func (ChainRewound) isEvent()           {}
func (ConfigurationChanged) isEvent()   {}
func (NewerConfigurationSeen) isEvent() {}
func (CapacityChanged) isEvent()        {}
