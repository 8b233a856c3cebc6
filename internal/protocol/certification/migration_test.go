package certification_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// The publisher's disk is empty, and one of five voters is down.
func TestFirstCheckpointCountsTheCertifiedRoundsOfAnOlderNetwork(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 5)
	publisher := network.NewSigner(network.Publisher)
	network.Run(time.Millisecond)
	protocoltest.KillAll(network.Nodes...)
	config, committee := publisher.Machine.Config, network.Registry.GetCommittee()
	ids := []round.ID{{}}
	for _, stored := range []struct{ vouchesForParent, hasCertificate, isLost bool }{
		{},
		{vouchesForParent: true},
		{hasCertificate: true},
		{isLost: true},
		{hasCertificate: true},
		{},
	} {
		fields := round.HeaderFields{
			NetworkID: config.NetworkID, Parent: ids[len(ids)-1], Term: round.Term{Counter: 1, Committee: committee.Hash},
			ReleasedAt: engine.StartTime, Commitments: [][]byte{make([]byte, publisher.Costs.CommitmentBytes)},
		}
		if stored.vouchesForParent {
			fields.CertifiedAncestors = 1
		}
		header, err := fields.Sign(config.PublisherPrivateKey)
		require.NoError(t, err)
		if ids = append(ids, header.ID); !stored.isLost {
			network.StoreColumns(network.GetRound(header), round.AllColumns(), network.FullNodes...)
		}
		if stored.hasCertificate {
			formed := certificate.Certificate{Header: header, Committee: committee}
			for _, node := range network.FullNodes {
				formed.Receipts = append(formed.Receipts, certificate.SignReceipt(node.Key, header, round.AllColumns()))
			}
			require.NoError(t, network.FullNodes[0].Store.Commit(store.Batch{Header: header, Certificate: formed.Encode()}))
		}
	}
	for _, node := range network.Nodes {
		node.Start()
	}
	// These voters have no stored votes, so the election needs all of them.
	down := network.FullNodes[4]
	require.True(t, network.RunUntil(time.Minute, func() bool { return down.Machine != nil && down.Machine.IsVoteIntact }))
	down.Kill()

	term := publisher.WaitForTerm()
	require.Equal(t, ids[6], term.Parent.ID)
	require.Equal(t, checkpoint.Contents{
		Term: term.Term, Round: ids[5], FirstRound: 1, FirstSealedRound: 6,
		Gaps: []checkpoint.Gap{{Previous: ids[1], Last: 2}},
	}, term.Checkpoint.Contents)
	publisher.ReleaseCommitted()
	require.False(t, publisher.Checkpoint.CountsRound(6))
}
