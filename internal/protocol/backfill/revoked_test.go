package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestLostRoundThatARotationRevokedIsNotMissing(t *testing.T) {
	member, lost := giveUpLostRound(t, true)
	require.Zero(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
	require.False(t, member.Machine.Backfill.NeedsDownload(lost), "the loss monitor reads the rounds that need a download")
}

func TestLostRoundThatABaseSupersededIsNotMissing(t *testing.T) {
	member, _ := giveUpLostRound(t, false)
	require.Zero(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
}

// giveUpLostRound returns a member that has the header of a lost round, after an update whose base precedes that round.
func giveUpLostRound(t *testing.T, isKeyRotated bool) (*engine.Node, round.Number) {
	network := protocoltest.NewNetwork(t, 1, 4)
	publisher, member := network.NewSigner(network.Publisher), network.Members[0]
	base, lost := publisher.ReleaseCertified(), publisher.ReleaseCertified()
	key := publisher.Machine.Config.PublisherPrivateKey
	certificate, err := publisher.Store.ReadCertificate(lost.ID)
	require.NoError(t, err)
	protocoltest.KillAll(network.Nodes...)
	for _, node := range network.Nodes[1:] {
		protocoltest.RestartWithDisk(node, storetest.NewMemory())
		require.NoError(t, node.Store.Commit(network.GetRound(base).GetBatch(round.AllColumns()), store.Batch{Header: lost, Certificate: certificate}))
	}
	network.Run(time.Minute)
	require.Positive(t, member.Machine.Backfill.GetStatus().MissingColumnCount)

	protocoltest.KillAll(network.Nodes...)
	change := networkfile.Change{HasBase: true, IsBaseChosen: true, BaseHeader: base.Encode()}
	if isKeyRotated {
		key, change.PublisherKey = member.Key, identity.GetPublicKey(member.Key)
	}
	require.NoError(t, network.SignUpdate(change))
	term := round.Term{Configuration: 1, Counter: base.Term.Counter + 1, Committee: base.Term.Committee}
	successor, err := round.HeaderFields{NetworkID: base.NetworkID, Parent: base.ID, Term: term, ReleasedAt: lost.ReleasedAt.Add(time.Minute)}.Sign(key)
	require.NoError(t, err)
	for _, node := range network.Nodes[1:] {
		require.NoError(t, node.Store.Commit(store.Batch{Header: successor}))
		protocoltest.RestartWithDisk(node, node.Store)
	}
	network.Run(time.Minute)
	require.Equal(t, successor.ID, member.Machine.NewestHeader.ID)
	return member, lost.Number
}
