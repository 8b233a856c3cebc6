package rounds

import (
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// AddSeals stores verified seals, and lets their rounds be accepted. A seal is lost if its header is
// not stored, its commit fails, or its round is closed unsampled, so only core.RoundSealed confirms it.
func (t *Table) AddSeals(seals []seal.Seal) {
	var closed []seal.Seal
	for _, added := range seals {
		if r := t.open[added.GetRound()]; r != nil {
			r.write.seal = added[:]
			r.scheduleWrite()
		} else if !t.isStoringSeal[added.GetRound()] {
			t.isStoringSeal[added.GetRound()] = true
			closed = append(closed, added)
		}
	}
	if len(closed) == 0 {
		return
	}
	finishCommit := func(error) {
		for _, added := range closed {
			delete(t.isStoringSeal, added.GetRound())
		}
	}
	// After this commit, backfill loads the sampled rounds for their verdicts.
	var batches []store.Batch
	t.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
		for _, added := range closed {
			if header, err := resources.Store.ReadHeader(added.GetRound()); err == nil {
				batches = append(batches, store.Batch{Header: header, Seal: added[:]})
			}
		}
	}, func() {
		if len(batches) > 0 {
			t.context.Commit(core.QueueBackground, batches, finishCommit)
		} else {
			finishCommit(nil)
		}
	})
}
