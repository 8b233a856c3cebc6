// Package history defines the record of a lab run: what clients sent and got
// back, which faults were applied, and what the publisher released.
//
// A history file has one JSON object per line, and is compressed with gzip if
// its name ends in ".gz". Each object has a single key, which names the kind of
// record; the keys are those of Record. The first line is the "run" record.
// Other lines are in no particular order. Times are Unix microseconds on the
// recording host's clock, which no clock fault affects. Nodes are named by the
// index of their "node" record, and hashes are 0x hex.
//
// The published bytes are not recorded. GeneratePayload reproduces them.
package history

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// FormatVersion is the value of Run.Version.
const FormatVersion = 1

// GeneratePayload returns rowCount rows of the stream from which a submission, a
// preloaded round or a second variant takes its bytes. They are the output of math/rand/v2's ChaCha8, keyed
// with the SHA-256 of "colonnade-lab/payload" followed by seed, number and
// variant as big-endian 64-bit integers.
func GeneratePayload(seed uint64, number round.Number, variant, rowCount int) []byte {
	message := []byte("colonnade-lab/payload")
	for _, value := range []uint64{seed, number, uint64(variant)} {
		message = binary.BigEndian.AppendUint64(message, value)
	}
	payload := make([]byte, rowCount*round.RowPayloadBytes)
	_, _ = rand.NewChaCha8(sha256.Sum256(message)).Read(payload) // ChaCha8.Read never fails.
	return payload
}

// Time is a point in time, in Unix microseconds.
type Time int64

// NewTime converts t.
func NewTime(t time.Time) Time { return Time(t.UnixMicro()) }

// Now returns the current time.
func Now() Time { return NewTime(time.Now()) }

// Add returns t plus duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration.Microseconds()) }

// Sub returns t minus other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t-other) * time.Microsecond }

// Mode says how a history was obtained.
type Mode string

// The modes.
const (
	ModeProcesses  Mode = "processes"
	ModeSimulation Mode = "simulation"
)

// Run describes the network and the scenario. All hosts write the same one.
type Run struct {
	Version       int    `json:"version"`
	Mode          Mode   `json:"mode"`
	Scenario      string `json:"scenario"`
	Seed          uint64 `json:"seed"`
	Scheme        string `json:"scheme"`
	Dissemination string `json:"dissemination"`
	Scale         int    `json:"scale"`
	RowCount      int    `json:"row_count"`
	StripeRows    int    `json:"stripe_rows"`
	// ProofBytes is the size of the proof that follows each cell.
	ProofBytes      int           `json:"proof_bytes"`
	Interval        time.Duration `json:"interval_nanoseconds"`
	RetentionRounds uint64        `json:"retention_rounds"`
	StakePerGroup   uint64        `json:"stake_per_group"`
	// PreloadedRounds is the number of rounds that every node without IsAbsent
	// had stored and accepted before it started.
	PreloadedRounds uint64 `json:"preloaded_rounds"`
	// LiveRoundCount is the number of rounds that the scenario releases.
	LiveRoundCount int `json:"live_round_count"`
	HostCount      int `json:"host_count"`
	// FirstReleaseAt is the planned time of the first release. Only a simulation has it.
	FirstReleaseAt Time `json:"first_release_at,omitempty"`
	// AreRatesConfigured is set if each node had its link's rates as caps.
	AreRatesConfigured bool `json:"are_rates_configured"`
}

// Node describes a node as it was at the start.
type Node struct {
	Index    int               `json:"index"`
	Host     int               `json:"host"`
	Name     string            `json:"name"`
	Class    string            `json:"class"`
	Role     scenario.Role     `json:"role"`
	Behavior scenario.Behavior `json:"behavior"`
	NodeID   identity.NodeID   `json:"node_id"`
	// The required count is the larger of OfferedGroupCount and the count from Stake.
	OfferedGroupCount int    `json:"offered_group_count"`
	Stake             uint64 `json:"stake"`
	GroupCount        int    `json:"group_count"`
	HasSeat           bool   `json:"has_seat,omitempty"`
	// IsUnregistered is set for a node that enters the registry at its "register" fault.
	IsUnregistered bool `json:"is_unregistered,omitempty"`
	// IsAbsent is set for a node that first runs at its "start" fault.
	IsAbsent              bool       `json:"is_absent,omitempty"`
	UplinkBitsPerSecond   int64      `json:"uplink_bits_per_second"`
	DownlinkBitsPerSecond int64      `json:"downlink_bits_per_second"`
	NAT                   access.NAT `json:"nat,omitempty"`
}

// Release describes one signed header, of a preloaded or a live round.
type Release struct {
	// At is when the publisher was allowed to send the round's first byte.
	At         Time                     `json:"at"`
	Round      round.Number             `json:"round"`
	Variant    int                      `json:"variant,omitempty"`
	HeaderHash round.Hash               `json:"header_hash"`
	Behavior   scenario.ReleaseBehavior `json:"behavior"`
	// Columns lists what a withholding publisher may send, and Recipients, if
	// present, the only nodes that it may send to. See also Disclosure.
	Columns    []int `json:"columns,omitempty"`
	Recipients []int `json:"recipients,omitempty"`
	// RevealAt, if present, is when the publisher lifts its restrictions.
	RevealAt Time `json:"reveal_at,omitempty"`
	// IsInterrupted is set if the process or the term ended between the signature,
	// which is then At, and the release. The header may still spread.
	IsInterrupted bool `json:"is_interrupted,omitempty"`

	// The fields below are absent in term 0, whose rounds are full.
	Node       int        `json:"node,omitempty"`
	Term       round.Term `json:"term,omitzero"`
	ParentHash round.Hash `json:"parent_hash,omitzero"`
	RowCount   int        `json:"row_count,omitempty"`
	DataBytes  int        `json:"data_bytes,omitempty"`
	Fragments  []Fragment `json:"fragments,omitempty"`
	// Parts and Index make up the payload of variant 0. Index starts with the publisher's own record, if any.
	Parts []Part `json:"parts,omitempty"`
	Index []byte `json:"index,omitempty"`
}

// Disclosure says that the first chunk of a column left a publisher that
// withholds or answers selectively. A column without one never left it.
type Disclosure struct {
	At     Time         `json:"at"`
	Round  round.Number `json:"round"`
	Column int          `json:"column"`
	// HeaderHash, if absent, is that of the last release of Round before At.
	HeaderHash round.Hash `json:"header_hash,omitzero"`
}

// Fault is one scenario action on one node. It took effect between At and End.
type Fault struct {
	At     Time                 `json:"at"`
	End    Time                 `json:"end"`
	Node   int                  `json:"node"`
	Action scenario.Action      `json:"action"`
	Cause  scenario.EventAction `json:"cause,omitempty"`
	// Trigger is the signal that set the time. It is empty if the trigger timed out.
	Trigger scenario.Signal `json:"trigger,omitempty"`
	// Side is equal, and not 0, for the nodes that one partition keeps together.
	Side       int           `json:"side,omitempty"`
	GroupCount int           `json:"group_count,omitempty"`
	Delay      time.Duration `json:"delay_nanoseconds,omitempty"`
	ClockError time.Duration `json:"clock_error_nanoseconds,omitempty"`
	// IsUnconfirmed is set for a simulated offer that the node refused or never answered.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
	// Error is set if the action failed or the node refused it.
	Error string `json:"error,omitempty"`
}

// ProcessState is the state that a Process record reports.
type ProcessState string

// The process states.
const (
	// ProcessReady means that the HTTP API answers. It follows every start.
	ProcessReady ProcessState = "ready"
	// ProcessCrashed means that the process ended although no fault ended it.
	ProcessCrashed ProcessState = "crashed"
)

// Process reports a change of a node's process that is not a fault.
type Process struct {
	At    Time         `json:"at"`
	Node  int          `json:"node"`
	State ProcessState `json:"state"`
	Error string       `json:"error,omitempty"`
}

// Outcomes of a request, besides the API's error codes: "backfilling",
// "not_custodied", "unknown_round", "expired", "throttled", "not_certified", "standby" and "queue_full".
const (
	OutcomeOK = "ok"
	// OutcomeTimeout means no complete answer within RequestTimeout.
	OutcomeTimeout = "timeout"
	// OutcomeUnreachable means that no connection could be made, or that it broke.
	OutcomeUnreachable = "unreachable"
	// OutcomeError is any other failure, described by Request.Error.
	OutcomeError = "error"
)

// RequestTimeout is how long a client waits for one node's answer.
const RequestTimeout = 10 * time.Second

// Request is the part common to all requests of a client.
type Request struct {
	// At is before the request was sent, and End after the answer arrived.
	At      Time   `json:"at"`
	End     Time   `json:"end"`
	Outcome string `json:"outcome"`
	Error   string `json:"error,omitempty"`
}

// Status is one GET /v1/node.
type Status struct {
	Request
	Node                 int             `json:"node"`
	NodeID               identity.NodeID `json:"node_id,omitzero"`
	LatestRound          round.Number    `json:"latest_round"`
	RequiredGroupCount   int             `json:"required_group_count"`
	AdvertisedColumns    []int           `json:"advertised_columns"`
	IsCustodyProvisional bool            `json:"is_custody_provisional,omitempty"`
	MissingColumnCount   int64           `json:"missing_column_count"`
	ReceivedColumnBytes  int64           `json:"received_column_bytes"`
}

// Verdict is one GET /v1/rounds/{number}.
type Verdict struct {
	Request
	Node       int          `json:"node"`
	Round      round.Number `json:"round"`
	Status     string       `json:"status,omitempty"`
	HeaderHash round.Hash   `json:"header_hash,omitzero"`
	// SampledAt and AcceptedAt are on the node's own clock, and Merge does not correct them.
	SampledAt      Time  `json:"sampled_at,omitempty" clock:"node"`
	AcceptedAt     Time  `json:"accepted_at,omitempty" clock:"node"`
	CustodyColumns []int `json:"custody_columns,omitempty"`
	SampledColumns []int `json:"sampled_columns,omitempty"`
}

// Read is one request for a whole column by a client that is not a member. The
// client does not verify the answer.
type Read struct {
	Request
	Protocol scenario.Protocol `json:"protocol"`
	Node     int               `json:"node"`
	Round    round.Number      `json:"round"`
	Column   int               `json:"column"`
	// HeaderHash is the variant that the client selected, if it selected one.
	HeaderHash round.Hash `json:"header_hash,omitzero"`
	// ByteCount and SHA256 describe the answer: each row's cell, then its proof.
	ByteCount int        `json:"byte_count,omitempty"`
	SHA256    round.Hash `json:"sha256,omitzero"`
}

// Recovery is one fetch by a new client that has only the network file and a reference.
type Recovery struct {
	Request
	Round      round.Number `json:"round"`
	HeaderHash round.Hash   `json:"header_hash"`
	// Reference is that of an acknowledgement. Without it, the round's data from Offset on was fetched.
	Reference round.Reference `json:"reference,omitzero"`
	Offset    int             `json:"offset,omitempty"`
	ByteCount int             `json:"byte_count,omitempty"`
	SHA256    round.Hash      `json:"sha256,omitzero"`
	// CertificateError says why the certificates of Reference were not obtained and verified.
	CertificateError string `json:"certificate_error,omitempty"`
}
