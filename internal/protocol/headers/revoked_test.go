package headers_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// Every other member supplies a forged header of round 4, and none has the real one.
func TestBackfillRefusesARevokedKeysForgeryAndReachesTheCertifiedRoundsBelowIt(t *testing.T) {
	t.Run("publisher key", func(t *testing.T) { checkForgery(t, false) })
	t.Run("both keys", func(t *testing.T) { checkForgery(t, true) })
}

func checkForgery(t *testing.T, hasRegistryKey bool) {
	network := protocoltest.NewNetwork(t, 1, 4)
	publisher, member := network.NewSigner(network.Publisher), network.Members[0]
	var headers []*round.Header
	for range 6 {
		headers = append(headers, publisher.ReleaseCertified())
	}
	thief, term := network.FullNodes[0], headers[2].Term
	registry, err := membership.SignRegistry(network.GetRegistryKey(), headers[2].NetworkID, 1, []membership.Member{{NodeID: thief.ID, Stake: thief.Stake}})
	require.NoError(t, err)
	if hasRegistryKey {
		term.Nonce, term.Committee = 0, registry.GetCommittee().Hash
	}
	forged, err := round.HeaderFields{NetworkID: headers[2].NetworkID, Parent: headers[2].ID, Term: term, ReleasedAt: engine.StartTime}.
		Sign(publisher.Machine.Config.PublisherPrivateKey)
	require.NoError(t, err)
	headers = slices.Delete(headers, 3, 4)
	batches := []store.Batch{{Header: forged}}
	for _, header := range headers {
		batch := network.GetRound(header).GetBatch(round.AllColumns())
		batch.Certificate, err = publisher.Store.ReadCertificate(header.ID)
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	protocoltest.KillAll(network.Nodes...)
	change := networkfile.Change{PublisherKey: identity.GetPublicKey(member.Key), HasBase: true, BaseHeader: headers[4].Encode()}
	if hasRegistryKey {
		formed := certificate.Certificate{Header: forged, Committee: registry.GetCommittee(), Receipts: []certificate.Receipt{certificate.SignReceipt(thief.Key, forged, round.AllColumns())}}
		change.RegistryKey, batches[0].Certificate = identity.GetPublicKey(publisher.Key), formed.Encode()
	}
	require.NoError(t, network.SignUpdate(change))
	for _, node := range network.FullNodes {
		protocoltest.RestartWithDisk(node, storetest.NewMemory())
		require.NoError(t, node.Store.Commit(batches...))
	}
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	network.Run(2 * time.Minute)
	_, err = member.Store.ReadHeader(forged.ID)
	require.ErrorIs(t, err, store.ErrNotFound)
	for _, header := range headers {
		require.True(t, protocoltest.ListStoredColumns(member, header.ID).Contains(member.Machine.GetCustodyColumns(header.Number)), "round %d", header.Number)
	}
}
