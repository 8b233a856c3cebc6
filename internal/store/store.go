package store

import (
	"errors"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxVariants bounds the headers kept for one round number and term.
const MaxVariants = 4

var (
	// ErrNotFound reports that the item is not stored.
	ErrNotFound = errors.New("not stored")
	// ErrDamaged reports a failed checksum, a bad sector or a truncated or missing file.
	// The store no longer lists the item, so that it can be written again. Any error
	// but these two says nothing about what is stored.
	ErrDamaged = errors.New("stored data is damaged")
)

// Store is a node's durable state. It is safe for concurrent use.
type Store interface {
	// GetBounds returns the lowest round that is not pruned (1 or more) and the
	// highest round with a header (0 if there is none).
	GetBounds() (oldest, newest round.Number)
	// GetNewestHeader returns the committed header with the highest term, and the
	// highest number in that term, or nil.
	GetNewestHeader() *round.Header
	// SetCommitted lets committed, which may be nil, select the chain's variants of the rounds that it counts.
	// It holds until the next call, or until the store is opened again.
	SetCommitted(committed *checkpoint.Checkpoint)
	// ListRounds describes the rounds in [first, last] that have a header, in
	// ascending order. It reads no column data. With an error it still returns the
	// rounds for which IsRoundUnreadable is false.
	ListRounds(first, last round.Number) ([]Round, error)
	// ReadHeader returns a stored header.
	ReadHeader(id round.ID) (*round.Header, error)
	// ReadColumn returns a whole column after checking its checksum.
	ReadColumn(id round.ID, column int) (commitment.VerifiedChunk, error)
	// ReadVerdict returns a stored verdict.
	ReadVerdict(id round.ID) (Verdict, error)
	// ReadCertificate returns a stored certificate after checking its checksum.
	ReadCertificate(id round.ID) ([]byte, error)
	// ReadSeal returns a stored seal after checking its checksum.
	ReadSeal(id round.ID) ([]byte, error)
	// Commit writes all batches. If it returns nil, they and everything they
	// refer to survive power loss. Items that are already stored are skipped, as
	// are pruned rounds and variants that CanAddVariant refuses. A verdict or sampling is refused
	// unless its custody columns are stored and the round is not equivocated. GetBatchError
	// returns the result of one batch. The error matches ErrVerdictRefused only if no write failed.
	Commit(batches ...Batch) error
	// PruneBefore deletes the rounds below number. Space is freed by segment.
	PruneBefore(number round.Number) error
	// PruneRevoked deletes rounds within rounds of which every variant is VariantRevoked or VariantAborted, and changes no bound.
	// Those that share a segment with other rounds may stay, and so may all while a write is running, so the caller repeats it.
	PruneRevoked(parameters round.Parameters, rounds Range) error
	// LowerOldest lets the rounds from number on, which is 1 or more, be stored again. Pruned
	// rounds whose segment still exists may return. After an error it holds until a restart.
	LowerOldest(number round.Number) error
	// ReadState returns the value last written under key.
	ReadState(key string) ([]byte, error)
	// WriteState atomically and durably replaces the value under key, a name of
	// lower-case letters, digits and hyphens.
	WriteState(key string, value []byte) error
	// WriteReservedState is WriteState that also reserves the space for the next
	// such write, which then succeeds on a full disk.
	WriteReservedState(key string, value []byte) error
	// WriteStateWithID is WriteReservedState for a value that includes an ID for GetStateOrigin.
	// The ID is empty if the file system cannot tell copies apart.
	WriteStateWithID(key string, encodeValue func(stateID string) ([]byte, error)) error
	// GetStateOrigin tells whether the value of key, which includes writtenID, was restored.
	// Call it before relying on the value or replacing it. It may write to the disk.
	GetStateOrigin(key, writtenID string) (StateOrigin, error)
	// GetUsage returns the bytes that the store occupies and those still free.
	GetUsage() (usedBytes, freeBytes int64, err error)
}

// StateOrigin is the result of Store.GetStateOrigin.
type StateOrigin int

const (
	// OriginWritten is a value that shows no sign of a restore. A snapshot of the whole volume shows none.
	OriginWritten StateOrigin = iota
	// OriginCopied is a value that is in another file than the one written, or was replaced and has returned.
	OriginCopied
	// OriginUnknown is a value without an ID, as from an earlier release, that would get one if it were written again.
	OriginUnknown
)

// Batch is a set of writes for one variant of a round.
type Batch struct {
	Header *round.Header
	// PinnedGroupCount is the custody count that the round's verdict uses. Only
	// the value of the batch that first stores Header is kept.
	PinnedGroupCount int
	// Columns holds whole columns, each as its chunks in row order. A round
	// without rows needs none: all its columns count as stored.
	Columns [][]commitment.VerifiedChunk
	// Verdict, if not nil, records acceptance.
	Verdict *Verdict
	// Certificate, if not empty, is the round's encoded and verified certificate.
	Certificate []byte
	// HasReceipts exempts Header from CanAddVariant, as Certificate does. The caller has verified a quorum's receipts for it.
	HasReceipts bool
	// Sampling, if not nil, records that the verdict lacks only the seal.
	Sampling *Sampling
	// Seal, if not empty, is the round's verified seal.
	Seal []byte
}

// Sampling is the durable evidence that a node had its custody columns and its samples.
type Sampling struct {
	SampledAt      time.Time
	CustodyColumns round.ColumnSet
	SampledColumns round.ColumnSet
}

// Verdict is the durable evidence that a round was accepted.
type Verdict struct {
	AcceptedAt     time.Time
	CustodyColumns round.ColumnSet
	SampledColumns round.ColumnSet
}

// Round describes what is stored for one round number.
type Round struct {
	Number round.Number
	// Variants has one entry per stored header, the first stored first.
	Variants []Variant
	// HasLostHeader is set if a further variant is not listed because its header is damaged.
	HasLostHeader bool
}

// Variant describes what is stored under one header.
type Variant struct {
	Hash             round.Hash
	ReleasedAt       time.Time
	RowCount         int
	PinnedGroupCount int
	Columns          round.ColumnSet
	IsAccepted       bool
	// HasTerm is false for a header of term 0, which has no certificate.
	HasTerm bool
	// IsCertified is set if the store holds the variant's certificate.
	IsCertified bool
	// IsSealed is set if the store holds the variant's seal.
	IsSealed bool
	// SampledAt is that of the stored Sampling, whose custody then determines PinnedGroupCount.
	// It is zero if the variant is not sampled, or was accepted as soon as it was.
	SampledAt time.Time
	// IsSuperseded is set if the chain has another term's header, or none, at this number, or a checkpoint counts another header.
	IsSuperseded bool
	// Term and ParentHash are set only if the round has several variants.
	Term       round.Term
	ParentHash round.Hash
}

// IsSettled reports whether the variant has a seal, a verdict or a certificate. No failover supersedes it then.
func (v Variant) IsSettled() bool { return v.IsSealed || v.IsAccepted || v.IsCertified }

// FindVariant returns what source stores for the round and for the variant with this ID.
// isFound is false if its header is not stored or the round cannot be listed.
func FindVariant(source Store, id round.ID) (stored Round, variant Variant, isFound bool) {
	rounds, err := source.ListRounds(id.Number, id.Number)
	if err != nil || len(rounds) == 0 {
		return Round{}, Variant{}, false
	}
	for _, variant := range rounds[0].Variants {
		if variant.Hash == id.Hash {
			return rounds[0], variant, true
		}
	}
	return rounds[0], Variant{}, false
}

// IsMissingOrDamaged reports whether err means that the store has no valid copy, so
// that repeating the read cannot succeed.
func IsMissingOrDamaged(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged)
}
