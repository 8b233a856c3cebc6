package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// pageTimeout bounds the search for one page. With that of the network before it, a page still ends within a proxy's 60 s.
	pageTimeout = 15 * time.Second
	// maxReportedGapRounds bounds the calls of OnSkipped for one gap, because a publisher can skip any count of numbers.
	maxReportedGapRounds = 1 << 17
)

var errRoundListed = errors.New("the round is listed")

// Catalog is a listing.Catalog that reads the pages of expired or unavailable rounds from the archive. Only the network ends a list.
type Catalog struct {
	*listing.Catalog
	Fallback *Fallback
	// IsNetworkFailing reports whether the last attempt to read a checkpoint has failed. Pages then do not wait for another.
	IsNetworkFailing func() bool
}

// ReadPage is that of listing.Catalog.
func (c Catalog) ReadPage(ctx context.Context, query listing.Query) (listing.Page, error) {
	return c.readPageFrom(ctx, query, c.Catalog.ReadPage)
}

// FollowPage is that of listing.Catalog.
func (c Catalog) FollowPage(ctx context.Context, query listing.Query) (listing.Page, error) {
	return c.readPageFrom(ctx, query, c.Catalog.FollowPage)
}

func (c Catalog) readPageFrom(ctx context.Context, query listing.Query, readNetwork func(context.Context, listing.Query) (listing.Page, error)) (page listing.Page, archiveError error) {
	next := query.After.NextRound
	if !c.Fallback.HasArchive() || next == 0 {
		return readNetwork(ctx, query)
	}
	// A catalog confirms the configuration before it reads a checkpoint.
	if isFailing := c.IsNetworkFailing(); isFailing || next < c.GetCheckpoint().GetFloor() {
		if page, archiveError = c.readArchivedPage(ctx, query, isFailing); archiveError == nil {
			return page, nil
		}
	}
	page, networkError := readNetwork(ctx, query)
	if !isNetworkFailure(networkError) {
		return page, networkError
	}
	if archiveError == nil {
		if page, archiveError = c.readArchivedPage(ctx, query, !errors.Is(networkError, reader.ErrExpired)); archiveError == nil {
			return page, nil
		}
	}
	return page, combineErrors(ctx, networkError, archiveError)
}

func (c Catalog) readArchivedPage(ctx context.Context, query listing.Query, isNetworkFailing bool) (listing.Page, error) {
	if isNetworkFailing {
		if err := c.Fallback.archive.readNewestUpdates(ctx); err != nil {
			return listing.Page{}, err
		}
	}
	page, err := c.Fallback.archive.readPage(ctx, query)
	page.IsUnconfirmed = isNetworkFailing
	return page, err
}

// readPage serves concurrent equal queries together.
func (a *Archive) readPage(ctx context.Context, query listing.Query) (listing.Page, error) {
	return a.pages.Get(ctx, query, func(ctx context.Context) (listing.Page, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, pageTimeout, fmt.Errorf("round %d could not be read and verified within %s", query.After.NextRound, pageTimeout))
		defer cancel()
		if a.pageReads.Acquire(ctx, 1) != nil {
			return listing.Page{}, context.Cause(ctx)
		}
		defer a.pageReads.Release(1)
		page, err := listing.BuildPage(query, func(listed round.ID, visit listing.RecordVisitor) error {
			return a.visitRecords(ctx, query, listed, func(header *round.Header, records []round.Reference, unreadCount int) error {
				if ctx.Err() != nil {
					return context.Cause(ctx)
				}
				return visit(header, records, unreadCount)
			})
		})
		if err == nil || errors.Is(err, listing.ErrDiscarded) {
			if staleError := a.checkConfiguration(query.After); staleError != nil {
				return listing.Page{}, staleError
			}
		}
		return page, err
	})
}

// checkConfiguration fails if cursor is of an update that the reads so far have not shown. The archive's rounds may be the discarded ones.
func (a *Archive) checkConfiguration(cursor listing.Cursor) error {
	h, err := a.extendHistory(nil)
	if err == nil && cursor.Configuration > h.current.GetConfigurationVersion() {
		err = fmt.Errorf("the cursor is of configuration %d, but the archive's rounds are of configuration %d or earlier", cursor.Configuration, h.current.GetConfigurationVersion())
	}
	return err
}

// Lister is a listing.Lister that lists expired or unavailable rounds from the archive. Only the network ends
// a list. With an archive, NextRound must be positive, because an archive cannot prove where it starts.
type Lister struct {
	listing.Lister
	Fallback *Fallback

	// listedVersion is the configuration of the last header from the archive.
	listedVersion uint64
}

// ListRounds is that of listing.Lister. Unless IsPolling is set, it first confirms the configuration, which later rounds name themselves.
func (l *Lister) ListRounds(ctx context.Context) error {
	if !l.Fallback.HasArchive() {
		if err := l.confirmConfiguration(ctx); err != nil {
			return err
		}
		return l.Lister.ListRounds(ctx)
	}
	for {
		isReachable, visitError, networkError := l.listNetwork(ctx)
		if visitError != nil {
			return visitError
		} else if !isNetworkFailure(networkError) {
			return networkError
		}
		if !isReachable {
			if err := l.Fallback.archive.readNewestUpdates(ctx); err != nil {
				return combineErrors(ctx, networkError, err)
			}
		}
		start := l.NextRound
		visitError, archiveError := l.listArchive(ctx)
		if visitError != nil {
			return visitError
		} else if l.NextRound == start || !isReachable {
			return combineErrors(ctx, networkError, archiveError)
		}
	}
}

// ListWithoutNetwork is ListRounds for a lister that continues cursor, which networkError has kept the network from confirming. It always fails.
func (l *Lister) ListWithoutNetwork(ctx context.Context, cursor listing.Cursor, networkError error) error {
	archiveError := l.Fallback.archive.readNewestUpdates(ctx)
	if archiveError == nil {
		archiveError = l.Fallback.archive.checkConfiguration(cursor)
	}
	var visitError error
	if archiveError == nil {
		visitError, archiveError = l.listArchive(ctx)
	}
	return cmp.Or(visitError, combineErrors(ctx, networkError, archiveError))
}

func (l *Lister) listArchive(ctx context.Context) (visitError, archiveError error) {
	archiveError = l.Fallback.archive.ListRounds(ctx, l.Namespace, l.NextRound, l.GetListedRound(), func(header *round.Header, references []round.Reference) error {
		for l.NextRound = max(l.NextRound, header.Number-min(header.Number, maxReportedGapRounds)); l.NextRound < header.Number; l.NextRound++ {
			l.OnSkipped(l.NextRound)
		}
		if visitError = l.OnRound(header, references); visitError == nil {
			l.ContinueAfter(header.ID)
			l.listedVersion = header.Term.Configuration
		}
		return visitError
	})
	return visitError, archiveError
}

func (l *Lister) confirmConfiguration(ctx context.Context) error {
	if l.IsPolling {
		return nil
	}
	return l.Fallback.network.ConfirmConfiguration(ctx)
}

// listNetwork tells the error of OnRound from that of the network, and reports whether the latter has supplied a checkpoint.
func (l *Lister) listNetwork(ctx context.Context) (isReachable bool, visitError, networkError error) {
	if err := l.confirmConfiguration(ctx); err != nil {
		return false, nil, err
	}
	known := l.Fallback.network.GetProof().GetCheckpoint()
	if !l.IsPolling || known == nil || known.Round.Number < l.GetListedRound().Number {
		if known, networkError = l.Source.ReadCheckpoint(ctx); networkError != nil {
			return false, nil, networkError
		}
	}
	switch floor := known.GetFloor(); {
	case l.NextRound < floor: // The lister would first read all retained headers.
		return true, nil, fmt.Errorf("%w: round %d is before the retention window, which starts at round %d", reader.ErrExpired, l.NextRound, floor)
	case known.Round.Number < l.GetListedRound().Number && known.Term.Configuration <= l.listedVersion:
		return true, nil, nil // The nodes that answered are behind the archive.
	}
	onRound, onLost := l.OnRound, l.OnLost
	defer func() { l.OnRound, l.OnLost = onRound, onLost }()
	l.OnRound = func(header *round.Header, references []round.Reference) error {
		if visitError == nil {
			visitError = onRound(header, references)
		}
		return visitError
	}
	// The lister passes a lost round whatever its callback does, so it is moved back if OnRound has failed for it.
	var restore func()
	if onLost != nil {
		l.OnLost = func(lost *listing.LostRoundError) {
			if listed := l.GetListedRound(); visitError == nil && !l.listLostRound(ctx, lost.Round) {
				onLost(lost)
			} else if visitError != nil && restore == nil {
				restore = func() { l.ContinueAfter(listed); l.NextRound = lost.Round }
			}
		}
	}
	if networkError = l.Lister.ListRounds(ctx); restore != nil {
		restore()
	}
	return true, visitError, networkError
}

// listLostRound reports whether it has called OnRound with the archive's copy of a round.
func (l *Lister) listLostRound(ctx context.Context, number round.Number) (isListed bool) {
	_ = l.Fallback.archive.ListRounds(ctx, l.Namespace, number, l.GetListedRound(), func(header *round.Header, references []round.Reference) error {
		if isListed = header.Number == number; isListed {
			_ = l.OnRound(header, references) // listNetwork has recorded the error.
		}
		return errRoundListed
	})
	return isListed
}
