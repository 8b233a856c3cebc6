package listing_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

func TestLongHistoryNeedsNoCertificate(t *testing.T) {
	n := newNetwork(t)
	var expected []round.Number
	for range 2100 { // This is more than two segments, and each ends in a gap.
		n.releaseRound(true)
		n.releaseRound(true, "other")
		expected = append(expected, n.releaseRound(true, "other", "own").Number)
		n.releaseRound(false, "own")
	}
	n.requireListed(expected...)
	n.requireListed(expected...)
	require.Len(t, n.reportedSkipped, len(expected)-1)
	require.Zero(t, n.certificateRequestCount)
}

func TestCertifiedEntryWaitsForItsCheckpoint(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	late, later := n.releaseRound(false, "own"), n.releaseRound(false, "own")
	n.isCertified[late.ID], n.isCertified[later.ID] = true, true
	for range 100 {
		n.releaseRound(false)
	}
	n.requireListed(1)
	n.commitRound(late)
	n.commitRound(later)
	n.requireListed(1, 2, 3)
	require.Empty(t, n.reportedSkipped)
}

func TestLateCertificateChangesNoList(t *testing.T) {
	n := newNetwork(t)
	aborted := n.releaseRound(false, "own")
	n.requireListed()
	n.term.Counter++
	n.releaseRound(true, "own")
	n.requireListed(2)
	require.Equal(t, []round.Number{1}, n.reportedSkipped)

	n.isCertified[aborted.ID] = true
	n.resetLister(0)
	n.requireListed(2)
}

func TestAbortedRoundNeedsNoHeader(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	delete(n.headers, n.releaseRound(false, "own").Number)
	n.releaseRound(true, "own")
	n.requireListed(1, 3)
}

func TestStaleCheckpointOnlyEndsTheListEarly(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	stale := n.committed
	n.releaseRound(true, "own")
	n.requireListed(1, 2)
	n.committed = stale
	n.requireListed(1, 2)
	n.resetLister(0)
	n.requireListed(1)
	require.EqualValues(t, 2, n.lister.NextRound)
}

func TestSupersededBranchCannotHideAnEntry(t *testing.T) {
	n := newNetwork(t)
	fork := n.releaseRound(true, "own")
	for range 70 {
		n.releaseRound(false)
	}
	n.requireListed(1)
	n.tip, n.term.Counter = fork, 1
	n.isHidden[n.releaseRound(true, "own").ID] = true
	for range 100 {
		n.isHidden[n.tip.ID] = n.tip.Number <= 70
		n.releaseRound(true)
	}
	n.requireListed(1, 2)
	n.resetLister(0)
	n.requireListed(1, 2)
}

func TestDiscardedChainEndsAFollower(t *testing.T) {
	n := newNetwork(t)
	base := n.releaseRound(true)
	n.releaseRound(true, "own")
	n.requireListed(2)
	n.discardRoundsAfter(base)
	n.releaseRound(true, "own")
	n.releaseRound(true, "own")
	require.ErrorContains(t, n.lister.ListRounds(t.Context()), "does not descend from the listed round 2")
}

func TestFollowerDoesNotWaitForAShortenedChainToReachItsRound(t *testing.T) {
	for addedCount := range 3 {
		n := newNetwork(t)
		base := n.releaseRound(true)
		n.releaseRound(true, "own")
		n.releaseRound(true, "own")
		n.requireListed(2, 3)
		n.discardRoundsAfter(base)
		for range addedCount {
			n.releaseRound(true, "own")
		}
		require.ErrorIs(t, n.lister.ListRounds(t.Context()), listing.ErrDiscarded, "%d new rounds", addedCount)
	}
}

func TestLostRoundIsNamedAndSkippedOnlyOnRequest(t *testing.T) {
	for _, areHeadersLost := range []bool{false, true} {
		n := newNetwork(t)
		n.releaseRound(false, "own")
		n.tip, n.term.Counter = &round.Header{}, 1
		n.releaseRound(true, "own")
		for range 2 {
			lost := n.releaseRound(true, "own")
			delete(n.indexes, lost.ID)
			if areHeadersLost {
				delete(n.headers, lost.Number)
			}
		}
		n.releaseRound(true, "own")
		err := n.lister.ListRounds(t.Context())
		require.ErrorIs(t, err, reader.ErrUnavailable)
		require.ErrorContains(t, err, "round 2 is unreachable")
		require.Equal(t, []round.Number{1}, n.listedRounds)

		var lostRounds []round.Number
		n.lister.OnLost = func(lost *listing.LostRoundError) { lostRounds = append(lostRounds, lost.Round) }
		n.requireListed(1, 4)
		require.Equal(t, []round.Number{2, 3}, lostRounds)
		n.resetLister(4)
		n.requireListed(4)
	}
}

// Each confirmation asks the voters, and waits for any that is down.
func TestRunOfLostHeadersSharesItsConfirmations(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	for range 20 {
		delete(n.headers, n.releaseRound(true, "own").Number)
	}
	n.releaseRound(true, "own")
	lostCount := 0
	n.lister.OnLost = func(*listing.LostRoundError) { lostCount++ }
	n.requireListed(1, 22)
	require.Equal(t, 20, lostCount)
	require.Equal(t, 2, n.confirmationCount) // One is for the newest, whose hash is known.
}

func TestStalePageLosesNoRoundBelowALostHeader(t *testing.T) {
	n := newNetwork(t)
	parent := n.releaseRound(true, "own")
	n.releaseRound(false, "superseded")
	n.tip = parent
	for range 3 {
		n.isHidden[n.releaseRound(true, "own").ID] = true
	}
	delete(n.headers, n.releaseRound(true, "own").Number)
	n.releaseRound(true, "own")
	n.lister.OnLost = func(lost *listing.LostRoundError) { require.EqualValues(t, 5, lost.Round) }
	n.requireListed(1, 2, 3, 4, 6)
}

func TestUnreadableIndexLeavesNoGapOnceItIsBack(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	withheld := n.releaseRound(true, "own")
	n.releaseRound(true, "own")
	index := n.indexes[withheld.ID]
	delete(n.indexes, withheld.ID)
	require.ErrorIs(t, n.lister.ListRounds(t.Context()), reader.ErrUnavailable)
	require.Equal(t, []round.Number{1}, n.listedRounds)
	n.indexes[withheld.ID] = index
	n.releaseRound(true, "own")
	n.requireListed(1, 2, 3, 4)
}

func TestDisconnectedClientCallsNoRoundLost(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	n.isCutOff, n.lister.OnLost = true, func(lost *listing.LostRoundError) { t.Error(lost) }
	err := n.lister.ListRounds(t.Context())
	_, isLost := errors.AsType[*listing.LostRoundError](err)
	require.ErrorIs(t, err, reader.ErrUnavailable)
	require.False(t, isLost)
	n.isCutOff = false
	n.requireListed(1)
}

func TestOnlyAnExplicitFirstRoundExpires(t *testing.T) {
	n := newNetwork(t)
	for range 5 {
		n.releaseRound(true, "own")
	}
	n.oldestRound, n.lister.NextRound = 3, 2
	require.ErrorIs(t, n.lister.ListRounds(t.Context()), reader.ErrExpired)
	n.resetLister(0)
	n.requireListed(3, 4, 5)
	require.Empty(t, n.reportedSkipped)
}

// A node that prunes late supplies the index of round 1, but lacks that of round 2.
func TestListFromTheOldestRoundStartsAfterTheLastExpiredIndex(t *testing.T) {
	n := newNetwork(t)
	for range 4 {
		n.releaseRound(true, "own")
	}
	n.expiredIndexRound = 2
	n.requireListed(3, 4)
	require.Empty(t, n.reportedSkipped)
	n.resetLister(1)
	require.ErrorIs(t, n.lister.ListRounds(t.Context()), reader.ErrExpired)
	require.Equal(t, []round.Number{1}, n.listedRounds)
}

// The node that prunes late supplies the indexes of a whole window of 256 rounds.
func TestListStartsAtTheFloorAlthoughANodePrunesLate(t *testing.T) {
	const roundCount = 258
	n := newNetwork(t)
	for range roundCount {
		n.releaseRound(true, "own")
	}
	n.expiredIndexRound = roundCount - 2 // The floor rises after the checkpoint was read.
	n.requireListed(roundCount-1, roundCount)

	n.resetLister(0)
	n.expiredIndexRound = roundCount - 1 // The first window is listed by then, so continuing would leave a gap.
	require.ErrorIs(t, n.lister.ListRounds(t.Context()), reader.ErrExpired)
	require.Len(t, n.listedRounds, roundCount-2)

	n.resetLister(0)
	n.committed.Retention.Floor, n.expiredIndexRound = roundCount, roundCount-1
	n.requireListed(roundCount)
}

func TestListFromTheOldestRoundCompletesWhileTheFloorRises(t *testing.T) {
	const roundCount = 258
	for _, markedRound := range []round.Number{roundCount - 1, roundCount} {
		n := newNetwork(t)
		for range roundCount {
			n.releaseRound(true, "own")
		}
		n.committed.Retention.Marks, _ = checkpoint.NewMarks(slices.Repeat([]round.Number{markedRound}, checkpoint.MarkCount-1))
		n.expiredIndexRound = roundCount - 1 // The floor passes this round after the first window is read.
		n.requireListed(roundCount)
	}
}

func TestRetainedRoundsBeforeTheOldestGapAreNamed(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	for range checkpoint.MaxGapCount + 1 {
		n.releaseRound(false)
		n.releaseRound(true)
	}
	last := n.releaseRound(true, "own")
	require.ErrorContains(t, n.lister.ListRounds(t.Context()), "rounds 1 to 2 are retained")
	n.resetLister(3)
	n.requireListed(last.Number)
}

func TestCheckpointThatOmitsRetainedRoundsFailsTheList(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	last := n.releaseRound(true, "own")
	n.committed.FirstRound, n.committed.FirstSealedRound, n.committed.Retention.Floor = last.Number, 1, 1
	require.ErrorContains(t, n.lister.ListRounds(t.Context()), "rounds 1 to 1 are retained")
}

func TestFollowerWithoutAnEntryReportsExpiredRounds(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true)
	n.requireListed()
	n.releaseRound(true, "own")
	n.oldestRound = n.releaseRound(true).Number
	require.ErrorIs(t, n.lister.ListRounds(t.Context()), reader.ErrExpired)
}

func TestMalformedIndexHasNoEntries(t *testing.T) {
	n := newNetwork(t)
	n.releaseRound(true, "own")
	n.indexes[n.releaseRound(true, "other").ID][0] = 0xff
	n.releaseRound(true, "own")
	n.requireListed(1, 3)
}
