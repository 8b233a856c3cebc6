package tokens_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// The first voter alone has voted for the second change. The second alone has voted in the next term, for the first change.
func TestTwoFailoversDuringTokenChangesStopNoCommits(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 3)
	voters := network.FullNodes
	var filters []*protocoltest.MessageFilter[*wire.CheckpointProposal]
	for _, voter := range voters {
		filters = append(filters, protocoltest.AddMessageFilter[*wire.CheckpointProposal](voter))
	}
	h := startPublisher(t, network)
	network.Run(protocoltest.Interval / 4)
	h.createTokens("first")
	require.Positive(t, h.Machine.Proof.Checkpoint.Revision)
	filters[1].IsDropping, filters[2].IsDropping = true, true
	h.startChange(h.newCreation("second"))
	network.Run(time.Second)

	protocoltest.SetPartition(1, voters[0])
	h.restartWithDisk(storetest.NewMemory(), operatorSecret)
	filters[1].IsDropping = false
	network.Run(protocoltest.Interval)
	voters[2].Kill()
	protocoltest.SetPartition(0, voters[0])
	voters[0].Connect(h.Node)
	h.waitUntilReady()
	h.requireTokens(map[string]error{"first": nil, "second": nil})
}
