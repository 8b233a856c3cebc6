package certification_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	configuration "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// commitWithTwoCommittees commits rounds 1 and 2 with one committee, and rounds 3 and 4 with the next.
func commitWithTwoCommittees(t *testing.T) (_ *protocoltest.Network, _ *protocoltest.Signer, first, second *membership.Committee) {
	network, publisher := newNetwork(t, 0, 3)
	first = network.Registry.GetCommittee()
	publisher.ReleaseCommitted()
	publisher.ReleaseCommitted()
	network.StartMember(round.ColumnCount)
	network.Run(engine.DirectoryDelay)
	second = network.Registry.GetCommittee()
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return publisher.HasTerm() && publisher.WaitForTerm().Term.Committee == second.Hash }))
	publisher.ReleaseCommitted()
	publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	return network, publisher, first, second
}

func listRanges(first, second *membership.Committee) round.CommitteeRanges {
	return round.CommitteeRanges{{Committee: first.Hash, First: 1, Last: 2}, {Committee: second.Hash, First: 3, Last: 4}}
}

// requestRanges asks node for its record, as a key rotation does.
func requestRanges(t *testing.T, network *protocoltest.Network, node *engine.Node) round.CommitteeRanges {
	client := network.ConnectClients(node, 1)[0]
	client.Send(&wire.CheckpointRequest{RequestId: 1, IncludesSigned: true})
	require.True(t, network.RunUntil(time.Second, func() bool { return len(client.CheckpointReplies) > 0 }))
	ranges, err := round.DecodeCommitteeRanges(client.CheckpointReplies[0].CommitteeRanges)
	require.NoError(t, err)
	return ranges
}

// pushProof sends node a proof of contents in a higher term of committee, with the votes of all of its running seats.
func pushProof(network *protocoltest.Network, publisher *protocoltest.Signer, node *engine.Node, committee *membership.Committee, contents checkpoint.Contents) {
	config := publisher.Machine.Config
	contents.Term = node.Machine.Proof.Checkpoint.Term
	contents.Term.Counter, contents.Term.Committee = contents.Term.Counter+1, committee.Hash
	proof := checkpoint.Proof{Checkpoint: contents.Sign(config.PublisherPrivateKey, config.NetworkID), Electorate: certificate.Electorate{Committee: committee}}
	for _, id := range committee.ListVoters(network.Directory) {
		proof.Votes = append(proof.Votes, checkpoint.SignVote(network.GetNode(id).Key, config.NetworkID, proof.Checkpoint.Hash))
	}
	node.Inject(core.MessageReceived{Peer: publisher.ID, Message: &wire.CheckpointPush{Proof: proof.Encode()}})
	network.Run(time.Second)
}

func TestWipedNodeLearnsTheCommitteesOfEarlierRounds(t *testing.T) {
	network, publisher, first, second := commitWithTwoCommittees(t)
	require.Equal(t, listRanges(first, second), publisher.Checkpoint.Committees.Ranges)
	require.True(t, publisher.Checkpoint.IsActing(first.Hash, 2) && publisher.Checkpoint.IsActing(second.Hash, 5))
	require.False(t, publisher.Checkpoint.IsActing(second.Hash, 2) || publisher.Checkpoint.IsActing(first.Hash, 5))
	protocoltest.RestartWithDisk(network.FullNodes[0], storetest.NewMemory())
	network.Run(time.Minute)
	for _, node := range append(network.FullNodes, network.Publisher) {
		require.Equal(t, listRanges(first, second), requestRanges(t, network, node))
	}
}

// signStolenCommittee returns a committee in which one voter is a quorum, as a thief of both keys can sign it.
func signStolenCommittee(t *testing.T, network *protocoltest.Network) *membership.Committee {
	members := []membership.Member{{NodeID: network.FullNodes[1].ID}}
	registry, err := membership.SignRegistry(network.GetRegistryKey(), network.GetNetworkFile().NetworkID, math.MaxInt64, members)
	require.NoError(t, err)
	return registry.GetCommittee()
}

func describeRanges(ranges ...round.CommitteeRange) checkpoint.Contents {
	contents := checkpoint.Contents{Round: round.ID{Number: round.CommitteeRanges(ranges).GetLastRound()}, FirstRound: 1, FirstSealedRound: 1}
	contents.Committees.Ranges = ranges
	return contents
}

func TestForgedProofsChangeNoRecordedCommittee(t *testing.T) {
	network, publisher, first, second := commitWithTwoCommittees(t)
	stolen, victim := signStolenCommittee(t, network), network.FullNodes[0]
	forgeRanges := func(ranges ...round.CommitteeRange) {
		contents := describeRanges(ranges...)
		pushProof(network, publisher, victim, stolen, contents)
		require.Equal(t, contents.Committees, victim.Machine.Proof.Checkpoint.Committees)
		protocoltest.RestartWithDisk(victim, victim.Store)
		network.Run(5 * time.Second)
	}
	forgeRanges(round.CommitteeRange{Committee: first.Hash, First: 1, Last: 1})
	forgeRanges(round.CommitteeRange{Committee: stolen.Hash, First: 1, Last: 6})
	expected := listRanges(first, second).Append(round.CommitteeRange{Committee: stolen.Hash, First: 5, Last: 6})
	require.Equal(t, expected, requestRanges(t, network, victim))

	for batch := range round.Number(round.MaxCommitteeRangeCount/checkpoint.MaxCommitteeCount + 1) {
		var flood round.CommitteeRanges
		for index := range round.Number(checkpoint.MaxCommitteeCount) {
			number := 8 + 2*(batch*checkpoint.MaxCommitteeCount+index)
			flood = append(flood, round.CommitteeRange{Committee: stolen.Hash, First: number, Last: number})
		}
		forgeRanges(flood...)
	}
	require.Equal(t, expected, requestRanges(t, network, victim).Clip(1, 6))
}

func TestBaseOrLaunchTakesBackTheRecordOfLaterRounds(t *testing.T) {
	for _, isLaunch := range []bool{false, true} {
		network, publisher, first, second := commitWithTwoCommittees(t)
		stolen, victim := signStolenCommittee(t, network), network.FullNodes[0]
		base, err := victim.Store.ReadHeader(publisher.Checkpoint.Round)
		require.NoError(t, err)
		change := configuration.Change{NewestRound: 4, HasBase: true, BaseHeader: base.Encode(), BaseCheckpoint: publisher.Checkpoint.EncodeContents()}
		if isLaunch {
			change = configuration.Change{NewestRound: 4, LaunchNonce: "nonce"}
		}
		pushProof(network, publisher, victim, stolen, describeRanges(round.CommitteeRange{Committee: stolen.Hash, First: 1, Last: 6}))
		require.EqualValues(t, 6, requestRanges(t, network, victim).GetLastRound())
		victim.Kill() // Its proof would otherwise be the newest that the next election finds.
		require.NoError(t, network.SignUpdate(change))
		for _, node := range network.Nodes {
			if node != victim && node != publisher.Node {
				protocoltest.RestartWithDisk(node, node.Store)
			}
		}
		publisher.Restart(publisher.Store)
		publisher.ReleaseCommitted()
		victim.Start()
		network.Run(time.Minute)
		expected := listRanges(first, second).Append(round.CommitteeRange{Committee: second.Hash, First: 5, Last: 5})
		require.Equal(t, expected, requestRanges(t, network, victim))
	}
}

func TestRestartAfterABaseKeepsTheRecordedCommittees(t *testing.T) {
	network, publisher, first, second := commitWithTwoCommittees(t)
	node := network.FullNodes[0]
	base, err := node.Store.ReadHeader(publisher.Checkpoint.Round)
	require.NoError(t, err)
	protocoltest.KillAll(network.Nodes...)
	require.NoError(t, network.SignUpdate(configuration.Change{
		NewestRound: 4, HasBase: true, BaseHeader: base.Encode(), BaseCheckpoint: publisher.Checkpoint.EncodeContents(),
	}))
	protocoltest.RestartWithDisk(node, node.Store)
	network.Run(time.Second)
	require.Equal(t, listRanges(first, second), requestRanges(t, network, node))
}

func TestForgedProofCannotClaimARoundThatTheVoterHasSigned(t *testing.T) {
	network, publisher := newNetwork(t, 0, 3)
	first, victim := publisher.ReleaseCommitted(), network.FullNodes[0]
	network.Run(protocoltest.Interval)
	protocoltest.OnFirstSend[*wire.CheckpointVote](victim, func() { protocoltest.SetPartition(1, victim) })
	publisher.ReleaseCommitted()
	require.Equal(t, first.ID, victim.Machine.Proof.Checkpoint.Round)
	stolen := signStolenCommittee(t, network)
	pushProof(network, publisher, victim, stolen, describeRanges(round.CommitteeRange{Committee: stolen.Hash, First: 1, Last: 3}))
	protocoltest.SetPartition(0, victim)
	expected := round.CommitteeRanges{{Committee: first.Term.Committee, First: 1, Last: 2}, {Committee: stolen.Hash, First: 3, Last: 3}}
	require.Equal(t, expected, requestRanges(t, network, victim))
}

func TestProofOfARetiredCommitteeIsNotAdopted(t *testing.T) {
	network, publisher, first, second := commitWithTwoCommittees(t)
	node := network.FullNodes[0]
	known := node.Machine.Proof.Checkpoint
	pushProof(network, publisher, node, first, known.Contents)
	require.Same(t, known, node.Machine.Proof.Checkpoint)
	pushProof(network, publisher, node, second, known.Contents)
	require.True(t, node.Machine.Proof.Checkpoint.IsNewerThan(known))
}

func TestVoterRefusesAnotherCommitteeForACountedRound(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		network, publisher := newNetwork(t, 0, 3)
		publisher.ReleaseCommitted()
		config, voter := publisher.Machine.Config, network.FullNodes[0]
		protocoltest.KillAll(network.FullNodes[1:]...)
		header := publisher.Release(1)
		network.Run(time.Second)
		contents, listed := publisher.Checkpoint.AddRound(header.ID), header.Term.Committee
		if isForged {
			listed = round.Hash{1}
		}
		contents.SetCommittees(contents.Committees.Ranges.Append(round.CommitteeRange{Committee: listed, First: 2, Last: 2}))
		proposal := &wire.CheckpointProposal{Checkpoint: contents.Sign(config.PublisherPrivateKey, config.NetworkID).Encode()}
		voter.Inject(core.MessageReceived{Peer: publisher.ID, Message: proposal})
		network.Run(time.Second)
		_, hasVoted := requestRanges(t, network, voter).FindCommittee(2)
		require.Equal(t, !isForged, hasVoted)
	}
}

// The publisher's disk is empty.
func TestStoredHeadersSupplyTheCommitteesOfAnEarlierRelease(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 3)
	earlier, vouching := round.Hash{1}, olderRound{vouchesForParent: true}
	publisher, _ := storeOlderRounds(t, network, network.FullNodes[0], []olderRound{
		{committee: earlier}, {committee: earlier, vouchesForParent: true}, vouching, vouching, vouching, {vouchesForParent: true, hasCertificate: true},
	})
	for _, node := range network.Nodes {
		node.Start()
	}
	publisher.WaitForTerm()
	publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	expected := round.CommitteeRanges{{Committee: earlier, First: 1, Last: 2}, {Committee: network.Registry.GetCommittee().Hash, First: 3, Last: 7}}
	require.Equal(t, expected, publisher.Checkpoint.Committees.Ranges)
	for _, node := range append(network.FullNodes, network.Publisher) {
		require.Equal(t, expected, requestRanges(t, network, node))
	}
}

// Nodes of earlier releases pruned independently, so the publisher's list may start after a round that most voters retain.
func TestRecordIncludesTheStoredRoundsThatThePublisherHadPruned(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 3)
	earlier, vouching := round.Hash{1}, olderRound{vouchesForParent: true}
	publisher, _ := storeOlderRounds(t, network, network.FullNodes[0], []olderRound{
		{committee: earlier}, {committee: earlier, vouchesForParent: true}, vouching, vouching, vouching, {vouchesForParent: true, hasCertificate: true},
	})
	require.NoError(t, network.Publisher.Store.PruneBefore(4))
	node, earlierDisk := network.FullNodes[2], network.FullNodes[2].Store.Clone()
	for _, node := range network.Nodes {
		node.Start()
	}
	publisher.WaitForTerm()
	publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	expected := round.CommitteeRanges{{Committee: earlier, First: 1, Last: 2}, {Committee: network.Registry.GetCommittee().Hash, First: 3, Last: 7}}
	require.Equal(t, expected.Clip(4, 7), publisher.Checkpoint.Committees.Ranges)
	// This voter misses the term's first proof, which has no list.
	protocoltest.RestartWithDisk(node, earlierDisk)
	network.Run(protocoltest.Interval)
	require.Equal(t, expected, requestRanges(t, network, node))
	require.NoError(t, node.Store.PruneBefore(4))
	protocoltest.RestartWithDisk(node, node.Store)
	network.Run(time.Second)
	require.Equal(t, expected, requestRanges(t, network, node))
}
