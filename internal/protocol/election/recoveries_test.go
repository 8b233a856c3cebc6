package election_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// Of seven voters, two crash between their readmission and their first vote, and two others die.
func TestCommitsContinueWithReadmittedVotersThatMissedTheirFirstVote(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		network, publisher := newNetwork(t, 7)
		publisher.ReleaseCommitted()
		wiped := network.FullNodes[:2]
		for _, node := range wiped {
			protocoltest.RestartWithDisk(node, storetest.NewMemory())
			network.Run(time.Millisecond)
			for deadline := network.Now() + time.Minute; !node.Machine.IsVoteIntact; network.Run(time.Millisecond) {
				require.Less(t, network.Now(), deadline)
			}
			node.Kill()
		}
		if publisher.ReleaseCommitted(); hasFailover {
			publisher.Restart(storetest.NewMemory())
			publisher.ReleaseCommitted()
		}
		require.Len(t, publisher.Checkpoint.Recoveries.Voters, 2)

		protocoltest.KillAll(network.FullNodes[2:4]...)
		wiped[0].Start()
		publisher.ReleaseCommitted()
		publisher.ReleaseCommitted()
		require.Len(t, publisher.Checkpoint.Recoveries.Voters, 1)
	}
}

// Two of four voters are intact, so the open proposal, which lacks the nonce, needs the vote of the wiped one.
func TestReadmittedVoterCompletesTheOpenProposal(t *testing.T) {
	network, publisher := newNetwork(t, 4)
	proposals := protocoltest.AddMessageFilter[*wire.CheckpointProposal](network.FullNodes[1])
	publisher.ReleaseCommitted()
	network.FullNodes[0].Kill()
	proposals.IsDropping = true
	header := publisher.ReleaseCertified()
	network.Run(time.Second)
	require.False(t, publisher.IsCounted(header))
	protocoltest.RestartWithDisk(network.FullNodes[1], storetest.NewMemory())
	proposals.IsDropping = false
	publisher.WaitForCheckpoint(header)
	publisher.ReleaseCommitted()
	require.Equal(t, header.Term, publisher.ReleaseCommitted().Term)
	require.Empty(t, publisher.Checkpoint.Recoveries.Voters)
}
