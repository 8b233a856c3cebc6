package node

import (
	"cmp"
	"context"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// readStallTimeout is how long one read of a store file may take before the disk counts as failed.
const readStallTimeout = 20 * time.Second

// defaultStoreReadTimeout lets a node refuse a hanging item before a client's timeout. A whole log fails after twice that time.
const defaultStoreReadTimeout = 5 * time.Second

// forwardStoreChanges raises core.StoreChanged for each change that the store reports, until ctx ends.
func (n *Node) forwardStoreChanges(ctx context.Context) {
	for {
		select {
		case <-n.disk.GetChangeSignal():
			for _, changed := range n.disk.TakeChanges() {
				_ = n.Inject(ctx, core.StoreChanged{Rounds: changed}) // It fails only on a stopping node.
			}
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) recheckStoreFiles(ctx context.Context) {
	timerfd.RunPeriodically(ctx, store.RecheckPeriod, n.disk.RecheckFiles)
}

// getReadFailure returns an error while reads of the store hang or keep failing.
func (n *Node) getReadFailure() error {
	return cmp.Or(n.readMonitor.CheckStall(readStallTimeout), n.disk.GetFailure())
}
