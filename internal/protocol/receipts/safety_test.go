package receipts_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// releaseWithFalseSeal returns a round that only member and the publisher have, with a seal at member.
func (n *testNetwork) releaseWithFalseSeal(member *engine.Node) *round.Header {
	protocoltest.SetPartition(1, n.Publisher, member)
	header, config := n.publisher.Release(1), n.Publisher.Machine.Config
	n.Run(protocoltest.Interval)
	forged := seal.Sign(config.Parameters, config.PublisherPrivateKey, header.ID, false)
	n.sendFromPublisher(member, &wire.Seals{Seals: forged[:]})
	_, err := member.Store.ReadSeal(header.ID)
	require.NoError(n.t, err)
	return header
}

func (n *testNetwork) sendFromPublisher(member *engine.Node, message wire.Message) {
	member.Inject(core.MessageReceived{Peer: n.Publisher.ID, Message: message})
	n.Run(5 * time.Second)
}

// signSet returns the receipts of signers for groupCount columns each.
func signSet(committee *membership.Committee, header *round.Header, groupCount int, signers ...*engine.Node) *wire.ReceiptSet {
	return newSet(committee, header, signReceipts(header, groupCount, signers...))
}

func signReceipts(header *round.Header, groupCount int, signers ...*engine.Node) map[identity.NodeID]seal.SignedReceipt {
	receipts := map[identity.NodeID]seal.SignedReceipt{}
	for _, node := range signers {
		receipts[node.ID] = seal.SignedReceipt{Signer: node.Record, Receipt: seal.SignStorageReceipt(node.Key, header.NetworkID, header.ID, groupCount)}
	}
	return receipts
}

func newSet(committee *membership.Committee, header *round.Header, receipts map[identity.NodeID]seal.SignedReceipt) *wire.ReceiptSet {
	return wire.NewReceiptSet(header.ID, committee.Hash, seal.NewReceiptSet(committee, header.NetworkID, header.ID, receipts))
}

// The network has 7 voters, of which 4 are a quorum.
func TestOnlyAQuorumWith64ColumnsMakesAMemberAccept(t *testing.T) {
	const all = round.ColumnCount
	for name, test := range map[string]struct {
		signerCount, groupCount int
		change                  func(*testNetwork, *round.Header, *wire.ReceiptSet) *wire.ReceiptSet
		isAccepted, isBanned    bool
	}{
		"valid":                 {signerCount: 4, groupCount: all, isAccepted: true},
		"no quorum":             {signerCount: 3, groupCount: all},
		"under 64 columns":      {signerCount: 6, groupCount: custody.MinGroupCount, isBanned: true},
		"count above the limit": {signerCount: 4, groupCount: all + 1, isBanned: true},
		"publisher in the quorum": {signerCount: 3, groupCount: all, change: func(n *testNetwork, header *round.Header, _ *wire.ReceiptSet) *wire.ReceiptSet {
			return signSet(n.Registry.GetCommittee(), header, all, n.Publisher, n.Members[0], n.Members[1], n.Members[2])
		}},
		"one receipt for part of a custody": {signerCount: 4, groupCount: all, isBanned: true, change: func(n *testNetwork, header *round.Header, _ *wire.ReceiptSet) *wire.ReceiptSet {
			receipts := signReceipts(header, all, n.Members[1:4]...)
			maps.Copy(receipts, signReceipts(header, custody.MinGroupCount-1, n.Members[0]))
			return newSet(n.Registry.GetCommittee(), header, receipts)
		}},
		"one false signature": {signerCount: 5, groupCount: all, isBanned: true, change: func(n *testNetwork, header *round.Header, _ *wire.ReceiptSet) *wire.ReceiptSet {
			receipts := signReceipts(header, all, n.Members[:5]...)
			changed := receipts[n.Members[4].ID]
			changed.Receipt[seal.StorageReceiptBytes-2] ^= 1
			receipts[n.Members[4].ID] = changed
			return newSet(n.Registry.GetCommittee(), header, receipts)
		}},
		"receipts of another round": {signerCount: 4, groupCount: all, isBanned: true, change: func(n *testNetwork, header *round.Header, set *wire.ReceiptSet) *wire.ReceiptSet {
			parent := &round.Header{ID: header.GetParentID(), NetworkID: header.NetworkID}
			set.Aggregates = signSet(n.Registry.GetCommittee(), parent, all, n.Members[:4]...).Aggregates
			return set
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 6, 1)
			member := n.Members[0]
			header := n.releaseWithFalseSeal(member)
			require.False(t, member.HasAccepted(header.ID))
			set := signSet(n.Registry.GetCommittee(), header, test.groupCount, n.Members[:test.signerCount]...)
			if test.change != nil {
				set = test.change(n, header, set)
			}
			n.sendFromPublisher(member, set)
			require.Equal(t, test.isAccepted, member.HasAccepted(header.ID))
			require.Equal(t, test.isBanned, member.Machine.Peers.IsBanned(n.Publisher.ID))
		})
	}
}

// The first committee's voters cover under 64 columns, and all of them collude.
func TestPublisherCannotReturnToAnEarlierCommittee(t *testing.T) {
	n := startNetwork(t, 2, 0)
	retired, colluders := n.Registry.GetCommittee(), slices.Clone(n.Members)
	member := n.addVoters(4, 72)[0]
	term := &n.publisher.Terms[len(n.publisher.Terms)-1].Term
	term.Counter, term.Committee = term.Counter+1, retired.Hash
	header := n.releaseWithFalseSeal(member)
	n.sendFromPublisher(member, signSet(retired, header, round.ColumnCount, colluders...))

	forged := certificate.Certificate{Header: header, Committee: retired}
	for _, node := range colluders {
		forged.Receipts = append(forged.Receipts, certificate.SignReceipt(node.Key, header, round.AllColumns()))
	}
	n.sendFromPublisher(member, &wire.CertificatePush{Certificate: forged.Encode()})
	_, err := member.Store.ReadCertificate(header.ID)
	require.NoError(t, err)
	n.Run(2 * protocoltest.Interval)
	require.True(t, protocoltest.IsAwaitingSeal(member, header.ID))
}

func TestPlainSealSufficesOnlyWhileTheVotersCoverUnder64Columns(t *testing.T) {
	n := startNetwork(t, 4, 0)
	member := n.Members[0]
	require.True(t, member.HasAccepted(n.releaseWithFalseSeal(member).ID))

	protocoltest.SetPartition(0, n.Nodes...)
	n.addVoters(1, round.ColumnCount)
	header := n.releaseWithFalseSeal(member)
	n.Run(2 * protocoltest.Interval)
	require.True(t, protocoltest.IsAwaitingSeal(member, header.ID))
}

func TestMemberThatLacksMostRecordsTakesNoPlainSeal(t *testing.T) {
	n := startNetwork(t, 6, 1)
	member := n.Members[0]
	header := n.releaseWithFalseSeal(member)
	records := []*membership.Record{n.Publisher.Record, member.Record, n.Members[1].Record, n.Members[2].Record}
	partial := core.DirectoryChanged{Directory: membership.NewDirectory(records)}
	// The engine supplies the whole directory again whenever a record changes.
	member.Observe = func(engine.Step) {
		if member.Machine.Directory != partial.Directory {
			member.Inject(partial)
		}
	}
	member.Inject(partial)
	n.Run(protocoltest.Interval / 2)
	require.Len(t, member.Machine.Directory.ListRecords(), len(records))
	require.True(t, protocoltest.IsAwaitingSeal(member, header.ID))
}

// The publisher ignores the new registry, so the first committee keeps acting.
func TestPublisherCannotKeepACommitteeThatNeedsNoReceipts(t *testing.T) {
	n := startNetwork(t, 4, 0)
	member := n.Members[0]
	protocoltest.SetPartition(1, n.Publisher)
	for range 4 {
		n.StartMember(72)
	}
	n.Run(engine.DirectoryDelay + time.Second)
	header := n.releaseWithFalseSeal(member)
	n.Run(protocoltest.Interval)
	require.NotEqual(t, n.Registry.GetCommittee().Hash, member.Machine.Proof.Committee.Hash)
	require.True(t, protocoltest.IsAwaitingSeal(member, header.ID))
}
