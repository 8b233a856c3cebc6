package reader_test

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// confirmationNetwork has a publisher, eight voters and a reader, all of which have the proof of one round.
type confirmationNetwork struct {
	*readertest.Network
	publisher *readertest.Node
	voters    []*readertest.Node
	term      round.Term
	first     *round.Header
	reader    *reader.Reader
}

func runConfirmationTest(t *testing.T, test func(*testing.T, *confirmationNetwork)) {
	runConfirmationTestWithCustody(t, 127, 127, test)
}

func runConfirmationTestWithCustody(t *testing.T, firstVoterGroupCount, groupCount int, test func(*testing.T, *confirmationNetwork)) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		options, sockets := provision.Options{Settings: settings, Seed: provision.NewSeed(1)}, make([]net.PacketConn, 9)
		for index := range sockets {
			sockets[index] = readertest.OpenVirtualSocket(t)
			options.Nodes = append(options.Nodes, provision.NodeOptions{
				Name: fmt.Sprint("node-", index), GroupCount: groupCount, IsPublisher: index == 0, IsBootstrap: true,
				Addresses: []string{transport.FormatAddress(sockets[index].LocalAddr().(*net.UDPAddr).AddrPort())},
			})
		}
		options.Nodes[0].GroupCount, options.Nodes[1].GroupCount = round.ColumnCount, firstVoterGroupCount
		n := &confirmationNetwork{Network: readertest.NewNetwork(t, options)}
		for index, socket := range sockets {
			n.Mocks = append(n.Mocks, n.StartNode(index, socket))
		}
		n.publisher, n.voters, n.term = n.Mocks[0], n.Mocks[1:], n.GetFirstTerm()
		n.term.Publisher = round.Hash(n.publisher.Record.NodeID)
		n.first = n.ReleaseInTerm(round.ID{}, n.term)
		storeProof(n.signProof(n.first.ID), n.Mocks...)
		n.reader = openReader(t, n.Network, failureTimeout)
		_, err := n.reader.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		test(t, n)
	})
}

func (n *confirmationNetwork) signProof(counted ...round.ID) *checkpoint.Proof {
	proof := n.SignProofInTerm(n.term, counted...)
	proof.Publishers = []*membership.Record{n.publisher.Record}
	return proof
}

func storeProof(proof *checkpoint.Proof, nodes ...*readertest.Node) {
	for _, node := range nodes {
		node.Proof.Store(proof)
	}
}

func setFaults(fault readertest.Fault, nodes ...*readertest.Node) {
	for _, node := range nodes {
		node.SetFault(fault)
	}
}

func (n *confirmationNetwork) requireConfirmed(t *testing.T, expected round.ID) {
	t.Helper()
	confirmed, err := n.reader.ConfirmCheckpoint(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, confirmed.Round)
}

func (n *confirmationNetwork) requireUnconfirmed(t *testing.T) {
	t.Helper()
	_, err := n.reader.ConfirmCheckpoint(t.Context())
	require.ErrorIs(t, err, reader.ErrUnavailable)
}

func TestOnlyAPublisherWithALeaseConfirmsACheckpointAlone(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		setFaults(readertest.FaultSilent, n.voters...)
		n.requireUnconfirmed(t)

		second := n.ReleaseInTerm(n.first.ID, n.term)
		storeProof(n.signProof(n.first.ID, second.ID), n.publisher)
		n.publisher.HeldTerm.Store(&n.term)
		n.requireConfirmed(t, second.ID)
	})
}

func TestHalfOfTheVotersConfirmACheckpoint(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		n.publisher.Stop()
		second := n.ReleaseInTerm(n.first.ID, n.term)
		storeProof(n.signProof(n.first.ID, second.ID), n.voters[3:]...)
		setFaults(readertest.FaultSilent, n.voters[3:]...)
		n.requireUnconfirmed(t)

		setFaults(readertest.FaultNone, n.voters[3])
		n.requireConfirmed(t, second.ID)
	})
}

// The proof has nine voters, so the four silent ones and the present publisher may have committed since.
func TestVoterThatBecameAPublisherCountsTowardTheHalf(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		n.publisher.Stop()
		second := n.ReleaseInTerm(n.first.ID, n.term)
		storeProof(n.SignProofInTerm(n.term, n.first.ID, second.ID), n.voters...)
		setFaults(readertest.FaultSilent, n.voters[4:]...)
		n.requireUnconfirmed(t)

		setFaults(readertest.FaultNone, n.voters[4])
		n.requireConfirmed(t, second.ID)
	})
}

func TestWipedVotersAndThoseOfAnotherCommitteeConfirmNothing(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		storeProof(nil, n.voters[3:]...)
		n.requireUnconfirmed(t)

		storeProof(n.signProof(n.first.ID), n.voters...)
		for _, voter := range n.voters[3:] {
			voter.GrantedTerm.Store(&round.Term{Counter: n.term.Counter + 1, Committee: round.Hash{1}})
		}
		n.requireUnconfirmed(t)
	})
}

// The publisher died between the votes and the acknowledgement, so no node has the proof.
func TestVotesWithoutAProofDoNotBlockTheEndOfAList(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		n.voteWithoutProof()
		n.requireConfirmed(t, n.first.ID)
	})
}

func TestOneVoterThatMayBeASnapshotDoesNotCountTowardTheHalf(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		n.publisher.Stop()
		setFaults(readertest.FaultSilent, n.voters[4:]...)
		n.requireConfirmed(t, n.first.ID)
		n.voters[0].IsRestarted.Store(true)
		n.requireUnconfirmed(t)

		setFaults(readertest.FaultNone, n.voters[4])
		for _, voter := range n.voters {
			voter.IsRestarted.Store(true)
		}
		n.requireConfirmed(t, n.first.ID)
	})
}

// voteWithoutProof stops the publisher after all voters have voted for a second round, which has data.
func (n *confirmationNetwork) voteWithoutProof() {
	n.publisher.Stop()
	n.storeVotes(n.first.ID, n.ReleaseInTerm(n.first.ID, n.term, 1).ID)
}

func (n *confirmationNetwork) storeVotes(counted ...round.ID) {
	voted := n.signProof(counted...).Checkpoint
	for _, voter := range n.voters {
		voter.Signed.Store(voted)
	}
}

func TestVotesForEmptyRoundsOfTheKnownTermNeedNoHolders(t *testing.T) {
	runConfirmationTestWithCustody(t, 80, 80, func(t *testing.T, n *confirmationNetwork) {
		n.publisher.Stop()
		setFaults(readertest.FaultSilent, n.voters[4:]...)
		second := n.ReleaseInTerm(n.first.ID, n.term)
		n.storeVotes(n.first.ID, second.ID)
		n.requireConfirmed(t, n.first.ID)

		n.storeVotes(n.first.ID, second.ID, n.ReleaseInTerm(second.ID, n.term, 1).ID)
		n.requireUnconfirmed(t)

		n.term.Counter++ // That term may have used the number again.
		n.storeVotes(n.first.ID, second.ID)
		n.requireUnconfirmed(t)
	})
}

func TestVotesWithoutAProofBlockTheEndWhileMostCustodiansOfOneColumnAreSilent(t *testing.T) {
	runConfirmationTestWithCustody(t, 80, 80, func(t *testing.T, n *confirmationNetwork) {
		n.voteWithoutProof()
		n.requireConfirmed(t, n.first.ID)
		setFaults(readertest.FaultSilent, n.voters[4:]...)
		n.requireUnconfirmed(t)
	})
}

func TestHoldersThatMayHaveLostAProofConfirmNothing(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		n.voteWithoutProof()
		for _, voter := range n.voters[:5] {
			voter.IsRestarted.Store(true)
		}
		n.requireUnconfirmed(t)
	})
}

// The silent voter is a full-custody node.
func TestAnyMemberMayHaveTheOnlyProofUnlessMembersCoverTheColumns(t *testing.T) {
	runConfirmationTestWithCustody(t, round.ColumnCount, 8, func(t *testing.T, n *confirmationNetwork) {
		n.voteWithoutProof()
		n.requireConfirmed(t, n.first.ID)
		setFaults(readertest.FaultSilent, n.voters[0])
		_, err := n.reader.ConfirmCheckpoint(t.Context())
		knownbug.ExpectFailure(t, "L721", func(t testing.TB) { require.ErrorIs(t, err, reader.ErrUnavailable) })
	})
}

func TestRunningReaderAdoptsTheBaseOfARotationAtOnce(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		require.NoError(t, n.reader.ConfirmConfiguration(t.Context()))
		second := n.ReleaseInTerm(n.first.ID, n.term)
		rotated, err := n.File.SignUpdate(n.RegistryKey, network.Change{
			NewestRound: second.Number, PublisherKey: identity.GetPublicKey(n.Nodes[1].PrivateKey),
			HasBase: true, BaseHeader: second.Encode(), BaseCheckpoint: n.signProof(n.first.ID, second.ID).Checkpoint.EncodeContents(),
		})
		require.NoError(t, err)
		n.Updated.Store(rotated)
		for _, node := range n.Mocks {
			node.Proof.Store(nil)
			node.IsVoteIntact.Store(true)
		}
		n.requireConfirmed(t, second.ID)
	})
}

func TestConfirmationOutlastsAHandover(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		for _, voter := range n.voters {
			voter.GrantedTerm.Store(&round.Term{Counter: n.term.Counter + 1, Committee: round.Hash{1}})
		}
		// The mocks have one committee, so the handover ends with a later term of that.
		time.AfterFunc(failureTimeout/3, func() {
			term := n.term
			term.Counter += 2
			storeProof(n.SignProofInTerm(term, n.first.ID), n.Mocks...)
			n.publisher.HeldTerm.Store(&term)
		})
		n.requireConfirmed(t, n.first.ID)
	})
}

func TestConfirmationOutlastsTheSpreadOfAnUpdate(t *testing.T) {
	runConfirmationTest(t, func(t *testing.T, n *confirmationNetwork) {
		rotated, err := n.File.SignUpdate(n.RegistryKey, network.Change{
			NewestRound: n.first.Number, PublisherKey: identity.GetPublicKey(n.Nodes[1].PrivateKey),
			HasBase: true, BaseHeader: n.first.Encode(), BaseCheckpoint: n.signProof(n.first.ID).Checkpoint.EncodeContents(),
		})
		require.NoError(t, err)
		for _, node := range n.Mocks {
			node.Proof.Store(nil)
			node.IsVoteIntact.Store(true)
		}
		n.publisher.Configuration.Store(rotated)
		time.AfterFunc(failureTimeout/2, func() { n.Updated.Store(rotated) })
		_, err = n.reader.ConfirmCheckpoint(t.Context())
		knownbug.ExpectFailure(t, "P754", func(t testing.TB) { require.NoError(t, err) })
		time.Sleep(failureTimeout)
		n.requireConfirmed(t, n.first.ID)
	})
}
