package checkpoint_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestVotersAllowOnlyTheContinuationsOfATermsFirstCheckpoint(t *testing.T) {
	file := &network.File{LaunchRound: 1}
	file.LaunchVersion = 7
	startTerm := func(inherited checkpoint.Contents) checkpoint.Contents {
		first := inherited.ContinueUnder(file)
		first.Term.Configuration = file.LaunchVersion
		return first
	}
	claimRound := func(contents checkpoint.Contents, number round.Number) checkpoint.Contents {
		contents.Continuations = checkpoint.Continuations{{LaunchVersion: 7, LastRound: number}}
		return contents
	}
	backup, original := countRounds(1), countRounds(1, 2, 3)
	launched, continued := startTerm(backup), startTerm(original)
	require.Empty(t, launched.Continuations)
	require.Equal(t, checkpoint.Continuations{{LaunchVersion: 7, LastRound: 3}}, continued.Continuations)
	require.Equal(t, continued, startTerm(continued))
	decoded, err := checkpoint.DecodeContents(continued.EncodeContents())
	require.NoError(t, err)
	require.Equal(t, continued.Continuations, decoded.Continuations)
	require.EqualValues(t, 2, continued.Truncate(getID(2)).Continuations[0].LastRound)

	later := continued.AddRound(getID(4))
	for _, earlier := range []checkpoint.Contents{backup, original, launched, startTerm(countRounds(1, 2)), continued} {
		require.True(t, continued.CanFollow(file.Parameters, earlier))
		require.True(t, later.CanFollow(file.Parameters, earlier))
	}
	dropped, newChain := later, launched.AddRound(getID(2))
	dropped.Continuations = nil
	require.False(t, dropped.CanFollow(file.Parameters, later))
	require.False(t, claimRound(later, 4).CanFollow(file.Parameters, later))
	require.False(t, claimRound(newChain, 2).CanFollow(file.Parameters, newChain), "round 2 is of the new chain")
	require.False(t, claimRound(launched, 3).CanFollow(file.Parameters, backup), "round 3 is not decided")
	require.False(t, claimRound(launched.AddRound(getID(4)), 3).CanFollow(file.Parameters, launched), "round 3 is in a gap")

	header := &round.Header{ID: getID(3)}
	require.False(t, continued.Continuations.Contradicts(header))
	header.Term.Configuration = 7
	require.True(t, continued.Continuations.Contradicts(header))
}
