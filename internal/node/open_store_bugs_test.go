package node_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestAcceptedRoundIsNotPendingAfterTheLossOfItsLog(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 2, 0)
		stops := network.StartAll()
		_, published := network.Publish(100)
		devnettest.WaitForAcceptance(t, network.Nodes[1], published.Round)
		for _, stop := range stops {
			stop()
		}
		options := network.GetOptions(1)
		paths, err := filepath.Glob(filepath.Join(options.DataDirectory, node.StoreDirectoryName, "segments", "*.log"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[0]))
		for range 2 { // The first start rewrites the index.
			running, stop := network.StartNode(options)
			time.Sleep(3 * time.Second)
			_, err = running.GetRound(t.Context(), published.Round)
			require.ErrorIs(t, err, node.ErrBackfilling)
			stop()
		}
		network.StartNode(network.GetOptions(0))
		network.StartNode(network.GetOptions(2))
		running, _ := network.StartNode(options)
		devnettest.WaitUntil(t, "the round is accepted again", func() bool {
			state, err := running.GetRound(t.Context(), published.Round)
			require.True(t, err != nil || state.Status == node.VerdictAccepted, "the round is %s", state.Status)
			return err == nil
		})
	})
}

// The reads are jobs of the queue that serves peers.
func TestHangingReadsOfOneLogDelayNoReadOfAnother(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		const hangingCount, intactRound = 256, 14
		member, released := startFaultyMemberWithReadTimeout(t, 0), make(chan struct{})
		defer close(released)
		member.waitForAcceptance(intactRound)
		member.setFirstLogReadHook(func() error {
			<-released
			return nil
		})
		var isRead atomic.Bool
		startRead := func(machine *protocol.Machine, number round.Number) {
			machine.RunFunction(core.QueueRead, func(resources core.Resources) {
				listed, _ := resources.Store.ListRounds(number, number)
				for _, stored := range listed {
					_, err := resources.Store.ReadHeader(round.ID{Number: number, Hash: stored.Variants[0].Hash})
					isRead.CompareAndSwap(false, number == intactRound && !store.IsMissingOrDamaged(err))
				}
			}, func() {})
		}
		require.NoError(t, member.Inspect(t.Context(), func(machine *protocol.Machine) {
			machine.After(0, func() {
				for range hangingCount {
					startRead(machine, 1)
				}
				startRead(machine, intactRound)
			})
		}))
		time.Sleep(30 * time.Second)
		require.True(t, isRead.Load())
	})
}
