package main

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func releaseEmptyRounds(n *readertest.Network, roundCount int) {
	for range roundCount {
		n.Release(n.GetNewestRound(), nil)
	}
}

func TestAuditNamesEachKindOfFailure(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256", MaxRows: 1}, slices.Repeat([]int{round.ColumnCount}, 7)...)
	releaseEmptyRounds(n, 200)
	n.Publish(0, []byte(strings.Repeat("0123456789abcde", round.RowPayloadBytes/15)))
	releaseEmptyRounds(n, 200)
	for index, fault := range []readertest.Fault{readertest.FaultWrongColumn, readertest.FaultTruncated, readertest.FaultNoRounds, readertest.FaultSilent} {
		n.Mocks[index].SetFault(fault)
	}
	n.Mocks[4].Stop()
	arguments := []string{"audit", "--network", n.File.Path, "--timeout", "5s"}

	status, stdout, stderr := runWithInput("", append(arguments, "--min-custodians", "2", "--max-failed", "4")...)
	require.Zero(t, status, stderr)
	for index, reason := range []string{"INVALID", "INVALID", "REFUSED", "SILENT", "UNREACHABLE"} {
		require.Regexp(t, reason+" +"+n.Mocks[index].Record.NodeID.String(), stdout)
	}
	require.Equal(t, round.ColumnCount, strings.Count(stdout, " 2/6/7"))
	require.Contains(t, stdout, "Audited members that can be lost: 1.")
	require.Contains(t, stdout, "Quorum: 6 of 7 voters are live with 128 columns, and a certificate needs 4 with 64. Voters that can still fail: 2.")
	require.Contains(t, stdout, "Software versions: 7 on unknown.")
}

func TestAuditThresholds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startMockNetwork(t)
	arguments := []string{"audit", "--network", n.File.Path}
	beforeData := runForJSON[reader.Audit](t, "", append(arguments, "--json")...)
	require.Equal(t, coverage.Counts{Advertised: 1, Live: 1}, beforeData.Members)

	n.Publish(0, []byte("data"))
	releaseEmptyRounds(n, 3)
	require.Equal(t, 1, runForJSON[reader.Audit](t, "", append(arguments, "--json")...).Members.Audited)
	requireExit(t, 1, "128 columns have fewer audited custodians", append(arguments, "--min-custodians", "2")...)

	requireExit(t, 0, "", append(arguments, "--min-quorum-margin", "0")...)
	requireExit(t, 1, "margin of 0", append(arguments, "--min-quorum-margin", "1")...)

	n.Withhold(round.AllColumns())
	requireExit(t, 1, "128 columns have fewer audited custodians", arguments...)
	status, stdout, stderr := runWithInput("", append(arguments, "--json", "--min-custodians", "0", "--max-failed", "0")...)
	require.Equal(t, 1, status)
	require.Contains(t, stderr, "rounds that cannot be recovered: 1\n")
	var withheld reader.Audit
	require.NoError(t, json.Unmarshal([]byte(stdout), &withheld))
	require.Equal(t, []round.Number{1}, withheld.LostRounds)
	require.Equal(t, []round.Number{1}, withheld.UnobtainableRounds)
	require.Empty(t, withheld.Failures, "no member answers for a round that nobody has")

	n.Withhold(round.DataColumns())
	arguments = append(arguments, "--cells", "64")
	requireExit(t, 1, "1 members are up and failed", append(arguments, "--min-custodians", "0", "--max-failed", "0")...)
	requireExit(t, 2, "--cells is 0", append(arguments, "--cells", "0")...)
	requireExit(t, 2, "--network is required", "audit")
}

func TestAuditIgnoresTheLossOfARoundThatWasAborted(t *testing.T) {
	n := startMockNetwork(t)
	withheld := n.Publish(0, []byte("data")).Round
	next := n.ReleaseInTerm(withheld, n.GetFirstTerm())
	n.Withhold(round.AllColumns())
	arguments := []string{"audit", "--all-rounds", "--min-custodians", "0", "--network", n.File.Path}
	n.Mocks[0].Proof.Store(n.SignProof(next.ID))
	requireExit(t, 0, "", arguments...)
	n.Mocks[0].Proof.Store(n.SignProof(withheld, next.ID))
	requireExit(t, 1, "rounds that cannot be recovered: 1", arguments...)
}

func TestAuditNamesAnUnrecoverableRoundAfterTheNewestCheckpoint(t *testing.T) {
	n := startMockNetwork(t)
	committed := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())
	n.ReleaseInTerm(committed.ID, n.GetFirstTerm(), []byte("data")...)
	n.Withhold(round.AllColumns())
	n.Mocks[0].Proof.Store(n.SignProof(committed.ID))
	status, stdout, _ := runWithInput("", "audit", "--all-rounds", "--min-custodians", "0", "--network", n.File.Path)
	require.Equal(t, 1, status)
	require.Contains(t, stdout, "may have been acknowledged: 2.")
	require.NotContains(t, stdout, "do not count")
}

func TestAuditCallsASealedRoundLostWithoutItsCheckpoint(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	n := startMockNetwork(t)
	committed := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())
	sealed := n.ReleaseInTerm(committed.ID, n.GetFirstTerm(), []byte("data")...)
	n.Withhold(round.AllColumns())
	n.Mocks[0].Proof.Store(n.SignProof(committed.ID))
	for roundSeal, expected := range map[seal.Seal]string{
		seal.Sign(n.File.Parameters, n.PublisherKey, sealed.ID, false):    "cannot recover 1 of 2 rounds: 2.",
		seal.Sign(n.File.Parameters, n.PublisherKey, committed.ID, false): "may have been acknowledged: 2.",
		seal.Sign(n.File.Parameters, n.RegistryKey, sealed.ID, false):     "may have been acknowledged: 2.",
	} {
		n.Mocks[0].Seal.Store(&roundSeal)
		status, stdout, _ := runWithInput("", "audit", "--all-rounds", "--min-custodians", "0", "--network", n.File.Path)
		require.Equal(t, 1, status)
		require.Contains(t, stdout, expected)
	}
}

func TestAuditBlamesNoMemberForASuspension(t *testing.T) {
	var result reader.Audit
	result.Quorum.State = coverage.QuorumSafe
	result.Risks = []coverage.Risk{{Kind: coverage.RiskCommitting, State: coverage.QuorumLost}}
	require.EqualError(t, checkLosses(result), "a configuration update has suspended publishing")
}

func TestAuditFailsOnConflictingMembers(t *testing.T) {
	var result reader.Audit
	require.NoError(t, checkLosses(result))
	result.ConflictingMembers = append(result.ConflictingMembers, [32]byte{7})
	require.ErrorContains(t, checkLosses(result), result.ConflictingMembers[0].String())
}

func TestUnconfirmedElectionMarginHasItsOwnExitStatus(t *testing.T) {
	var result reader.Audit
	require.NoError(t, checkElectionConfirmed(result))
	result.Risks = []coverage.Risk{{Kind: coverage.RiskElecting, State: coverage.QuorumLost}}
	require.ErrorContains(t, checkLosses(result), "electing")
	result.MarkElectionUnconfirmed()
	require.NoError(t, checkLosses(result))
	require.ErrorAs(t, checkElectionConfirmed(result), new(cli.UnconfirmedError))
}
