package publishing

import (
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// The errors that Submitted.OnFinished receives, besides tokens.ErrRevoked.
var (
	// ErrNotCertified reports that no round was committed in time. Unless another
	// publisher has taken over, the submission stays queued, and a retry with its key joins it.
	ErrNotCertified = errors.New("the network has not certified the data")
	// ErrKeyReused reports an idempotency key that was used for other bytes.
	ErrKeyReused = errors.New("the idempotency key was used for other data")
	// ErrNotRetry reports that a submission with IsRetryOnly repeats no earlier one.
	ErrNotRetry = errors.New("the submission is not a retry")
	// ErrDiskFailure reports that the Spool could not store or read the bytes. They are not published.
	ErrDiskFailure = errors.New("the publisher's disk has failed")
	// ErrTooSlow reports a submission that was given up because its first round would expire too soon.
	ErrTooSlow = errors.New("the start of the data would expire too soon after its end is published")

	errUnreadable = fmt.Errorf("%w to read queued data", ErrDiskFailure)
)

// ErrNotReady reports that the publisher has no term, or has not read the chain to its end.
var ErrNotReady = tokens.ErrNotReady

// Entry is a part of a submission that gets its own reference. Length is positive.
type Entry struct {
	Length int64
	Digest round.Hash
}

// Submission describes bytes in the Spool.
type Submission struct {
	// Sequence identifies the submission in the Spool, also across restarts.
	Sequence  uint64
	Namespace string
	Length    int64
	Digest    round.Hash
	// Entries divides the bytes of a batch. It is nil if they are one entry.
	Entries []Entry
	// Key is the hash of the idempotency key. The driver draws one for a request without
	// a key, so it is zero only in what an earlier format has stored.
	Key round.Hash
	// AfterRound was committed before the upload, so no round up to it holds the bytes. It may be 0.
	AfterRound round.Number
	// TokenID names the token that admitted the upload. It is 0 if there was none.
	TokenID tokens.ID
}

// ListEntries returns at least one entry.
func (s Submission) ListEntries() []Entry {
	if s.Entries == nil {
		return []Entry{{s.Length, s.Digest}}
	}
	return s.Entries
}

// Acknowledgement is the result of a submission that a committed checkpoint counts.
type Acknowledgement struct {
	Submission
	// References has one for each entry, and Reference is the first.
	Reference  round.Reference
	References []round.Reference
	// IsDurabilityReduced is set if the checkpoint, or a seal or certificate of any of the rounds, had it.
	IsDurabilityReduced bool
	// ReducedRounds then holds all those rounds, in ascending order.
	ReducedRounds []round.Number
	// IsRetry is set if the references are those of an earlier submission, which this one repeated.
	IsRetry bool
}

// StoredRound is the Spool's copy of the idempotency keys of a round that this publisher has signed.
type StoredRound struct {
	ID round.ID
	// Keys is the round's metadata.
	Keys                             []byte
	IsCommitted, IsDurabilityReduced bool
}

// Spool is the durable side of the queue. Jobs call it concurrently.
type Spool interface {
	// Read fills buffer from offset on. It fails rather than return other bytes
	// than were submitted.
	Read(sequence uint64, offset int64, buffer []byte) error
	// Record durably stores rounds, and takes the published submissions out of the queue and into the usage.
	// A round comes first with Keys, and once it is committed again without. After an error, the next call stores them too.
	Record(rounds []StoredRound, published []uint64) error
	// Remove takes submissions out of the queue, and deletes their bytes.
	Remove(sequences []uint64) error
}

// Encoder turns payload into columns. Jobs call it concurrently.
type Encoder interface {
	// EncodeRows returns the round.CountRows(len(payload)) rows of payload.
	EncodeRows(resources core.Resources, payload []byte) ([]commitment.EncodedRow, error)
	// AssembleColumns returns the whole columns of the header that was signed for
	// rows, or nil if there are no rows. An error is fatal.
	AssembleColumns(resources core.Resources, header *round.Header, rows []commitment.EncodedRow) ([]commitment.VerifiedChunk, error)
}

// CodecEncoder is the Encoder of a codec. The zero value uses core.Resources.Codec.
type CodecEncoder struct{ Codec commitment.Codec }

func (e CodecEncoder) selectCodec(resources core.Resources) commitment.Codec {
	if e.Codec.Scheme == nil {
		return resources.Codec
	}
	return e.Codec
}

// EncodeRows implements Encoder.
func (e CodecEncoder) EncodeRows(resources core.Resources, payload []byte) ([]commitment.EncodedRow, error) {
	return e.selectCodec(resources).EncodeBatch(round.PackRows(payload))
}

// AssembleColumns implements Encoder.
func (e CodecEncoder) AssembleColumns(resources core.Resources, header *round.Header, rows []commitment.EncodedRow) ([]commitment.VerifiedChunk, error) {
	return e.selectCodec(resources).AssembleColumns(header, rows)
}

// QueueOpened is the event that activates the component, at most once.
type QueueOpened struct {
	core.EventMarker
	Spool Spool
	// Encoder is nil for the zero CodecEncoder.
	Encoder Encoder
	// OwnToken is passed on in tokens.OwnTokenLoaded. It may be zero.
	OwnToken tokens.Credential
	// Submissions are those that Spool holds, in ascending Sequence.
	Submissions []Submission
	// Rounds are those that Spool has recorded within about RetryWindow, in order, each once and with Keys.
	Rounds []StoredRound
	// LegacyAcknowledgements are those that an earlier release has stored in that time.
	LegacyAcknowledgements []LegacyAcknowledgement
	// NotBefore, if not zero, is the earliest release time.
	NotBefore time.Time
	// LastRound, if not 0, is the highest round to sign.
	LastRound round.Number
}

// Submitted is the event that queues a submission which is durable in the Spool.
type Submitted struct {
	core.EventMarker
	Submission
	// HasRandomKey is set if the driver has drawn Key, so that no earlier submission has it.
	HasRandomKey bool
	// IsRetryOnly is set if the Spool had no room for the bytes. Sequence is then unused.
	IsRetryOnly bool
	// DiskError is set if the reason for that would stop every other submission too. It names no file.
	DiskError error
	// OnFinished, if not nil, is called once, during a step. It must not block.
	OnFinished func(Acknowledgement, error)
	// IsAbandoned, if not nil, reports whether the submitter has left. It must not block.
	IsAbandoned func() bool
}

// Acknowledged is the notice of a queued submission that a committed checkpoint counts.
type Acknowledged struct {
	core.EventMarker
	Acknowledgement
}

// SubmissionDropped is the notice of a submission that will not be published.
type SubmissionDropped struct {
	core.EventMarker
	Submission
	Err error
}

// RoundSkipped is the notice of a round that counts, but whose index or metadata is lost.
type RoundSkipped struct {
	core.EventMarker
	Number round.Number
	Err    error
}

// EncodingFailed is the notice of an Encoder error. The round is packed again.
type EncodingFailed struct {
	core.EventMarker
	Err error
}

// MaxOverheadBytes bounds what a round of one submission holds besides its bytes.
const MaxOverheadBytes = 1000

// GetRoundCapacity returns the length of the submission that fills rowCount rows by itself.
func GetRoundCapacity(rowCount int, namespace string) int {
	return max(0, rowCount*round.RowPayloadBytes-GetEntryBytes(namespace)-round.IndexPrefixBytes)
}
