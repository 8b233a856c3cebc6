package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
	"github.com/cobalt-relay/colonnade/internal/base/version"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/release"
	"github.com/cobalt-relay/colonnade/internal/operator/roster"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// rosterRow is a member's state in an audit, with what the operator's roster knows of it.
type rosterRow struct {
	coverage.RosterEntry
	roster.Member
}

// auditReport is an audit whose roster has names and sightings.
type auditReport struct {
	reader.Audit
	// Roster replaces that of Audit, and has only the rows that pass the filter.
	Roster []rosterRow `json:"roster"`
	// isFiltered is set if a flag has selected the rows.
	isFiltered bool
}

// rosterFilter selects the members that meet any of its conditions, or all if it has none.
type rosterFilter struct {
	hasDownTime bool
	downTime    network.Duration
	isOutdated  bool
	// olderThan is empty without a condition on the version.
	olderThan string
}

// resolveVersion sets olderThan for isOutdated. announced may be nil.
func (f *rosterFilter) resolveVersion(announced *release.Announcement) error {
	if !f.isOutdated || f.olderThan != "" {
		return nil
	}
	if f.olderThan = version.Get(); announced != nil {
		f.olderThan = announced.Version
	}
	if release.CheckVersion(f.olderThan) != nil {
		return cli.NewUsageError("no release is announced, and this program's version is %s, so give --older-than instead of --outdated", f.olderThan)
	}
	return nil
}

func (f rosterFilter) isEmpty() bool { return !f.hasDownTime && f.olderThan == "" }

func (f rosterFilter) isMatch(row rosterRow, now time.Time) bool {
	isDown := row.IsChecked() && !row.IsUp() && now.Sub(cmp.Or(row.DownSince, now)) >= f.downTime.Duration
	isOutdated := row.State != coverage.StateNeverStarted && release.IsOlder(row.Version, f.olderThan)
	return f.isEmpty() || f.hasDownTime && isDown || isOutdated
}

// recordAudit stores the sightings of result, and returns the roster. With an error, that lacks them, and is nil if it cannot be read.
func recordAudit(ctx context.Context, file *network.File, result reader.Audit, startedAt time.Time) (stored *roster.Roster, _ error) {
	err := roster.Update(ctx, file, func(loaded *roster.Roster) error {
		for _, entry := range result.Roster {
			if entry.IsChecked() {
				loaded.RecordCheck(entry.NodeID, entry.IsUp(), startedAt)
			}
		}
		stored = loaded
		return nil
	})
	if err != nil {
		stored, _ = roster.Load(file) // err names the same cause.
	}
	return stored, err
}

func newAuditReport(result reader.Audit, stored *roster.Roster, filter rosterFilter, now time.Time) auditReport {
	report := auditReport{Audit: result, Roster: []rosterRow{}, isFiltered: !filter.isEmpty()}
	for _, entry := range result.Roster {
		if row := (rosterRow{entry, stored.Members[entry.NodeID]}); filter.isMatch(row, now) {
			report.Roster = append(report.Roster, row)
		}
	}
	return report
}

// formatTime returns "" for the zero time. Spreadsheets keep its format as text.
func formatTime(value time.Time) string {
	if value.IsZero() {
		return ""
	}
	return value.UTC().Format(time.RFC3339)
}

func formatBoolean(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

// writeRoster lists the members with a problem first, and the unchecked ones only if a filter has selected them.
func (r auditReport) writeRoster(text *bytes.Buffer) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNODE ID\tSTATE\tROLE\tVOTER\tVERSION\tLAST SEEN\tDOWN SINCE\tNAME")
	for _, isSettled := range []bool{false, true} {
		for _, row := range r.Roster {
			if row.IsSettled() == isSettled && (row.IsChecked() || r.isFiltered) {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", row.NodeID, row.State, cmp.Or(row.Role, "-"), formatBoolean(row.IsVoter), cmp.Or(row.Version, "-"),
					cmp.Or(formatTime(row.LastSeenAt), "-"), cmp.Or(formatTime(row.DownSince), "-"), cmp.Or(row.Name, "-"))
			}
		}
	}
	_ = table.Flush() // A bytes.Buffer never fails.
}

func (r auditReport) writeCSV(output io.Writer) error {
	rows := [][]string{{"name", "contact", "node_id", "state", "role", "is_voter", "version", "last_seen_at", "down_since"}}
	for _, row := range slices.SortedStableFunc(slices.Values(r.Roster), func(a, b rosterRow) int { return cmp.Compare(a.Name, b.Name) }) {
		rows = append(rows, []string{
			roster.QuoteCell(row.Name), roster.QuoteCell(row.Contact), row.NodeID.String(), row.State, row.Role, formatBoolean(row.IsVoter),
			roster.QuoteCell(row.Version), formatTime(row.LastSeenAt), formatTime(row.DownSince),
		})
	}
	return roster.WriteCSV(output, rows)
}

func writeReadiness(text *bytes.Buffer, result reader.Audit) {
	announced := result.AnnouncedRelease
	if announced == nil {
		return
	}
	var memberCount, readyCount, voterCount, readyVoterCount int
	for _, entry := range result.Roster {
		if entry.State == coverage.StateNeverStarted {
			continue
		}
		isReady := 0
		if !release.IsOlder(entry.Version, announced.Version) {
			isReady = 1
		}
		if memberCount, readyCount = memberCount+1, readyCount+isReady; entry.IsVoter {
			voterCount, readyVoterCount = voterCount+1, readyVoterCount+isReady
		}
	}
	fmt.Fprintf(text, "Upgrade: %s is due at %s. %d of %d members and %d of %d voters are ready. --outdated lists the others.\n",
		announced.Version, formatTime(announced.DueAt), readyCount, memberCount, readyVoterCount, voterCount)
}
