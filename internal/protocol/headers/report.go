package headers

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// maxUnreportedConflicts bounds the conflicts that wait for a failing store.
const maxUnreportedConflicts = 1024

// EquivocationDetected reports two signed headers with one round number. From then on,
// Syncer.IsEquivocated holds for it. It is raised once per variant
// after the first. No verdict is begun afterwards, but one may be being written,
// so a driver reports EquivocationRecorded instead.
type EquivocationDetected struct {
	core.EventMarker
	First, Second *round.Header
}

// EquivocationRecorded is the notice that a driver reports to its users. It
// follows EquivocationDetected once both headers are durable and every
// verdict that was being written has been announced. The store then refuses any
// verdict for the round, so no core.RoundAccepted follows, even after a restart.
type EquivocationRecorded struct {
	core.EventMarker
	First, Second *round.Header
}

// CountEquivocatedRounds returns the number of retained rounds with several
// headers, without those that still await EquivocationRecorded.
func (s *Syncer) CountEquivocatedRounds() int {
	count := 0
	for number := range s.isEquivocated {
		if !slices.ContainsFunc(s.unreported, func(conflict EquivocationDetected) bool { return conflict.First.Number == number }) {
			count++
		}
	}
	return count
}

func (s *Syncer) enqueueReport(conflict EquivocationDetected) {
	if len(s.unreported) >= maxUnreportedConflicts {
		return
	}
	s.unreported = append(s.unreported, conflict)
	if len(s.unreported) == 1 {
		s.commitConflicts()
	}
}

// commitConflicts passes through both queues that write verdicts, each of which
// runs its jobs in order: the recorder's core.QueueBackground, then
// core.QueueCommit. The second commit writes nothing unless an earlier one failed.
func (s *Syncer) commitConflicts() {
	conflicts := slices.Clone(s.unreported)
	s.waitUntilRecorded(func() {
		var batches []store.Batch
		for _, conflict := range conflicts {
			batches = append(batches, s.context.NewHeaderBatch(conflict.First), s.context.NewHeaderBatch(conflict.Second))
		}
		s.context.Commit(core.QueueCommit, batches, func(err error) {
			if err != nil {
				s.context.After(s.context.Config.Interval/4, s.commitConflicts)
				return
			}
			for _, conflict := range conflicts {
				s.context.Notify(EquivocationRecorded{First: conflict.First, Second: conflict.Second})
			}
			s.unreported = slices.Delete(s.unreported, 0, len(conflicts))
			if len(s.unreported) > 0 {
				s.commitConflicts()
			}
		})
	})
}
