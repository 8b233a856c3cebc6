package main

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestListReportsEachSkippedRoundInItsOutputAndExitStatus(t *testing.T) {
	t.Parallel()
	n := startMockNetwork(t)
	lost := n.CommitEntries("lost")[0].Round
	n.CommitEntries()
	for _, node := range n.Mocks {
		node.Missing.Store(lost, true)
	}
	arguments := []string{"list", "--namespace", "own", "--json", "--network", n.File.Path, "--timeout=2s"}
	requireExit(t, 1, "round 1 is unreachable", arguments...)
	status, stdout, stderr := runWithInput("", append(arguments, "--skip-lost")...)
	require.Equal(t, 3, status, stderr)
	require.JSONEq(t, `{"unreachable_round": 1}`, stdout)
	requireExit(t, 0, "", append(arguments, "--skip-lost", "--from-round", "2")...)
}

// The index lies in a column that the members still have.
func TestListWithDataSkipsARoundWhoseIndexIsReadable(t *testing.T) {
	t.Parallel()
	n := startMockNetwork(t)
	n.CommitEntries(strings.Repeat("lost", round.CellPayloadBytes))
	intact := n.CommitEntries("intact")[0]
	n.Withhold(round.AllColumns().Subtract(round.NewColumnSet(0, 4)))
	arguments := []string{"list", "--namespace", "own", "--include-data", "--network", n.File.Path, "--timeout=2s"}
	status, stdout, stderr := runWithInput("", append(arguments, "--skip-lost")...)
	require.Equal(t, 3, status, stderr)
	require.Regexp(t, `^{"unreachable_round":1}\n.*`+intact.String()+`.*\n$`, stdout)
}

func TestListContinuesByACursorThatDetectsDiscardedRounds(t *testing.T) {
	t.Parallel()
	n := startMockNetwork(t)
	n.CommitEntries("a")
	base := n.GetNewestRound()
	arguments := []string{"list", "--namespace", "own", "--network", n.File.Path}
	listEntries := func(flags ...string) (printed, cursorFlag string) {
		status, stdout, stderr := runWithInput("", append(arguments, flags...)...)
		require.Zero(t, status, stderr)
		return stdout, "--cursor=" + regexp.MustCompile(`--cursor ([\w-]+)`).FindStringSubmatch(stderr)[1]
	}
	_, first := listEntries()
	later := n.CommitEntries("b")[0]
	printed, second := listEntries(first)
	require.Equal(t, later.String()+"\n", printed)
	line, _ := listEntries(first, "--json")
	var entry listedEntry
	require.NoError(t, json.Unmarshal([]byte(line), &entry))
	require.Equal(t, second, "--cursor="+entry.NextCursor, "a follower gets its cursor from the entries")
	for _, flag := range []string{second, "--from-round=3"} {
		printed, same := listEntries(flag)
		require.Equal(t, []string{"", second}, []string{printed, same})
	}
	requireExit(t, 1, "discarded", append(arguments, "--from-round=4")...)
	requireExit(t, 1, "discarded", append(arguments, "--from-round=4", "--follow")...)
	requireExit(t, 2, "--cursor", append(arguments, "--cursor=x")...)

	// Another chain continues from round 1, and passes the cursor.
	term, counted := n.GetFirstTerm(), []round.ID{base}
	term.Counter++
	for range 3 {
		counted = append(counted, n.ReleaseInTerm(counted[len(counted)-1], term).ID)
	}
	for _, node := range n.Mocks {
		node.Proof.Store(n.SignProofInTerm(term, counted...))
	}
	requireExit(t, 1, "discarded", append(arguments, second)...)
	listEntries(first)
	// The new chain has passed this number too.
	status, _, stderr := runWithInput("", append(arguments, "--from-round=3")...)
	require.True(t, status == 0 || strings.Contains(stderr, "discarded"), stderr)
	knownbug.ExpectFailure(t, "W714", func(t testing.TB) { require.NotZero(t, status, "the list omits the new round 2 without an error") })
}
