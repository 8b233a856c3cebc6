package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// The test ends the member's log after each of its syncs, and drops the index, as a power loss can.
func TestAcceptedRoundIsNotPendingAfterARestartWithFailingWrites(t *testing.T) {
	t.Parallel()
	const memberIndex = 2
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 1)
		var mutex sync.Mutex
		var logPath string
		var syncedSizes []int64
		startMember := func(hook func(faultfs.Operation) error) (*node.Node, func()) {
			options, fileSystem := network.GetOptions(memberIndex), faultfs.New()
			fileSystem.SetHook(func(operation faultfs.Operation) error {
				if filepath.Ext(operation.Path) != ".log" {
					return nil
				}
				return hook(operation)
			})
			options.FS = fileSystem
			running, stop := network.StartNode(options)
			return running.Node, stop
		}
		_, stopPublisher := network.StartNode(network.GetOptions(0))
		_, stopFull := network.StartNode(network.GetOptions(1))
		_, stopMember := startMember(func(operation faultfs.Operation) error {
			info, err := os.Stat(operation.Path)
			if err == nil && operation.Kind == faultfs.KindSync {
				mutex.Lock()
				defer mutex.Unlock()
				logPath, syncedSizes = operation.Path, append(syncedSizes, info.Size())
			}
			return nil
		})
		network.Publish(1)
		_, published := network.Publish(1)
		devnettest.WaitForAcceptance(t, network.Nodes[memberIndex], published.Round)
		stopPublisher()
		stopFull()
		stopMember()

		getVerdict := func(logBytes int64, writeError error) (node.RoundState, error) {
			require.NoError(t, os.Truncate(logPath, logBytes))
			require.NoError(t, os.RemoveAll(logPath[:len(logPath)-len(".log")]+".index"))
			running, stop := startMember(func(operation faultfs.Operation) error {
				if operation.Kind == faultfs.KindWrite {
					return writeError
				}
				return nil
			})
			defer stop()
			return running.GetRound(t.Context(), published.Round)
		}
		refusalCount := 0
		for _, logBytes := range slices.Backward(syncedSizes) {
			if state, err := getVerdict(logBytes, nil); err != nil || state.Status != node.VerdictAccepted {
				break
			}
			if state, err := getVerdict(logBytes, syscall.ENOSPC); err == nil {
				require.Equal(t, node.VerdictAccepted, state.Status, "log of %d bytes", logBytes)
			} else {
				require.ErrorIs(t, err, node.ErrBackfilling)
				refusalCount++
			}
		}
		require.Positive(t, refusalCount)
	})
}
