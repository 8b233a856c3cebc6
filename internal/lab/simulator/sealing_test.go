package simulator

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// countNodes returns how many nodes made a transition of a round before a time.
func countNodes(transitions []history.Transition, number round.Number, before history.Time) int {
	nodes := map[int]bool{}
	for _, transition := range transitions {
		if transition.Round == number && transition.At < before {
			nodes[transition.Node] = true
		}
	}
	return len(nodes)
}

// findFaultTime returns the time of the first fault with action.
func findFaultTime(recorded *history.History, action scenario.Action) history.Time {
	index := slices.IndexFunc(recorded.Faults, func(fault history.Fault) bool { return fault.Action == action })
	return recorded.Faults[index].At
}

func TestSmallNetworkAcceptsWithoutFullCustodyNodes(t *testing.T) {
	recorded := simulateWithoutViolation(t, readScenario(t, "devnet-no-full")).History
	require.Equal(t, 25, countNodes(recorded.Acceptances, 4, recorded.Inventories[0].At))
}

// The nodes that are down are half of the custodians of most columns, and may be the half that survives.
func TestSmallNetworkWithoutAMajorityAcceptsOnceItsFullCustodyNodesReturn(t *testing.T) {
	recorded := simulateWithoutViolation(t, readScenario(t, "devnet-no-full-one-member")).History
	returnedAt := findFaultTime(recorded, scenario.ActionStart)
	require.Equal(t, 24, countNodes(recorded.Samplings, 4, returnedAt))
	require.Zero(t, countNodes(recorded.Acceptances, 4, returnedAt))
	require.Equal(t, 26, countNodes(recorded.Acceptances, 4, recorded.Inventories[0].At))
}

func TestNextTermSealsAnInterruptedRound(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	recorded := simulateWithoutViolation(t, readScenario(t, "failover-before-seal")).History
	require.Zero(t, countNodes(recorded.Acceptances, 2, findFaultTime(recorded, scenario.ActionStart)))
	require.Equal(t, len(recorded.Nodes), countNodes(recorded.Acceptances, 2, recorded.Inventories[0].At))
}

func TestRoundsStaySampledUntilTheMajorityReturns(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	recorded := simulateWithoutViolation(t, readScenario(t, "majority-down")).History
	returnedAt := findFaultTime(recorded, scenario.ActionStart)
	for number := round.Number(2); number <= 4; number++ {
		require.Greater(t, countNodes(recorded.Samplings, number, returnedAt), len(recorded.Nodes)/3)
		require.Zero(t, countNodes(recorded.Acceptances, number, returnedAt))
		require.Equal(t, len(recorded.Nodes), countNodes(recorded.Acceptances, number, recorded.Inventories[0].At))
	}
}

func TestMinorityWithThePublisherSamplesButNeverAccepts(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	recorded := simulateWithoutViolation(t, readScenario(t, "minority-side-dies")).History
	require.Greater(t, countNodes(recorded.Samplings, 3, recorded.Inventories[0].At), len(recorded.Nodes)/10)
	require.Zero(t, countNodes(recorded.Acceptances, 3, recorded.Inventories[0].At))
}

func TestStartIsRecordedWhenItSucceeds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	recorded := simulateWithoutViolation(t, readScenario(t, "empty-and-full-disk")).History
	freedAt := findFaultTime(recorded, scenario.ActionFreeDisk)
	require.GreaterOrEqual(t, findFaultTime(recorded, scenario.ActionStart), freedAt)
}

func TestCustomerIsServedAcrossAPausedLeader(t *testing.T) {
	text, err := os.ReadFile("../../../scenarios/ci/customer.toml")
	require.NoError(t, err)
	recorded := simulateWithoutViolation(t, string(text)).History
	var followed []history.ListEntry
	var last history.Listing
	for _, listing := range recorded.Listings {
		if listing.IsFollower {
			followed = append(followed, listing.Entries...)
		} else {
			last = listing
		}
	}
	require.Equal(t, last.Entries, followed)
	publishers, acknowledgementCount := map[int]bool{}, 0
	for _, submission := range recorded.Submissions {
		if submission.IsKeyed && submission.Outcome == history.OutcomeOK {
			publishers[submission.Node] = true
			acknowledgementCount++
		}
	}
	require.Len(t, publishers, 2)
	require.Greater(t, len(followed), 10)
	require.Greater(t, acknowledgementCount, len(followed), "some acknowledgements answer a retry")
}

func TestOnlyAStoredRoundHasAnOwnCommit(t *testing.T) {
	t.Parallel()
	result, err := RunText(t.Context(), smallScenario+`event = [{ action = "full_disk", class = "publisher", round = 1, offset = "3s", duration = "12s" }]`)
	require.NoError(t, err)
	require.Empty(t, result.Report.Violations)
	require.Len(t, result.History.Releases, 2)
	require.Len(t, result.History.OwnCommits, 1)
	require.Equal(t, result.History.Releases[0].HeaderHash, result.History.OwnCommits[0].HeaderHash)
}
