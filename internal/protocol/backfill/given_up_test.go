package backfill_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// forkedNetwork is a stopped network whose second term has certified the rounds of branch, after root.
type forkedNetwork struct {
	*protocoltest.Network
	t      *testing.T
	key    ed25519.PrivateKey
	root   *round.Header
	branch []store.Batch
}

func newForkedNetwork(t *testing.T, roundCount int) *forkedNetwork {
	n := &forkedNetwork{Network: protocoltest.NewNetwork(t, 1, 4), t: t}
	publisher := n.NewSigner(n.Publisher)
	n.root, n.key = publisher.ReleaseCertified(), publisher.Machine.Config.PublisherPrivateKey
	publisher.Restart(publisher.Store)
	for range roundCount {
		header := publisher.ReleaseCertified()
		certificate, err := publisher.Store.ReadCertificate(header.ID)
		require.NoError(t, err)
		n.branch = append(n.branch, store.Batch{Header: header, Certificate: certificate})
	}
	require.Positive(t, n.branch[0].Header.Term.Compare(n.root.Term))
	protocoltest.KillAll(n.Nodes...)
	return n
}

// signChild returns a child of parent without rows.
func (n *forkedNetwork) signChild(parent *round.Header, configuration, counter uint64) *round.Header {
	term := n.root.Term
	term.Configuration, term.Counter = configuration, counter
	child, err := round.HeaderFields{NetworkID: parent.NetworkID, Parent: parent.ID, Term: term, ReleasedAt: parent.ReleasedAt.Add(time.Second)}.Sign(n.key)
	require.NoError(n.t, err)
	return child
}

// signLaunchChild signs the update of a launch, which nodes get at their next start, and returns the first round of its term.
func (n *forkedNetwork) signLaunchChild(parent *round.Header) *round.Header {
	require.NoError(n.t, n.SignUpdate(networkfile.Change{LaunchNonce: "nonce"}))
	return n.signChild(parent, n.GetNetworkFile().GetConfigurationVersion(), 1)
}

// restartWithBatches gives each node but the publisher a disk with root and batches.
func (n *forkedNetwork) restartWithBatches(batches ...store.Batch) {
	for _, node := range n.Nodes[1:] {
		disk := storetest.NewMemory()
		require.NoError(n.t, disk.Commit(append([]store.Batch{n.GetRound(n.root).GetBatch(round.AllColumns())}, batches...)...))
		protocoltest.RestartWithDisk(node, disk)
	}
	n.Run(time.Minute)
}

func (n *forkedNetwork) pushHeader(header *round.Header) {
	for index, node := range n.Nodes[1:] {
		sender := n.Nodes[1+(index+1)%(len(n.Nodes)-1)]
		node.Inject(core.MessageReceived{Peer: sender.ID, Message: &wire.HeaderPush{Header: header.Encode()}})
	}
	n.Run(2 * protocoltest.Interval)
}

// requireNothingMissing also checks that the loss monitor gets no suspect.
func (n *forkedNetwork) requireNothingMissing() {
	for range 100 {
		n.Run(100 * time.Millisecond)
		for _, node := range n.Nodes[1:] {
			require.Zero(n.t, node.Machine.Backfill.GetStatus().MissingColumnCount)
			require.Empty(n.t, slices.Collect(node.Machine.Backfill.IterateUnobtainableRounds()))
		}
	}
}

func TestLaunchThatContinuesADeposedBranchGivesUpTheOtherBranch(t *testing.T) {
	n := newForkedNetwork(t, 3)
	batches, deposed := n.branch, n.root
	for range n.branch {
		deposed = n.signChild(deposed, 0, n.root.Term.Counter)
		batches = append(batches, store.Batch{Header: deposed})
	}
	n.restartWithBatches(append(batches, store.Batch{Header: n.signLaunchChild(deposed)})...)
	n.requireNothingMissing()
}

func TestLaunchAfterAnUpdateGivesUpRoundsOfTheEarlierConfiguration(t *testing.T) {
	n := newForkedNetwork(t, 3)
	require.NoError(t, n.SignUpdate(networkfile.Change{}))
	n.restartWithBatches(append(n.branch, store.Batch{Header: n.signLaunchChild(n.root)})...)
	n.requireNothingMissing()
}

// A failover of an earlier release may have superseded the accepted round.
func TestOnlyTheUpdateOfALaunchOrWithABaseGivesUpAnAcceptedRound(t *testing.T) {
	for _, change := range []networkfile.Change{{}, {LaunchNonce: "nonce"}, {HasBase: true}, {HasBase: true, IsBaseChosen: true}} {
		n, expected := newForkedNetwork(t, 1), store.VariantAborted
		if change.LaunchNonce == "" && !change.IsBaseChosen {
			expected = store.VariantRequired
		}
		require.NoError(t, n.SignUpdate(change))
		require.NoError(t, n.SignUpdate(networkfile.Change{}))
		n.restartWithBatches()
		for _, term := range []round.Term{n.root.Term, {Counter: 9}} {
			header, err := round.HeaderFields{NetworkID: n.root.NetworkID, Parent: n.root.ID, ReleasedAt: n.root.ReleasedAt, Term: term}.Sign(n.key)
			require.NoError(t, err)
			disk, accepted := storetest.NewMemory(), store.Batch{Header: header, Verdict: &store.Verdict{AcceptedAt: header.ReleasedAt}}
			require.NoError(t, disk.Commit(accepted, store.Batch{Header: n.signChild(n.root, 2, 1)}))
			_, variant, _ := store.FindVariant(disk, header.ID)
			require.Equal(t, expected, store.GetVariantState(disk, n.Members[0].Machine.Config.Parameters, header.Number, variant))
		}
	}
}

func TestLaunchGivesUpRoundsThatWereAlreadyWaiting(t *testing.T) {
	n := newForkedNetwork(t, 12)
	launched := n.signLaunchChild(n.root)
	n.restartWithBatches(n.branch...)
	require.Equal(t, 12*8, n.Members[0].Machine.Backfill.GetStatus().MissingColumnCount)
	n.pushHeader(launched)
	n.requireNothingMissing()
}

func TestUnobtainableHeadersAboveTheChainAreNotMissing(t *testing.T) {
	n := newForkedNetwork(t, 5)
	n.restartWithBatches(n.branch[4], store.Batch{Header: n.signLaunchChild(n.root)})
	n.requireNothingMissing()
}

// The base has a lower term than the stored rounds, so the store does not mark those as superseded.
func TestRevokedRoundsBelowTheBaseAreNotMissing(t *testing.T) {
	n := newForkedNetwork(t, 1)
	base := n.signChild(n.root, 0, n.root.Term.Counter)
	require.NoError(t, n.SignUpdate(networkfile.Change{HasBase: true, BaseHeader: base.Encode(), PublisherKey: identity.GetPublicKey(n.Members[0].Key)}))
	n.restartWithBatches(n.branch[0], store.Batch{Header: base})
	n.requireNothingMissing()
}

func TestCompleteAbortedVariantHidesNoLossInTheChain(t *testing.T) {
	n := newForkedNetwork(t, 1)
	aborted, term := n.branch[0].Header, n.signLaunchChild(n.root).Term
	lost, err := round.HeaderFields{
		NetworkID: aborted.NetworkID, Parent: n.root.ID, ReleasedAt: aborted.ReleasedAt, Term: term,
		DataBytes: aborted.DataBytes, Commitments: aborted.Commitments,
	}.Sign(n.key)
	require.NoError(t, err)
	n.restartWithBatches(n.GetRound(aborted).GetBatch(round.AllColumns()), store.Batch{Header: lost})
	require.True(t, n.FullNodes[0].Machine.Backfill.NeedsDownload(lost.Number))
}

// Every member announces the numbers of the given-up rounds, because it has the chain's variants.
// No node has the columns of round 1, which is in the chain.
func TestAbortedRoundsAreRetriedRarelyAndDelayNoOlderRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const abortedCount = 70
	network := protocoltest.NewNetwork(t, 1, 2)
	network.Run(time.Second)
	key, member := network.Publisher.Machine.Config.PublisherPrivateKey, network.Members[0]
	protocoltest.KillAll(network.Nodes...)
	var batches []store.Batch
	signHeader := func(fields round.HeaderFields, parent *round.Header) {
		fields.NetworkID, fields.Parent, fields.ReleasedAt = parent.NetworkID, parent.ID, parent.ReleasedAt
		header, err := fields.Sign(key)
		require.NoError(t, err)
		batches = append(batches, store.Batch{Header: header})
	}
	network.StoreColumns(network.AppendRound(1), round.ColumnSet{}, network.FullNodes...)
	for index := range abortedCount {
		built := network.AppendRound(1)
		network.StoreColumns(built, round.AllColumns(), network.FullNodes...)
		signHeader(round.HeaderFields{Term: round.Term{Counter: 1}, DataBytes: 1, Commitments: built.Header.Commitments}, network.Headers[index])
	}
	require.NoError(t, network.SignUpdate(networkfile.Change{LaunchNonce: "nonce"}))
	signHeader(round.HeaderFields{Term: round.Term{Configuration: 1, Counter: 1}}, network.Headers[len(network.Headers)-1])
	for _, node := range network.FullNodes {
		require.NoError(t, node.Store.Commit(batches...))
		node.Start()
	}
	member.Start()
	network.Run(time.Minute)
	require.Equal(t, 8, member.Machine.Backfill.GetStatus().MissingColumnCount)

	isRequested := map[round.Number]bool{}
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			sent, _ := action.(core.Send)
			if request, isRequest := sent.Message.(*wire.ColumnsRequest); isRequest {
				isRequested[request.FirstRound] = true
			}
		}
	}
	for range 2 {
		clear(isRequested)
		network.Run(3 * protocoltest.Interval)
		require.True(t, isRequested[1])
		require.Greater(t, len(isRequested), 1, "given-up rounds are still sought")
		require.LessOrEqual(t, len(isRequested), 8)
	}
}
