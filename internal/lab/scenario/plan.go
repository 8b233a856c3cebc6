package scenario

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// PublisherIndex is the publisher's index in Plan.Nodes. The standbys, the
// full-custody nodes and the members follow it in that order.
const PublisherIndex = 0

// ClassStandby is the class of the nodes with RolePublisher other than the first.
const ClassStandby = "standby"

// Plan is a resolved scenario, with scaling applied. Its times are relative to
// the release of the first live round, so those in the warm-up are negative.
type Plan struct {
	Name        string
	Description string
	Seed        uint64
	Scheme      string
	Design      core.Design
	Scale       int
	// NamespaceCount is that of the File.
	NamespaceCount int

	// RowCount is the row count of a preloaded round, and the most of a live one.
	RowCount        int
	StripeRows      int
	Interval        time.Duration
	RetentionRounds uint64
	StakePerGroup   uint64
	// PreloadedRounds is the number of rounds, from round 1 on, that every node
	// that is not absent has stored and accepted before it starts.
	PreloadedRounds uint64
	// WarmUp is the time from the last node's readiness to the first release.
	WarmUp time.Duration
	// End is when the run stops, apart from the final checks.
	End time.Duration

	Geography
	// AreRatesConfigured is File.AreRatesConfigured.
	AreRatesConfigured bool
	// HasNAT is set if any node or client is behind NAT.
	HasNAT bool

	// Network has the keys, the first registry and a network file without
	// bootstrap nodes. Its nodes are in the order of Nodes.
	Network *provision.Network

	Nodes  []Node
	Rounds []Round
	// Faults are in the order of execution: by time, and stable for equal times.
	Faults        []Fault
	SkippedEvents []SkippedEvent
	Clients       []Client
	Checks        ChecksSection
}

// SkippedEvent is an occurrence of an event that misses some or all of its nodes.
type SkippedEvent struct {
	// Index is the event's index in the scenario file, from 0.
	Index  int         `json:"index"`
	Action EventAction `json:"action"`
	// Seconds is the time of the occurrence after the first release.
	Seconds float64 `json:"seconds"`
	Reason  string  `json:"reason"`
}

// Role is a node's role.
type Role string

// The roles.
const (
	RoleMember    Role = "member"
	RoleFull      Role = "full"
	RolePublisher Role = "publisher"
)

// Behavior is how a member treats its peers.
type Behavior string

// The member behaviors.
const (
	BehaviorHonest Behavior = "honest"
	// BehaviorCorrupt sends chunks with a flipped bit.
	BehaviorCorrupt Behavior = "corrupt"
	// BehaviorStall sends its control messages and never a chunk.
	BehaviorStall Behavior = "stall"
	// BehaviorSilent keeps its record and connections and sends nothing else.
	BehaviorSilent Behavior = "silent"
	// BehaviorFlood sends requests as fast as its uplink allows.
	BehaviorFlood Behavior = "flood"
	// BehaviorLie signs a receipt before it has any column, and grants every term
	// without reporting a header.
	BehaviorLie Behavior = "lie"
	// BehaviorOverclaim advertises an uplink that it does not have.
	BehaviorOverclaim Behavior = "overclaim"
)

// Position is a point in the unit square. Distance determines delay.
type Position struct{ X, Y float64 }

func (p Position) getDistance(other Position) float64 { return math.Hypot(p.X-other.X, p.Y-other.Y) }

// Node is one node of the network.
type Node struct {
	Index       int
	Name        string
	Class       string
	Role        Role
	Behavior    Behavior
	Link        Link
	Position    Position
	CoreCount   int
	HasHardDisk bool
	Key         ed25519.PrivateKey
	ID          identity.NodeID
	Stake       uint64
	// OfferedGroupCount is the operator's setting. GroupCount is the required
	// count that results from it and Stake, and Columns the matching custody.
	OfferedGroupCount int
	GroupCount        int
	Columns           round.ColumnSet
	// IsAbsent is set for a node that first runs, with an
	// empty store, at its ActionStart.
	IsAbsent bool
	// IsUnregistered is set for an absent node that enters the registry at its ActionRegister.
	IsUnregistered bool
}

// ReleaseBehavior is how the publisher treats one round.
type ReleaseBehavior string

// The publisher behaviors.
const (
	ReleaseHonest ReleaseBehavior = "honest"
	// ReleaseWithhold lets only Round.Columns leave the publisher.
	ReleaseWithhold ReleaseBehavior = "withhold"
	// ReleaseSelective disseminates nothing, and answers requests until
	// Round.ColumnLimit distinct columns have left the publisher.
	ReleaseSelective ReleaseBehavior = "selective"
	// ReleaseStarve is ReleaseWithhold that also answers each member's samples.
	ReleaseStarve ReleaseBehavior = "starve"
	// ReleaseForge is ReleaseStarve that also sends a seal which no attestations justify.
	ReleaseForge ReleaseBehavior = "forge"
	// ReleaseEquivocate releases two headers, Round.SecondHeaderAfter apart.
	ReleaseEquivocate ReleaseBehavior = "equivocate"
)

// IsRestricting reports whether the behavior keeps chunks from some nodes.
func (b ReleaseBehavior) IsRestricting() bool {
	return b == ReleaseWithhold || b == ReleaseSelective || b.IsStarving()
}

// IsStarving reports whether the behavior answers samples of the columns that it keeps from their custodians.
func (b ReleaseBehavior) IsStarving() bool { return b == ReleaseStarve || b == ReleaseForge }

// Round is one live round.
type Round struct {
	Number round.Number
	At     time.Duration
	// RowCount is the size of the data submitted for the round.
	RowCount int
	Behavior ReleaseBehavior
	// Columns may leave the publisher, ColumnLimit of them at most.
	Columns     round.ColumnSet
	ColumnLimit int
	// Recipients, if not empty, are the only nodes that get chunks from the
	// publisher. Each gets all of Columns.
	Recipients []int
	// RevealAfter, if not 0, is when the publisher lifts these restrictions.
	RevealAfter time.Duration
	// SecondHeaderAfter separates the releases of an equivocation's two variants.
	SecondHeaderAfter time.Duration
}

// CountVariants returns the number of headers that the publisher signs.
func (r Round) CountVariants() int {
	if r.Behavior == ReleaseEquivocate {
		return 2
	}
	return 1
}

// Action is a primitive change to nodes.
type Action string

// The actions. Those marked "stopped" are applied only to a stopped node. Disk,
// clock and partition faults outlast a restart.
const (
	// ActionKill ends the process without a packet. Unsynced writes survive.
	ActionKill Action = "kill"
	// ActionPowerLoss is ActionKill that also drops unsynced writes.
	ActionPowerLoss Action = "power_loss"
	// ActionStop shuts the node down cleanly, which closes its connections.
	ActionStop Action = "stop"
	// ActionStart starts the node (stopped).
	ActionStart Action = "start"
	// ActionPause freezes the process until ActionResume.
	ActionPause  Action = "pause"
	ActionResume Action = "resume"
	// ActionWipeDisk deletes everything but the key and configuration (stopped).
	ActionWipeDisk Action = "wipe_disk"
	// ActionSnapshotDisk copies the disk for ActionRestoreDisk (stopped) to put back.
	ActionSnapshotDisk Action = "snapshot_disk"
	ActionRestoreDisk  Action = "restore_disk"
	// ActionFlipBits flips Fault.BitCount random bits of the stored rounds.
	ActionFlipBits Action = "flip_bits"
	// ActionFillDisk makes writes fail for lack of space until ActionFreeDisk.
	ActionFillDisk Action = "fill_disk"
	ActionFreeDisk Action = "free_disk"
	// ActionSlowDisk adds Fault.Delay to every read and sync; 0 ends the fault.
	ActionSlowDisk Action = "slow_disk"
	// ActionSlowLink multiplies both link rates by Fault.RateFactor. Link.Schedule has
	// that change, so a driver only records it.
	ActionSlowLink Action = "slow_link"
	// ActionPartition separates Fault.Nodes, together, from all other nodes and
	// from clients until ActionHeal.
	ActionPartition Action = "partition"
	ActionHeal      Action = "heal"
	// ActionChangeAddress gives the node another address (stopped).
	ActionChangeAddress Action = "change_address"
	// ActionSetClock sets the error of the wall clock to Fault.ClockError.
	ActionSetClock Action = "set_clock"
	// ActionOfferGroups offers Fault.GroupCount through the HTTP API.
	ActionOfferGroups Action = "offer_groups"
	// ActionConfigureGroups offers Fault.GroupCount in the configuration (stopped).
	ActionConfigureGroups Action = "configure_groups"
	// ActionSetStake issues a registry with the stake for Fault.GroupCount.
	ActionSetStake Action = "set_stake"
	// ActionRegister and ActionUnregister issue a registry with or without the nodes.
	ActionRegister   Action = "register"
	ActionUnregister Action = "unregister"
)

// IsRegistryChange reports whether the action issues a registry.
func (a Action) IsRegistryChange() bool {
	return a == ActionSetStake || a == ActionRegister || a == ActionUnregister
}

// Fault applies one action to some nodes at one time.
type Fault struct {
	// At is the earliest time if Trigger is not nil. See Triggers.GetDueTime.
	At      time.Duration
	Trigger *Trigger
	Action  Action
	// Cause is the action of the event that this fault is a part of.
	Cause EventAction
	// Nodes holds ascending indexes into Plan.Nodes.
	Nodes      []int
	GroupCount int
	BitCount   int
	RateFactor float64
	// Side is equal, and not 0, for the partitioned nodes that stay connected.
	Side       int
	Delay      time.Duration
	ClockError time.Duration
}

// Protocol is how a client reads.
type Protocol string

// The client protocols.
const (
	ProtocolHTTP Protocol = "http"
	ProtocolPeer Protocol = "peer"
)

// Client is one open-loop reader of whole columns.
type Client struct {
	Protocol Protocol
	Link     Link
	Position Position
	// Rate is the mean number of reads per second, with exponential gaps.
	Rate float64
	// RoundSkew and ColumnSkew are Zipf exponents; 0 is uniform. The newest
	// round is the most popular.
	RoundSkew, ColumnSkew float64
}

// Geography is the range of round trips between two positions.
type Geography struct{ MinRoundTrip, MaxRoundTrip time.Duration }

// GetDelay returns the one-way propagation delay between two positions.
func (g Geography) GetDelay(a, b Position) time.Duration {
	distance := min(1, a.getDistance(b))
	return (g.MinRoundTrip + time.Duration(distance*float64(g.MaxRoundTrip-g.MinRoundTrip))) / 2
}

// GetRound returns the plan of a live round, or an honest one for any other number.
func (p *Plan) GetRound(number round.Number) Round {
	if number <= p.PreloadedRounds || number > p.GetLastRound() {
		return Round{Number: number, RowCount: p.RowCount, Behavior: ReleaseHonest, ColumnLimit: round.ColumnCount}
	}
	return p.Rounds[number-p.PreloadedRounds-1]
}

// GetLastRound returns the number of the last live round.
func (p *Plan) GetLastRound() round.Number { return p.PreloadedRounds + uint64(len(p.Rounds)) }

// DeriveSeed returns a seed that depends only on the plan's seed and the arguments.
func (p *Plan) DeriveSeed(purpose string, index int) [32]byte {
	message := binary.BigEndian.AppendUint64([]byte("colonnade-lab/"+purpose), p.Seed)
	return sha256.Sum256(binary.BigEndian.AppendUint64(message, uint64(index)))
}

// NewRandom returns a generator seeded with DeriveSeed.
func (p *Plan) NewRandom(purpose string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.DeriveSeed(purpose, index)))
}
