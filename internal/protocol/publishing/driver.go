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

// Submission describes bytes in the Spool.
type Submission struct {
	// Sequence identifies the submission in the Spool, also across restarts.
	Sequence  uint64     `json:"sequence"`
	Namespace string     `json:"namespace"`
	Length    int64      `json:"length"`
	Digest    round.Hash `json:"digest"`
	// Key is the hash of the idempotency key. The driver draws one for a request without
	// a key, so it is zero only in what an earlier format has stored.
	Key round.Hash `json:"key,omitzero"`
	// AfterRound was committed before the upload, so no round up to it holds the bytes. It may be 0.
	AfterRound round.Number `json:"-"`
	// TokenID names the token that admitted the upload. It is 0 if there was none.
	TokenID tokens.ID `json:"-"`
}

// Acknowledgement is the result of a submission that a committed checkpoint counts.
type Acknowledgement struct {
	Submission
	Reference round.Reference `json:"reference"`
	// References is set only for a batch.
	References []round.Reference `json:"-"`
	// IsDurabilityReduced is set if the checkpoint, or a seal or certificate of any of the rounds, had it.
	IsDurabilityReduced bool `json:"is_durability_reduced,omitzero"`
	// UncheckedRound is set only in an acknowledgement of an earlier format, whose IsDurabilityReduced is then unknown.
	UncheckedRound round.ID `json:"unchecked_round,omitzero"`
	// IsRetry is set if Reference is that of an earlier submission, which this one repeated.
	IsRetry bool `json:"is_retry,omitzero"`
	// PendingRounds is set only in a tentative acknowledgement, which is stored for each signed submission
	// before it is known to count. It holds the last round, and in format version 2 also earlier ones.
	PendingRounds []round.ID `json:"pending_rounds,omitempty"`
	// IsForeign is set if the submission did not pass through this Spool. Sequence is then unused.
	IsForeign bool `json:"is_replicated,omitzero"`
}

// IsTentative reports whether the acknowledgement holds only if the chain counts its Reference.
func (a Acknowledgement) IsTentative() bool { return len(a.PendingRounds) > 0 }

// EndsSubmission reports whether the acknowledgement takes Sequence out of the Spool's queue.
func (a Acknowledgement) EndsSubmission() bool { return !a.IsTentative() && !a.IsForeign }

// Spool is the durable side of the queue. Jobs call it concurrently.
type Spool interface {
	// Read fills buffer from offset on. It fails rather than return other bytes
	// than were submitted.
	Read(sequence uint64, offset int64, buffer []byte) error
	// Record durably stores acknowledgements; see Acknowledgement.EndsSubmission.
	// One may repeat a Sequence with IsRetry.
	// After an error, the next call stores them too.
	Record([]Acknowledgement) error
	// Remove deletes the bytes of submissions.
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
	// Acknowledgements are those that Spool recorded within RetryWindow, and the
	// tentative ones that were stored together with one of Submissions, in order.
	Acknowledgements []Acknowledgement
	// NotBefore, if not zero, is the earliest release time.
	NotBefore time.Time
	// LastRound, if not 0, is the highest round to sign.
	LastRound round.Number
}

// Submitted is the event that queues a submission which is durable in the Spool.
type Submitted struct {
	core.EventMarker
	Submission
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
	return max(0, rowCount*round.RowPayloadBytes-GetEntryBytes(namespace)-emptyMetadataBytes)
}
