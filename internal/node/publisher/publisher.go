package publisher

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// DefaultMaxQueueBytes is the default of Options.MaxQueueBytes.
	DefaultMaxQueueBytes = 1 << 30
	// MaxBatchEntryCount bounds the entries of one submission.
	MaxBatchEntryCount = round.MaxBatchEntryCount
	// defaultMaxWaiterCount carries 1,000 requests a second at the default interval.
	defaultMaxWaiterCount = 16_384
	// descriptorsPerWaiter leaves descriptors for the store and the peers, if the API has three connections for each waiter.
	descriptorsPerWaiter = 4
)

// The refusals of Submit, besides those of package publishing.
var (
	// ErrQueueFull is temporary: the queue drains by one round per interval.
	ErrQueueFull = errors.New("publisher queue is full")
	// ErrTooLarge reports a submission that exceeds the queue's whole capacity.
	ErrTooLarge = errors.New("submission is too large")
	// ErrEmpty reports a submission or an entry of zero bytes.
	ErrEmpty = errors.New("submission is empty")
	// ErrIncomplete wraps an error of the source. Nothing was queued.
	ErrIncomplete = errors.New("upload is incomplete")
	// ErrStopped reports that the machine stopped before it answered.
	ErrStopped = errors.New("publisher is stopped")
)

// Options configure a Publisher.
type Options struct {
	// FS holds Directory. nil means vfs.OS.
	FS vfs.FS
	// Directory is on the volume of Store, and nothing else may use it.
	Directory string
	Store     store.Store
	// ProofBytes is the proof size of the commitment scheme.
	ProofBytes int
	// MaxQueueBytes bounds the submissions that are uploading or queued. 0 means
	// DefaultMaxQueueBytes. It is lowered to the payload of half a retention window.
	MaxQueueBytes int64
	Parameters    round.Parameters
	// Now is the wall clock. nil means time.Now.
	Now func() time.Time
	// Inject passes an event to the machine.
	Inject func(context.Context, core.Event) error
}

// Publisher takes submissions, and implements publishing.Spool on a directory. It
// is safe for concurrent use.
type Publisher struct {
	options              Options
	log                  *submissionLog
	ledger               *ledger
	maxBytes, roundBytes atomic.Int64
	committedRound       atomic.Uint64
	tokens               atomic.Pointer[tokens.Table]
	// timeout is the time.Duration for which a submitter waits without progress.
	timeout atomic.Int64
	// recovered is what Open found, until Run passes it on.
	recovered *publishing.QueueOpened
	// started and stopped are closed by Run.
	started, stopped chan struct{}

	mutex        sync.Mutex
	nextSequence uint64
	stored       map[uint64]*storedSubmission
	// loads holds, by namespace, those of the submissions that are uploading or queued.
	loads map[string]load
	// customers holds the namespaces that have a share of their own.
	customers map[string]bool
	// lastUploads has the upload.injected of each namespace's newest upload, until that is closed.
	lastUploads map[string]chan struct{}
}

// Open recovers the queue. It starts no goroutine.
func Open(options Options) (*Publisher, error) {
	options.FS, options.MaxQueueBytes = cmp.Or(options.FS, vfs.OS), cmp.Or(options.MaxQueueBytes, DefaultMaxQueueBytes)
	if options.Now == nil {
		options.Now = time.Now
	}
	p := &Publisher{
		options: options, started: make(chan struct{}), stopped: make(chan struct{}),
		stored: map[uint64]*storedSubmission{}, loads: map[string]load{},
		lastUploads: map[string]chan struct{}{},
	}
	p.SetParameters(options.Parameters)
	p.SetTokens(&tokens.Table{})
	p.recovered = &publishing.QueueOpened{Spool: p}
	if err := p.recoverQueue(p.recovered); err != nil {
		return nil, fmt.Errorf("open publisher queue: %w", err)
	}
	return p, nil
}

// SetOwnToken sets publishing.QueueOpened.OwnToken. It must precede Run.
func (p *Publisher) SetOwnToken(own tokens.Credential) { p.recovered.OwnToken = own }

// Run gives the queue to the machine, and takes submissions until ctx ends. It
// must be called at most once.
func (p *Publisher) Run(ctx context.Context) error {
	defer close(p.stopped)
	if err := p.options.Inject(ctx, *p.recovered); err != nil && ctx.Err() == nil {
		return err
	}
	p.recovered = nil
	if ctx.Err() == nil {
		close(p.started)
	}
	<-ctx.Done()
	return nil
}

// WaitForStart returns once Run has given the queue to the machine, or ErrStopped.
func (p *Publisher) WaitForStart() error {
	select {
	case <-p.started:
		return nil
	case <-p.stopped:
		return ErrStopped
	}
}

// Request describes a submission. The zero value is valid.
type Request struct {
	// Namespace defaults to round.DefaultNamespace.
	Namespace string
	// IdempotencyKey, if not empty, makes a later request with the same key and
	// namespace a retry, for publishing.RetryWindow.
	IdempotencyKey string
	// DeriveKey, if not nil, supplies a missing IdempotencyKey from the SHA-256 of the content.
	DeriveKey func(digest round.Hash) string
	// TokenID, if not 0, names a token whose revocation fails the request until it is packed.
	TokenID tokens.ID
	// BeforeWait, if not nil, is called whenever the upload is about to wait for anything but its source.
	BeforeWait func()
}

// hashKey returns publishing.Submission.Key. A request without a key gets a random one, by which
// the publisher finds it in the chain after a crash, a restored disk or the end of a term.
func (r Request) hashKey(digest round.Hash) round.Hash {
	key := r.IdempotencyKey
	if key == "" && r.DeriveKey != nil {
		key = r.DeriveKey(digest)
	}
	if key == "" {
		key = rand.Text()
	}
	return sha256.Sum256([]byte(key))
}

// Submit queues the content of source and returns once a committed checkpoint
// counts it. Memory use does not depend on the size.
//
// Once source is read to its end the submission is durable, and stays queued even
// if ctx ends or the process dies. A retry is answered also while the queue is full.
// Any other request is then refused as soon as possible, so source may have unread bytes.
// A request without a key is always a new submission.
func (p *Publisher) Submit(ctx context.Context, request Request, source io.Reader) (publishing.Acknowledgement, error) {
	return p.submitUpload(ctx, request, source, nil)
}

// SubmitBatch is Submit for several entries, which are listed in their order. If entries fails, none is queued.
// Memory use depends only on their number.
func (p *Publisher) SubmitBatch(ctx context.Context, request Request, entries EntrySource) (publishing.Acknowledgement, error) {
	batch := &batchReader{nextEntry: entries, digest: sha256.New()}
	return p.submitUpload(ctx, request, batch, batch)
}

// submitUpload takes a batch that is nil, or is source.
func (p *Publisher) submitUpload(ctx context.Context, request Request, source io.Reader, batch *batchReader) (publishing.Acknowledgement, error) {
	described := publishing.Submission{
		Namespace: cmp.Or(request.Namespace, round.DefaultNamespace), TokenID: request.TokenID, AfterRound: p.committedRound.Load(),
	}
	if err := round.CheckNamespace(described.Namespace); err != nil {
		return publishing.Acknowledgement{}, err
	}
	if err := p.WaitForStart(); err != nil {
		return publishing.Acknowledgement{}, err
	}
	received := p.newUpload(described, request, batch)
	var result publishing.Acknowledgement
	finished := make(chan error, 1)
	err := received.submitContent(ctx, source, publishing.Submitted{
		IsAbandoned: func() bool { return ctx.Err() != nil },
		OnFinished: func(acknowledgement publishing.Acknowledgement, err error) {
			result = acknowledgement
			finished <- err
		},
	})
	if err == nil {
		err = p.waitForResult(ctx, finished)
	}
	switch {
	case errors.Is(err, publishing.ErrNotRetry):
		err = received.refusal
	case errors.Is(err, publishing.ErrTooSlow):
		err = fmt.Errorf("%w: %w", ErrQueueFull, err)
	case err == nil:
		p.releaseAllocation(received.file.allocation) // The bytes of a retry are removed only later.
		return result, nil
	}
	return publishing.Acknowledgement{}, err
}

func (p *Publisher) waitForResult(ctx context.Context, finished <-chan error) error {
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
	case <-p.stopped:
	}
	return fmt.Errorf("%w; the submission stays queued", cmp.Or(ctx.Err(), ErrStopped))
}
