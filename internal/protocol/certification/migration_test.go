package certification_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

type olderRound struct {
	vouchesForParent, hasCertificate, isLost, isSignedByHolder bool
	// committee is that of a term before the registry's, or zero.
	committee round.Hash
}

// storeOlderRounds stops all nodes, and gives the certificates to holder. It returns the IDs by round number.
func storeOlderRounds(
	t *testing.T, network *protocoltest.Network, holder *engine.Node, rounds []olderRound,
) (*protocoltest.Signer, []round.ID) {
	publisher := network.NewSigner(network.Publisher)
	network.Run(time.Millisecond)
	protocoltest.KillAll(network.Nodes...)
	config, committee := publisher.Machine.Config, network.Registry.GetCommittee()
	for _, node := range network.FullNodes {
		require.NoError(t, node.Store.WriteState("vote", []byte("{}"))) // The voters of an older network have intact votes.
	}
	ids := []round.ID{{}}
	for _, stored := range rounds {
		fields := round.HeaderFields{
			NetworkID: config.NetworkID, Parent: ids[len(ids)-1], Term: round.Term{Counter: 1, Committee: committee.Hash},
			ReleasedAt: engine.StartTime, Commitments: [][]byte{make([]byte, publisher.Costs.CommitmentBytes)},
		}
		if stored.committee != (round.Hash{}) {
			fields.Term = round.Term{Nonce: 1, Committee: stored.committee}
		}
		if stored.isSignedByHolder {
			fields.Term.Publisher = round.Hash(holder.ID)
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
			formed := certificate.Certificate{
				Header: header, Committee: committee, Publishers: network.Directory.ListPublishers(),
			}
			for _, node := range network.FullNodes {
				formed.Receipts = append(formed.Receipts, certificate.SignReceipt(node.Key, header, round.AllColumns()))
			}
			require.NoError(t, holder.Store.Commit(store.Batch{Header: header, Certificate: formed.Encode()}))
		}
	}
	return publisher, ids
}

// confirmLaunch returns the pending launch that it confirms, after the publisher has waited for ten minutes.
func confirmLaunch(t *testing.T, network *protocoltest.Network, publisher *protocoltest.Signer) *election.PendingLaunch {
	network.Run(10 * time.Minute)
	require.False(t, publisher.HasTerm())
	pending := publisher.Machine.Candidate.GetStatus().PendingLaunch
	require.NotNil(t, pending)
	publisher.Inject(election.LaunchConfirmed{OnFinished: func(err error) { assert.NoError(t, err) }})
	return pending
}

// The publisher's disk is empty, and one of five voters is down.
func TestFirstCheckpointCountsTheCertifiedRoundsOfAnOlderNetwork(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 5)
	publisher, ids := storeOlderRounds(t, network, network.FullNodes[0], []olderRound{
		{},
		{vouchesForParent: true},
		{hasCertificate: true},
		{isLost: true},
		{hasCertificate: true},
		{},
	})
	for _, node := range network.Nodes {
		node.Start()
	}
	down := network.FullNodes[4]
	require.True(t, network.RunUntil(time.Minute, func() bool { return down.Machine != nil && down.Machine.IsVoteIntact }))
	down.Kill()

	// The election waits for the voter, whose vote has no file ID. That confirmation names no round, so it gives up none.
	require.Equal(t, []identity.NodeID{down.ID}, confirmLaunch(t, network, publisher).SilentVoters)
	pending := confirmLaunch(t, network, publisher)
	require.Equal(t, []round.Number{2, 6}, pending.UncertifiedRounds)
	require.Equal(t, []identity.NodeID{down.ID}, pending.SilentHolders)
	term := publisher.WaitForTerm()
	require.Equal(t, ids[6], term.Parent.ID)
	require.Equal(t, checkpoint.Contents{
		Term: term.Term, Round: ids[5], FirstRound: 1, FirstSealedRound: 6,
		Gaps: []checkpoint.Gap{{Previous: ids[1], Last: 2}},
	}, term.Checkpoint.Contents)
	publisher.ReleaseCommitted()
	require.False(t, publisher.Checkpoint.CountsRound(6))
}

func TestFirstCheckpointWaitsWhileMostHoldersAreDown(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 3)
	running := slices.Clone(network.Nodes)
	var holder *engine.Node
	for range 4 {
		options := engine.NewNodeOptions(round.ColumnCount)
		options.IsPublisher = true // It holds certificates, and is no voter.
		holder = network.AddNode(options)
		holder.Start()
	}
	publisher, ids := storeOlderRounds(t, network, holder, []olderRound{{hasCertificate: true}})
	for _, node := range running {
		node.Start()
	}
	network.Run(10 * time.Minute)
	require.False(t, publisher.HasTerm())
	require.Contains(t, fmt.Sprint(publisher.Machine.CollectProblems()), "waits for 4 nodes")
	holder.Start()
	require.Equal(t, ids[1], publisher.WaitForTerm().Checkpoint.Round)
}

// migrateWithoutHolder returns the first checkpoint's round number, if the only node
// with the certificate of round 1 is down for downtime.
func migrateWithoutHolder(t *testing.T, downtime time.Duration) round.Number {
	network := protocoltest.NewNetwork(t, 0, 3)
	running := slices.Clone(network.Nodes)
	holder := network.StartStandby().Node
	publisher, _ := storeOlderRounds(t, network, holder, []olderRound{{hasCertificate: true}})
	for _, node := range running {
		node.Start()
	}
	network.Run(downtime)
	holder.Start()
	return publisher.WaitForTerm().Checkpoint.Round.Number
}

func TestFirstCheckpointWaitsForARestartingHolder(t *testing.T) {
	require.EqualValues(t, 1, migrateWithoutHolder(t, 45*time.Second))
}

func TestFirstCheckpointWaitsForThePublisherOfARoundUntilItLeavesTheRegistry(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		network := protocoltest.NewNetwork(t, 0, 3)
		running := slices.Clone(network.Nodes)
		formerLeader := network.StartStandby().Node
		publisher, ids := storeOlderRounds(t, network, formerLeader, []olderRound{{hasCertificate: true, isSignedByHolder: true}})
		for _, node := range running {
			node.Start()
		}
		network.Run(5 * time.Minute)
		require.False(t, publisher.HasTerm())
		require.Contains(t, fmt.Sprint(publisher.Machine.CollectProblems()), "waits for 1 nodes")
		expected := ids[1]
		if isRemoved {
			formerLeader.Unregister()
			expected = ids[0]
		} else {
			formerLeader.Start()
		}
		require.Equal(t, expected, publisher.WaitForTerm().Checkpoint.Round)
	}
}

// The round's publisher has lost its copy of the certificate.
func TestFirstCheckpointCountsARoundWhoseOnlyHolderStaysDown(t *testing.T) {
	require.EqualValues(t, 1, migrateWithoutHolder(t, 5*time.Minute))
}

func TestFirstCheckpointWaitsForAHolderThatCannotReadItsStore(t *testing.T) {
	network := protocoltest.NewNetwork(t, 0, 3)
	holder := network.FullNodes[0]
	publisher, ids := storeOlderRounds(t, network, holder, []olderRound{{hasCertificate: true}})
	holder.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if reply, isReply := send.Message.(*wire.CertificateReply); isReply {
				reply.Certificate = nil // The reply after a read error has neither a certificate nor IsAbsent.
			}
		}
	}
	for _, node := range network.Nodes {
		node.Start()
	}
	network.Run(2 * time.Minute)
	require.False(t, publisher.HasTerm())
	holder.Observe = nil
	require.Equal(t, ids[1], publisher.WaitForTerm().Checkpoint.Round)
}
