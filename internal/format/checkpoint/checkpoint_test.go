package checkpoint_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func getID(number round.Number) round.ID {
	return round.ID{Number: number, Hash: round.Hash{byte(number)}}
}

// countRounds returns the contents that count exactly these ascending rounds.
func countRounds(numbers ...round.Number) checkpoint.Contents {
	contents := checkpoint.Contents{FirstRound: 1, FirstSealedRound: 1}
	for _, number := range numbers {
		contents = contents.AddRound(getID(number))
	}
	return contents
}

func TestDecisionsLastForTheRetentionWindow(t *testing.T) {
	random, parameters := rand.New(rand.NewPCG(1, 2)), round.Parameters{RetentionRounds: 10}
	history, isCounted := []checkpoint.Contents{countRounds()}, make([]bool, 200)
	for number := uint64(1); number < uint64(len(isCounted)); number++ {
		if isCounted[number] = random.IntN(3) > 0; !isCounted[number] {
			continue
		}
		previous := history[len(history)-1]
		previous.Retention.Floor = number - min(number-1, parameters.RetentionRounds)
		signed := previous.AddRound(getID(number)).Sign(publisherKey, file.NetworkID)
		contents := must(checkpoint.Verify(file, signed.Encode())).Contents
		for first := number - min(number-1, parameters.RetentionRounds); first <= number; first++ {
			require.Equal(t, isCounted[first], contents.CountsRound(first))
			require.Equal(t, !slices.Contains(isCounted[first:number], false), contents.CountsRange(first, number))
			counted := contents.SkipGap(getID(first))
			require.Equal(t, getID(counted.Number), counted)
			require.True(t, counted.Number == 0 || isCounted[counted.Number])
		}
		require.False(t, contents.CountsRound(number+1))
		require.LessOrEqual(t, len(contents.Gaps), int(parameters.RetentionRounds))
		for _, earlier := range history {
			require.True(t, contents.Extends(parameters, earlier))
			require.False(t, earlier.Extends(parameters, contents))
		}
		history = append(history, contents)
	}
}

func TestChangedDecisionIsNoExtension(t *testing.T) {
	earlier := countRounds(1, 2, 5, 6)
	otherBranch, unexpired, unsealed := earlier, earlier, earlier
	otherBranch.Round.Hash[1] = 1
	unexpired.FirstRound, unexpired.Gaps = 5, nil
	unsealed.FirstSealedRound = 7
	for name, changed := range map[string]checkpoint.Contents{
		"retracted round": countRounds(1, 5, 6, 7), "retracted last round": countRounds(1, 2, 5, 7),
		"added round": countRounds(1, 2, 4, 5, 6, 7), "another branch": otherBranch,
		"gap deleted early": unexpired, "later first sealed round": unsealed,
	} {
		require.False(t, changed.Extends(file.Parameters, earlier), name)
	}
}

func TestGapBeyondTheLimitAwaitsTheExpiryOfTheOldest(t *testing.T) {
	full := countRounds()
	for index := range uint64(checkpoint.MaxGapCount) {
		full = full.AddRound(getID(2*index + 2))
	}
	full.Retention.Floor = 1
	number := full.GetMinRoundAfterGap(file.Parameters)
	require.False(t, full.CanAddRound(file.Parameters, number))
	displaced := full.AddRound(getID(number))
	require.Len(t, must(checkpoint.Decode(displaced.Sign(publisherKey, file.NetworkID).Encode())).Gaps, checkpoint.MaxGapCount)
	require.False(t, displaced.Extends(file.Parameters, full))
	pruned := full
	pruned.Retention.Floor = 2
	pruned = pruned.PruneGaps()
	require.True(t, pruned.CanAddRound(file.Parameters, number))
	require.True(t, pruned.AddRound(getID(number)).CanFollow(file.Parameters, full))
}

func TestFirstRoundRisesOnlyToTheFloor(t *testing.T) {
	earlier := countRounds(1, 2, 3)
	earlier.SetCommittees(round.CommitteeRanges{{First: 1, Last: 3}})
	manyGaps := earlier
	for index := range uint64(checkpoint.MaxGapCount) {
		manyGaps = manyGaps.AddRound(getID(2*index + 6))
	}
	skipped := earlier.AddRound(getID(4)).AddRound(getID(10 * file.RetentionRounds))
	for _, raised := range []checkpoint.Contents{manyGaps, skipped} {
		require.True(t, raised.Extends(file.Parameters, earlier))
		raised.FirstRound = 4
		require.False(t, raised.Extends(file.Parameters, earlier))
		raised.Retention.Floor = 4
		require.True(t, raised.Extends(file.Parameters, earlier))
	}
}

func TestVotersAllowTheSameGapsAsThePublisher(t *testing.T) {
	parameters, earlier := round.Parameters{RetentionRounds: 20_000}, countRounds()
	for index := range uint64(checkpoint.MaxGapCount / 2) {
		earlier = earlier.AddRound(getID(2*index + 2))
	}
	require.True(t, earlier.CanFollow(parameters, countRounds()))
	for number := earlier.Round.Number + 1; number < earlier.Round.Number+40; number++ {
		next := earlier.AddRound(getID(number))
		require.Equal(t, earlier.CanAddRound(parameters, number), next.CanFollow(parameters, earlier), number)
		require.Equal(t, earlier.CanAddRound(parameters, number), next.CanFollow(parameters, countRounds(2)), number)
	}
}

func TestCommitteeRangesCoverNewAndRetainedRounds(t *testing.T) {
	ranges := round.CommitteeRanges{{Committee: round.Hash{1}, First: 1, Last: 2}, {Committee: round.Hash{2}, First: 3, Last: 4}}
	earlier := countRounds(1, 2, 3)
	earlier.SetCommittees(ranges)
	next := earlier.AddRound(getID(4))
	require.False(t, next.CanFollow(file.Parameters, earlier), "round 4 has no range")
	next.SetCommittees(ranges)
	require.True(t, next.CanFollow(file.Parameters, earlier))
	next.Committees.Ranges = ranges[1:]
	require.False(t, next.CanFollow(file.Parameters, earlier), "rounds 1 and 2 are retained")
	next.Retention.Floor = 3
	require.True(t, next.CanFollow(file.Parameters, earlier))
}

func TestCheckpointsAreOrderedByTheirOwnTermFirst(t *testing.T) {
	short, long := &checkpoint.Checkpoint{Contents: countRounds(1)}, &checkpoint.Checkpoint{Contents: countRounds(1, 2)}
	require.Same(t, long, checkpoint.SelectNewest(nil, long, short))
	short.Term.Counter = 1
	require.Same(t, short, checkpoint.SelectNewest(long, short, nil))
}

func TestRevisionOrdersTheCheckpointsOfOneRound(t *testing.T) {
	first := countRounds(1)
	revised := first
	revised.Revision++
	ordered := []checkpoint.Contents{first, revised, revised.AddRound(getID(2))}
	for index, contents := range ordered[1:] {
		older := ordered[index].Sign(publisherKey, file.NetworkID)
		newer := must(checkpoint.Decode(contents.Sign(publisherKey, file.NetworkID).Encode()))
		require.True(t, newer.IsNewerThan(older) && newer.Extends(file.Parameters, older.Contents))
		require.False(t, older.IsNewerThan(newer))
		require.Equal(t, newer.GetPosition(), checkpoint.DecodePosition(newer.GetPosition().Encode()))
	}
}

func TestUnknownSectionIsUnverifiable(t *testing.T) {
	_, err := checkpoint.DecodeSections([]byte{200, 0, 0, 1, 7})
	require.ErrorIs(t, err, round.ErrUnverifiable)
}

func TestSkippedNumbersExpireNoEarlierDecision(t *testing.T) {
	contents := countRounds(1, 3, 10*file.RetentionRounds)
	require.True(t, contents.CountsRound(1))
	require.True(t, contents.Extends(file.Parameters, countRounds(1, 3)))
}

func TestGapsAtTheHighestAllowedRateDisplaceOnlyExpiredOnes(t *testing.T) {
	parameters := round.Parameters{RetentionRounds: 20_000}
	contents := checkpoint.Contents{FirstRound: 1}
	for number := round.Number(2); number < 6*parameters.RetentionRounds; number += 2 {
		contents.Retention.Floor = 1 + number - min(number, 2*parameters.RetentionRounds)
		if contents.CanAddRound(parameters, number) {
			contents = contents.AddRound(round.ID{Number: number})
		}
		require.LessOrEqual(t, contents.FirstRound, 1+number-min(number, 2*parameters.RetentionRounds))
		require.Less(t, number-contents.Round.Number, 2*parameters.RetentionRounds/2000+1)
	}
}
