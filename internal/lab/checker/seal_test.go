package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

func newTransition(node int, second float64) history.Transition {
	return *history.NewTransition(acknowledgedRound, node, convertSecond(second))
}

// sealRound gives acknowledgedRound a sealing term. All nodes store it at second 108.4,
// sample it at 108.6 and accept it at 109.
func (f *fixture) sealRound() {
	f.extendRun()
	f.Terms[0].Term.Nonce = round.NewSealingNonce(1)
	f.Releases[8].Term = f.Terms[0].Term
	f.Checkpoints = []history.Transition{newTransition(scenario.PublisherIndex, 108.95)}
	for _, node := range f.plan.Nodes {
		f.Seals = append(f.Seals, history.Seal{Transition: newTransition(node.Index, 108.8)})
		columns := history.Columns{ColumnSet: node.Columns}
		f.Commits = append(f.Commits, history.Commit{Transition: newTransition(node.Index, 108.4), Columns: columns})
		f.Samplings = append(f.Samplings, newTransition(node.Index, 108.6))
	}
	for _, acceptance := range f.Acceptances[:fixtureRoundCount*len(f.Nodes)] {
		acceptance.HeaderHash = getHeaderHash(acceptance.Round, 0)
		f.Commits = append(f.Commits, history.Commit{Transition: acceptance, Columns: f.Commits[acceptance.Node].Columns})
	}
}

// addEmptyRound adds a child of the last round, a second later, that is certified and accepted at once.
func (f *fixture) addEmptyRound() {
	next := f.Releases[len(f.Releases)-1]
	next.Round, next.ParentHash, next.At = next.Round+1, next.HeaderHash, next.At.Add(time.Second)
	next.HeaderHash, next.RowCount, next.Parts = getHeaderHash(next.Round, 1), 0, nil
	f.Releases = append(f.Releases, next)
	f.Certificates = append(f.Certificates, history.Certificate{
		At: next.At, Round: next.Round, HeaderHash: next.HeaderHash,
	})
	for _, node := range f.Nodes {
		f.Seals = append(f.Seals, history.Seal{Transition: *history.NewTransition(next.GetID(), node.Index, next.At)})
		f.Acceptances = append(f.Acceptances, *history.NewTransition(next.GetID(), node.Index, next.At))
	}
}

func (f *fixture) removeMemberSeal() { f.Seals = slices.Delete(f.Seals, memberIndex, memberIndex+1) }

// sealWithReducedDurability moves the seal of acknowledgedRound and all that depends on it to a second.
func (f *fixture) sealWithReducedDurability(second float64) {
	at := convertSecond(second)
	for index := range f.Seals {
		f.Seals[index].At, f.Seals[index].IsDurabilityReduced = at, true
		f.keepPending(index)
		f.addAcceptance(index, acknowledgedRound.Number, second)
	}
	f.Checkpoints[0].At, f.Submissions[0].End = at, at
}

// limitCommittee leaves seats only to the last voterCount nodes.
func (f *fixture) limitCommittee(voterCount int) {
	for index := range f.Nodes {
		f.Nodes[index].HasSeat = index >= len(f.Nodes)-voterCount
	}
}

// keepPending deletes a node's acceptance of acknowledgedRound.
func (f *fixture) keepPending(node int) {
	f.Acceptances = slices.DeleteFunc(f.Acceptances, func(other history.Acceptance) bool {
		return other.Node == node && other.Round == acknowledgedRound.Number
	})
}

// delayNode makes a node store, sample and accept acknowledgedRound at a later second.
func (f *fixture) delayNode(node int, second float64) {
	f.Commits[node].At, f.Samplings[node].At = convertSecond(second), convertSecond(second)
	f.keepPending(node)
	f.addAcceptance(node, acknowledgedRound.Number, second)
}

// hitOtherMembers applies action to all ordinary members but the one at memberIndex.
func (f *fixture) hitOtherMembers(action scenario.Action, second float64) {
	for _, node := range f.Nodes[memberIndex+1:] {
		f.addFault(node.Index, action, second)
	}
}

func (f *fixture) addPendingVerdict(status string, sampledAt history.Time) {
	f.Verdicts = append(f.Verdicts, history.Verdict{
		Request: newRequest(108.7, history.OutcomeOK), Node: memberIndex, Round: 9, Status: status, SampledAt: sampledAt,
	})
}

// addInventories gives every node a complete acknowledgedRound, as the only retained one, and returns the member's.
func (f *fixture) addInventories() *history.StoredRound {
	f.Run.RetentionRounds = 1
	for _, node := range f.plan.Nodes {
		stored := history.StoredRound{
			Round: 9, HeaderHash: acknowledgedRound.Hash, Intact: history.Columns{ColumnSet: node.Columns},
			HasHeader: true, IsSampled: true, IsAccepted: true, IsCertified: true,
		}
		f.Inventories = append(f.Inventories, history.Inventory{
			At: convertSecond(200), Node: node.Index, Rounds: []history.StoredRound{stored},
		})
	}
	return &f.Inventories[memberIndex].Rounds[0]
}

func runSealedCases(t *testing.T, promise int, cases []historyCase) {
	for index, testCase := range cases {
		cases[index].change = func(f *fixture) { f.sealRound(); testCase.change(f) }
	}
	runAcknowledgedCases(t, promise, cases)
}

func TestSampledRoundRules(t *testing.T) {
	runSealedCases(t, promiseAcceptance, []historyCase{
		{"healthy", "", func(f *fixture) { f.addInventories(); f.addPendingVerdict("pending", 1) }},
		{"sampled round is unavailable", "expected pending", func(f *fixture) { f.addPendingVerdict("unavailable", 1) }},
		{"sampling is forgotten", "without sampled_at", func(f *fixture) { f.addPendingVerdict("pending", 0) }},
		{"acceptance without a seal", "accepted without the seal", (*fixture).removeMemberSeal},
		{"acceptance before the seal", "accepted without the seal", func(f *fixture) { f.Seals[memberIndex].At = convertSecond(109.1) }},
		{"kill before the record of the seal", "", func(f *fixture) {
			f.removeMemberSeal()
			f.addFault(memberIndex, scenario.ActionKill, 108.7)
			f.addFault(memberIndex, scenario.ActionStart, 108.8)
		}},
		{"kill before the release, and no seal", "accepted without the seal", func(f *fixture) {
			f.removeMemberSeal()
			f.restartMember(107.2, scenario.ActionKill)
		}},
		{"verdict before any seal", "before any node has the seal", func(f *fixture) {
			f.addVerdict(memberIndex, 9, 108.6).HeaderHash = acknowledgedRound.Hash
		}},
		{"pending while the voter with most columns is down", "", func(f *fixture) {
			f.limitCommittee(4)
			f.Nodes[fullIndex].HasSeat = true
			f.keepPending(memberIndex)
			f.addFault(fullIndex, scenario.ActionKill, 109.5)
		}},
		{"pending with a quorum that has few columns", "still pending", func(f *fixture) {
			f.keepPending(memberIndex)
			f.limitCommittee(3)
		}},
		{"pending without a quorum", "", func(f *fixture) {
			f.keepPending(memberIndex)
			f.limitCommittee(3)
			f.killMembers(2)
		}},
		{"seal never arrives", "still pending", func(f *fixture) { f.keepPending(memberIndex) }},
		{"publisher has no verdict", "still pending", func(f *fixture) { f.keepPending(scenario.PublisherIndex) }},
		{"pending without a publisher", "", func(f *fixture) {
			f.keepPending(memberIndex)
			f.addFault(scenario.PublisherIndex, scenario.ActionKill, 116)
		}},
		{"pending without a majority", "", func(f *fixture) {
			f.keepPending(memberIndex)
			f.hitOtherMembers(scenario.ActionKill, 116)
		}},
		{"pending after the majority is back", "still pending", func(f *fixture) {
			f.keepPending(memberIndex)
			f.hitOtherMembers(scenario.ActionKill, 116)
			f.hitOtherMembers(scenario.ActionStart, 155)
		}},
		{"store lacks the samples", "never sampled", func(f *fixture) {
			stored := f.addInventories()
			stored.IsSampled, stored.IsAccepted = false, false
		}},
		{"store lacks a seal that its peers have", "never accepted", func(f *fixture) {
			f.addInventories().IsAccepted = false
			f.addFault(scenario.PublisherIndex, scenario.ActionKill, 116)
		}},
		{"round precedes the join", "", func(f *fixture) {
			f.addInventories().IsAccepted = false
			f.Inventories[memberIndex].FirstVerdictRound = 10
		}},
	})
}

func TestStorageRules(t *testing.T) {
	// isolateMember leaves only the member within reach until second 150.
	isolateMember := func(f *fixture, second float64) {
		for _, node := range slices.Delete(slices.Clone(f.Nodes), memberIndex, memberIndex+1) {
			f.addFault(node.Index, scenario.ActionPartition, second)
			f.addFault(node.Index, scenario.ActionHeal, 150)
		}
	}
	runSealedCases(t, promiseRecovery, []historyCase{
		{"a minority has 64 columns", "most custodians of only", func(f *fixture) {
			for _, node := range f.Nodes[memberIndex+14:] {
				f.delayNode(node.Index, 112)
			}
		}},
		{"a member accepts before most voters have the round, and after its child", "a member accepted while", func(f *fixture) {
			for _, node := range f.Nodes[memberIndex+14:] {
				f.delayNode(node.Index, 112)
			}
			f.addEmptyRound()
		}},
		{"a member accepts while the voters store under 64 columns", "a member accepted while 3 of 4", func(f *fixture) {
			f.limitCommittee(3)
			f.Nodes[fullIndex].HasSeat = true
			f.delayNode(fullIndex, 112)
		}},
		{"members with a new stake make a majority", "", func(f *fixture) {
			for _, node := range f.Nodes[memberIndex : memberIndex+14] {
				f.addFault(node.Index, scenario.ActionSetStake, 100).GroupCount = 127
				f.addFault(node.Index, scenario.ActionPartition, 101)
				f.addFault(node.Index, scenario.ActionHeal, 102)
				f.Commits[node.Index].Columns.ColumnSet = f.getColumns(node.Index, 127)
			}
			for _, node := range f.Nodes[memberIndex+14:] {
				f.Nodes[node.Index].HasSeat = false
				f.delayNode(node.Index, 112)
			}
		}},
		{"a sealed round is superseded", "sealed, although", func(f *fixture) {
			f.addEmptyRound()
			f.Certificates = f.Certificates[:len(f.Certificates)-1]
			f.addFault(scenario.PublisherIndex, scenario.ActionKill, 116)
			variant := f.Releases[len(f.Releases)-1]
			variant.Term.Counter++
			variant.HeaderHash, variant.At = getHeaderHash(variant.Round, 2), convertSecond(115)
			f.Terms = append(f.Terms, history.Term{At: variant.At, Term: variant.Term})
			f.Releases = append(f.Releases, variant)
		}},
		{"needless reduction", "every column has", func(f *fixture) { f.Seals[0].IsDurabilityReduced = true }},
		{"reduction among healthy members", "every column has", func(f *fixture) { f.sealWithReducedDurability(114.5) }},
		{"reduction after the wait for stopped members", "", func(f *fixture) {
			f.hitOtherMembers(scenario.ActionKill, 108.5)
			f.sealWithReducedDurability(114.5)
		}},
		{"reduction before the wait ends", "every column has", func(f *fixture) {
			f.hitOtherMembers(scenario.ActionKill, 108.5)
			f.sealWithReducedDurability(112)
		}},
		{"most custodians were down since before the release", "most custodians of only", func(f *fixture) {
			for _, node := range f.Nodes[memberIndex+14:] {
				f.addFault(node.Index, scenario.ActionKill, 100)
				f.addFault(node.Index, scenario.ActionStart, 111)
				f.delayNode(node.Index, 112)
			}
		}},
		{"a minority has 64 columns long after a host failure", "most custodians of only", func(f *fixture) {
			f.failMemberHost(30)
			for _, node := range f.Nodes[memberIndex+14:] {
				f.delayNode(node.Index, 112)
			}
		}},
		{"most custodians are few voters", "only 1 of 3 voters", func(f *fixture) {
			f.limitCommittee(3)
			f.delayNode(len(f.Nodes)-1, 112)
			f.delayNode(len(f.Nodes)-2, 112)
		}},
		{"commit in time", "", func(f *fixture) { f.delayNode(memberIndex, 120) }},
		{"late commit", "after the first acceptance", func(f *fixture) { f.delayNode(memberIndex, 122) }},
		{"late commit of a withheld round", "after the first acceptance", func(f *fixture) {
			f.Releases[8].Behavior, f.Releases[8].Columns = scenario.ReleaseWithhold, round.AllColumns().List()
			for column := range round.ColumnCount {
				f.Disclosures = append(f.Disclosures, history.Disclosure{
					At: convertSecond(108), Round: 9, HeaderHash: acknowledgedRound.Hash, Column: column,
				})
			}
			f.delayNode(memberIndex, 122)
		}},
		{"late commit of a node that joined just before the release", "after the first acceptance", func(f *fixture) {
			f.Nodes[memberIndex].IsAbsent = true
			f.addFault(memberIndex, scenario.ActionStart, 107)
			f.delayNode(memberIndex, 122)
		}},
		{"commit after an outage", "", func(f *fixture) { isolateMember(f, 116); f.delayNode(memberIndex, 161) }},
		{"late commit after an outage", "after the first acceptance", func(f *fixture) {
			isolateMember(f, 116)
			f.delayNode(memberIndex, 163)
		}},
		{"outage after the deadline", "after the first acceptance", func(f *fixture) {
			isolateMember(f, 122)
			f.delayNode(memberIndex, 151)
		}},
		{"a full-custody node ends an outage", "after the first acceptance", func(f *fixture) {
			f.hitOtherMembers(scenario.ActionKill, 116)
			f.delayNode(memberIndex, 122)
		}},
	})
	runSealedCases(t, promiseCustody, []historyCase{
		{"store lacks a column", "never obtained 1 columns", func(f *fixture) { f.addInventories().Missing.Add(3) }},
	})
}

// The members' majority needs the publisher's copy, whose sampling a full disk refuses.
func TestOwnCommitCountsAsThePublishersCopy(t *testing.T) {
	const violation = "most custodians of only"
	withOwnCommit := func(commits ...history.Transition) func(*fixture) {
		return func(f *fixture) {
			f.addFault(scenario.PublisherIndex, scenario.ActionFillDisk, 108.1)
			f.addFault(scenario.PublisherIndex, scenario.ActionFreeDisk, 111)
			f.delayNode(scenario.PublisherIndex, 112)
			for _, node := range f.Nodes[fullIndex : memberIndex+8] {
				f.delayNode(node.Index, 112)
			}
			f.OwnCommits = commits
		}
	}
	runSealedCases(t, promiseRecovery, []historyCase{
		{"commit before the disk filled up", "", withOwnCommit(newTransition(scenario.PublisherIndex, 107.9))},
		{"no commit", violation, withOwnCommit()},
		{"commit after the first acceptance", violation, withOwnCommit(newTransition(scenario.PublisherIndex, 111.5))},
		{"commit of another node", violation, withOwnCommit(newTransition(fullIndex, 107.9))},
		{"commit of another round", violation, withOwnCommit(*history.NewTransition(lastFixtureRound, scenario.PublisherIndex, convertSecond(95)))},
	})
}

func TestSealedAcknowledgementRules(t *testing.T) {
	runSealedCases(t, promiseAcknowledgement, []historyCase{
		{"reply before the seal", "without a seal", func(f *fixture) {
			f.Certificates[0].At, f.Submissions[0].End = convertSecond(108.5), convertSecond(108.7)
		}},
		{"reply before the checkpoint", "before its checkpoint", func(f *fixture) { f.Checkpoints[0].At = convertSecond(109.5) }},
		{"checkpoint of an earlier round", "before its checkpoint", func(f *fixture) {
			f.Checkpoints[0].Round, f.Checkpoints[0].HeaderHash = lastFixtureRound.Number, lastFixtureRound.Hash
		}},
		{"simulated queue refuses a new submission", "not about to expire", func(f *fixture) {
			f.Run.Mode, f.Submissions[0].Outcome = history.ModeSimulation, "queue_full"
		}},
		{"queue stalls", "acknowledged nothing", func(f *fixture) {
			f.Submissions[0].Outcome, f.Submissions[0].At = "not_certified", convertSecond(107.5)
			for range livenessRoundCount {
				f.addEmptyRound()
			}
		}},
		{"queue stalls after a fragment", "acknowledged nothing", func(f *fixture) {
			f.Submissions[0].Outcome, f.Submissions[0].At = "not_certified", convertSecond(107.5)
			for range livenessRoundCount + 1 {
				f.addEmptyRound()
			}
			f.Releases[8].Fragments = []history.Fragment{{}}
		}},
		{"certificate before the commits", "certified while members had stored 0", func(f *fixture) {
			f.Certificates[0].At = convertSecond(108.2)
		}},
		{"only the publisher has the certificate", "stores the certificate", func(f *fixture) {
			f.addInventories()
			for _, inventory := range f.Inventories[1:] {
				inventory.Rounds[0].IsCertified = false
			}
		}},
	})
}

func TestSealMustCountAnIncreaseThatHadTimeToSpread(t *testing.T) {
	plan := resolveFixturePlan(t)
	for second, expectedCount := range map[float64]int{30: 127, 100: 8} {
		f := newFixture(t, plan)
		f.Terms = []history.Term{{At: convertSecond(1)}}
		f.addFault(memberIndex, scenario.ActionSetStake, second).GroupCount = 127
		for index := range f.Nodes {
			f.Nodes[index].HasSeat = true
		}
		f.Sort()
		m := newModel(f.History, defaultInterval)
		released := &roundModel{Release: history.Release{At: convertSecond(108)}}
		require.Equal(t, expectedCount, m.getKnownCustody(m.nodes[memberIndex], released, released.At).Len())
	}
}
