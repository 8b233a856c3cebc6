package main

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	columnsPerLine = 8
	// minRangeLength consecutive rounds are printed as a range.
	minRangeLength = 16
)

var failureExplanations = map[coverage.Outcome]string{
	coverage.OutcomeInvalid:     "is up, but sent an invalid reply for",
	coverage.OutcomeRefused:     "is up, but refused",
	coverage.OutcomeBackfilling: "is up, but does not have",
	coverage.OutcomeSilent:      "is up, but did not answer for",
}

// writeText writes the summary first, because the lists can have thousands of lines.
func (r auditReport) writeText(output io.Writer) error {
	var text bytes.Buffer
	writeSummary(&text, r.Audit)
	if r.isFiltered {
		fmt.Fprintf(&text, "Members that match the filter: %d.\n", len(r.Roster))
	} else {
		writeColumns(&text, r.Columns)
		writeFailures(&text, r.Failures)
	}
	r.writeRoster(&text)
	_, err := text.WriteTo(output)
	return err
}

func writeColumns(text *bytes.Buffer, columns []coverage.Column) {
	text.WriteString("\nCustodians per column (audited/live/advertised):\n")
	for line := range slices.Chunk(columns, columnsPerLine) {
		fmt.Fprintf(text, "%3d-%-3d", line[0].Index, line[len(line)-1].Index)
		for _, column := range line {
			fmt.Fprintf(text, " %11s", fmt.Sprintf("%d/%d/%d", column.Audited, column.Live, column.Advertised))
		}
		text.WriteString("\n")
	}
}

func writeSummary(text *bytes.Buffer, result reader.Audit) {
	members, margin := result.Members, result.AuditedMargin
	fmt.Fprintf(text, "Members: %d advertised (%d with every column), %d live, %d audited, %d failed. %d more never started.\n",
		members.Advertised, result.FullCustodyCount, members.Live, members.Audited, members.Failed, len(result.Roster)-members.Advertised)
	writeSample(text, result.Sample)
	fmt.Fprintf(text, "Checked %d cells drawn from %d rounds. The newest round is %d.\n", result.CheckCount, result.RoundCount, result.NewestRound)
	coveredCount := margin.ColumnCount + round.DataColumnCount
	switch {
	case result.RoundCount == 0:
		text.WriteString("No retained round with rows is old enough to check, so members were only dialed.\n")
	case margin.ColumnCount < 0:
		fmt.Fprintf(text, "Margin: NONE. Only %d columns have an audited custodian, and recovery needs %d.\n", coveredCount, round.DataColumnCount)
	default:
		fmt.Fprintf(text, "Margin: %d columns have an audited custodian, %d more than recovery needs. Audited members that can be lost: %d.\n",
			coveredCount, margin.ColumnCount, margin.CustodianCount)
	}
	writeVersions(text, result.Versions)
	writeReadiness(text, result)
	writeMargins(text, result.Margins)
	writeRounds(text, result)
}

func writeSample(text *bytes.Buffer, sample *reader.AuditSample) {
	if sample == nil {
		return
	}
	fmt.Fprintf(text, "Sample: checked %d publishers, voters and full-custody nodes, and %d random others, of which %d are down (%.1f%%).\n",
		sample.SelectedCount, sample.RandomCount, sample.RandomDownCount, 100*float64(sample.RandomDownCount)/float64(sample.RandomCount))
	fmt.Fprintf(text, "%d members were not checked and are not listed. The sealing margin assumes that the same share of them is down. --sample 0 checks all.\n",
		sample.UncheckedCount)
}

func writeFailures(text *bytes.Buffer, failures []coverage.Failure) {
	if len(failures) > 0 {
		text.WriteString("\n")
	}
	for _, failure := range failures {
		fmt.Fprintf(text, "%-11s %s ", strings.ToUpper(string(failure.Reason)), failure.NodeID)
		if failure.Reason.IsDataFailure() {
			fmt.Fprintf(text, "%s round %d, column %d\n", failureExplanations[failure.Reason], failure.Cell.Round, failure.Cell.Column)
		} else {
			fmt.Fprintf(text, "is down at %q\n", failure.Addresses)
		}
	}
}

var quorumLabels = map[coverage.QuorumState]string{
	coverage.QuorumAtRisk: "AT RISK. ", coverage.QuorumLost: "LOST. ", coverage.QuorumUnknown: "UNKNOWN. ",
	coverage.QuorumUnconfirmed: "UNCONFIRMED. ",
}

func writeQuorum(text *bytes.Buffer, quorum coverage.Quorum) {
	fmt.Fprintf(text, "Quorum: %s%d of %d voters are live with %d columns, and a certificate needs %d with %d. Voters that can still fail: %d.\n",
		quorumLabels[quorum.State], quorum.LiveCount, quorum.VoterCount, quorum.ColumnCount, quorum.Quorum, round.DataColumnCount, max(0, quorum.Margin))
}

func writeVersions(text *bytes.Buffer, memberCounts map[string]int) {
	var entries []string
	for _, version := range slices.Sorted(maps.Keys(memberCounts)) {
		entries = append(entries, fmt.Sprintf("%d on %s", memberCounts[version], version))
	}
	fmt.Fprintf(text, "Software versions: %s.\n", strings.Join(entries, ", "))
}

func writeMargins(text *bytes.Buffer, margins coverage.Margins) {
	committee, quorum, sealing := margins.Committee, margins.Quorum, margins.Sealing
	switch {
	case quorum.State == coverage.QuorumUnknown:
		text.WriteString("Committee: UNKNOWN. No node supplied the acting one, so these counts are of the registry's, which is not acting.\n")
	case committee.PendingVersion > 0:
		fmt.Fprintf(text, "Committee: that of registry version %d is acting. That of version %d has not taken over.\n",
			committee.Version, committee.PendingVersion)
	default:
		fmt.Fprintf(text, "Committee: that of registry version %d is acting.\n", committee.Version)
	}
	fmt.Fprintf(text, "Sealing: %s%d columns have most of their custodians live, and a seal needs %d. Members that can still fail: at least %d.\n",
		quorumLabels[sealing.State], sealing.ColumnCount, round.DataColumnCount, max(0, sealing.Margin))
	writeQuorum(text, quorum)
	fmt.Fprintf(text, "Election: %s%d voters are live, and a publisher needs %d to start. Voters that can still fail: %d.\n",
		quorumLabels[quorum.ElectionState], quorum.LiveCount, quorum.ElectionQuorum, max(0, quorum.ElectionMargin))
	for _, risk := range margins.Risks {
		fmt.Fprintf(text, "%s%s %s\n", quorumLabels[risk.State], risk.Message, risk.Remedy)
	}
}

func writeRounds(text *bytes.Buffer, result reader.Audit) {
	switch {
	case len(result.LostRounds) > 0:
		fmt.Fprintf(text, "Rounds: LOST. The members that are up cannot recover %d of %d rounds: %s.\n",
			len(result.LostRounds), result.WindowRoundCount, formatNumbers(result.LostRounds))
	case len(result.UndecidedRounds) > 0:
	default:
		fmt.Fprintf(text, "Rounds: no loss was found among %d. None was read in full.\n", result.WindowRoundCount)
	}
	if result.SpotCheckedRoundCount > 0 {
		fmt.Fprintf(text, "Rounds that passed a spot check: %d, with at least %d cells of one row each.\n", result.SpotCheckedRoundCount, result.MinCellsPerRound)
	}
	if result.ClaimedRoundCount > 0 {
		fmt.Fprintf(text, "Rounds that the members only claim to store: %d. --all-rounds spot-checks those too.\n", result.ClaimedRoundCount)
	}
	if len(result.UndecidedRounds) > 0 {
		fmt.Fprintf(text, "Rounds after the newest checkpoint found, which cannot be recovered and may have been acknowledged: %s.\n",
			formatNumbers(result.UndecidedRounds))
	}
	unacknowledged := slices.DeleteFunc(slices.Clone(result.UnobtainableRounds), func(number round.Number) bool {
		_, isLost := slices.BinarySearch(result.LostRounds, number)
		return isLost || slices.Contains(result.UndecidedRounds, number)
	})
	if len(unacknowledged) > 0 {
		fmt.Fprintf(text, "Rounds that do not count, and have fewer than %d columns: %s.\n", round.DataColumnCount, formatNumbers(unacknowledged))
	}
}

// formatNumbers joins ascending numbers.
func formatNumbers(numbers []round.Number) string {
	var parts []string
	for len(numbers) > 0 {
		length := 1
		for length < len(numbers) && numbers[length] == numbers[0]+uint64(length) {
			length++
		}
		if length < minRangeLength {
			parts, numbers = append(parts, fmt.Sprint(numbers[0])), numbers[1:]
		} else {
			parts, numbers = append(parts, fmt.Sprintf("%d to %d", numbers[0], numbers[length-1])), numbers[length:]
		}
	}
	return strings.Join(parts, ", ")
}
