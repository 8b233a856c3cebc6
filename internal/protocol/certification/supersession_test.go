package certification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	configuration "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// getSupersessionMessage returns "" if node reports no superseded rounds.
func getSupersessionMessage(node *engine.Node) string {
	problems := node.Machine.CollectProblems()
	if index := slices.IndexFunc(problems, func(problem health.Problem) bool { return problem.Code == health.RoundsSuperseded.Code }); index >= 0 {
		return problems[index].Message
	}
	return ""
}

func TestNodeReportsCommittedRoundsThatABaseSupersedes(t *testing.T) {
	for name, test := range map[string]struct {
		laterCount           int
		isChosen, isReported bool
	}{"later rounds": {2, false, true}, "no later round": {0, false, false}, "chosen base": {2, true, false}} {
		network, publisher := newNetwork(t, 0, 3)
		base := publisher.ReleaseCommitted()
		change := configuration.Change{HasBase: true, IsBaseChosen: test.isChosen, BaseHeader: base.Encode(), BaseCheckpoint: publisher.Checkpoint.EncodeContents()}
		for range test.laterCount {
			publisher.ReleaseCommitted()
		}
		network.Run(protocoltest.Interval)
		running, restarted := network.FullNodes[0], network.FullNodes[1]
		protocoltest.KillAll(publisher.Node, restarted)
		require.NoError(t, network.SignUpdate(change))
		running.Machine.SetNetwork(network.GetNetworkFile())
		protocoltest.RestartWithDisk(restarted, restarted.Store)
		network.Run(protocoltest.Interval)
		for _, node := range []*engine.Node{running, restarted} {
			if test.isReported {
				require.Contains(t, getSupersessionMessage(node), "rounds 2 to 3", name)
			} else {
				require.Empty(t, getSupersessionMessage(node), name)
			}
		}
	}
}

// The standby and one voter were cut off. The replacement removes all others, of which only ordinary members return.
func TestRoundsOfRemovedNodesStayFetchableAfterAReplacement(t *testing.T) {
	network, publisher := newNetwork(t, 24, 1)
	standby := network.StartStandby()
	base := publisher.ReleaseCommitted()
	network.Run(protocoltest.Interval)
	change := configuration.Change{HasBase: true, BaseHeader: base.Encode(), BaseCheckpoint: publisher.Checkpoint.EncodeContents()}
	remaining := []*engine.Node{standby.Node, network.FullNodes[0]}
	protocoltest.KillAll(remaining...)
	superseded := []*round.Header{publisher.ReleaseCommitted(), publisher.ReleaseCommitted()}
	network.Run(protocoltest.Interval)
	publisher.Kill()
	protocoltest.KillAll(network.Members...)
	for _, node := range append(slices.Clone(network.Members), publisher.Node) {
		node.Unregister()
	}
	network.Run(2 * engine.DirectoryDelay)
	change.Committee = network.Registry.GetCommittee().Encode()
	require.NoError(t, network.SignUpdate(change))
	standby.Restart(standby.Store)
	network.FullNodes[0].Start()
	require.Equal(t, superseded[0].Number, standby.ReleaseCommitted().Number)
	var offered round.ColumnSet
	for _, node := range network.Members {
		node.Start()
		node.Unregister() // The engine registers each node that starts.
		offered = offered.Union(protocoltest.ListStoredColumns(node, superseded[1].ID))
	}
	network.Run(10 * protocoltest.Interval)
	require.GreaterOrEqual(t, offered.Len(), round.DataColumnCount)
	for _, node := range remaining {
		for _, header := range superseded {
			require.True(t, protocoltest.ListStoredColumns(node, header.ID).Contains(offered), "node %d, round %d", node.Index, header.Number)
		}
	}
	standby.ReleaseCommitted()
}

func TestReturningNodeReportsCommittedRoundsOnlyIfTheLaunchHasSupersededThem(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		network, publisher := newNetwork(t, 0, 3)
		returning := network.StartStandby().Node
		publisher.ReleaseCommitted()
		network.Run(protocoltest.Interval)
		disks := map[*engine.Node]*storetest.Memory{}
		for _, node := range network.Nodes {
			disks[node] = node.Store.CopyFiles()
		}
		publisher.ReleaseCommitted()
		network.Run(protocoltest.Interval)
		protocoltest.KillAll(network.Nodes...)
		require.NoError(t, network.SignUpdate(configuration.Change{NewestRound: 1, LaunchNonce: "nonce", LaunchRound: 1}))
		for _, node := range append(slices.Clone(network.FullNodes), publisher.Node) {
			if !isRestored {
				disks[node] = node.Store
			}
			if node != publisher.Node {
				protocoltest.RestartWithDisk(node, disks[node])
			}
		}
		publisher.Restart(disks[publisher.Node])
		if isRestored {
			require.True(t, network.RunUntil(5*time.Minute, func() bool {
				return publisher.Machine != nil && publisher.Machine.Candidate.GetStatus().PendingLaunch != nil
			}))
			publisher.Inject(election.LaunchConfirmed{OnFinished: func(err error) { require.NoError(t, err) }})
		}
		publisher.ReleaseCommitted()
		publisher.ReleaseCommitted()
		returning.Start()
		network.Run(time.Minute)
		publisher.ReleaseCommitted()
		network.Run(protocoltest.Interval)
		require.Equal(t, isRestored, getSupersessionMessage(returning) != "")
		var expected checkpoint.Continuations
		if !isRestored {
			expected = checkpoint.Continuations{{LaunchVersion: network.GetNetworkFile().LaunchVersion, LastRound: 2}}
		}
		require.Equal(t, expected, publisher.Checkpoint.Continuations)
	}
}
