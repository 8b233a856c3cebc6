package reader

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// DefaultTimeout is the default of Options.Timeout.
	DefaultTimeout = 30 * time.Second
	retryStep      = 200 * time.Millisecond
)

var (
	// ErrExpired reports a round that has left the retention window.
	ErrExpired = errors.New("expired")
	// ErrUnknown reports a reference that the signed header which it names contradicts.
	ErrUnknown = errors.New("unknown")
	// ErrUnavailable reports a failure that may be temporary: too few peers
	// answered, or too few had the data.
	ErrUnavailable = errors.New("unavailable")
	// ErrInvalidReply reports a reply that no correct peer sends.
	ErrInvalidReply = errors.New("invalid reply")
	// ErrClosed reports a call during or after Close.
	ErrClosed = errors.New("reader is closed")
)

// Host is the event loop that a Reader runs on. Its functions are called concurrently.
type Host struct {
	// Inject passes an event to a context that has a fetch.Engine.
	Inject     func(context.Context, core.Event) error
	GetNetwork func() *network.File
	Codec      commitment.Codec
	// GetDirectory and Store are a node's. They are nil for a client.
	GetDirectory func() *membership.Directory
	Store        store.Store
	// AnswerCheckpointRequest, if not nil, returns a node's own reply. It is called on the event loop.
	AnswerCheckpointRequest func(*wire.CheckpointRequest) *wire.CheckpointReply
}

// Reader is safe for concurrent use. Connections and the directory are kept
// between calls.
type Reader struct {
	host Host
	// client is nil on a node.
	client    *client
	timeout   time.Duration
	scheduler scheduler
	link      *linkMonitor
	// lifetime ends, with cause ErrClosed, when the reader closes.
	lifetime context.Context
	stop     context.CancelCauseFunc
	// These bound the memory of all fetches together.
	bufferedRows, fallbackRows   *semaphore.Weighted
	fallbackTokens, urgentTokens chan struct{}
	directory                    directoryCache
	staleness                    staleDetector
	proofs                       proofCache
	// cache is nil without Options.CacheBytes.
	cache *readCache
	// indexCells holds the cells of indexes that were read with their proofs, or are being read.
	indexCells   *lru.Cache[cellKey, *indexCell]
	digestChecks digestChecks
	// confirmedAt is when ConfirmConfiguration last asked the network, or nil.
	confirmedAt atomic.Pointer[time.Time]
	// configurationCheck describes the last poll for updates, or is nil.
	configurationCheck atomic.Pointer[ConfigurationCheck]
	// stalledHeader was the newest header when checkNotSealing last awaited a seal in vain, or nil.
	stalledHeader  atomic.Pointer[round.Header]
	headerEstimate headerEstimate
	// knownNodes is the last result of listKnownNodes, or nil.
	knownNodes atomic.Pointer[nodeList]
	// proven holds headers that were signed before their key was revoked.
	proven *lru.Cache[round.ID, struct{}]
}

// Attach returns a reader that uses a node's identity, connections and store.
func Attach(host Host) *Reader {
	r := &Reader{host: host, timeout: DefaultTimeout, scheduler: systemScheduler{}, link: newLinkMonitor(DefaultTimeout)}
	scale := int64(1)
	if host.Store == nil {
		scale = clientBudgetScale
	}
	r.bufferedRows, r.fallbackRows = semaphore.NewWeighted(scale*maxBufferedRows), semaphore.NewWeighted(scale*maxFallbackRows)
	r.fallbackTokens, r.urgentTokens = newTokens(scale*fallbackTokenCount), newTokens(scale*urgentTokenCount)
	r.proven, _ = lru.New[round.ID, struct{}](maxProvenHeaders) // The size is positive.
	r.indexCells, _ = lru.New[cellKey, *indexCell](maxIndexCellCount)
	r.digestChecks.kept, _ = lru.New[round.Reference, *digestCheck](maxDigestCheckCount)
	r.digestChecks.abandoned = map[*digestCheck]bool{}
	r.lifetime, r.stop = context.WithCancelCause(context.Background())
	return r
}

func newTokens(count int64) chan struct{} {
	tokens := make(chan struct{}, count)
	for range count {
		tokens <- struct{}{}
	}
	return tokens
}

// Close makes running and later calls fail with ErrClosed, and closes a client's socket.
func (r *Reader) Close() error {
	r.stop(ErrClosed)
	if r.client == nil {
		return nil
	}
	<-r.client.stopped
	return r.client.transport.Close()
}

// GetNetwork returns the newest known configuration.
func (r *Reader) GetNetwork() *network.File { return r.host.GetNetwork() }

// callEngine runs function on the event loop. If that has stopped, it closes the
// reader, so that the caller's next wait fails.
func (r *Reader) callEngine(function func(*fetch.Engine)) {
	if r.host.Inject(r.lifetime, fetch.Call{Function: function}) != nil {
		r.stop(ErrClosed)
	}
}

// inspectEngine returns the result of function on the event loop.
func inspectEngine[T any](ctx context.Context, r *Reader, function func(*fetch.Engine) T) (T, error) {
	result := make(chan T, 1)
	r.callEngine(func(engine *fetch.Engine) { result <- function(engine) })
	return receiveValue(ctx, r, result)
}

// waitToRetry waits longer with each of failureCount failures.
func (r *Reader) waitToRetry(ctx context.Context, failureCount int) error {
	return r.Sleep(ctx, getRetryDelay(failureCount))
}

func getRetryDelay(failureCount int) time.Duration {
	return min(time.Duration(failureCount)*retryStep, time.Second)
}
