package witness

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
)

const (
	// Each attempt adds surveyStepCount members to a survey, up to maxSurveyCount.
	surveyStepCount, maxSurveyCount = 16, 64
	// One in surveyRatio of them must store all its expected columns.
	surveyRatio = 4
	// A survey needs membersPerHub ordinary members for each hub and publisher.
	// With fewer, a true seal does not imply that enough of them are up.
	membersPerHub = 64
)

func isOrdinary(record *membership.Record) bool {
	return record != nil && !record.IsPublisher && !record.IsFullCustody()
}

func needsSurvey(directory *membership.Directory) bool {
	hubCount := len(directory.ListFullCustody()) + len(directory.ListPublishers())
	return len(directory.ListRecords())-hubCount >= membersPerHub*max(maxWitnessCount, hubCount)
}

// isSurveySatisfied reports whether enough of the first surveyed members store their columns, or no survey applies.
func (p *poll) isSurveySatisfied() bool {
	directory := p.context.Directory
	if p.isBeforeJoining || !needsSurvey(directory) {
		return true
	}
	completeCount := 0
	for index, id := range p.surveyed {
		if record := directory.GetRecord(id); record != nil && !p.isBackfillingJoiner[id] && p.reported[id].Contains(p.getExpectedColumns(record)) {
			completeCount++
		}
		if surveyRatio*completeCount >= max(surveyStepCount, index+1) {
			return true
		}
	}
	return false
}

// drawMembers extends the survey, by this node's neighbors first. It replaces only unreachable
// ones and backfilling joiners, because repeated draws would find a hostile publisher's members sooner or later.
// A joiner can be drawn again from the directory, because it counts once it stores the round.
func (p *poll) drawMembers() {
	context := p.context
	isEligible := func(id identity.NodeID) bool {
		return id != context.Config.NodeID && isOrdinary(context.Directory.GetRecord(id)) && (context.Peers.Get(id) != nil || context.Peers.IsReachable(id))
	}
	p.surveyed = slices.DeleteFunc(p.surveyed, func(id identity.NodeID) bool { return !isEligible(id) || p.isBackfillingJoiner[id] })
	count := min(maxSurveyCount, surveyStepCount*(p.startedAttemptCount+1))
	addMember := func(id identity.NodeID) {
		if len(p.surveyed) < count && isEligible(id) && !slices.Contains(p.surveyed, id) {
			p.surveyed = append(p.surveyed, id)
		}
	}
	peers, records := context.Peers.List(), context.Directory.ListRecords()
	for _, index := range context.Random.Perm(len(peers)) {
		// A request would keep any other connection from closing as idle.
		if peer := peers[index]; !peer.IsSuspect && !p.isBackfillingJoiner[peer.ID] &&
			peer.KeptAliveAt > 0 && context.Now-peer.KeptAliveAt < context.Config.Interval {
			addMember(peer.ID)
		}
	}
	// Dials for a round that lacks its witnesses would delay those for its columns.
	if len(p.surveyed) < count && p.missing.isSatisfied() {
		for _, index := range context.Random.Perm(len(records)) {
			addMember(records[index].NodeID)
		}
	}
}

// surveyMembers asks the surveyed members that have not reported all their columns, and dials those without a connection.
func (p *poll) surveyMembers(unansweredCounts map[identity.NodeID]int) {
	if p.isSurveySatisfied() {
		return
	}
	p.drawMembers()
	for _, id := range p.surveyed {
		switch record := p.context.Directory.GetRecord(id); {
		case p.getUnreportedColumns(record).Len() == 0 || p.context.Peers.IsDialing(id):
		case p.context.Peers.Get(id) == nil:
			if p.missing.isSatisfied() {
				p.tryDial(record)
			}
		case unansweredCounts[id] < maxUnansweredCount:
			p.sendRequest(id, unansweredCounts)
		}
	}
}
