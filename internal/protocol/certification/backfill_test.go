package certification_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// waitUntilComplete returns in the first millisecond in which node reports no missing column.
func waitUntilComplete(t *testing.T, network *protocoltest.Network, node *engine.Node) {
	t.Helper()
	deadline := network.Now() + 3*protocoltest.Interval
	for network.Run(time.Millisecond); node.Machine == nil || node.Machine.Backfill.GetStatus().MissingColumnCount > 0; {
		require.Less(t, network.Now(), deadline, "node %d is incomplete", node.Index)
		network.Run(time.Millisecond)
	}
}

func requireEvidence(t *testing.T, network *protocoltest.Network, node *engine.Node, headers []*round.Header) {
	t.Helper()
	for _, header := range headers {
		if certificate.IsHolder(network.Directory, node.ID, header.Number) {
			require.True(t, hasCertificate(network, node, header.ID), "node %d, certificate %d", node.Index, header.Number)
			require.True(t, hasProof(network, node, header.Number), "node %d, proof %d", node.Index, header.Number)
		}
	}
}

// releaseAndKillHubs commits three rounds, and then leaves only the ordinary members.
func releaseAndKillHubs(network *protocoltest.Network, publisher *protocoltest.Signer) (headers []*round.Header) {
	for range 3 {
		headers = append(headers, publisher.ReleaseCommitted())
	}
	network.Run(2 * protocoltest.Interval)
	protocoltest.KillAll(network.Publisher, network.FullNodes[0])
	return headers
}

func TestRollingDiskReplacementKeepsCertificatesAndTheProof(t *testing.T) {
	network, publisher := newDenseNetwork(t, 12, 1, 127)
	headers := releaseAndKillHubs(network, publisher)
	for group := range slices.Chunk(network.Members, 4) {
		for _, member := range group {
			protocoltest.RestartWithDisk(member, storetest.NewMemory())
		}
		for _, member := range group {
			waitUntilComplete(t, network, member)
			requireEvidence(t, network, member, headers)
		}
	}
}

func TestNodeIsIncompleteWhileOnlyAbsentHoldersHaveACertificate(t *testing.T) {
	for name, laterRoundCount := range map[string]int{"the proof is absent too": 0, "a later proof counts the round": 8} {
		t.Run(name, func(t *testing.T) {
			network, publisher := newDenseNetwork(t, 32, 1, 24)
			header := publisher.ReleaseCommitted()
			for range laterRoundCount {
				publisher.ReleaseCommitted()
			}
			network.Run(2 * protocoltest.Interval)
			protocoltest.KillAll(network.Publisher, network.FullNodes[0])
			holders := slices.DeleteFunc(slices.Clone(network.Members), func(node *engine.Node) bool { return !hasCertificate(network, node, header.ID) })
			wiped, absent := holders[:len(holders)/2], holders[len(holders)/2:]
			protocoltest.KillAll(absent...)
			for _, member := range wiped {
				protocoltest.RestartWithDisk(member, storetest.NewMemory())
			}
			for restartCount := range 2 {
				for _, member := range wiped[:restartCount*len(wiped)] {
					protocoltest.RestartWithDisk(member, member.Store)
				}
				network.Run(8 * protocoltest.Interval)
				for _, member := range wiped {
					status := member.Machine.Backfill.GetStatus()
					require.Zero(t, status.Missing.Columns+status.UnobtainableColumnCount, "node %d", member.Index)
					require.Positive(t, status.MissingColumnCount, "node %d after %d restarts", member.Index, restartCount)
				}
			}
			protocoltest.RestartWithDisk(absent[0], absent[0].Store)
			for _, member := range wiped {
				require.True(t, network.RunUntil(16*protocoltest.Interval, func() bool { return member.Machine.Backfill.GetStatus().MissingColumnCount == 0 }))
				requireEvidence(t, network, member, []*round.Header{header})
			}
		})
	}
}

func TestNodeThatCrashesDuringItsCatchUpIsIncompleteWithoutACertificate(t *testing.T) {
	network, publisher := newDenseNetwork(t, 32, 1, 24)
	header := publisher.ReleaseCommitted()
	network.Run(2 * protocoltest.Interval)
	protocoltest.KillAll(network.Publisher, network.FullNodes[0])
	holders := slices.DeleteFunc(slices.Clone(network.Members), func(node *engine.Node) bool { return !hasCertificate(network, node, header.ID) })
	wiped := holders[:len(holders)/2]
	protocoltest.KillAll(holders[len(holders)/2:]...)
	for _, member := range wiped {
		protocoltest.RestartWithDisk(member, storetest.NewMemory())
	}
	hasHeader := func(node *engine.Node) bool { return node.Store.GetNewestHeader() != nil }
	for running := slices.Clone(wiped); len(running) > 0; {
		require.True(t, network.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(running, hasHeader) }))
		index := slices.IndexFunc(running, hasHeader)
		protocoltest.RestartWithDisk(running[index], running[index].Store)
		running = slices.Delete(running, index, index+1)
	}
	network.Run(8 * protocoltest.Interval)
	require.False(t, hasCertificate(network, wiped[0], header.ID))
	for _, member := range wiped {
		require.Positive(t, member.Machine.Backfill.GetStatus().MissingColumnCount, "node %d", member.Index)
	}
}

func TestHigherCustodyIsCompleteOnlyWithItsCertificates(t *testing.T) {
	network, publisher := newDenseNetwork(t, 48, 1, 8)
	headers := releaseAndKillHubs(network, publisher)
	member := network.Members[slices.IndexFunc(network.Members, func(node *engine.Node) bool {
		return !hasCertificate(network, node, headers[2].ID)
	})]
	member.Inject(discovery.CustodyOffered{GroupCount: 127})
	require.True(t, network.RunUntil(time.Minute, func() bool { return member.Machine.Custody.GetCurrentCount() == 127 }))
	waitUntilComplete(t, network, member)
	require.True(t, hasCertificate(network, member, headers[2].ID))
	require.True(t, hasProof(network, member, headers[2].Number))
}

func TestRoundWithoutACertificateLeavesNoNodeIncomplete(t *testing.T) {
	network, publisher := newDenseNetwork(t, 12, 1, 127)
	publisher.ReleaseCommitted()
	uncertified := publisher.Release(1)
	network.Run(50 * time.Millisecond)
	network.Publisher.Kill()
	network.Run(2 * protocoltest.Interval)
	protocoltest.KillAll(network.Members[8:]...)
	member := network.Members[0]
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	waitUntilComplete(t, network, member)
	require.False(t, protocoltest.ListStoredColumns(member, uncertified.ID).IsEmpty())
	require.False(t, hasCertificate(network, member, uncertified.ID))
}

// The newest round never has a proof here, because each commit takes longer than the time between two releases.
func TestNodeBecomesCompleteWhileCommitsOverlapLaterRounds(t *testing.T) {
	network, publisher := newDenseNetwork(t, 24, 1, 8)
	publisher.ReleaseCommitted()
	hub := network.FullNodes[0]
	protocoltest.RestartWithDisk(hub, hub.Store)
	for releasedCount := 0; hub.Machine == nil || hub.Machine.Backfill.GetStatus().MissingColumnCount > 0; releasedCount++ {
		require.Less(t, releasedCount, 60, "the node is incomplete")
		publisher.Release(0)
		network.Run(150 * time.Millisecond)
	}
}

func TestReadErrorLetsNoOlderProofReplaceTheStoredOne(t *testing.T) {
	network, publisher := newDenseNetwork(t, 8, 1, 127)
	member := network.Members[0]
	publisher.ReleaseCommitted()
	older, err := publisher.Store.ReadState(certification.ProofKey)
	require.NoError(t, err)
	newest := publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	for _, node := range network.Nodes {
		node.Store.SetStateReadError(certification.ProofKey, syscall.EMFILE)
		protocoltest.RestartWithDisk(node, node.Store)
	}
	require.True(t, network.RunUntil(time.Minute, func() bool {
		return member.Machine != nil && member.Machine.Peers.Get(network.Publisher.ID) != nil
	}))
	member.Inject(core.MessageReceived{Peer: network.Publisher.ID, Message: &wire.CheckpointPush{Proof: older}})
	network.Run(100 * time.Millisecond)
	protocoltest.SetPartition(1, member)
	member.Store.SetStateReadError(certification.ProofKey, nil)
	network.Run(protocoltest.Interval)
	require.True(t, hasProof(network, member, newest.Number))
	require.Equal(t, newest.ID, member.Machine.Proof.Checkpoint.Round)
}

func TestProofThatCountedAsDamagedIsLoadedOnceItIsReadable(t *testing.T) {
	network, publisher := newDenseNetwork(t, 8, 1, 127)
	member := network.Members[0]
	newest := publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	protocoltest.SetPartition(1, member)
	member.Store.SetStateReadError(certification.ProofKey, errors.Join(store.ErrDamaged, syscall.EIO))
	protocoltest.RestartWithDisk(member, member.Store)
	network.Run(protocoltest.Interval)
	require.Nil(t, member.Machine.Proof)
	member.Store.SetStateReadError(certification.ProofKey, nil)
	network.Run(protocoltest.Interval)
	require.NotNil(t, member.Machine.Proof)
	require.Equal(t, newest.ID, member.Machine.Proof.Checkpoint.Round)
}
