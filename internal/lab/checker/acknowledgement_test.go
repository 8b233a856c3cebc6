package checker

import (
	"slices"
	"testing"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
)

// addTerm makes the publisher start a term, in which it releases one round with
// one submission. That round's header hash is that of variant counter.
func (f *fixture) addTerm(counter int, parent round.ID, second float64) *history.Release {
	term, number := round.Term{Counter: uint64(counter)}, parent.Number+1
	f.Terms = append(f.Terms, history.Term{At: convertSecond(second - 1), Term: term})
	f.Releases = append(f.Releases, history.Release{
		At: convertSecond(second), Round: number, HeaderHash: getHeaderHash(number, counter), Behavior: scenario.ReleaseHonest,
		Term: term, ParentHash: parent.Hash, RowCount: 1, Parts: []history.Part{{Submission: uint64(counter), Length: round.RowPayloadBytes}},
	})
	return &f.Releases[len(f.Releases)-1]
}

var (
	lastFixtureRound  = round.ID{Number: fixtureRoundCount, Hash: getHeaderHash(fixtureRoundCount, 0)}
	acknowledgedRound = round.ID{Number: 9, Hash: getHeaderHash(9, 1)}
)

// acknowledgeRound releases acknowledgedRound at second 108, acknowledges it at 109 and fetches it at 115.
func (f *fixture) acknowledgeRound() {
	f.addTerm(1, lastFixtureRound, 108)
	reference := workload.NewReference(acknowledgedRound, history.GenerateSubmission(f.Run.Seed, 1, round.RowPayloadBytes))
	f.Certificates = []history.Certificate{{At: convertSecond(108.9), Round: 9, HeaderHash: acknowledgedRound.Hash}}
	f.Submissions = []history.Submission{{
		Request: history.Request{At: convertSecond(100), End: convertSecond(109), Outcome: history.OutcomeOK}, Number: 1, ByteCount: round.RowPayloadBytes, Reference: reference,
	}}
	f.Recoveries = append(f.Recoveries, history.Recovery{
		Request: newRequest(115, history.OutcomeOK), Round: 9, HeaderHash: acknowledgedRound.Hash, Reference: reference, ByteCount: round.RowPayloadBytes, SHA256: reference.Digest,
	})
}

// extendRun makes the run last until second 200, with acknowledgedRound accepted by all.
func (f *fixture) extendRun() {
	for _, node := range f.Nodes {
		f.addAcceptance(node.Index, 9, 109)
	}
	f.addStatus(memberIndex, 8, 200)
}

func (f *fixture) refuseSubmission(outcome string, second float64) {
	f.Certificates, f.Recoveries = nil, f.Recoveries[:1]
	f.Submissions[0].Outcome, f.Submissions[0].End = outcome, convertSecond(second)
}

func (f *fixture) killMembers(count int) {
	for index := range count {
		f.addFault(len(f.Nodes)-1-index, scenario.ActionKill, 110)
	}
}

func runAcknowledgedCases(t *testing.T, promise int, cases []historyCase) {
	for index, testCase := range cases {
		cases[index].change = func(f *fixture) { f.acknowledgeRound(); testCase.change(f) }
	}
	runHistoryCases(t, promise, cases)
}

func TestAcknowledgementRules(t *testing.T) {
	runAcknowledgedCases(t, promiseAcknowledgement, []historyCase{
		{"healthy", "", func(*fixture) {}},
		{"reply before the certificate", "without a certificate", func(f *fixture) { f.Submissions[0].End = convertSecond(108.5) }},
		{"second round has no certificate", "without a certificate", func(f *fixture) {
			f.Releases[8].Fragments = []history.Fragment{{FirstRound: 9}}
			f.addTerm(1, acknowledgedRound, 108.5).Fragments = []history.Fragment{{FirstRound: 9, IsLast: true}}
		}},
		{"last fragment is not released", "does not name", func(f *fixture) { f.Releases[8].Fragments = []history.Fragment{{FirstRound: 9}} }},
		{"reference to other bytes", "does not name", func(f *fixture) { f.Submissions[0].Number++ }},
		{"lost with the publisher", "acknowledged data is lost", func(f *fixture) {
			f.addFault(scenario.PublisherIndex, scenario.ActionKill, 109.1)
			f.addFault(fullIndex, scenario.ActionKill, 109.1)
			f.Recoveries[1].Outcome = history.OutcomeTimeout
		}},
		{"lost with most custodians", "", func(f *fixture) { f.killMembers(33); f.Recoveries[1].Outcome = history.OutcomeTimeout }},
		{"unknown without custodians", "called unknown", func(f *fixture) { f.killMembers(33); f.Recoveries[1].Outcome = outcomeUnknownRound }},
		{"wrong bytes", "not the acknowledged bytes", func(f *fixture) { f.Recoveries[1].SHA256[0]++ }},
		{"certificate is lost", "no valid certificate", func(f *fixture) { f.Recoveries[1].CertificateError = "not found" }},
		{"refusal in time", "", func(f *fixture) { f.refuseSubmission("not_certified", 137) }},
		{"no reply", "had no reply", func(f *fixture) { f.refuseSubmission(history.OutcomeTimeout, 140) }},
		{"permanent error", "retryable error", func(f *fixture) { f.refuseSubmission(history.OutcomeError, 101) }},
		{"next term continues", "", func(f *fixture) { f.addTerm(2, acknowledgedRound, 118) }},
		{"certified round is superseded", "superseded this certified", func(f *fixture) { f.addTerm(2, lastFixtureRound, 118) }},
		{"a voter lies", "superseded this certified", func(f *fixture) {
			f.Nodes[memberIndex].Behavior = scenario.BehaviorLie
			f.addTerm(2, lastFixtureRound, 118)
		}},
		{"uncertified round is superseded", "", func(f *fixture) { f.refuseSubmission("not_certified", 117); f.addTerm(2, lastFixtureRound, 118) }},
		{"two headers in one term", "signed two headers", func(f *fixture) { f.addTerm(1, lastFixtureRound, 118).HeaderHash[2]++ }},
		{"replacement is called equivocation", "no term has two", func(f *fixture) {
			f.Equivocations = []history.Equivocation{{At: convertSecond(110), Node: memberIndex, Round: 9}}
		}},
		{"release after the term", "did not hold", func(f *fixture) {
			f.Terms = append(f.Terms, history.Term{At: convertSecond(107.5), Term: f.Terms[0].Term, IsEnd: true})
		}},
		{"withheld round is certified", "fewer than 64", func(f *fixture) { f.Releases[8].Behavior = scenario.ReleaseWithhold }},
		{"quorum never certifies", "no certificate", func(f *fixture) { f.extendRun(); f.refuseSubmission("not_certified", 136) }},
		{"no certificate without a quorum", "", func(f *fixture) { f.extendRun(); f.refuseSubmission("not_certified", 136); f.killMembers(17) }},
		{"wiped voters recovered before a certificate", "no certificate", wipeVotersBeforeCertificate},
		{"voters were wiped while that certificate's publisher was paused", "", func(f *fixture) {
			wipeVotersBeforeCertificate(f)
			f.addFault(scenario.PublisherIndex, scenario.ActionPause, 85)
			f.addFault(scenario.PublisherIndex, scenario.ActionResume, 107)
		}},
		{"rounds stop", "no round was released", func(f *fixture) { stopRounds(f, 13) }},
		{"rounds stop without a quorum", "", func(f *fixture) { stopRounds(f, 14) }},
		{"leader stops with a bare majority", "no round was released", func(f *fixture) {
			f.Run.LiveRoundCount = 10
			f.extendRun()
			f.killMembers(16)
			f.addOlderTermRelease(8, 110)
		}},
		{"older term releases after the last round", "", func(f *fixture) { f.Run.LiveRoundCount = 9; f.extendRun(); f.addOlderTermRelease(8, 110) }},
		{"older term releases during a gap", "no round was released", func(f *fixture) { stopRounds(f, 13); f.addOlderTermRelease(8, 150) }},
	})
}

// addOlderTermRelease adds an empty round of a term below that of acknowledgedRound.
func (f *fixture) addOlderTermRelease(number round.Number, second float64) {
	term := round.Term{Nonce: 1}
	f.Terms = append(f.Terms, history.Term{At: convertSecond(100), Term: term})
	f.Releases = append(f.Releases, history.Release{
		At: convertSecond(second), Round: number, HeaderHash: getHeaderHash(number, 3), Behavior: scenario.ReleaseHonest,
		Term: term, ParentHash: getHeaderHash(number-1, 0),
	})
}

// stopRounds restarts the publisher before the last round, which it never releases.
func stopRounds(f *fixture, killedCount int) {
	f.Run.LiveRoundCount = 10
	f.extendRun()
	f.killMembers(killedCount)
	f.addFault(scenario.PublisherIndex, scenario.ActionKill, 110)
	f.addFault(scenario.PublisherIndex, scenario.ActionStart, 111)
}

func TestSupersededRoundRules(t *testing.T) {
	// replaceRound has all nodes but the member accept a second header of round 9.
	replaceRound := func(f *fixture) {
		f.extendRun()
		f.refuseSubmission("not_certified", 117)
		hash := f.addTerm(2, lastFixtureRound, 118).HeaderHash
		f.Certificates = []history.Certificate{{At: convertSecond(119), Round: 9, HeaderHash: hash}}
		for _, node := range slices.Delete(slices.Clone(f.Nodes), memberIndex, memberIndex+1) {
			f.Acceptances = append(f.Acceptances, history.Acceptance{At: convertSecond(119), Node: node.Index, Round: 9, HeaderHash: hash})
		}
	}
	runAcknowledgedCases(t, promiseAcceptance, []historyCase{
		{"replacement is not confirmed", "not sampled", replaceRound},
		{"replacement is pending and then accepted", "", func(f *fixture) {
			replaceRound(f)
			f.addVerdict(memberIndex, 9, 110).HeaderHash = acknowledgedRound.Hash
			f.Verdicts = append(f.Verdicts, history.Verdict{Request: newRequest(118.2, history.OutcomeOK), Node: memberIndex, Round: 9, Status: "pending"})
			f.addVerdict(memberIndex, 9, 120).HeaderHash = getHeaderHash(9, 2)
		}},
	})
}

// wipeVotersBeforeCertificate wipes most voters and kills one. Only a certificate at second 107 follows.
func wipeVotersBeforeCertificate(f *fixture) {
	f.extendRun()
	f.refuseSubmission("not_certified", 136)
	f.killMembers(1)
	for index := memberIndex + 1; index <= memberIndex+20; index++ {
		f.addFault(index, scenario.ActionKill, 86)
		f.addFault(index, scenario.ActionWipeDisk, 86)
		f.addFault(index, scenario.ActionStart, 87)
	}
	f.Certificates = []history.Certificate{{At: convertSecond(107), Round: 7, HeaderHash: getHeaderHash(7, 0)}}
}
