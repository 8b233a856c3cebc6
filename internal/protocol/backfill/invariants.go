package backfill

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
)

// CheckState implements core.InvariantChecker.
func (b *Backfiller) CheckState() error {
	hasTask := make(map[round.ID]bool, len(b.tasks))
	for _, t := range b.tasks {
		switch id := t.round.Header.ID; {
		case hasTask[id] || t.round.GetPhase() == rounds.PhaseLive:
			return fmt.Errorf("backfill: a variant of round %d has two fetchers", id.Number)
		case !t.isRunning():
			return fmt.Errorf("backfill: the task of round %d has no request, commit or timer", id.Number)
		case t.download.IsRunning() && t.download.Priority != b.getDownloadPriority(t):
			return fmt.Errorf("backfill: round %d has priority %d, expected %d",
				id.Number, t.download.Priority, b.getDownloadPriority(t))
		default:
			hasTask[id] = true
		}
	}
	return b.checkInventory()
}

// checkInventory checks that something will continue each kind of incomplete round.
func (b *Backfiller) checkInventory() error {
	s, v := &b.schedule, &b.inventory
	isScanDue := v.scan != nil || v.scanTimer.IsPending()
	isLoadDue := isScanDue || s.timer.IsPending() || s.suspension.IsPending() || s.changed != nil
	switch {
	case !isScanDue && slices.ContainsFunc(v.pages, func(p *page) bool { return p.staleLast > 0 }):
		return errors.New("backfill: a stale page has no scan")
	case v.countRounds(stateWaiting) > 0 && !b.search.timer.IsPending():
		return fmt.Errorf("backfill: round %d waits without a search", v.findOldestRound(stateWaiting))
	case isLoadDue:
	case v.countRounds(stateQueued) > 0 && len(b.tasks) == 0:
		return fmt.Errorf("backfill: round %d is queued without a task or timer", v.findOldestRound(stateQueued))
	case v.countRounds(stateHeaderMissing) > 0 && s.headerFetchCount+len(b.tasks)+b.attachments.batchCount == 0 && !s.headerTimer.IsPending():
		return fmt.Errorf("backfill: header %d has no request or timer", v.findOldestRound(stateHeaderMissing))
	case b.attachments.batchCount+s.headerFetchCount == 0 && b.findRequestablePage() != nil:
		return fmt.Errorf("backfill: the attachments of the page of round %d have no batch or timer", b.findRequestablePage().first)
	}
	return nil
}
