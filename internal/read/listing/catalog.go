package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// PollPeriod is the time between two requests for new rounds.
	PollPeriod = 500 * time.Millisecond
	// pageTimeout ends the search for one page before a proxy's default timeout of 60 s.
	pageTimeout = 40 * time.Second
	// maxLongWalkCount bounds the concurrent pages that hold a long segment of headers. A page near an anchor never waits for them.
	maxLongWalkCount = 4
	// summaryCacheBytes holds the summaries of a full window with a few namespaces, and the upper ones with thousands.
	summaryCacheBytes = 4 << 20
	// The cache of indexes holds minBlockCount blocks, two for each of a member's subscribers.
	minBlockCount = 128
)

var (
	errNoCheckpoint = fmt.Errorf("%w: no node supplied the newest checkpoint within %s", reader.ErrUnavailable, pageTimeout)
	errPageFull     = errors.New("page is full")
	errPageTimeout  = errors.New("page timeout")
)

// Query selects a page.
type Query struct {
	// Namespace must pass round.CheckNamespace.
	Namespace string
	After     Cursor
	// Limit is the largest number of entries, 1 or more.
	Limit int
}

// Entry is one submission of a namespace, with the cursor that follows it.
type Entry struct {
	Reference round.Reference
	Cursor    Cursor
}

// Page is a run of consecutive entries. Callers share it, and must not modify it.
type Page struct {
	Entries []Entry
	// Next follows Entries, and any later rounds that have no entry.
	Next Cursor
	// IsLast is set if Next is at or beyond the end of the known checkpoint.
	IsLast bool
	// IsUnconfirmed is set if an archive has supplied Entries while no member answered. An unknown update may have given up their rounds.
	IsUnconfirmed bool
}

// CatalogSource is the Source of a Catalog.
type CatalogSource interface {
	Source
	ConfirmConfiguration(context.Context) error
	ConfirmCheckpoint(context.Context) (*checkpoint.Checkpoint, error)
}

// Catalog lists any namespace from any cursor, for many concurrent callers. They share the
// checkpoint, the summaries, the blocks of the indexes and the anchors. It never skips a round that it cannot read.
type Catalog struct {
	source CatalogSource
	shared sharedState
	pages  sharedcache.Cache[pageKey, Page]
	polls  sharedcache.Cache[struct{}, *checkpoint.Checkpoint]

	refreshes, confirmations sharedRefresh

	mutex     sync.Mutex
	committed *checkpoint.Checkpoint
	// anchors are ancestors of committed.Round.
	anchors *anchorSet
}

// sharedRefresh lets concurrent callers share a request for a checkpoint that starts after their calls.
type sharedRefresh struct {
	// results has count as its key, so that a caller joins only a request that has not started.
	results sharedcache.Cache[uint64, *checkpoint.Checkpoint]
	count   atomic.Uint64
	lock    *semaphore.Weighted
}

// sharedState is what the listers of a Catalog share.
type sharedState struct {
	indexes sharedcache.Cache[indexKey, []byte]
	// blockBytes is a multiple of round.CellPayloadBytes.
	blockBytes int
	// summaries has nil for those that were unreadable.
	summaries sharedcache.Cache[checkpoint.Span, *summary.Summary]
	longWalks *semaphore.Weighted
	// pageCount running pages divide maxRounds.
	pageCount atomic.Int64
	maxRounds int
	window    readWindow
}

type pageKey struct {
	Query
	committed *checkpoint.Checkpoint
}

// NewCatalog returns a catalog that keeps up to cacheBytes of indexes.
func NewCatalog(source CatalogSource, cacheBytes int) *Catalog {
	c := &Catalog{source: source}
	c.refreshes.lock, c.confirmations.lock = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
	c.shared.longWalks, c.shared.maxRounds = semaphore.NewWeighted(maxLongWalkCount), maxWindowRounds
	indexes, summaries := &c.shared.indexes, &c.shared.summaries
	indexes.MaxBytes, indexes.CountBytes = cacheBytes, func(part []byte) int { return len(part) }
	c.shared.blockBytes = min(max(round.IndexStartBytes, cacheBytes/minBlockCount/round.CellPayloadBytes*round.CellPayloadBytes), round.RowPayloadBytes)
	summaries.MaxBytes, summaries.CountBytes, summaries.Lifetime = summaryCacheBytes, (*summary.Summary).CountBytes, summaryLifetime
	return c
}

// LimitReadAhead makes a new catalog leave most of a member's link to its rounds, with which small reads compete.
func (c *Catalog) LimitReadAhead() { c.shared.maxRounds = 2 * minWindowRounds }

// GetCheckpoint returns the newest checkpoint that any call has read, or nil.
func (c *Catalog) GetCheckpoint() *checkpoint.Checkpoint {
	committed, _ := c.getChain()
	return committed
}

func (c *Catalog) getChain() (*checkpoint.Checkpoint, *anchorSet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.committed, c.anchors
}

// ReadCheckpoint returns a checkpoint that covers every submission that was acknowledged
// before the call. It fails without the evidence of reader.Reader.ConfirmCheckpoint.
func (c *Catalog) ReadCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, pageTimeout, errNoCheckpoint)
	defer cancel()
	if _, err := c.refreshCheckpoint(ctx, &c.refreshes, c.source.ReadCheckpoint); err != nil {
		return nil, err
	}
	return c.refreshCheckpoint(ctx, &c.confirmations, c.source.ConfirmCheckpoint)
}

func (c *Catalog) refreshCheckpoint(ctx context.Context, shared *sharedRefresh, read func(context.Context) (*checkpoint.Checkpoint, error)) (*checkpoint.Checkpoint, error) {
	return shared.results.Get(ctx, shared.count.Load(), func(ctx context.Context) (*checkpoint.Checkpoint, error) {
		if err := shared.lock.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer shared.lock.Release(1)
		shared.count.Add(1)
		return c.updateCheckpoint(ctx, read)
	})
}

// PollCheckpoint asks a few nodes for a newer checkpoint. All callers together do so at most once in each PollPeriod.
func (c *Catalog) PollCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	return c.polls.Get(ctx, struct{}{}, func(ctx context.Context) (*checkpoint.Checkpoint, error) {
		if !sleep.For(ctx, PollPeriod) {
			return nil, ctx.Err()
		}
		return c.updateCheckpoint(ctx, c.source.PollCheckpoint)
	})
}

func (c *Catalog) updateCheckpoint(ctx context.Context, read func(context.Context) (*checkpoint.Checkpoint, error)) (*checkpoint.Checkpoint, error) {
	if err := c.source.ConfirmConfiguration(ctx); err != nil {
		return nil, err
	}
	newest, err := read(ctx)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if newest.IsNewerThan(c.committed) {
		c.committed, c.anchors = newest, c.anchors.update(c.committed, newest)
	}
	return c.committed, nil
}

// ReadPage returns the entries after query.After, as of ReadCheckpoint. A page may end early, after pageTimeout or
// before a round that fails, but it then has advanced the cursor. Only a confirmed checkpoint gives a last page. The error wraps reader.ErrExpired if a round after
// the cursor has expired, and ErrDiscarded if the cursor is not on the chain.
func (c *Catalog) ReadPage(ctx context.Context, query Query) (Page, error) {
	deadline := time.Now().Add(pageTimeout)
	checkpointContext, cancel := context.WithDeadlineCause(ctx, deadline, errNoCheckpoint)
	defer cancel()
	known, err := c.refreshCheckpoint(checkpointContext, &c.refreshes, c.source.ReadCheckpoint)
	if err != nil {
		return Page{}, err
	}
	page, err := c.readKnownPage(ctx, query, deadline)
	if err != nil || !page.IsLast {
		return page, err
	}
	current, err := c.refreshCheckpoint(checkpointContext, &c.confirmations, c.source.ConfirmCheckpoint)
	switch {
	case err == nil && current.IsNewerThan(known):
		return c.readKnownPage(ctx, query, deadline)
	case err == nil || len(page.Entries) > 0:
		page.IsLast = err == nil
		return page, nil
	default:
		return Page{}, err
	}
}

// FollowPage is ReadPage for a caller that repeats it. At the end of the known checkpoint, it calls PollCheckpoint once.
func (c *Catalog) FollowPage(ctx context.Context, query Query) (Page, error) {
	committed := c.GetCheckpoint()
	if committed == nil || query.After.NextRound > committed.Round.Number || query.After.Configuration > committed.Term.Configuration {
		if _, err := c.PollCheckpoint(ctx); err != nil {
			return Page{}, err
		}
	}
	return c.readKnownPage(ctx, query, time.Now().Add(pageTimeout))
}

func (c *Catalog) readKnownPage(ctx context.Context, query Query, deadline time.Time) (Page, error) {
	committed, anchors := c.getChain()
	switch next := query.After.NextRound; {
	case query.After.Configuration > committed.Term.Configuration: // This checkpoint's rounds may be the discarded ones.
		return Page{}, fmt.Errorf("%w: the cursor is of configuration %d, but the newest checkpoint that the nodes supplied is of configuration %d",
			reader.ErrUnavailable, query.After.Configuration, committed.Term.Configuration)
	case query.After.Configuration < committed.Term.Configuration && endsBefore(committed, query.After.getLastRound()):
		return Page{}, newDiscardedError(committed, query.After.getLastRound())
	case next > committed.Round.Number:
		return Page{Next: query.After, IsLast: true}, nil
	case next > 0 && next < committed.GetFloor():
		return Page{}, fmt.Errorf("%w: the cursor is at round %d, but the retention window starts at round %d", reader.ErrExpired, next, committed.GetFloor())
	}
	return c.pages.Get(ctx, pageKey{query, committed}, func(ctx context.Context) (Page, error) {
		ctx, cancel := context.WithDeadlineCause(ctx, deadline, errPageTimeout)
		defer cancel()
		c.shared.pageCount.Add(1)
		defer c.shared.pageCount.Add(-1)
		builder := pageBuilder{query: query, floor: committed.GetFloor(), page: Page{Next: query.After}}
		lister := &Lister{
			Source: pinnedSource{c.source, committed}, Namespace: query.Namespace, NextRound: query.After.NextRound,
			OnSkipped: func(round.Number) {}, shared: &c.shared, builder: &builder,
			committed: committed, anchors: anchors, isListedUnproven: true,
		}
		if query.After.RemainingCount == 0 {
			lister.listed = query.After.getLastRound()
		}
		err := lister.ListRounds(ctx)
		return builder.finishPage(ctx, committed, lister.NextRound, err)
	})
}

// pinnedSource is a Source whose checkpoint is fixed.
type pinnedSource struct {
	Source
	committed *checkpoint.Checkpoint
}

func (s pinnedSource) ReadCheckpoint(context.Context) (*checkpoint.Checkpoint, error) {
	return s.committed, nil
}

// pageBuilder turns the rounds of a Lister into a Page.
type pageBuilder struct {
	query Query
	floor round.Number
	page  Page
}

// countFreeEntries is positive until addRecords has failed.
func (b *pageBuilder) countFreeEntries() int { return b.query.Limit - len(b.page.Entries) }

// addRecords takes a result of SelectCounted, which unreadCount records of the namespace follow in the round.
func (b *pageBuilder) addRecords(header *round.Header, records []round.Reference, unreadCount int) error {
	id := header.ID
	if next := b.page.Next; next.RemainingCount > 0 {
		if id != next.getLastRound() || next.RemainingCount > len(records)+unreadCount {
			return fmt.Errorf("%w: the chain has no round %d with the header %s and at least %d entries", ErrDiscarded, next.NextRound, next.Hash, next.RemainingCount)
		}
		records = records[len(records)+unreadCount-next.RemainingCount:]
	}
	for index, reference := range records {
		b.page.Next = Cursor{NextRound: id.Number, RemainingCount: len(records) - 1 - index + unreadCount, Hash: id.Hash, Configuration: header.Term.Configuration}
		if b.page.Next.RemainingCount == 0 {
			b.page.Next = GetCursorAfter(id, header.Term)
		}
		// The first entry of a list may end in a retained round, although its first bytes have expired.
		if reference.IsZero() || b.query.After == (Cursor{}) && len(b.page.Entries) == 0 && reference.Round.Number < b.floor {
			continue
		}
		if b.page.Entries = append(b.page.Entries, Entry{reference, b.page.Next}); b.countFreeEntries() <= 0 {
			return errPageFull
		}
	}
	if unreadCount == 0 {
		b.page.Next = GetCursorAfter(id, header.Term)
	}
	return nil
}

// finishPage takes the result of the lister, which has stopped before nextRound.
func (b *pageBuilder) finishPage(ctx context.Context, committed *checkpoint.Checkpoint, nextRound round.Number, err error) (Page, error) {
	isTimeout := errors.Is(context.Cause(ctx), errPageTimeout)
	switch {
	case err == nil:
		b.page.Next.NextRound = cmp.Or(b.page.Next.NextRound, nextRound)
	case len(b.page.Entries) > 0, isTimeout && b.page.Next != b.query.After:
	case isTimeout:
		return Page{}, fmt.Errorf("%w: round %d could not be listed within %s", reader.ErrUnavailable, nextRound, pageTimeout)
	default:
		return Page{}, err
	}
	b.page.IsLast = err == nil || b.page.Next.NextRound > committed.Round.Number
	return b.page, nil
}
