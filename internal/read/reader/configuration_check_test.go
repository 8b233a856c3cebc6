package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// The client reaches only nodes that lack the rotation, so it cannot know of it. It does know how many it reached.
func TestConfigurationIsUnconfirmedUnlessMostMembersAnswer(t *testing.T) {
	for staleCount, isConfirmed := range map[int]bool{1: false, 4: false, 8: false, 9: true} {
		runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
			n.rotateKey(releaseInFirstTerm(n.Network), staleCount)
			for _, mock := range n.Mocks[staleCount:] {
				mock.Stop()
			}
			r := n.openReader(1)
			require.NoError(t, r.ConfirmConfiguration(t.Context()))
			expected := reader.ConfigurationCheck{IsConfirmed: isConfirmed, AnswerCount: staleCount, SampleCount: 16, KnownCount: 16, MemberCount: 16}
			require.Equal(t, expected, r.GetConfigurationCheck())
		})
	}
}

func TestNodeThatWithholdsRecordsConfirmsNoConfiguration(t *testing.T) {
	runInVirtualTime(t, 16, func(t *testing.T, n *virtualNetwork) {
		n.rotateKey(releaseInFirstTerm(n.Network), 1)
		n.Mocks[0].SetFault(readertest.FaultOwnRecordOnly)
		r := n.openReader(1)
		require.NoError(t, r.ConfirmConfiguration(t.Context()))
		require.Equal(t, reader.ConfigurationCheck{AnswerCount: 1, SampleCount: 1, KnownCount: 1, MemberCount: 16}, r.GetConfigurationCheck())
	})
}

func TestHalfOfTheVotersConfirmTheConfiguration(t *testing.T) {
	for liveCount, expected := range map[int]error{1: reader.ErrUnconfirmed, 3: reader.ErrUnconfirmed, 4: nil} {
		runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
			n.commitEntry(round.ID{}, time.Now())
			for _, mock := range n.Mocks[liveCount:] {
				mock.Stop()
			}
			r := n.openReader(1)
			require.NoError(t, r.ConfirmConfiguration(t.Context()))
			require.False(t, r.GetConfigurationCheck().IsConfirmed)
			require.ErrorIs(t, r.ConfirmWithVoters(t.Context()), expected)
			require.Equal(t, expected == nil, r.GetConfigurationCheck().IsConfirmed)
		})
	}
}
