package history

import (
	"encoding/hex"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// Columns is a set of columns. Its text is the hex form of round.ColumnSet.Encode.
type Columns struct{ round.ColumnSet }

// MarshalText implements encoding.TextMarshaler.
func (c Columns) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c.Encode()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Columns) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(encoded) != round.ColumnCount/8 {
		return fmt.Errorf("column set is %.40q, expected %d hex digits", text, round.ColumnCount/4)
	}
	c.ColumnSet = round.DecodeColumnSet(encoded)
	return nil
}

// Transition is the moment at which one node's state of one round changed. The
// field of Record that holds it names the new state. A round is decodable on a
// full-custody node that has received 64 columns of every row. An own commit is
// a publisher's commit of all columns of a round that it signed.
type Transition struct {
	At         Time         `json:"at"`
	Node       int          `json:"node"`
	Round      round.Number `json:"round"`
	HeaderHash round.Hash   `json:"header_hash,omitzero"`
}

// NewTransition returns the record of a transition of round id.
func NewTransition(id round.ID, node int, at Time) *Transition {
	return &Transition{At: at, Node: node, Round: id.Number, HeaderHash: id.Hash}
}

func (t *Transition) getKey() (Time, int) { return t.At, t.Node }

// Acceptance is the moment at which a node's "accepted" became visible.
type Acceptance = Transition

// Commit is the moment at which columns became durable on a node.
type Commit struct {
	Transition
	Columns Columns `json:"columns"`
}

// Seal is the moment at which a round's seal became durable on a node.
type Seal struct {
	Transition
	IsDurabilityReduced bool `json:"is_durability_reduced,omitempty"`
}

// Inventory is the content of one node's store. Only a simulation can read it.
type Inventory struct {
	At   Time `json:"at"`
	Node int  `json:"node"`
	// FirstVerdictRound is the oldest round that the node joined before, or was asked about.
	FirstVerdictRound round.Number `json:"first_verdict_round"`
	// Rounds has an entry for every header that was signed within the retention window.
	Rounds []StoredRound `json:"rounds"`
}

func (i *Inventory) getKey() (Time, int) { return i.At, i.Node }

// StoredRound is what a store holds under one header.
type StoredRound struct {
	Round      round.Number `json:"round"`
	HeaderHash round.Hash   `json:"header_hash"`
	// Intact are the stored columns that no fault damaged, and Missing the advertised ones that are not stored.
	Intact      Columns `json:"intact"`
	Missing     Columns `json:"missing,omitzero"`
	HasHeader   bool    `json:"has_header,omitempty"`
	IsSampled   bool    `json:"is_sampled,omitempty"`
	IsAccepted  bool    `json:"is_accepted,omitempty"`
	IsCertified bool    `json:"is_certified,omitempty"`
}

// ConvertNotice returns the record of a node's notice, or nil if the history has none for it.
func ConvertNotice(notice core.Event, node int, at Time) *Record {
	switch notice := notice.(type) {
	case core.BatchCommitted:
		if columns := notice.Batch.GetColumns(); !columns.IsEmpty() {
			return &Record{Commit: &Commit{*NewTransition(notice.Batch.Header.ID, node, at), Columns{columns}}}
		}
	case publishing.OwnRoundStored:
		return &Record{OwnCommit: NewTransition(notice.Round, node, at)}
	case core.RoundSampled:
		return &Record{Sampling: NewTransition(notice.Header.ID, node, at)}
	case core.RoundSealed:
		return &Record{Seal: &Seal{*NewTransition(notice.Header.ID, node, at), notice.IsDurabilityReduced}}
	case core.RoundAccepted:
		return &Record{Acceptance: NewTransition(notice.Header.ID, node, at)}
	case core.CheckpointCommitted:
		return &Record{Checkpoint: NewTransition(notice.Checkpoint.Round, node, at)}
	case headers.EquivocationRecorded:
		return &Record{Equivocation: &Equivocation{At: at, Node: node, Round: notice.First.Number}}
	}
	return nil
}
