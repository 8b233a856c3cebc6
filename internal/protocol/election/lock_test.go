package election_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

type proposalFilter = protocoltest.MessageFilter[*wire.CheckpointProposal]

// leaveMinorityVote has only the first of three voters vote for the returned round. It then cuts
// that voter off, and restarts the publisher with an empty disk. The filters of the others still drop.
func leaveMinorityVote(t *testing.T) (*protocoltest.Network, *protocoltest.Signer, []*proposalFilter, *round.Header) {
	network, publisher := newNetwork(t, 3)
	var filters []*proposalFilter
	for _, node := range network.FullNodes {
		filters = append(filters, protocoltest.AddMessageFilter[*wire.CheckpointProposal](node))
	}
	publisher.ReleaseCommitted()
	filters[1].IsDropping, filters[2].IsDropping = true, true
	header := publisher.ReleaseCertified()
	network.Run(time.Second)
	require.False(t, publisher.IsCounted(header))
	protocoltest.SetPartition(1, network.FullNodes[0])
	publisher.Kill()
	network.Run(100 * time.Millisecond) // The filters must also drop a proposal that is on its way.
	publisher.Restart(storetest.NewMemory())
	return network, publisher, filters, header
}

func rejoinNode(node *engine.Node, publisher *protocoltest.Signer) {
	protocoltest.SetPartition(0, node)
	node.Connect(publisher.Node)
}

func TestVoterWhoseVoteWasGivenUpVotesAgain(t *testing.T) {
	network, publisher, filters, header := leaveMinorityVote(t)
	filters[1].IsDropping, filters[2].IsDropping = false, false
	publisher.ReleaseCommitted()
	require.False(t, publisher.IsCounted(header))
	network.FullNodes[2].Kill()
	rejoinNode(network.FullNodes[0], publisher)
	termCount := len(publisher.Terms)
	publisher.ReleaseCommitted()
	require.Len(t, publisher.Terms, termCount)
}

// The second voter has the newest vote. The first cannot know that the third has not voted for its longer one.
func TestRefusedProposalIsReplacedInANewTerm(t *testing.T) {
	network, publisher, filters, header := leaveMinorityVote(t)
	filters[1].IsDropping = false
	network.Run(protocoltest.Interval)
	require.False(t, publisher.HasTerm())
	network.FullNodes[2].Kill()
	rejoinNode(network.FullNodes[0], publisher)
	require.Equal(t, header.ID, publisher.WaitForTerm().Checkpoint.Round)
	publisher.ReleaseCommitted()
}

func TestUnansweredProposalDoesNotEndItsTerm(t *testing.T) {
	network, publisher, filters, _ := leaveMinorityVote(t)
	filters[1].IsDropping = false
	network.Run(protocoltest.Interval)
	term := publisher.Machine.Candidate.GetStatus().Term
	network.Run(2 * time.Minute)
	filters[2].IsDropping = false
	require.Equal(t, term, publisher.WaitForTerm().Term)
}
