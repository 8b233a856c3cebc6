package retention_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// rotatePublisherKey applies change with a new publisher key, and gives up all released rounds.
func (s *scenario) rotatePublisherKey(change networkfile.Change) *networkfile.File {
	key := s.Members[s.signer.Machine.Config.GetConfigurationVersion()].Key
	change.PublisherKey, change.HasBase = identity.GetPublicKey(key), true
	updated := s.applyUpdate(change, s.Nodes...)
	s.Publisher.Inject(fetch.Call{Function: func(e *fetch.Engine) { e.GetContext().SetPublisherKey(key) }})
	clear(s.releaseTimes)
	s.run(time.Second)
	return updated
}

func TestBaseBelowThePrunedRoundsStartsTheirAgesAgain(t *testing.T) {
	s := newScenario(t)
	base := s.runRounds(2)
	s.runRounds(2*windowRounds + 2)
	require.Greater(t, getOldestRound(s.Members[0]), base.Number+2)
	s.rotatePublisherKey(networkfile.Change{BaseHeader: base.Encode(), BaseCheckpoint: s.signer.Checkpoint.Truncate(base.ID).EncodeContents()})
	first := s.runRounds(1)
	require.Equal(t, base.ID, first.GetParentID())
	s.signer.WaitForCheckpoint(first)
	for _, node := range s.Members {
		require.False(t, protocoltest.ListStoredColumns(node, first.ID).IsEmpty())
	}
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestEmptyBaseStartsTheAgesOfAllNumbersAgain(t *testing.T) {
	s := newScenario(t)
	s.runRounds(2 * windowRounds)
	s.rotatePublisherKey(networkfile.Change{})
	require.EqualValues(t, 1, s.runRounds(1).Number)
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

// launchFromBackups stops a member at round 2+lostRoundCount, and launches all other nodes from their backups of round 2.
// It returns that member, which knows the launch at its next start, and the first new round.
func (s *scenario) launchFromBackups(lostRoundCount int) (absent *engine.Node, first *round.Header) {
	s.runRounds(2)
	absent, restored := s.Members[3], s.Nodes[:len(s.Nodes)-1]
	var backups []*storetest.Memory
	for _, node := range restored {
		backups = append(backups, node.Store.Clone())
	}
	s.runRounds(lostRoundCount)
	protocoltest.KillAll(s.Nodes...)
	for index, node := range restored {
		node.Store = backups[index]
	}
	s.restart(restored...)
	s.Run(time.Millisecond)
	editNetworkFile(absent, s.applyUpdate(networkfile.Change{NewestRound: 2, LaunchNonce: "nonce"}, restored...))
	clear(s.releaseTimes)
	s.Nodes = restored
	first = s.runRounds(1)
	require.EqualValues(s.t, 3, first.Number)
	return absent, first
}

func TestNodeThatMissedALaunchFromOldBackupsStoresTheReusedNumbers(t *testing.T) {
	s := newScenario(t)
	absent, first := s.launchFromBackups(2*windowRounds + 2)
	require.Greater(t, getOldestRound(absent), round.Number(6))
	absent.Start()
	s.runRounds(3)
	require.False(t, protocoltest.ListStoredColumns(absent, first.ID).IsEmpty())
	s.Nodes = append(s.Nodes, absent)
	s.runRounds(2 * windowRounds)
	s.requirePruned(maxDelay, s.Nodes...)
}

func TestProofFromBeforeALaunchPrunesNothing(t *testing.T) {
	s := newScenario(t)
	s.runRounds(2 * windowRounds)
	abandoned := s.signer.Machine.Proof
	launched := s.applyUpdate(networkfile.Change{NewestRound: 2, LaunchNonce: "nonce"})
	protocoltest.KillAll(s.Nodes...)
	node := s.Members[0]
	editNetworkFile(node, launched)
	protocoltest.RestartWithDisk(node, storetest.NewMemory())
	s.Run(time.Second)
	node.Inject(core.PeerConnected{Peer: s.signer.ID})
	node.Inject(core.MessageReceived{Peer: s.signer.ID, Message: &wire.CheckpointPush{Proof: abandoned.Encode()}})
	s.Run(interval)
	require.Greater(t, node.Machine.Proof.GetCheckpoint().GetFloor(), round.Number(1))
	require.EqualValues(t, 1, getOldestRound(node))
}

// The second base keeps the numbers that the first has given up and the chain has used again.
func TestVoterThatMissedTwoBasesKeepsNoAgeOfAReusedNumber(t *testing.T) {
	s := newScenario(t)
	s.runRounds(2 * windowRounds)
	absent := s.Members[3]
	absent.Kill()
	s.Nodes = s.Nodes[:len(s.Nodes)-1]
	s.rotatePublisherKey(networkfile.Change{})
	last := s.runRounds(3)
	editNetworkFile(absent, s.rotatePublisherKey(networkfile.Change{BaseHeader: last.Encode(), BaseCheckpoint: s.signer.Checkpoint.EncodeContents()}))
	absent.Start()
	s.runRounds(1)
	marks := s.requestMarks(absent)
	require.Positive(t, marks[0])
	require.Zero(t, marks.GetExpirableRound())
}

// No round of the new chain is old enough for a mark yet.
func TestVoterThatMissedARecentLaunchKeepsNoAgeOfAReusedNumber(t *testing.T) {
	s := startScenario(t, protocoltest.NewNetwork(t, 4, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = 12 * checkpoint.MarkCount }))
	absent, _ := s.launchFromBackups(20)
	absent.Start()
	s.runRounds(2)
	require.Zero(t, s.requestMarks(absent))
}

func TestMemberThatMissedAKeyRotationAndTwoWindowsPrunesLikeItsPeers(t *testing.T) {
	s := newScenario(t)
	last, absent := s.runRounds(3), s.Members[3]
	absent.Kill()
	s.Nodes = s.Nodes[:len(s.Nodes)-1]
	editNetworkFile(absent, s.rotatePublisherKey(networkfile.Change{BaseHeader: last.Encode(), BaseCheckpoint: s.signer.Checkpoint.EncodeContents()}))
	s.runRounds(2 * windowRounds)
	absent.Start()
	s.Nodes = append(s.Nodes, absent)
	s.runRounds(3)
	s.requirePruned(maxDelay, s.Nodes...)
	require.Zero(t, absent.Machine.Backfill.GetStatus().MissingColumnCount)
}

// The node's network file already has the recovery, and no state says that the store precedes it.
func TestNodeWithoutAStateAppliesTheRecoveryThatItMissed(t *testing.T) {
	recoveries := map[string]func(*scenario) *engine.Node{
		"base": func(s *scenario) *engine.Node {
			s.runRounds(2*windowRounds + 2)
			absent := s.Members[3]
			absent.Kill()
			s.Nodes = s.Nodes[:len(s.Nodes)-1]
			editNetworkFile(absent, s.rotatePublisherKey(networkfile.Change{}))
			return absent
		},
		"launch": func(s *scenario) *engine.Node {
			absent, _ := s.launchFromBackups(2*windowRounds + 2)
			return absent
		},
	}
	for name, recoverChain := range recoveries {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			absent := recoverChain(s)
			require.Greater(t, getOldestRound(absent), round.Number(6))
			require.NoError(t, absent.Store.WriteState("retention", []byte("{}"))) // As for an upgrade, the ages are estimated.
			first := s.runRounds(1)
			absent.Start()
			s.runRounds(3)
			require.False(t, protocoltest.ListStoredColumns(absent, first.ID).IsEmpty())
			require.Zero(t, s.requestMarks(absent).GetExpirableRound())
		})
	}
}

func TestRoundsThatABaseGivesUpWithoutARotationExpireWithinAWindow(t *testing.T) {
	s := newScenario(t)
	last := s.runRounds(4 * windowRounds)
	s.applyUpdate(networkfile.Change{HasBase: true, IsBaseChosen: true}, s.Nodes...)
	clear(s.releaseTimes)
	s.run(time.Second)
	require.Less(t, s.runRounds(2*windowRounds).Number, last.Number-windowRounds)
	_, err := s.Members[0].Store.ReadHeader(last.ID)
	require.Error(t, err, "round %d is stored after two windows", last.Number)
}

func TestRevokedRoundsAboveTheChainExpireWithinAWindow(t *testing.T) {
	s := newScenario(t)
	last := s.runRounds(4 * windowRounds)
	s.rotatePublisherKey(networkfile.Change{})
	s.runRounds(windowRounds / 2)
	_, err := s.Members[0].Store.ReadHeader(last.ID)
	require.NoError(t, err)
	newest := s.runRounds(windowRounds)
	for _, node := range s.Nodes {
		listed, err := node.Store.ListRounds(1, last.Number)
		require.NoError(t, err)
		require.Equal(t, newest.Number, listed[len(listed)-1].Number, "node %d", node.Index)
	}
}
