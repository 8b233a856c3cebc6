package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestListReportsEachSkippedRoundInItsOutputAndExitStatus(t *testing.T) {
	t.Parallel()
	n := startMockNetwork(t)
	malformed := n.ReleaseFields(round.HeaderFields{Term: n.GetFirstTerm(), DataBytes: 1, IndexBytes: 1}, []byte{0, 0xff})
	n.Mocks[0].Proof.Store(n.SignProof(malformed.ID))
	arguments := []string{"list", "--namespace", "own", "--json", "--network", n.File.Path}
	requireExit(t, 1, "round 1 is unreachable", arguments...)
	status, stdout, stderr := runWithInput("", append(arguments, "--skip-lost")...)
	require.Equal(t, 3, status, stderr)
	require.JSONEq(t, `{"unreachable_round": 1}`, stdout)
	requireExit(t, 0, "", append(arguments, "--skip-lost", "--from-round", "2")...)
}
