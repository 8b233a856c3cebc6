package witness

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// maxWitnessCount outnumbers a publisher and its standby, which can pose as members.
const maxWitnessCount = 3

// spareColumnCount more columns are requested than needed, so that a silent member causes no timeout.
const spareColumnCount = 16

// maxUnansweredCount bounds the requests at one peer, far below the number at which it bans their sender.
const maxUnansweredCount = 2 * maxAttemptCount

// After timelyAttemptCount attempts, a poll may dial beyond the handshake budget.
const timelyAttemptCount = 2

// After silentAttemptCount attempts, a poll stops counting the peers that have not replied.
const silentAttemptCount = 4

// missingCounts holds the number of further witnesses that each column needs.
type missingCounts [round.ColumnCount]int16

// addWitness reports whether any of columns needed a witness.
func (m *missingCounts) addWitness(columns round.ColumnSet) (isNeeded bool) {
	for column := range columns.All() {
		if m[column] > 0 {
			m[column], isNeeded = m[column]-1, true
		}
	}
	return isNeeded
}

func (m *missingCounts) isSatisfied() bool { return m.countSatisfied() >= round.DataColumnCount }

func (m *missingCounts) countSatisfied() (satisfiedCount int) {
	for _, count := range m {
		if count == 0 {
			satisfiedCount++
		}
	}
	return satisfiedCount
}

// poll is the search for the witnesses of one round.
type poll struct {
	context   *core.Context
	id        round.ID
	requestID uint64
	// reported holds the advertised columns that each node has claimed to store.
	reported      map[identity.NodeID]round.ColumnSet
	requestCounts map[identity.NodeID]int
	missing       missingCounts
	// lacksOnlyAdded is set for a peer that reported the columns of the minimum custody, but not all others.
	// A record does not show when its custody rose, so a seal does not imply that the peer stores those.
	lacksOnlyAdded map[identity.NodeID]bool
	// isBackfillingJoiner is set for a peer that lacks even those, and joined or lost its store after the round.
	isBackfillingJoiner map[identity.NodeID]bool
	// isBeforeJoining omits the survey and the majorities for a round from before this node joined.
	// Peers that have joined since may take days to backfill such a round.
	isBeforeJoining bool
	// surveyed holds the randomly drawn ordinary members, in the order of their draw.
	surveyed []identity.NodeID
	// isHubLate is set once a hub has replied without enough columns. A seal does not wait for the
	// hubs, so all of them may lack the round, while most ordinary custodians store it.
	isHubLate           bool
	startedAttemptCount int
	// timer ends the attempt in progress, which has this timeout.
	timer   *core.Timer
	timeout time.Duration
}

func newPoll(context *core.Context, id round.ID) *poll {
	return &poll{
		context: context, id: id, requestID: context.AllocateID(), requestCounts: map[identity.NodeID]int{},
		lacksOnlyAdded: map[identity.NodeID]bool{}, isBackfillingJoiner: map[identity.NodeID]bool{},
		// The verdict needs these columns anyway.
		reported: map[identity.NodeID]round.ColumnSet{context.Config.NodeID: context.GetCustodyColumns(id.Number)},
	}
}

// countMissing sets missing for the current directory.
func (p *poll) countMissing() {
	majorities := p.countConnectedMajorities()
	for column := range p.missing {
		var custodianCount int16
		for _, record := range p.context.Directory.ListCustodians(column) {
			if custodianCount == 2*maxWitnessCount {
				break
			}
			if p.getExpectedColumns(record).Has(column) {
				custodianCount++
			}
		}
		p.missing[column] = max(majorities[column], (custodianCount+1)/2)
	}
	for _, columns := range p.reported {
		p.missing.addWitness(columns)
	}
}

// countConnectedMajorities returns, for each column, a majority of its custodians among the witnesses and the
// responsive peers. A true seal implies that many witnesses. With a survey, maxWitnessCount of them suffice.
func (p *poll) countConnectedMajorities() (counts missingCounts) {
	addCustodian := func(columns round.ColumnSet) {
		for column := range columns.All() {
			counts[column]++
		}
	}
	for _, columns := range p.reported {
		addCustodian(columns)
	}
	for _, peer := range p.context.Peers.List() {
		if peer.Record != nil && p.isCountedCustodian(peer) {
			addCustodian(p.getUnreportedColumns(peer.Record))
		}
	}
	hasSurvey := needsSurvey(p.context.Directory)
	for column, count := range counts {
		switch {
		case p.isBeforeJoining:
			counts[column] = 1
		case hasSurvey:
			counts[column] = min(count/2+1, maxWitnessCount)
		default:
			counts[column] = count/2 + 1
		}
	}
	return counts
}

// isCountedCustodian reports whether the columns that peer has not reported raise the majorities.
// A publisher may have failed to store its round, and a peer whose disk hangs never replies.
func (p *poll) isCountedCustodian(peer *core.Peer) bool {
	if _, hasReplied := p.reported[peer.ID]; hasReplied {
		return !peer.Record.IsPublisher && !p.isBackfilling(peer.ID)
	}
	return !peer.IsSuspect && p.startedAttemptCount < silentAttemptCount
}

// isBackfilling reports whether a true seal allows peer id to lack the columns that it has not reported.
func (p *poll) isBackfilling(id identity.NodeID) bool {
	return p.lacksOnlyAdded[id] || p.isBackfillingJoiner[id]
}

// getExpectedColumns returns the advertised columns of record, without those that it may be backfilling.
func (p *poll) getExpectedColumns(record *membership.Record) round.ColumnSet {
	if p.isBackfilling(record.NodeID) {
		return p.reported[record.NodeID]
	}
	return record.GetColumns(p.id.Number)
}

func (p *poll) getUnreportedColumns(record *membership.Record) round.ColumnSet {
	return record.GetColumns(p.id.Number).Subtract(p.reported[record.NodeID])
}

func (p *poll) addReply(sender identity.NodeID, reply *wire.InventoryReply) {
	if record := p.context.Directory.GetRecord(sender); record != nil && p.requestCounts[sender] > 0 && len(reply.Runs) == 1 {
		added := round.DecodeColumnSet(reply.Runs[0].Columns).Intersect(p.getUnreportedColumns(record))
		p.reported[sender] = p.reported[sender].Union(added)
		p.missing.addWitness(added)
		wasBackfilling, hasMinimum := p.isBackfilling(sender), p.reported[sender].Contains(custody.GetColumns(sender, custody.MinGroupCount))
		p.lacksOnlyAdded[sender] = hasMinimum && !p.getUnreportedColumns(record).IsEmpty()
		p.isBackfillingJoiner[sender] = !hasMinimum && p.id.Number < reply.JoinedRound
		if record.IsPublisher || wasBackfilling || p.isBackfilling(sender) {
			p.countMissing()
		}
		p.isHubLate = p.isHubLate || record.IsFullCustody() && p.reported[sender].Len() < round.DataColumnCount
	}
}

// listCandidates returns the responsive members: the least often asked first, then those with most
// columns, with publishers after hubs, and then the last used, which are probably up and stay connected anyway.
// With isHubLate, ordinary members precede hubs and publishers.
func (p *poll) listCandidates() []*core.Peer {
	candidates := slices.DeleteFunc(slices.Clone(p.context.Peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || peer.IsSuspect
	})
	countColumns := func(peer *core.Peer) int {
		if p.isHubLate && peer.Record.IsFullCustody() {
			return 0
		}
		if peer.Record.IsPublisher {
			return round.ColumnCount - 1
		}
		return peer.Record.Columns.Len()
	}
	slices.SortStableFunc(candidates, func(a, b *core.Peer) int {
		return cmp.Or(cmp.Compare(p.requestCounts[a.ID], p.requestCounts[b.ID]),
			cmp.Compare(countColumns(b), countColumns(a)), cmp.Compare(b.UsedAt, a.UsedAt))
	})
	return candidates
}

// askCustodians asks as many connected custodians as could confirm the round. It dials
// others for the next attempt, unless those that it asks for the first time suffice.
// It adds its requests to unansweredCounts.
func (p *poll) askCustodians(unansweredCounts map[identity.NodeID]int) {
	expected, expectedOfNew := p.missing, p.missing
	// A seal implies only a bare majority, so any smaller choice of peers would often need another attempt.
	asksAll := slices.Max(p.missing[:]) > maxWitnessCount || p.startedAttemptCount > 0 && !needsSurvey(p.context.Directory)
	for _, peer := range p.listCandidates() {
		if !asksAll && expected.countSatisfied() >= round.DataColumnCount+spareColumnCount {
			break
		}
		unreported := p.getUnreportedColumns(peer.Record)
		if unansweredCounts[peer.ID] >= maxUnansweredCount || unreported.IsEmpty() || !expected.addWitness(unreported) && !asksAll {
			continue
		}
		if p.sendRequest(peer.ID, unansweredCounts); p.requestCounts[peer.ID] == 1 {
			expectedOfNew = expected
		}
	}
	peers, records := p.context.Peers, p.context.Directory.ListRecords()
	start := p.context.Random.IntN(max(1, len(records)))
	for offset := 0; offset < len(records) && !expectedOfNew.isSatisfied(); offset++ {
		record := records[(start+offset)%len(records)]
		id := record.NodeID
		if peers.Get(id) != nil || !peers.IsReachable(id) || !expectedOfNew.addWitness(p.getUnreportedColumns(record)) || peers.IsDialing(id) {
			continue
		}
		if !p.tryDial(record) {
			return
		}
	}
}

func (p *poll) sendRequest(id identity.NodeID, unansweredCounts map[identity.NodeID]int) {
	unansweredCounts[id]++
	p.requestCounts[id]++
	p.context.Send(id, &wire.InventoryRequest{RequestId: p.requestID, FirstRound: p.id.Number, RoundCount: 1, HeaderHash: p.id.Hash[:]})
}

// tryDial returns false if the handshake budget is used up.
func (p *poll) tryDial(record *membership.Record) bool {
	peers, isOverdue := p.context.Peers, p.startedAttemptCount >= timelyAttemptCount
	if !peers.HasSpareDialCapacity() && (!isOverdue || !peers.TrySpendExtraDial(record.NodeID)) {
		return false
	}
	if peers.TrySpendDial() {
		peers.Connect(record)
	}
	return true
}
