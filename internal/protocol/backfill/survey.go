package backfill

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// maxSurveyCount waiting rounds, the newest, are surveyed at a time. Those that have proved
// unrecoverable count only toward maxOpenSurveyCount, so that they do not block older ones.
const maxSurveyCount, maxOpenSurveyCount = 8, 64

// survey asks each supplier once for all its columns of a round that has waited long. The holder
// of the 64th column makes a rebuild possible, but would announce only what this node needs for itself.
type survey struct {
	number round.Number
	// createdAt is when the round began to wait.
	createdAt time.Duration
	// claims holds the columns that each queried supplier has announced.
	claims map[*supplier]round.ColumnSet
	// stored holds the columns that this node had at its last attempt.
	stored round.ColumnSet
	// probes holds the tests of what each publisher serves.
	probes map[*supplier]*probe
	// startTimer is pending until the queries may begin.
	startTimer *core.Timer
	// retryTimer is pending while the claims make the round recoverable, which they have since recoverableAt.
	retryTimer    *core.Timer
	recoverableAt time.Duration
	// gatherings has an entry for each variant of which this node has tried to download 64 columns.
	gatherings map[round.Hash]gatheringBackoff
	// isRebuilt is set once a task that asked for a rebuild has obtained a column.
	isRebuilt bool
	// followsRebuild is set if the survey has replaced that of a rebuilt round.
	followsRebuild bool
}

// probe requests one row of some columns from a publisher, which may withhold what it stores.
type probe struct {
	request *fetch.Request
	// columns includes those of earlier requests.
	columns round.ColumnSet
}

type gatheringBackoff struct {
	count   int
	retryAt time.Duration
	// isRowRecoverable is set from the success of probeRow until the next gathering.
	isRowRecoverable bool
}

func (b *Backfiller) findSurvey(number round.Number) *survey {
	if index := slices.IndexFunc(b.surveys, func(s *survey) bool { return s.number == number }); index >= 0 {
		return b.surveys[index]
	}
	return nil
}

// selectSurveys makes the surveys follow the waiting rounds.
func (b *Backfiller) selectSurveys() {
	// After one old round was rebuilt, the next probably can be too. It is tried before its survey,
	// whose delay and rate-limited queries would otherwise bound the rate of a long backfill.
	hasRebuilt := slices.ContainsFunc(b.surveys, func(s *survey) bool {
		return s.isRebuilt && b.inventory.getEntry(s.number).state == stateComplete
	})
	var current []*survey
	activeCount := 0
	for number := range b.inventory.iterateRounds(stateWaiting, b.context.NewestRound) {
		if b.inventory.getEntry(number).isAborted {
			continue
		}
		s := b.findSurvey(number)
		if s == nil {
			s = &survey{
				number: number, createdAt: b.context.Now, probes: map[*supplier]*probe{},
				claims: map[*supplier]round.ColumnSet{}, gatherings: map[round.Hash]gatheringBackoff{},
			}
			s.startTimer = b.context.After(b.context.Config.GetVerdictTimeout()/3, b.scheduleTasks)
			if hasRebuilt && !b.isRecent(number) {
				s.followsRebuild = true
				b.retryRound(number)
			}
		}
		if s.retryTimer.IsPending() || b.context.Now-s.createdAt < 2*b.context.Config.GetVerdictTimeout() {
			activeCount++
		}
		if current = append(current, s); activeCount == maxSurveyCount || len(current) == maxOpenSurveyCount {
			break
		}
	}
	for _, s := range b.surveys {
		switch state := b.inventory.getEntry(s.number).state; {
		case slices.Contains(current, s):
		case (state == stateQueued || state == stateStarted) && activeCount < maxSurveyCount:
			current, activeCount = append(current, s), activeCount+1 // A further variant or column interrupts the wait.
		default:
			s.startTimer.Stop()
			s.retryTimer.Stop()
		}
	}
	b.surveys = current
}

func (b *Backfiller) advanceSurvey(s *survey) {
	if s.startTimer.IsPending() {
		return
	}
	maps.DeleteFunc(s.claims, func(member *supplier, _ round.ColumnSet) bool { return member.isRemoved })
	maps.DeleteFunc(s.probes, func(member *supplier, _ *probe) bool { return member.isRemoved })
	for _, member := range b.suppliers {
		if _, isQueried := s.claims[member]; !isQueried && !member.isQuerying && !member.record.IsPublisher {
			b.sendSurveyQuery(s, member)
		}
	}
	if s.getClaimedColumns().Union(s.stored).Len() < round.DataColumnCount {
		s.retryTimer.Stop()
	} else if !s.retryTimer.IsPending() {
		s.recoverableAt = b.context.Now
		b.retryRecoverableRound(s)
	}
}

func (b *Backfiller) sendSurveyQuery(s *survey, member *supplier) {
	if !b.context.IsBetweenRounds() || b.context.Peers.IsUplinkSaturated() {
		s.startTimer.Stop()
		s.startTimer = b.context.After(b.context.Config.Interval/retriesPerInterval, b.scheduleTasks)
		return
	}
	s.claims[member], member.isQuerying, member.survey = round.ColumnSet{}, true, s
	columns := round.AllColumns()
	b.context.Send(member.peer.ID, wire.NewColumnsQuery(s.number, []round.ColumnSet{columns}, columns))
}

// recordClaim adds the reply to a survey's query, or a later announcement, to the survey.
// Other replies do not say which round has which columns.
func (b *Backfiller) recordClaim(member *supplier, message *wire.ColumnsAvailable) {
	if s := b.findSurvey(message.Round); s != nil && (!message.IsReply || member.survey == s) {
		if claimed, isQueried := s.claims[member]; isQueried && !member.record.IsPublisher {
			s.claims[member] = claimed.Union(round.DecodeColumnSet(message.Columns))
		}
	}
	if message.IsReply {
		member.survey = nil
	}
}

// probePublishers adds to the claims those columns without a responsive custodian that a publisher serves.
// A large network has no such columns, so its publishers get no requests.
func (b *Backfiller) probePublishers(s *survey, header *round.Header) {
	covered := s.getClaimedColumns().Union(s.stored).Union(b.table.GetAdvertisedColumns(s.number))
	for _, member := range b.suppliers {
		if !member.record.IsPublisher && b.engine.IsResponsive(member.peer) {
			covered = covered.Union(member.record.GetColumns(s.number))
		}
	}
	for _, member := range b.suppliers {
		if !member.record.IsPublisher || !b.engine.IsResponsive(member.peer) {
			continue
		}
		current := cmp.Or(s.probes[member], &probe{})
		columns := round.AllColumns().Subtract(covered).Subtract(current.columns)
		if columns.IsEmpty() || current.request.IsRunning() {
			continue
		}
		s.probes[member], current.columns = current, current.columns.Union(columns)
		current.request = &fetch.Request{
			Header: header, Columns: columns, Rows: round.RowRange{Count: 1}, Priority: fetch.PriorityRecent,
			ListSources: func(int, fetch.Sources) fetch.Sources { return fetch.NewSources(member.record) },
			OnColumn: func(chunks []commitment.VerifiedChunk) {
				s.claims[member] = s.claims[member].Union(round.NewColumnSet(chunks[0].Chunk().Column))
				b.scheduleTasks()
			},
		}
		b.engine.Start(current.request)
	}
}

func (s *survey) getClaimedColumns() (columns round.ColumnSet) {
	for _, claimed := range s.claims {
		columns = columns.Union(claimed)
	}
	return columns
}

// retryRecoverableRound tries the round at growing distances, since the claims may be false or about another variant.
func (b *Backfiller) retryRecoverableRound(s *survey) {
	delay := max(minBackoff, b.context.Config.Interval/retriesPerInterval, (b.context.Now-s.recoverableAt)/2)
	s.retryTimer = b.context.After(delay, func() { b.retryRecoverableRound(s) })
	b.retryRound(s.number)
}

// listClaimants returns the suppliers that have announced a column to the survey.
func (b *Backfiller) listClaimants(s *survey, column int) fetch.Sources {
	var records []*membership.Record
	for _, member := range b.suppliers {
		if s.claims[member].Has(column) {
			records = append(records, member.record)
		}
	}
	return fetch.NewSources(records...)
}
