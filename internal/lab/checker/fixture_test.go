package checker

import (
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	fullIndex   = 1
	memberIndex = 2
	// fixtureRoundCount rounds are released, round n at second 12n.
	fixtureRoundCount = 8
	endSecond         = 120
)

func resolveScenario(t testing.TB, text string) *scenario.Plan {
	path := filepath.Join(t.TempDir(), "scenario.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	file, err := scenario.Load(path)
	require.NoError(t, err)
	plan, err := file.Resolve(scenario.Overrides{})
	require.NoError(t, err)
	return plan
}

func convertSecond(second float64) history.Time { return history.Time((1e9 + second) * 1e6) }

func newRequest(second float64, outcome string) history.Request {
	return history.Request{At: convertSecond(second), End: convertSecond(second + 0.01), Outcome: outcome}
}

func getHeaderHash(number round.Number, variant int) round.Hash {
	return round.Hash{byte(number), byte(variant)}
}

// fixture is a history without a violation, which a test then changes.
type fixture struct {
	*history.History
	t    testing.TB
	plan *scenario.Plan
}

func resolveFixturePlan(t testing.TB) *scenario.Plan {
	return resolveScenario(t, "members = 32\nrounds = 8\nrows = 1\nscheme = \"sha256\"\n[full_custody]\ncount = 1\nmin_count = 1")
}

func newFixture(t testing.TB, plan *scenario.Plan) *fixture {
	f := &fixture{History: history.New(plan, history.ModeProcesses, 224, 1), t: t, plan: plan}
	for _, planned := range plan.Rounds {
		f.Releases = append(f.Releases, history.NewRelease(planned, 0, getHeaderHash(planned.Number, 0), convertSecond(12*float64(planned.Number))))
	}
	template := f.newRead(0, 1, 0, 0, 18)
	digests := f.getDigests(1, 0)
	for _, node := range plan.Nodes {
		for number := round.Number(1); number <= fixtureRoundCount; number++ {
			f.addAcceptance(node.Index, number, 12*float64(number)+1)
		}
		template.Node, template.Column = node.Index, f.getColumn(node.Index)
		template.SHA256 = digests[template.Column]
		f.Reads = append(f.Reads, template)
		f.addVerdict(node.Index, 1, 18)
		f.addStatus(node.Index, node.GroupCount, 18)
		f.addStatus(node.Index, node.GroupCount, endSecond)
	}
	f.addRecovery(1, history.OutcomeOK, endSecond)
	return f
}

func (f *fixture) getColumn(node int) int { return f.plan.Nodes[node].Columns.List()[0] }

func (f *fixture) getColumns(node, groupCount int) round.ColumnSet {
	return (&nodeModel{groups: listCustodyGroups(f.Nodes[node].NodeID)}).getColumns(groupCount)
}

// getAddedColumn returns a column that the member custodies at 16 groups and not at 8.
func (f *fixture) getAddedColumn() int {
	return f.getColumns(memberIndex, 16).Subtract(f.getColumns(memberIndex, 8)).List()[0]
}

func (f *fixture) getDigests(number round.Number, variant int) []round.Hash {
	digests, err := digestColumns(encodeMerkleRow, history.GeneratePayload(f.Run.Seed, number, variant, f.Run.RowCount))
	require.NoError(f.t, err)
	return digests
}

func (f *fixture) newRead(node int, number round.Number, variant, column int, second float64) history.Read {
	return history.Read{
		Request: newRequest(second, history.OutcomeOK), Protocol: scenario.ProtocolPeer, Node: node, Round: number, Column: column,
		ByteCount: round.CellBytes + f.Run.ProofBytes, SHA256: f.getDigests(number, variant)[column],
	}
}

// addRead adds a correct reply for the member's first column.
func (f *fixture) addRead(number round.Number, variant int, second float64) *history.Read {
	f.Reads = append(f.Reads, f.newRead(memberIndex, number, variant, f.getColumn(memberIndex), second))
	return &f.Reads[len(f.Reads)-1]
}

// addRefusal adds a failed read of the member's first column.
func (f *fixture) addRefusal(number round.Number, outcome string, second float64) *history.Read {
	f.Reads = append(f.Reads, history.Read{
		Request: newRequest(second, outcome), Protocol: scenario.ProtocolPeer, Node: memberIndex, Round: number, Column: f.getColumn(memberIndex),
	})
	return &f.Reads[len(f.Reads)-1]
}

func (f *fixture) addAcceptance(node int, number round.Number, second float64) {
	f.Acceptances = append(f.Acceptances, history.Acceptance{At: convertSecond(second), Node: node, Round: number})
}

// moveAcceptance sets the time at which the node accepts round 2.
func (f *fixture) moveAcceptance(node int, second float64) {
	f.removeAcceptance(node)
	f.addAcceptance(node, 2, second)
}

// removeAcceptance deletes the node's acceptance of round 2.
func (f *fixture) removeAcceptance(node int) {
	f.Acceptances = slices.DeleteFunc(f.Acceptances, func(other history.Acceptance) bool { return other.Node == node && other.Round == 2 })
}

// addVerdict adds a correct "accepted".
func (f *fixture) addVerdict(node int, number round.Number, second float64) *history.Verdict {
	custody := f.plan.Nodes[node].Columns
	others := round.AllColumns().Subtract(custody).List()
	rand.New(rand.NewPCG(uint64(node), number)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	f.Verdicts = append(f.Verdicts, history.Verdict{
		Request: newRequest(second, history.OutcomeOK), Node: node, Round: number, Status: statusAccepted, HeaderHash: getHeaderHash(number, 0),
		AcceptedAt: convertSecond(12*float64(number) + 1), CustodyColumns: custody.List(), SampledColumns: others[:min(sampleCount, len(others))],
	})
	return &f.Verdicts[len(f.Verdicts)-1]
}

// addOpenVerdict adds the member's verdict on round 2.
func (f *fixture) addOpenVerdict(status string, second float64) {
	f.Verdicts = append(f.Verdicts, history.Verdict{Request: newRequest(second, history.OutcomeOK), Node: memberIndex, Round: 2, Status: status})
}

func (f *fixture) addStatus(node, groupCount int, second float64) *history.Status {
	f.Statuses = append(f.Statuses, history.Status{
		Request: newRequest(second, history.OutcomeOK), Node: node, NodeID: f.Nodes[node].NodeID, LatestRound: min(fixtureRoundCount, round.Number(second/12)),
		RequiredGroupCount: f.Nodes[node].GroupCount, AdvertisedColumns: f.getColumns(node, groupCount).List(),
	})
	return &f.Statuses[len(f.Statuses)-1]
}

// raiseCustody makes the member offer 16 groups and advertise them at the end.
func (f *fixture) raiseCustody(second float64) {
	f.addFault(memberIndex, scenario.ActionOfferGroups, second).GroupCount = 16
	f.Statuses[2*memberIndex+1].AdvertisedColumns = f.getColumns(memberIndex, 16).List()
}

func (f *fixture) addRecovery(number round.Number, outcome string, second float64) *history.Recovery {
	payload := history.GeneratePayload(f.Run.Seed, number, 0, f.Run.RowCount)
	f.Recoveries = append(f.Recoveries, history.Recovery{
		Request: newRequest(second, outcome), Round: number, HeaderHash: getHeaderHash(number, 0), ByteCount: len(payload), SHA256: sha256.Sum256(payload),
	})
	return &f.Recoveries[len(f.Recoveries)-1]
}

func (f *fixture) addFault(node int, action scenario.Action, second float64) *history.Fault {
	f.Faults = append(f.Faults, history.Fault{At: convertSecond(second), End: convertSecond(second + 0.1), Node: node, Action: action})
	return &f.Faults[len(f.Faults)-1]
}

// restartMember applies actions to the member and starts it a second later.
func (f *fixture) restartMember(second float64, actions ...scenario.Action) {
	for _, action := range actions {
		f.addFault(memberIndex, action, second)
	}
	f.addFault(memberIndex, scenario.ActionStart, second+1)
}

// killMembersAtFirstRelease reduces the history to that release, and kills count members then.
func (f *fixture) killMembersAtFirstRelease(count int) {
	f.History = &history.History{Run: f.Run, Nodes: f.Nodes, Releases: f.Releases[:1]}
	for index := range count {
		f.addFault(memberIndex+index, scenario.ActionKill, 12)
	}
}

// withholdRound releases only columns of round 2. With fewer than 64, nobody accepts it.
func (f *fixture) withholdRound(columns round.ColumnSet) {
	f.Releases[1].Behavior, f.Releases[1].Columns = scenario.ReleaseWithhold, columns.List()
	for column := range columns.All() {
		f.Disclosures = append(f.Disclosures, history.Disclosure{At: convertSecond(24.5), Round: 2, Column: column})
	}
	if columns.Len() < round.DataColumnCount {
		f.Acceptances = slices.DeleteFunc(f.Acceptances, func(other history.Acceptance) bool { return other.Round == 2 })
	}
}

// reportEquivocation makes the member report two headers for round 2 at second 27.
func (f *fixture) reportEquivocation() {
	f.equivocateRound()
	f.Equivocations = append(f.Equivocations, history.Equivocation{At: convertSecond(27), Node: memberIndex, Round: 2})
}

// equivocateRound adds a second variant of round 2.
func (f *fixture) equivocateRound() {
	f.Releases[1].Behavior = scenario.ReleaseEquivocate
	second := f.Releases[1]
	second.Variant, second.HeaderHash, second.At = 1, getHeaderHash(2, 1), convertSecond(26)
	f.Releases = append(f.Releases, second)
}
