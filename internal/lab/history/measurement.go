package history

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Equivocation is the moment at which a node reported two headers for Round.
type Equivocation struct {
	At    Time         `json:"at"`
	Node  int          `json:"node"`
	Round round.Number `json:"round"`
}

// Ban says that Node banned the node Peer, or a client if Peer is -1.
type Ban struct {
	At     Time   `json:"at"`
	Node   int    `json:"node"`
	Peer   int    `json:"peer"`
	Reason string `json:"reason"`
}

// Traffic is what one node sent and received during the live rounds, one round
// interval each, summed over its restarts.
type Traffic struct {
	Node int `json:"node"`
	// ReceivedBytes and SentBytes count packets on the link, headers included.
	ReceivedBytes int64 `json:"received_bytes"`
	SentBytes     int64 `json:"sent_bytes"`
	// DroppedPacketCount counts overflows of the link's queues, not random loss.
	DroppedPacketCount int64 `json:"dropped_packet_count,omitempty"`
	// ReceivedByType counts frame bytes by message type.
	ReceivedByType map[string]int64 `json:"received_by_type,omitempty"`
	CPUSeconds     float64          `json:"cpu_seconds"`
}

// Usage is a sample of one node's resources.
type Usage struct {
	At              Time  `json:"at"`
	Node            int   `json:"node"`
	ResidentBytes   int64 `json:"resident_bytes"`
	GoroutineCount  int   `json:"goroutine_count"`
	DescriptorCount int   `json:"descriptor_count"`
	PeerCount       int   `json:"peer_count"`
	DiskBytes       int64 `json:"disk_bytes"`
}

// Backfill is one period during which a node lacked advertised columns. Nodes
// that no event hits are not measured.
type Backfill struct {
	At   Time `json:"at"`
	End  Time `json:"end"`
	Node int  `json:"node"`
	// MissingBytes is what the node lacked, and FetchedBytes the chunk data that it
	// downloaded for that, samples of missed rounds included.
	MissingBytes int64 `json:"missing_bytes"`
	FetchedBytes int64 `json:"fetched_bytes"`
	// LinkBytes is everything that passed the node's downlink meanwhile.
	LinkBytes int64 `json:"link_bytes"`
}

// HostLoad is the share of a host's cores that was busy while one round was confirmed.
type HostLoad struct {
	Host  int          `json:"host"`
	Round round.Number `json:"round"`
	// Peak is the highest share over any LoadWindow.
	Peak float64 `json:"peak"`
}

// LoadWindow is the averaging time of HostLoad.Peak.
const LoadWindow = 500 * time.Millisecond

// Host summarizes one host's share of a run. A share repeats it every second,
// so End of the last one is when the host was last known to be up. A merged
// history has only the last one of each host.
type Host struct {
	Index     int `json:"index"`
	CoreCount int `json:"core_count"`
	// LaunchedAt is when the first node was started, ReadyAt when all knew each other
	// and had connected, and End when the record was written.
	LaunchedAt Time `json:"launched_at"`
	ReadyAt    Time `json:"ready_at"`
	End        Time `json:"end"`
	// IsFinished is set if the host ran the scenario to its end.
	IsFinished bool `json:"is_finished,omitempty"`
	// ClockOffset is this host's clock minus that of host 0. Merge subtracts it
	// from the host's times.
	ClockOffset time.Duration `json:"clock_offset_nanoseconds"`
}

// Violation is a broken promise, or with Promise 0 a run that cannot be trusted.
type Violation struct {
	Promise int          `json:"promise"`
	Node    string       `json:"node,omitempty"`
	Round   round.Number `json:"round,omitempty"`
	At      Time         `json:"at,omitempty"`
	Message string       `json:"message"`
}

// SkippedRule is a rule of the checker that could not be applied to all of a history.
type SkippedRule struct {
	Rule   string `json:"rule"`
	Reason string `json:"reason"`
	// Rounds is ascending. It is empty if the rule was skipped for the whole run.
	Rounds []round.Number `json:"rounds,omitempty"`
}
