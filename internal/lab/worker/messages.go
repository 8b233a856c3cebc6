// Package worker is the process of one node in a lab run: the product's node
// and HTTP API behind an emulated link, file system and clock.
//
// The runner writes one Spec and then Commands to the worker's standard input,
// and reads Events from its standard output, all as JSON values. The worker
// shuts down when its standard input ends.
package worker

import (
	"net"
	"net/netip"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/harddisk"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/node"
)

// Spec describes the node that a worker runs.
type Spec struct {
	// Index is that of the node in the plan.
	Index         int
	DataDirectory string
	Config        node.Config
	Endpoint      Endpoint
	Environment   Environment
	Behavior      scenario.Behavior
	// HasDiskFaults replaces the operating system's file system
	// with one that can fail and lose power.
	HasDiskFaults bool
	// HasHardDisk puts the file system on the disk of package harddisk.
	HasHardDisk bool
	// IsProcessorCountFixed keeps the GOMAXPROCS of the environment, in place of the product's choice.
	IsProcessorCountFixed bool
	// IsBackfillMeasured makes the worker report each backfill.
	IsBackfillMeasured bool
	// UncountedNodes are left out of Sample.RecordCount.
	UncountedNodes []identity.NodeID
	// IsRestart is set unless this is the node's first process, in which a publisher confirms the launch.
	IsRestart bool
	// The fields below are for a publisher.
	LastRound    round.Number
	Workload     workload.Settings
	Restrictions []behavior.Restriction
}

// Endpoint describes a socket behind an emulated link.
type Endpoint struct {
	Address   netip.AddrPort
	Link      scenario.Link
	Position  scenario.Position
	Geography scenario.Geography
	Seed      uint64
	// HasVirtualAddresses is that of link.Profile.
	HasVirtualAddresses bool
}

// Listen binds the socket, outside any partition.
func (e Endpoint) Listen() (*link.Conn, error) {
	return link.Listen(net.UDPAddrFromAddrPort(e.Address), link.Profile{
		Position: link.Position(e.Position), Partition: getPartition(0),
		GetDelay: func(a, b link.Position) time.Duration {
			return e.Geography.GetDelay(scenario.Position(a), scenario.Position(b))
		},
		UplinkBitsPerSecond: e.Link.UplinkBitsPerSecond, DownlinkBitsPerSecond: e.Link.DownlinkBitsPerSecond,
		QueueDelay: e.Link.QueueDelay, Jitter: e.Link.Jitter, LossProbability: e.Link.LossProbability,
		Reordering: e.Link.Reordering, Schedule: e.Link.Schedule,
		HasVirtualAddresses: e.HasVirtualAddresses, NAT: e.Link.NAT,
	}, e.Seed)
}

// Environment holds the faults that last.
type Environment struct {
	// Side is history.Fault.Side of the current partition, or 0.
	Side       int
	ClockError time.Duration
	DiskDelay  time.Duration
	IsDiskFull bool
}

// Command is an instruction to a worker. Exactly one field is set.
type Command struct {
	// Environment replaces the current one. The worker answers with IsApplied.
	Environment *Environment `json:",omitempty"`
	// IsPowerLoss drops unsynced writes and ends the process.
	IsPowerLoss bool `json:",omitempty"`
	// IsSample asks for a Sample.
	IsSample bool `json:",omitempty"`
	// FirstReleaseAt lets a publisher release rounds from that time on. It answers with IsQueueOpen.
	FirstReleaseAt history.Time `json:",omitempty"`
	// LinkOrigin starts the link's schedule, and is its time 0.
	LinkOrigin history.Time `json:",omitempty"`
	// ProfilePath receives a CPU profile from now until the worker shuts down.
	ProfilePath string `json:",omitempty"`
}

// Event is a report from a worker. Besides At, exactly one field is set.
type Event struct {
	At history.Time
	// APIURL reports that the node is running.
	APIURL      string               `json:",omitempty"`
	Addresses   []string             `json:",omitempty"`
	IsApplied   bool                 `json:",omitempty"`
	Record      *history.Record      `json:",omitempty"`
	HasGranted  bool                 `json:",omitempty"`
	IsQueueOpen bool                 `json:",omitempty"`
	Term        *TermChange          `json:",omitempty"`
	Signed      *SignedHeader        `json:",omitempty"`
	Certified   *history.Certificate `json:",omitempty"`
	Released    *round.ID            `json:",omitempty"`
	Disclosure  *history.Disclosure  `json:",omitempty"`
	Backfill    *history.Backfill    `json:",omitempty"`
	Ban         *Ban                 `json:",omitempty"`
	Sample      *Sample              `json:",omitempty"`

	// written, if not nil, is closed once the event has left the process.
	written chan struct{}
}

// TermChange reports the start or the end of a publisher's term.
type TermChange struct {
	Term history.Term
	// Parent is the round after which a new term continues.
	Parent round.Number
}

// SignedHeader reports a header before its release.
type SignedHeader struct {
	Header []byte
	Layout workload.Layout
}

// Ban reports that the node banned a peer.
type Ban struct {
	Peer   identity.NodeID
	Reason string
}

// Sample has the node's resources, and its traffic since the process started.
type Sample struct {
	Usage       history.Usage
	Traffic     history.Traffic
	Link        history.LinkSample
	RecordCount int
	// FetchedBytes and StoredBytes are the chunk data that backfill has downloaded and stored.
	FetchedBytes, StoredBytes int64
	// PacedBitsPerSecond is the rate to which backfill is paced.
	PacedBitsPerSecond int64
	// Disk is zero without Spec.HasHardDisk.
	Disk harddisk.Counters
}
