package retention

import (
	"errors"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// getScrubPeriod lets the scrub overtake the new rounds, or it would never return to the old ones.
// At a short interval, it slows down while the publisher delays them.
func (m *Maintainer) getScrubPeriod() time.Duration {
	config := m.context.Config
	return min(config.GetBackgroundInterval(), max(config.Interval, m.context.Now-m.context.NewestRoundSeenAt)) / scrubsPerInterval
}

// scrubNextRound leaves the disk to a new round, and makes up for that afterward.
func (m *Maintainer) scrubNextRound() {
	isConfirming := len(m.context.ActiveRounds) > 0 && m.context.Now-m.context.NewestRoundSeenAt < m.context.Config.Interval/3
	if m.dueScrubCount == 0 || m.isScrubbing || isConfirming || m.context.NewestRound == 0 || !m.context.Load.TrySpendSpare(core.CostAudit) {
		return
	}
	if m.scrubCursor < m.status.OldestRound || m.scrubCursor > m.context.NewestRound {
		m.scrubCursor = m.status.OldestRound
	}
	if gap := m.syncer.GetGap(); gap.Contains(m.scrubCursor) {
		m.scrubCursor = gap.End
	}
	m.isScrubbing, m.dueScrubCount = true, m.dueScrubCount-1
	job := &scrubJob{number: m.scrubCursor, columns: m.context.GetCustodyColumns(m.scrubCursor)}
	m.context.StartJob(job, func() {
		m.isScrubbing = false
		m.scrubCursor++
		if job.hasLostSeal {
			m.context.Notify(core.StoreChanged{Rounds: store.Range{First: job.number, Last: job.number}})
		}
		if job.err != nil || job.isIncomplete {
			m.context.Notify(serving.RepairNeeded{Number: job.number, Err: job.err})
		}
		m.scrubNextRound()
	})
}

// scrubJob reads everything stored for one round. The store checks each
// checksum and stops listing what is damaged.
type scrubJob struct {
	number round.Number
	// columns are the advertised columns of the round.
	columns round.ColumnSet

	// isIncomplete is set if a header, a verdict or one of columns is not listed. A
	// segment whose log was lost while it was not in memory loads without an error.
	isIncomplete bool
	// hasLostSeal is set if an accepted variant lacks its seal, which an earlier process may have withdrawn.
	hasLostSeal bool
	err         error
}

func (*scrubJob) GetQueue() core.Queue { return core.QueueScrub }

func (j *scrubJob) Run(resources core.Resources) {
	rounds, err := resources.Store.ListRounds(j.number, j.number)
	j.recordError(err)
	j.isIncomplete = len(rounds) == 0
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			j.isIncomplete = j.isIncomplete || !variant.IsAccepted || !variant.Columns.Contains(j.columns)
			id := round.ID{Number: j.number, Hash: variant.Hash}
			header, err := resources.Store.ReadHeader(id)
			j.recordError(err)
			j.hasLostSeal = j.hasLostSeal || err == nil && header.Term.IsSealing() && variant.IsAccepted && !variant.IsSealed
			if variant.IsAccepted {
				_, err = resources.Store.ReadVerdict(id)
				j.recordError(err)
			}
			if variant.IsCertified {
				_, err = resources.Store.ReadCertificate(id)
				j.recordError(err)
			}
			if variant.IsSealed {
				_, err = resources.Store.ReadSeal(id)
				j.recordError(err)
			}
			if variant.RowCount == 0 {
				continue
			}
			for column := range variant.Columns.All() {
				_, err = resources.Store.ReadColumn(id, column)
				j.recordError(err)
			}
		}
	}
}

func (j *scrubJob) recordError(err error) {
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		j.err = err
	}
}
