package reader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
