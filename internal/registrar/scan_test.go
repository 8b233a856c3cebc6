package registrar

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader/readertest"
)

// A large registry of the previous release has no committee, and so 0 of 0 voters answer.
func TestAnswersWithoutACommitteeAreRefused(t *testing.T) {
	require.ErrorIs(t, new(memberScan).checkAnswers(nil), errNoCommittee)
}

// Four restored voters answer. The registry has eight more members, which may have taken over.
func TestRestoredCommitteeNeedsTheAnswersOfTheRegisteredOne(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{8}, 12)...)
	s := scanMocks(t, n)
	s.acting, s.isVoteIntact = &membership.Committee{}, map[identity.NodeID]bool{}
	for index, record := range n.Records {
		if index < 4 {
			s.acting.Seats = append(s.acting.Seats, record.NodeID)
		} else {
			delete(s.newestHeaders, record.NodeID)
		}
	}
	s.isVoteIntact[s.acting.Seats[0]] = true
	require.ErrorContains(t, s.checkSilentVoters(nil), "8 silent voters")
	s.isVoteIntact[s.acting.Seats[1]] = true
	require.NoError(t, s.checkSilentVoters(nil))
}
