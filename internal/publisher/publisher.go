// Package publisher turns submitted bytes into a chain of rounds.
//
// Submit spools a submission to a durable, bounded queue. Run packs the queue
// into rows in order, encodes each row as soon as it is full, and releases a
// round every interval, with or without rows. Each round takes these steps:
//
//  1. Sign the header with the planned release time.
//  2. Write the checkpoint: that header and the part of the queue it covers.
//  3. Commit the header and all columns to the store.
//  4. At the release time, call Options.OnRelease and answer the submissions.
//
// A header leaves the package only after step 2, and a restart resumes the
// checkpoint's round at step 3, so no round number ever has two headers. A disk
// that was wiped or restored from a backup lacks the newest checkpoint, so Run
// signs nothing before SetCaughtUp.
package publisher

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

const (
	// DefaultMaxQueueBytes is the default of Options.MaxQueueBytes.
	DefaultMaxQueueBytes = 1 << 30
	// MaxSubmissionCount bounds the submissions that are uploading or queued.
	MaxSubmissionCount = 1024
)

// The refusals of Submit.
var (
	// ErrQueueFull is temporary: the queue drains by one round per interval.
	ErrQueueFull = errors.New("publisher queue is full")
	// ErrTooLarge reports a submission that exceeds the queue's whole capacity.
	ErrTooLarge = errors.New("submission is too large")
	// ErrEmpty reports a submission of zero bytes.
	ErrEmpty = errors.New("submission is empty")
	// ErrStopped reports that Run has returned.
	ErrStopped = errors.New("publisher is stopped")
)

// Options configure a Publisher.
type Options struct {
	Parameters round.Parameters
	PrivateKey ed25519.PrivateKey
	Codec      commitment.Codec
	Store      store.Store
	// FS holds Directory. nil means vfs.OS.
	FS vfs.FS
	// Directory holds the queue, and nothing else may use it.
	Directory string
	// MaxQueueBytes bounds the submissions that are uploading or queued. 0 means
	// DefaultMaxQueueBytes. It is lowered to the payload of one retention window.
	MaxQueueBytes int64
	// Logger is nil to discard logs.
	Logger *slog.Logger
	// Now is the wall clock. nil means time.Now.
	Now func() time.Time
	// OnRelease is called from Run at header.ReleasedAt, or as soon after it as
	// the round is committed to Store. It is called again for the newest round
	// after a restart. columns is indexed by column, and nil without rows.
	OnRelease func(ctx context.Context, header *round.Header, columns []commitment.VerifiedChunk)
}

// Status is a snapshot of a Publisher.
type Status struct {
	// IsCaughtUp is false until SetCaughtUp.
	IsCaughtUp bool
	// ReleasedRound is the last round that this process released, or 0.
	ReleasedRound round.Number
	// SubmissionCount and QueuedBytes include the submissions still uploading.
	SubmissionCount            int
	QueuedBytes, MaxQueueBytes int64
	// StorageError is the error that delays the next round, or nil.
	StorageError error
}

// Publisher is safe for concurrent use.
type Publisher struct {
	options Options
	queue   *queue
	// recovered is the checkpoint that Open found, or nil.
	recovered *checkpoint
	// caughtUp and stopped are closed by SetCaughtUp and by Run.
	caughtUp, stopped chan struct{}

	mutex  sync.Mutex
	status Status
	// observed is the highest header that the network has shown, or nil.
	observed *round.Header
}

// Open recovers the queue and the checkpoint. It starts no goroutine.
func Open(options Options) (*Publisher, error) {
	parameters := options.Parameters
	if len(options.PrivateKey) != ed25519.PrivateKeySize || !parameters.PublisherKey.Equal(options.PrivateKey.Public()) {
		return nil, errors.New("the publisher key does not match the public key in the network file")
	}
	if parameters.Interval <= 0 || parameters.MaxRows <= 0 || options.MaxQueueBytes < 0 {
		return nil, fmt.Errorf("interval %s, max_blobs %d or MaxQueueBytes %d is out of range", parameters.Interval, parameters.MaxRows, options.MaxQueueBytes)
	}
	options.FS = cmp.Or(options.FS, vfs.OS)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Now == nil {
		options.Now = time.Now
	}
	options.MaxQueueBytes = cmp.Or(options.MaxQueueBytes, DefaultMaxQueueBytes)
	if roundBytes := int64(parameters.MaxRows) * round.RowPayloadBytes; parameters.RetentionRounds <= uint64(options.MaxQueueBytes/roundBytes) {
		options.MaxQueueBytes = int64(parameters.RetentionRounds) * roundBytes
	}

	p := &Publisher{options: options, caughtUp: make(chan struct{}), stopped: make(chan struct{})}
	var err error
	if p.recovered, err = p.readCheckpoint(); err != nil {
		return nil, fmt.Errorf("open publisher: %w", err)
	}
	if p.queue, err = openQueue(options.FS, options.Directory, options.MaxQueueBytes, p.recovered); err != nil {
		return nil, fmt.Errorf("open publisher queue: %w", err)
	}
	return p, nil
}

// Submit queues the content of source and returns its reference once all its
// rounds are durable and released. Memory use does not depend on the size. It
// may be called before Run.
//
// Once source is read to its end the submission is durable, and is published
// even if ctx ends or the process dies. Submitting the same bytes while they are
// queued waits for the first submission, so a client can safely retry.
func (p *Publisher) Submit(ctx context.Context, source io.Reader) (round.Reference, error) {
	select {
	case <-p.stopped:
		return round.Reference{}, ErrStopped
	default:
	}
	queued, err := p.queue.enqueue(ctx, source)
	if err != nil {
		return round.Reference{}, err
	}
	select {
	case <-queued.finished:
	case <-ctx.Done():
		err = ctx.Err()
	case <-p.stopped:
		err = ErrStopped
	}
	select {
	case <-queued.finished:
		return queued.reference, queued.err
	default:
		return round.Reference{}, fmt.Errorf("%w; the submission stays queued", err)
	}
}

// ObserveHeader reports a header with a valid signature from the network. No
// round at or below its number is signed afterwards. It does not block.
func (p *Publisher) ObserveHeader(header *round.Header) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if header != nil && (p.observed == nil || header.Number > p.observed.Number) {
		p.observed = header
	}
}

// SetCaughtUp reports that the node has learned the network's newest header,
// which is nil on a new network, and lets Run proceed. It does not block.
func (p *Publisher) SetCaughtUp(newest *round.Header) {
	p.ObserveHeader(newest)
	p.updateStatus(func(status *Status) {
		if !status.IsCaughtUp {
			status.IsCaughtUp = true
			close(p.caughtUp)
		}
	})
}

// GetStatus returns the current status.
func (p *Publisher) GetStatus() Status {
	p.mutex.Lock()
	status := p.status
	p.mutex.Unlock()
	status.SubmissionCount, status.QueuedBytes = p.queue.getUsage()
	status.MaxQueueBytes = p.options.MaxQueueBytes
	return status
}

func (p *Publisher) updateStatus(update func(*Status)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.status)
}

func (p *Publisher) getObserved() *round.Header {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.observed
}
