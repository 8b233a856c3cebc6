package client

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// startDataList returns a list with data whose passes the test runs, and which fails at any entry.
func startDataList(t *testing.T, timeout time.Duration) (*readertest.Network, *list) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256", MaxRows: 1}, 128, 128)
	c, err := Open(n.File.Path, Options{Timeout: timeout})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return n, c.newList("own", ListOptions{}, true, func(Entry, []byte) error { return io.EOF })
}

func TestFollowerReportsTheExpiryOfAFirstEntryThatFollowsItsStart(t *testing.T) {
	t.Parallel()
	n, follower := startDataList(t, 0)
	n.CommitEntries()
	require.NoError(t, follower.listRounds(t.Context()))
	started := n.CommitEntries("This entry ends in the next round.")
	follower.lister.ContinueAfter(started[0].Round)
	n.Floor.Store(started[0].Round.Number + 1)
	n.CommitAfter(started)
	require.ErrorIs(t, follower.listRounds(t.Context()), ErrExpired)
}

func TestUnavailableDataDoesNotHideThatItsRoundWasDiscarded(t *testing.T) {
	t.Parallel()
	n, follower := startDataList(t, 5*time.Second)
	n.CommitEntries()
	base := n.GetNewestRound()
	lost := n.CommitEntries("lost")[0]
	require.ErrorIs(t, follower.listRounds(t.Context()), io.EOF)

	follower.visitError = nil
	term := n.GetFirstTerm()
	term.Counter++
	proof := n.SignProofInTerm(term, base)
	for _, node := range n.Mocks {
		node.Missing.Store(lost.Round, nil)
		node.Proof.Store(proof)
	}
	n.ReleaseInTerm(base, term)
	n.Withhold(round.AllColumns())
	require.ErrorIs(t, follower.listRounds(t.Context()), listing.ErrDiscarded)
}

func TestRoundsThatAreLeftOutAreReportedInTheOrderOfTheEntries(t *testing.T) {
	t.Parallel()
	n, other := startDataList(t, 0)
	n.CommitEntries("first")
	n.ReleaseInTerm(n.GetNewestRound(), n.GetFirstTerm())
	n.CommitEntries("last")
	var events []string
	options := ListOptions{OnSkipped: func(uint64) { events = append(events, "skipped") }}
	_, err := other.client.ListData(t.Context(), "own", options, func(_ Entry, data []byte) error {
		events = append(events, string(data))
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []string{"first", "skipped", "last"}, events)
}
