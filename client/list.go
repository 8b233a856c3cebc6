package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

// Entry is one submission of a namespace.
type Entry struct {
	Reference Reference
	// LastRound is the round in which the data ends, and whose index lists it.
	LastRound uint64
	// NextCursor is set in the last entry of each round. It is the ListOptions.Cursor with which a follower restarts after that entry.
	NextCursor string
}

// LostRoundError names a Round that may hold acknowledged submissions, and whose header,
// index or data no reachable node supplied. It wraps ErrUnavailable.
// A dead custodian cannot be told from a failed path to it, so a later list may have the round's entries.
type LostRoundError = listing.LostRoundError

// ListOptions configure List and Follow. The zero value is valid.
type ListOptions struct {
	// FromRound is the lowest Entry.LastRound. Zero means the oldest retained round, or round 1 with Options.Archive.
	FromRound uint64
	// Cursor, if not empty, replaces FromRound. The list fails with ErrDiscarded if the operator has given up the rounds before it.
	Cursor string
	// OnCursor, if not nil, receives the Cursor with which a later call continues, once List or ListData has succeeded.
	OnCursor func(cursor string)
	// OnSkipped, if not nil, receives each round that is left out because the publisher
	// gave it up. No submission was acknowledged with it.
	OnSkipped func(round uint64)
	// OnLost, if not nil, receives each lost round that may have entries, and the list continues without its
	// entries. Otherwise List fails with that error, and Follow keeps trying the round.
	OnLost func(*LostRoundError)
	// OnUnavailable, if not nil, receives each error after which Follow tries again.
	OnUnavailable func(error)
}

// List calls visit for each submission of a namespace that a committed checkpoint counts, in
// the same order for every reader. It reads only headers and indexes, and needs no publisher.
// It fails rather than leave an entry out. If neither the active publisher nor half of the voters confirm
// the end of the list, it visits the entries that it has found, and then fails with ErrUnavailable.
//
// nextRound is the FromRound with which a later call continues. An error of visit ends the call, and the entries of
// that round are then listed again. Prefer ListOptions.Cursor, because a number shows given-up rounds only while it is beyond the chain.
func (c *Client) List(ctx context.Context, namespace string, options ListOptions, visit func(Entry) error) (nextRound uint64, err error) {
	return c.newList(namespace, options, false, func(entry Entry, _ []byte) error { return visit(entry) }).listOnce(ctx)
}

// Follow is List that goes on with new rounds, also through ErrUnavailable, until
// ctx ends or there is another error.
func (c *Client) Follow(ctx context.Context, namespace string, options ListOptions, visit func(Entry) error) error {
	return c.newList(namespace, options, false, func(entry Entry, _ []byte) error { return visit(entry) }).followRounds(ctx)
}

// list is one call of List, Follow or their variants with data.
type list struct {
	client       *Client
	lister       archive.Lister
	options      ListOptions
	includesData bool
	visit        func(Entry, []byte) error
	// visitError ends the call, whatever it wraps.
	visitError error
	hasVisited bool
	// cursor is options.Cursor once lister continues after it. isCursorConfirmed is set once the nodes have reached it.
	cursor            listing.Cursor
	isCursorConfirmed bool
	// isFromRoundConfirmed is set once a follower has passed checkFromRound.
	isFromRoundConfirmed bool
	// startCheckpoint is the first that lister has read, or nil.
	startCheckpoint *checkpoint.Checkpoint
	// queue has the entries that lister has passed and visit has not accepted.
	queue []Entry
	// notices has the calls of OnSkipped and OnLost that wait for earlier entries of queue.
	notices []roundNotice
}

// roundNotice reports a round that the list leaves out.
type roundNotice struct {
	number uint64
	report func()
}

func (l *list) addNotice(number uint64, report func()) {
	l.notices = append(l.notices, roundNotice{number, report})
	l.reportNotices()
}

// reportNotices reports the rounds before the next entry of the queue.
func (l *list) reportNotices() {
	for ; len(l.notices) > 0 && (len(l.queue) == 0 || l.notices[0].number < l.queue[0].LastRound); l.notices = l.notices[1:] {
		l.notices[0].report()
	}
}

func (c *Client) newList(namespace string, options ListOptions, includesData bool, visit func(Entry, []byte) error) *list {
	if options.OnSkipped == nil {
		options.OnSkipped = func(uint64) {}
	}
	if c.source.HasArchive() {
		options.FromRound = max(1, options.FromRound)
	}
	l := &list{client: c, options: options, includesData: includesData, visit: visit, lister: archive.Lister{Fallback: c.source, Lister: listing.Lister{
		Source: listing.ReaderSource{Reader: c.reader}, Namespace: namespace, NextRound: options.FromRound,
	}}}
	l.lister.OnSkipped = func(number uint64) { l.addNotice(number, func() { options.OnSkipped(number) }) }
	if options.OnLost != nil {
		l.lister.OnLost = func(lost *LostRoundError) { l.addNotice(lost.Round, func() { options.OnLost(lost) }) }
	}
	return l
}

func (l *list) listOnce(ctx context.Context) (nextRound uint64, err error) {
	var current *checkpoint.Checkpoint
	err = l.client.confirmResult(ctx, func() (err error) {
		if err = l.listRounds(ctx); err == nil {
			current, err = l.confirmEnd(ctx)
		}
		return err
	})
	if err == nil {
		err = l.reportCursor(ctx, current)
	}
	if len(l.queue) > 0 {
		return l.queue[0].LastRound, err
	}
	return l.lister.NextRound, err
}

// confirmEnd visits the acknowledged entries that the nodes which answered listRounds did not know, and returns the list's checkpoint.
func (l *list) confirmEnd(ctx context.Context) (*checkpoint.Checkpoint, error) {
	current, err := l.client.reader.ConfirmCheckpoint(ctx)
	if err == nil && current.IsNewerThan(l.lister.GetCheckpoint()) {
		err = l.listRounds(ctx)
	}
	return checkpoint.SelectNewest(current, l.lister.GetCheckpoint()), err
}

func (l *list) followRounds(ctx context.Context) error {
	for {
		err := l.listRounds(ctx)
		if err == nil {
			err = l.confirmFromRound(ctx)
		}
		switch {
		case l.visitError != nil:
			return l.visitError
		case err == nil || ctx.Err() != nil:
			l.lister.IsPolling = true
		case !errors.Is(err, ErrUnavailable):
			return err
		case l.options.OnUnavailable != nil:
			l.options.OnUnavailable(err)
		}
		if !sleep.For(ctx, listing.PollPeriod) {
			return ctx.Err()
		}
	}
}

// listRounds visits the entries up to the newest checkpoint. After ErrUnavailable it can be called again.
func (l *list) listRounds(ctx context.Context) error {
	if err := round.CheckNamespace(l.lister.Namespace); err != nil {
		return err
	}
	if err := l.applyCursor(); err != nil {
		return err
	}
	var flushError error
	l.lister.OnRound = func(header *round.Header, references []round.Reference) error {
		// The lister repeats a round after an error, so its entries are queued only after the last failure that Follow survives.
		if len(l.queue) >= maxQueuedEntryCount {
			if flushError = l.flushQueue(ctx); flushError != nil {
				return flushError
			}
		}
		for _, reference := range references {
			l.queue = append(l.queue, Entry{Reference: Reference{reference}, LastRound: header.Number})
		}
		if len(references) > 0 {
			l.queue[len(l.queue)-1].NextCursor = listing.GetCursorAfter(header.ID, header.Term).Format(l.lister.Namespace)
		}
		if !l.includesData {
			flushError = l.flushQueue(ctx)
		}
		return flushError
	}
	err := l.confirmCursor(ctx)
	if err == nil {
		err = l.lister.ListRounds(ctx)
	} else if errors.Is(err, ErrUnavailable) && l.client.source.HasArchive() {
		err = l.lister.ListWithoutNetwork(ctx, l.cursor, err)
	}
	if flushError == nil {
		flushError = l.flushQueue(ctx)
	}
	if errors.Is(flushError, ErrUnavailable) && !errors.Is(err, ErrUnavailable) {
		return cmp.Or(err, flushError) // After a final error, the queue's rounds may never return.
	}
	return cmp.Or(flushError, err)
}

func (l *list) flushQueue(ctx context.Context) error {
	l.startCheckpoint = cmp.Or(l.startCheckpoint, l.lister.GetCheckpoint())
	visitNext := func(_ int, data []byte) error {
		l.hasVisited = true
		if l.visitError = l.visit(l.queue[0], data); l.visitError == nil {
			l.queue = l.queue[1:]
			l.reportNotices()
		}
		return l.visitError
	}
	if l.includesData {
		return l.fetchQueue(ctx, visitNext)
	}
	for len(l.queue) > 0 {
		if err := visitNext(0, nil); err != nil {
			return err
		}
	}
	return nil
}

// fetchQueue makes a list from the oldest round start with the first entry whose bytes have not expired.
// It drops no entry that was committed after the list's start.
func (l *list) fetchQueue(ctx context.Context, visitNext func(int, []byte) error) error {
	for {
		references := make([]Reference, len(l.queue))
		for index, entry := range l.queue {
			references[index] = entry.Reference
		}
		err := l.client.FetchAll(ctx, references, visitNext)
		if errors.Is(err, ErrUnavailable) && l.visitError == nil && l.options.OnLost != nil && l.skipLostEntries(ctx, err) {
			continue
		}
		if !errors.Is(err, ErrExpired) || l.hasVisited || l.options.FromRound > 0 || !l.precedesStart(l.queue[0]) {
			return err
		}
		for len(l.queue) > 0 && l.queue[0].Reference.Round() == references[0].Round() && l.precedesStart(l.queue[0]) {
			l.queue = l.queue[1:]
		}
		l.reportNotices()
	}
}

// skipLostEntries reports each retained round of the next entry of which the members claim too few columns, and drops
// the entries that have bytes in it. It returns false if there is none, because failure may then be due to slow nodes.
func (l *list) skipLostEntries(ctx context.Context, failure error) (hasSkipped bool) {
	var numbers []round.Number
	for number := max(l.queue[0].Reference.Round(), l.client.reader.GetProof().GetCheckpoint().GetFloor()); number <= l.queue[0].LastRound; number++ {
		numbers = append(numbers, number)
	}
	if len(numbers) == 0 {
		return false
	}
	claimed, _ := l.client.reader.PollColumns(ctx, numbers) // An error confirms no loss.
	for index, columns := range claimed {
		if number := numbers[index]; columns.Len() < round.DataColumnCount {
			l.queue = slices.DeleteFunc(l.queue, func(entry Entry) bool { return entry.Reference.Round() <= number && number <= entry.LastRound })
			l.options.OnLost(&LostRoundError{Round: number, Err: failure})
			hasSkipped = true
		}
	}
	l.reportNotices()
	return hasSkipped
}

func (l *list) precedesStart(entry Entry) bool {
	return entry.LastRound <= l.startCheckpoint.GetPosition().Round
}
