package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

var errNoLaunchCheckpoint = fmt.Errorf("%w: no checkpoint has been committed since the last launch", reader.ErrUnavailable)

// A launch's update is signed before the launch is confirmed. If absent nodes return instead, the old chain continues under that
// update, which still names the round of the backup. Every later checkpoint then has a checkpoint.Continuation. Release 0.6.0
// recorded none. Its only evidence is a checkpoint from after the update that counts a header from before it, beyond all rounds that the launch knew.

// continuation replaces the Change.LaunchRound and Change.LaunchParentVersion of a launch.
type continuation struct {
	// If a header is the evidence, lastRound precedes it, so that an archiver stores that header again with a later checkpoint.
	lastRound     round.Number
	parentVersion uint64
}

// continuations has the version of a launch as its key.
type continuations map[uint64]continuation

// addCommitted takes the continuations of a committed checkpoint, and reports whether one was new.
func (c continuations) addCommitted(committed checkpoint.Continuations) (isChanged bool) {
	for _, added := range committed {
		if added.LastRound > c[added.LaunchVersion].lastRound {
			c[added.LaunchVersion], isChanged = continuation{added.LastRound, added.ParentVersion}, true
		}
	}
	return isChanged
}

// addHeader takes a header that a checkpoint of committedVersion counts.
func (c continuations) addHeader(h *history, header *round.Header, committedVersion uint64) {
	for version, newestRound := range h.launchEnds {
		if header.Term.Configuration < version && version <= committedVersion && header.Number > max(newestRound, c[version].lastRound+1) {
			c[version] = continuation{header.Number - 1, header.Term.Configuration}
		}
	}
}

// findContinuations looks for evidence that the chain has kept round number of a segment, although a launch's
// update gives it up. It asks the network only about an expired round. It reports whether the history has changed.
func (a *Archive) findContinuations(ctx context.Context, number round.Number) (isChanged bool, _ error) {
	h, err := a.extendHistory(nil)
	if err != nil || len(h.launchEnds) == 0 {
		return false, err
	}
	// Each search outlives its callers, because it may exceed their timeouts.
	isChanged, err = a.segmentSearches.Get(ctx, h, func(context.Context) (bool, error) { return a.runSearch(h, a.searchSegments) })
	if err != nil || isChanged || a.network == nil || number >= a.network.GetProof().GetCheckpoint().GetFloor() {
		return isChanged, err
	}
	return a.networkSearches.Get(ctx, h, func(context.Context) (bool, error) { return a.runSearch(h, a.searchNetwork) })
}

// runSearch reports whether h is outdated after search.
func (a *Archive) runSearch(h *history, search func(context.Context, *history, continuations) error) (bool, error) {
	if err := a.searchLock.Acquire(a.lifetime, 1); err != nil {
		return false, err
	}
	defer a.searchLock.Release(1)
	if current, err := a.extendHistory(nil); err != nil || current != h {
		return true, err
	}
	found := continuations{}
	maps.Copy(found, h.continuations)
	if err := search(a.lifetime, h, found); err != nil || maps.Equal(found, h.continuations) {
		return false, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.continuations = found
	return true, nil
}

// searchSegments reads the segments that were written after each launch, up to the first header of its own.
func (a *Archive) searchSegments(ctx context.Context, h *history, found continuations) error {
	for version, newestRound := range h.launchEnds {
		for listed, err := range a.iterateSegments(ctx, newestRound+1) {
			var last *round.Header
			if err == nil && listed.version >= version {
				last, err = a.searchSegment(ctx, h, listed.segmentName, found)
			}
			if err != nil && !errors.Is(err, ErrMissing) && !errors.Is(err, ErrInvalid) {
				return err
			} else if last != nil && last.Term.Configuration >= version {
				break
			}
		}
	}
	return nil
}

// searchSegment returns the segment's last kept header.
func (a *Archive) searchSegment(ctx context.Context, h *history, name segmentName, found continuations) (*round.Header, error) {
	s, err := a.readSegment(ctx, name)
	if err != nil {
		return nil, err
	}
	v, _, err := a.proveSegment(ctx, s, s.first)
	if err != nil {
		return nil, err
	}
	found.addCommitted(v.committed.Continuations)
	for _, stored := range s.rounds[:v.keptCount] {
		found.addHeader(h, stored.header, v.committed.Term.Configuration)
	}
	return s.rounds[v.keptCount-1].header, nil
}

// searchNetwork takes the continuations of the known checkpoint. Without a new one, it lists the retained headers up to the first from after the last launch.
func (a *Archive) searchNetwork(ctx context.Context, h *history, found continuations) error {
	committed := a.network.GetProof().GetCheckpoint() // The lister's checkpoint is at least this one.
	if committed == nil || committed.Term.Configuration < h.current.LaunchVersion {
		return errNoLaunchCheckpoint
	} else if found.addCommitted(committed.Continuations) {
		return nil
	}
	lister := listing.Lister{Source: listing.ReaderSource{Reader: a.network}, OnSkipped: func(round.Number) {}, OnLost: func(*listing.LostRoundError) {}}
	lister.OnRound = func(header *round.Header, _ []round.Reference) error {
		if header.Term.Configuration >= h.current.LaunchVersion {
			return errRoundListed
		}
		found.addHeader(h, header, committed.Term.Configuration)
		return nil
	}
	if err := lister.ListRounds(ctx); !errors.Is(err, errRoundListed) {
		return err
	}
	return nil
}
