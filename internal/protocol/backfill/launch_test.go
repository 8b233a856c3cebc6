package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// No node has the columns of two certified rounds. The later term has reached only the number of the first.
func TestSupersededRoundIsMissingUnlessALaunchGaveItUp(t *testing.T) {
	for isLaunched, expectedCount := range map[bool]int{false: 16, true: 0} {
		network := protocoltest.NewNetwork(t, 1, 4)
		publisher, member := network.NewSigner(network.Publisher), network.Members[0]
		parent := publisher.ReleaseCertified()
		batches := []store.Batch{network.GetRound(parent).GetBatch(round.AllColumns())}
		for range 2 {
			lost := publisher.ReleaseCertified()
			certificate, err := publisher.Store.ReadCertificate(lost.ID)
			require.NoError(t, err)
			batches = append(batches, store.Batch{Header: lost, Certificate: certificate})
		}
		term := parent.Term
		if term.Counter++; isLaunched {
			require.NoError(t, network.SignUpdate(networkfile.Change{LaunchNonce: "nonce"}))
			term.Configuration++
		}
		successor, err := round.HeaderFields{NetworkID: parent.NetworkID, Parent: parent.ID, Term: term, ReleasedAt: parent.ReleasedAt.Add(time.Minute)}.
			Sign(publisher.Machine.Config.PublisherPrivateKey)
		require.NoError(t, err)
		protocoltest.KillAll(network.Nodes...)
		for _, node := range network.Nodes[1:] {
			disk := storetest.NewMemory()
			require.NoError(t, disk.Commit(append(batches, store.Batch{Header: successor})...))
			protocoltest.RestartWithDisk(node, disk)
		}
		network.Run(2 * time.Minute)
		require.Equal(t, successor.ID, member.Machine.NewestHeader.ID)
		require.Equal(t, expectedCount, member.Machine.Backfill.GetStatus().MissingColumnCount)
	}
}
