package checker

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// historyCase changes the fixture. Every resulting violation must be of the
// table's promise, and one must contain expected. An empty expected means none.
type historyCase struct {
	name, expected string
	change         func(f *fixture)
}

func runHistoryCases(t *testing.T, promise int, cases []historyCase) {
	plan := resolveFixturePlan(t)
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t, plan)
			testCase.change(f)
			f.Sort()
			result, err := Check(f.History)
			require.NoError(t, err)
			violations := result.Violations
			if testCase.expected == "" {
				require.Empty(t, violations)
				return
			}
			require.True(t, slices.ContainsFunc(violations, func(violation history.Violation) bool {
				return strings.Contains(violation.Message, testCase.expected)
			}), "%+v", violations)
			for _, violation := range violations {
				require.Equal(t, promise, violation.Promise, violation.Message)
			}
		})
	}
}

func TestRunRules(t *testing.T) {
	runHistoryCases(t, promiseNone, []historyCase{
		{"healthy", "", func(*fixture) {}},
		{"crash", "crashed: panic", func(f *fixture) {
			f.Processes = []history.Process{{At: convertSecond(125), Node: memberIndex, State: history.ProcessCrashed, Error: "panic"}}
		}},
		{"failed fault", "fault stop failed", func(f *fixture) { f.addFault(memberIndex, scenario.ActionStop, 125).Error = "timeout" }},
		{"ban of an honest node", "banned the honest node", func(f *fixture) { f.Bans = []history.Ban{{Node: memberIndex, Peer: fullIndex}} }},
		{"ban of a corrupt node", "", func(f *fixture) {
			f.Bans, f.Nodes[3].Behavior = []history.Ban{{Node: memberIndex, Peer: 3}}, scenario.BehaviorCorrupt
		}},
		{"status timeout", "GET /v1/node failed", func(f *fixture) { f.addStatus(memberIndex, 8, 50).Outcome = history.OutcomeTimeout }},
		{"no reads", "0 reads", func(f *fixture) { f.Reads = nil }},
		{"no verdicts", "0 verdicts", func(f *fixture) { f.Verdicts = nil }},
		{"no statuses", "0 statuses", func(f *fixture) { f.Statuses = nil }},
		{"no recoveries", "no recovery", func(f *fixture) { f.Recoveries = nil }},
		{"missing releases", "8 live rounds were released, expected 9", func(f *fixture) { f.Run.LiveRoundCount++ }},
		{"empty run", "no live round", func(f *fixture) { f.History = &history.History{Run: f.Run, Nodes: f.Nodes} }},
		{"publisher is lost before any acceptance", "", func(f *fixture) {
			f.History = &history.History{Run: f.Run, Nodes: f.Nodes, Releases: f.Releases[:1]}
			f.addFault(scenario.PublisherIndex, scenario.ActionKill, 12)
		}},
		{"most custodians are lost before any acceptance", "", func(f *fixture) { f.killMembersAtFirstRelease(28) }},
		{"few custodians are lost, and nothing is accepted", "no live round", func(f *fixture) {
			f.killMembersAtFirstRelease(2)
		}},
		{"publisher never releases, and is lost late", "no live round", func(f *fixture) {
			f.History = &history.History{Run: f.Run, Nodes: f.Nodes}
			f.Run.FirstReleaseAt = convertSecond(12)
			f.addFault(scenario.PublisherIndex, scenario.ActionKill, 49)
		}},
		{"simulation without probes", "", func(f *fixture) {
			f.Run.Mode, f.Statuses, f.Verdicts, f.Recoveries, f.Reads[0].SHA256 = history.ModeSimulation, nil, nil, nil, round.Hash{}
		}},
	})
}

func TestAcceptanceRules(t *testing.T) {
	runHistoryCases(t, promiseAcceptance, []historyCase{
		{"unknown status", "status is \"ok\"", func(f *fixture) { f.addOpenVerdict("ok", 30) }},
		{"acceptance before an equivocation report", "", func(f *fixture) { f.reportEquivocation() }},
		{"acceptance after an equivocation report", "after it reported equivocation", func(f *fixture) {
			f.reportEquivocation()
			f.moveAcceptance(memberIndex, 27.001)
		}},
		{"equivocation forgotten at a power loss", "after it reported equivocation", func(f *fixture) {
			f.reportEquivocation()
			f.restartMember(28, scenario.ActionPowerLoss)
			f.moveAcceptance(memberIndex, 30)
		}},
		{"equivocation lost with the disk", "", func(f *fixture) {
			f.reportEquivocation()
			f.restartMember(28, scenario.ActionKill, scenario.ActionWipeDisk)
			f.moveAcceptance(memberIndex, 30)
		}},
		{"unreleased round", "never released", func(f *fixture) { f.addAcceptance(memberIndex, 9, 110) }},
		{"unreleased header", "never released", func(f *fixture) { f.addVerdict(memberIndex, 2, 30).HeaderHash = round.Hash{99} }},
		{"another node's custody", "custody columns", func(f *fixture) { f.addVerdict(memberIndex, 2, 30).CustodyColumns = f.getColumns(3, 8).List() }},
		{"custody from before a rise", "custody columns", func(f *fixture) { f.raiseCustody(19); f.addVerdict(memberIndex, 2, 30) }},
		{"custody pinned before a rise", "", func(f *fixture) { f.raiseCustody(24.5); f.addVerdict(memberIndex, 2, 30) }},
		{"seven samples", "8 distinct", func(f *fixture) { v := f.addVerdict(memberIndex, 2, 30); v.SampledColumns = v.SampledColumns[1:] }},
		{"sample in custody", "8 distinct", func(f *fixture) { f.addVerdict(memberIndex, 2, 30).SampledColumns[0] = f.getColumn(memberIndex) }},
		{"sample out of range", "8 distinct", func(f *fixture) { f.addVerdict(memberIndex, 2, 30).SampledColumns[0] = 128 }},
		{"constant draw", "previous round", func(f *fixture) {
			f.addVerdict(memberIndex, 2, 30).SampledColumns = f.Verdicts[memberIndex].SampledColumns
		}},
		{"draw changes with a new disk", "sampled columns changed", func(f *fixture) {
			f.restartMember(110, scenario.ActionKill, scenario.ActionWipeDisk)
			samples := f.addVerdict(memberIndex, 2, 30).SampledColumns
			f.addVerdict(memberIndex, 1, 115).SampledColumns = samples
		}},
		{"draw without a secret", "predictable", func(f *fixture) {
			for _, node := range f.plan.Nodes[memberIndex:] {
				f.addVerdict(node.Index, 2, 30).SampledColumns = round.AllColumns().Subtract(node.Columns).List()[:8]
			}
		}},
		{"verdict lost at a power loss", "after it was accepted", func(f *fixture) {
			f.restartMember(26, scenario.ActionPowerLoss)
			f.addOpenVerdict("pending", 28)
		}},
		{"verdict recomputed after a power loss", "verdict changed", func(f *fixture) {
			f.restartMember(26, scenario.ActionPowerLoss)
			f.addVerdict(memberIndex, 1, 30).AcceptedAt = convertSecond(29)
		}},
		{"verdict lost with the disk", "", func(f *fixture) {
			f.restartMember(26, scenario.ActionKill, scenario.ActionWipeDisk)
			f.addOpenVerdict("pending", 28)
		}},
		{"requested verdict stays pending", "after the deadline", func(f *fixture) {
			f.restartMember(26, scenario.ActionKill, scenario.ActionWipeDisk)
			f.addOpenVerdict("pending", 28)
			f.addOpenVerdict("pending", 70)
		}},
		{"first process ends before its first write", "", func(f *fixture) { endFirstProcess(f, 23.2) }},
		{"first process forgets its join", "not sampled", func(f *fixture) { endFirstProcess(f, 26) }},
		{"first request for an old verdict", "", func(f *fixture) {
			f.restartMember(26, scenario.ActionKill, scenario.ActionWipeDisk)
			f.addOpenVerdict("pending", 110)
		}},
		{"accepted on a full disk", "every write", func(f *fixture) { f.addFault(memberIndex, scenario.ActionFillDisk, 90) }},
		{"accepted after the disk was freed", "", func(f *fixture) {
			f.addFault(memberIndex, scenario.ActionFillDisk, 90)
			f.addFault(memberIndex, scenario.ActionFreeDisk, 96.5)
		}},
		{"accepted without a sample", "had not left", func(f *fixture) {
			columns := round.NewColumnSet(f.addVerdict(memberIndex, 2, 30).SampledColumns[1:]...).Union(f.getColumns(memberIndex, 8))
			f.withholdRound(columns)
			f.Releases[1].Behavior = scenario.ReleaseSelective
		}},
		{"withheld round stays unavailable", "", func(f *fixture) {
			f.withholdRound(f.getColumns(0, 63))
			f.addOpenVerdict("unavailable", 40)
			f.addOpenVerdict("unavailable", 110)
		}},
		{"unavailable is final", "not sampled", func(f *fixture) { f.withholdRound(f.getColumns(0, 63)); f.Releases[1].RevealAt = convertSecond(60) }},
		{"never accepted", "not sampled 36s", func(f *fixture) { f.removeAcceptance(memberIndex) }},
		{"accepted just in time", "", func(f *fixture) { f.moveAcceptance(memberIndex, 59) }},
		{"missed round is never accepted", "not sampled", func(f *fixture) { f.restartMember(23.5, scenario.ActionKill); f.removeAcceptance(memberIndex) }},
		{"resumed node does not accept", "not sampled", func(f *fixture) {
			f.addFault(memberIndex, scenario.ActionPause, 23)
			f.addFault(memberIndex, scenario.ActionResume, 26)
			f.removeAcceptance(memberIndex)
		}},
		{"resuming does not start a stopped node", "", func(f *fixture) {
			f.addFault(memberIndex, scenario.ActionStop, 22)
			f.addFault(memberIndex, scenario.ActionPause, 23)
			f.addFault(memberIndex, scenario.ActionResume, 26)
			f.removeAcceptance(memberIndex)
		}},
		{"partitioned node does not accept", "", func(f *fixture) {
			f.addFault(memberIndex, scenario.ActionPartition, 23)
			f.removeAcceptance(memberIndex)
		}},
		{"equivocated round is not accepted", "", func(f *fixture) { f.equivocateRound(); f.removeAcceptance(memberIndex) }},
	})
}

func TestServingRules(t *testing.T) {
	runHistoryCases(t, promiseServing, []historyCase{
		{"wrong bytes", "SHA-256", func(f *fixture) { f.addRead(2, 0, 30).SHA256[0]++ }},
		{"wrong round", "SHA-256", func(f *fixture) { f.addRead(2, 0, 30).Round = 1 }},
		{"wrong index", "SHA-256", func(f *fixture) { f.addRead(2, 0, 30).Column ^= 1 }},
		{"empty reply", "as 0 bytes", func(f *fixture) { f.addRead(2, 0, 30).ByteCount = 0 }},
		{"unreleased round", "never released", func(f *fixture) { f.addRead(9, 0, 30) }},
		{"repeated violation", "(2 occurrences)", func(f *fixture) { f.addRead(9, 0, 30); f.addRead(9, 0, 31) }},
		{"selected variant", "", func(f *fixture) { f.equivocateRound(); f.addRead(2, 1, 30).HeaderHash = getHeaderHash(2, 1) }},
		{"other variant", "expected header", func(f *fixture) { f.equivocateRound(); f.addRead(2, 1, 30).HeaderHash = getHeaderHash(2, 0) }},
		{"default is not the accepted variant", "expected header", func(f *fixture) {
			f.equivocateRound()
			f.addVerdict(memberIndex, 2, 28)
			f.addRead(2, 1, 30)
		}},
	})
}

func TestCustodyRules(t *testing.T) {
	cases := []historyCase{
		{"new identity", "custody set of node", func(f *fixture) { f.addStatus(memberIndex, 8, 30).NodeID = f.Nodes[3].NodeID }},
		{"wrong set", "custody set of node", func(f *fixture) { f.addStatus(memberIndex, 8, 30).AdvertisedColumns = f.getColumns(3, 8).List() }},
		{"set shrinks", "expected at least 16", func(f *fixture) { f.addStatus(memberIndex, 16, 30) }},
		{"configured count is pending at the launch", "", func(f *fixture) {
			f.addStatus(fullIndex, 8, 14).RequiredGroupCount = 8
			slices.SortStableFunc(f.Statuses, func(a, b history.Status) int { return int(a.At - b.At) })
		}},
		{"configured count is withdrawn at the launch", "expected at least 128", func(f *fixture) { f.addStatus(fullIndex, 8, 20).RequiredGroupCount = 8 }},
		{"configured count is never shown", "expected at least 128", func(f *fixture) {
			f.Statuses = slices.DeleteFunc(f.Statuses, func(status history.Status) bool { return status.Node == fullIndex })
			f.addStatus(fullIndex, 8, 49).RequiredGroupCount = 8
		}},
		{"offer lost at a restart", "expected at least 16", func(f *fixture) {
			f.raiseCustody(26)
			f.restartMember(28, scenario.ActionPowerLoss)
			f.addStatus(memberIndex, 8, 30)
		}},
		{"set shrinks with the disk", "expected at least 16", func(f *fixture) { shrinkAfterWipe(f) }},
		{"provisional set after a wipe", "expected at least 16", func(f *fixture) { shrinkAfterWipe(f).IsCustodyProvisional = true }},
		{"provisional set after a restore", "", func(f *fixture) {
			shrinkAfterWipe(f).IsCustodyProvisional = true
			for index, fault := range f.Faults {
				if fault.Action == scenario.ActionWipeDisk {
					f.Faults[index].Action = scenario.ActionRestoreDisk
				}
			}
		}},
		{"rise is lost with the disk inside a partition", "expected at least 16", func(f *fixture) { wipeAfterIsolatedRise(f, 28) }},
		{"no set after a disk loss", "", func(f *fixture) {
			status := shrinkAfterWipe(f)
			status.AdvertisedColumns, status.IsCustodyProvisional = nil, true
		}},
		{"no set long after a disk loss", "states no custody set", func(f *fixture) {
			f.restartMember(30, scenario.ActionKill, scenario.ActionWipeDisk)
			status := f.addStatus(memberIndex, 8, 70)
			status.AdvertisedColumns, status.IsCustodyProvisional = nil, true
		}},
		{"no set with an intact disk", "expected at least 8", func(f *fixture) {
			status := f.addStatus(memberIndex, 8, 30)
			status.AdvertisedColumns, status.IsCustodyProvisional = nil, true
		}},
		{"rise is lost after the partition", "expected at least 16", func(f *fixture) { wipeAfterIsolatedRise(f, 34) }},
		{"configured rise is ignored", "expected at least 16", configureRise},
		{"configured rise on a full disk", "", func(f *fixture) {
			configureRise(f)
			f.addFault(memberIndex, scenario.ActionFillDisk, 26)
			f.addFault(memberIndex, scenario.ActionFreeDisk, 32)
		}},
		{"stake is ignored", "expected at least 16", func(f *fixture) { f.addFault(memberIndex, scenario.ActionSetStake, 26).GroupCount = 16 }},
		{"fall within the window", "expected at least 16", func(f *fixture) { addRiseAndFall(f); f.addStatus(memberIndex, 8, 60) }},
		{"fall after the window", "", func(f *fixture) { addRiseAndFall(f) }},
		{"round of the higher set is dropped", "not_custodied", func(f *fixture) {
			addRiseAndFall(f)
			f.addRefusal(5, "not_custodied", 80).Column = f.getAddedColumn()
		}},
		{"round after the higher set", "", func(f *fixture) {
			addRiseAndFall(f)
			f.addRefusal(6, "not_custodied", 80).Column = f.getAddedColumn()
		}},
		{"column is not advertised", "", func(f *fixture) { f.addRefusal(2, "not_custodied", 30).Column = f.getAddedColumn() }},
		{"expired after the window", "", func(f *fixture) { f.Run.RetentionRounds = 3; f.addRefusal(2, "expired", 61) }},
		{"expired just before its end", "expired", func(f *fixture) { f.Run.RetentionRounds = 3; f.addRefusal(2, "expired", 59) }},
		{"timeout during a restart", "", func(f *fixture) {
			f.restartMember(29.5, scenario.ActionKill)
			f.addRefusal(2, history.OutcomeTimeout, 30)
		}},
		{"HTTP timeout during a partition", "timeout", func(f *fixture) {
			f.addFault(memberIndex, scenario.ActionPartition, 110)
			f.addRefusal(2, history.OutcomeTimeout, 115).Protocol = scenario.ProtocolHTTP
		}},
		{"second variant in transit", "unknown_round", func(f *fixture) {
			f.equivocateRound()
			f.addRefusal(2, outcomeUnknownRound, 27).HeaderHash = getHeaderHash(2, 1)
		}},
		{"second variant stays unknown", "unknown_round", func(f *fixture) {
			f.equivocateRound()
			f.addRefusal(2, outcomeUnknownRound, 50).HeaderHash = getHeaderHash(2, 1)
		}},
		{"future round is unknown", "unknown_round", func(f *fixture) { f.addRefusal(9, outcomeUnknownRound, 30) }},
		{"future round is backfilling", "", func(f *fixture) { f.addRefusal(9, outcomeBackfilling, 30) }},
		{"backfilling before acceptance", "", func(f *fixture) { f.addRefusal(2, outcomeBackfilling, 24.5) }},
		{"backfilling for a stored column", "intact disk", func(f *fixture) {
			f.restartMember(26, scenario.ActionPowerLoss)
			f.addRefusal(2, outcomeBackfilling, 28)
		}},
		{"reply is in flight at a disk loss", "", func(f *fixture) {
			f.addRead(2, 0, 25.9).End = convertSecond(26.2)
			f.restartMember(26, scenario.ActionKill, scenario.ActionWipeDisk)
			f.addRefusal(2, outcomeBackfilling, 28)
		}},
		{"backfilling for a column served since a disk loss", "intact disk", func(f *fixture) {
			f.restartMember(26, scenario.ActionKill, scenario.ActionWipeDisk)
			f.addRead(2, 0, 27.5)
			f.addRefusal(2, outcomeBackfilling, 28)
		}},
		{"backfilling after a bit flip", "", func(f *fixture) {
			f.addFault(memberIndex, scenario.ActionFlipBits, 26)
			f.addRefusal(2, outcomeBackfilling, 110)
		}},
		{"damage is never repaired", "after the deadline", func(f *fixture) {
			f.addFault(memberIndex, scenario.ActionFlipBits, 26)
			f.addRefusal(2, outcomeBackfilling, 30)
			f.addRefusal(2, outcomeBackfilling, 110)
		}},
		{"backfilling after a rise", "", func(f *fixture) {
			f.raiseCustody(90)
			f.addRefusal(2, outcomeBackfilling, 110).Column = f.getAddedColumn()
		}},
		{"backfill of a rise never ends", "after the deadline", func(f *fixture) {
			f.raiseCustody(40)
			f.addRefusal(2, outcomeBackfilling, 110).Column = f.getAddedColumn()
		}},
		{"restart fetches a missed round", "", func(f *fixture) { addBackfill(f, 16) }},
		{"restart fetches stored rounds", "lacked at most", func(f *fixture) { addBackfill(f, 16+4*8) }},
	}
	for _, outcome := range []string{"not_custodied", outcomeUnknownRound, "expired", "throttled", history.OutcomeTimeout, history.OutcomeUnreachable, history.OutcomeError} {
		cases = append(cases, historyCase{outcome, outcome, func(f *fixture) { f.addRefusal(2, outcome, 30) }})
	}
	runHistoryCases(t, promiseCustody, cases)
}

func configureRise(f *fixture) {
	f.restartMember(28, scenario.ActionStop)
	f.addFault(memberIndex, scenario.ActionConfigureGroups, 28.5).GroupCount = 16
}

// endFirstProcess ends the process that started on an empty disk at second 23. The member never samples round 2.
func endFirstProcess(f *fixture, second float64) {
	f.restartMember(22, scenario.ActionKill, scenario.ActionWipeDisk)
	f.restartMember(second, scenario.ActionPowerLoss)
	f.removeAcceptance(memberIndex)
}

// wipeAfterIsolatedRise raises the member's count in a partition that heals at second 30.
func wipeAfterIsolatedRise(f *fixture, wipeSecond float64) {
	f.addFault(memberIndex, scenario.ActionPartition, 26)
	f.addFault(memberIndex, scenario.ActionOfferGroups, 27).GroupCount = 16
	f.addFault(memberIndex, scenario.ActionHeal, 30)
	f.restartMember(wipeSecond, scenario.ActionKill, scenario.ActionWipeDisk)
}

func shrinkAfterWipe(f *fixture) *history.Status {
	f.raiseCustody(26)
	f.restartMember(28, scenario.ActionKill, scenario.ActionWipeDisk)
	return f.addStatus(memberIndex, 8, 30)
}

// addRiseAndFall makes the member require 16 groups until second 28, with a window of 36 s.
func addRiseAndFall(f *fixture) {
	f.Run.RetentionRounds = 3
	f.addFault(memberIndex, scenario.ActionOfferGroups, 26).GroupCount = 16
	f.addFault(memberIndex, scenario.ActionOfferGroups, 28).GroupCount = 8
}

// addBackfill makes the member miss round 5 and then fetch columnCount columns.
func addBackfill(f *fixture, columnCount int64) {
	f.restartMember(59.5, scenario.ActionStop)
	f.Backfills = []history.Backfill{{At: convertSecond(60.7), End: convertSecond(61), Node: memberIndex, FetchedBytes: columnCount * int64(round.CellBytes+f.Run.ProofBytes)}}
}

func TestRebuildingRules(t *testing.T) {
	// The deadline is at second 49: two rounds after the full-custody node's acceptance.
	refuseColumn := func(f *fixture, second float64) {
		f.withholdRound(round.DataColumns())
		f.moveAcceptance(memberIndex, 55)
		f.addRefusal(2, outcomeBackfilling, second)
	}
	runHistoryCases(t, promiseRebuilding, []historyCase{
		{"before the deadline", "", func(f *fixture) { refuseColumn(f, 48) }},
		{"after the deadline", "custodian lacks", func(f *fixture) { refuseColumn(f, 50) }},
		{"no full-custody node", "", func(f *fixture) { refuseColumn(f, 50); f.addFault(fullIndex, scenario.ActionKill, 30) }},
		{"custodian was down", "", func(f *fixture) { refuseColumn(f, 50); f.restartMember(40, scenario.ActionKill) }},
		{"recipient rebuilds late", "full-custody node lacks", func(f *fixture) {
			f.withholdRound(round.DataColumns())
			f.Releases[1].Recipients = []int{fullIndex}
			f.moveAcceptance(fullIndex, 55)
		}},
		{"gathering takes a round", "", func(f *fixture) { f.withholdRound(round.DataColumns()); f.moveAcceptance(fullIndex, 55) }},
		{"column reaches no custodian", "no member served or accepted", func(f *fixture) {
			f.withholdRound(round.DataColumns())
			f.Releases[1].Recipients = []int{fullIndex}
			f.Acceptances = slices.DeleteFunc(f.Acceptances, func(other history.Acceptance) bool {
				return other.Round > 3 || other.Round == 2 && other.Node >= memberIndex
			})
			f.Releases, f.Run.LiveRoundCount = f.Releases[:3], 3
			for index := 1; index < len(f.Statuses); index += 2 {
				f.Statuses[index].Request = newRequest(55, history.OutcomeOK)
			}
		}},
	})
}

func TestRecoveryRules(t *testing.T) {
	killCustodians := func(f *fixture, isKilled func(scenario.Node) bool) {
		for _, node := range f.plan.Nodes {
			if isKilled(node) {
				f.addFault(node.Index, scenario.ActionKill, 110)
			}
		}
		f.addRecovery(2, history.OutcomeTimeout, 115)
	}
	runHistoryCases(t, promiseRecovery, []historyCase{
		{"wrong bytes", "not the published bytes", func(f *fixture) { f.addRecovery(2, history.OutcomeOK, 30).SHA256[0]++ }},
		{"failure", "recovery failed", func(f *fixture) { f.addRecovery(2, history.OutcomeError, 30) }},
		{"failure before the first acceptance", "", func(f *fixture) { f.addRecovery(2, history.OutcomeError, 24.5) }},
		{"failure after the publisher's own acceptance", "recovery failed", func(f *fixture) {
			f.moveAcceptance(scenario.PublisherIndex, 24.1)
			f.addRecovery(2, history.OutcomeError, 24.5)
		}},
		{"failure after an acceptance in the publisher's partition", "recovery failed", func(f *fixture) {
			f.addFault(scenario.PublisherIndex, scenario.ActionPartition, 23)
			f.addFault(memberIndex, scenario.ActionPartition, 23)
			f.moveAcceptance(memberIndex, 24.1)
			f.addFault(memberIndex, scenario.ActionHeal, 24.2)
			f.addRecovery(2, history.OutcomeError, 24.5)
		}},
		{"failure after the window", "", func(f *fixture) { f.Run.RetentionRounds = 3; f.addRecovery(2, "expired", 61) }},
		{"failure without full-custody nodes", "recovery failed", func(f *fixture) {
			killCustodians(f, func(node scenario.Node) bool { return node.Role != scenario.RoleMember })
		}},
		{"failure without the custodians of a column", "", func(f *fixture) {
			killCustodians(f, func(node scenario.Node) bool { return node.Columns.Has(0) })
		}},
		{"column is stored late", "live custodian lacks", func(f *fixture) { f.moveAcceptance(memberIndex, 45); f.addRefusal(2, outcomeBackfilling, 38) }},
		{"column is stored in time", "", func(f *fixture) { f.moveAcceptance(memberIndex, 45); f.addRefusal(2, outcomeBackfilling, 36) }},
		{"one false acceptance is plausible", "", func(f *fixture) { f.withholdRound(f.getColumns(memberIndex, 63)); f.addAcceptance(memberIndex, 2, 25) }},
		{"false acceptances exceed the bound", "2 nodes sampled", func(f *fixture) {
			f.withholdRound(f.getColumns(memberIndex, 16).Union(f.getColumns(3, 8)))
			f.addAcceptance(memberIndex, 2, 25)
			f.addAcceptance(3, 2, 25)
		}},
	})
}

func TestMalformedHistoryIsAnError(t *testing.T) {
	plan := resolveFixturePlan(t)
	for expected, change := range map[string]func(*fixture){
		"scheme is":       func(f *fixture) { f.Run.Scheme = "md5" },
		"row_count 0":     func(f *fixture) { f.Run.RowCount = 0 },
		"has column 128":  func(f *fixture) { f.Reads[0].Column = 128 },
		"no node record":  func(f *fixture) { f.Nodes = nil },
		"has interval 0s": func(f *fixture) { f.Run.Interval = 0 },
	} {
		f := newFixture(t, plan)
		change(f)
		_, err := Check(f.History)
		require.ErrorContains(t, err, expected)
	}
}
