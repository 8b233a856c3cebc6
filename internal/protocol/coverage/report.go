package coverage

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Finding is what an auditor knows about one custodian. The zero value is nothing.
type Finding struct {
	IsLive bool
	// IsVoteRecovering is set for a voter with a new or restored disk that no publisher has readmitted.
	IsVoteRecovering bool
	Outcome          Outcome
	// Cell is the cell of a data failure, or zero.
	Cell      Cell
	CheckedAt time.Time
}

// Counts are numbers of custodians, with full-custody nodes and the publisher.
// A custodian that is neither audited nor failed has not been checked.
type Counts struct {
	Advertised int `json:"advertised"`
	Live       int `json:"live"`
	Audited    int `json:"audited"`
	Failed     int `json:"failed"`
}

// Column is the coverage of one column.
type Column struct {
	Index int `json:"index"`
	Counts
}

// Margin is what can be lost before a round is unrecoverable. Both numbers are
// negative if fewer than round.DataColumnCount columns have a custodian.
type Margin struct {
	// ColumnCount is the number of columns with a custodian, less those needed.
	ColumnCount int `json:"column_count"`
	// CustodianCount custodians can be lost, whichever they are. It is a lower bound.
	CustodianCount int `json:"custodian_count"`
}

// Failure names a custodian that is down or failed a check.
type Failure struct {
	NodeID    identity.NodeID `json:"node_id"`
	Addresses []string        `json:"addresses"`
	Reason    Outcome         `json:"reason"`
	IsLive    bool            `json:"is_live"`
	Columns   []int           `json:"columns"`
	Cell      Cell            `json:"cell,omitzero"`
	CheckedAt time.Time       `json:"checked_at"`
}

// Report is the coverage of a network as one auditor sees it.
type Report struct {
	Members Counts `json:"members"`
	// FullCustodyCount is the number of members that count toward every column.
	FullCustodyCount int `json:"full_custody_count"`
	// AuditedMargin counts only audited custodians. PresumedMargin also counts
	// those that have not been checked.
	AuditedMargin  Margin `json:"audited_margin"`
	PresumedMargin Margin `json:"presumed_margin"`
	Margins
	// Versions counts the members by the software version in their record.
	Versions map[string]int `json:"versions"`
	Columns  []Column       `json:"columns"`
	// Failures is in the order of ListFailureOutcomes, then by node ID.
	Failures []Failure `json:"failures"`
}

// BuildReport combines the findings on every member of directory.
func BuildReport(directory *membership.Directory, committees Committees, getFinding func(identity.NodeID) Finding) Report {
	report := Report{
		Margins: AssessMargins(directory, committees, getFinding), Versions: map[string]int{},
		Columns: make([]Column, round.ColumnCount), Failures: []Failure{},
	}
	for _, record := range directory.ListRecords() {
		finding := getFinding(record.NodeID)
		report.Members.addFinding(finding)
		report.Versions[getVersion(record)]++
		for column := range record.Columns.All() {
			report.Columns[column].addFinding(finding)
		}
		if record.IsFullCustody() {
			report.FullCustodyCount++
		}
		if finding.hasFailed() {
			report.Failures = append(report.Failures, Failure{
				NodeID: record.NodeID, Addresses: append([]string{}, record.Addresses...), Reason: finding.Outcome,
				IsLive: finding.IsLive, Columns: record.Columns.List(), Cell: finding.Cell, CheckedAt: finding.CheckedAt.UTC(),
			})
		}
	}
	order := ListFailureOutcomes()
	slices.SortStableFunc(report.Failures, func(a, b Failure) int {
		return cmp.Compare(slices.Index(order, a.Reason), slices.Index(order, b.Reason))
	})
	var audited, presumed custody.Coverage
	for index, column := range report.Columns {
		report.Columns[index].Index = index
		audited[index], presumed[index] = column.Audited, column.Advertised-column.Failed
	}
	report.AuditedMargin, report.PresumedMargin = computeMargin(audited), computeMargin(presumed)
	return report
}

// Snapshot holds the inputs of a Report, so that another goroutine can build it.
type Snapshot struct {
	Directory  *membership.Directory
	Committees Committees
	// Findings leaves out members of which nothing is known.
	Findings map[identity.NodeID]Finding
}

// BuildReport visits every record.
func (s Snapshot) BuildReport() Report {
	return BuildReport(s.Directory, s.Committees, func(id identity.NodeID) Finding { return s.Findings[id] })
}

// GetPresumedMargin returns Report.PresumedMargin, and visits only the records that have a finding.
func (s Snapshot) GetPresumedMargin() Margin {
	var presumed custody.Coverage
	for column := range presumed {
		presumed[column] = len(s.Directory.ListCustodians(column))
	}
	for _, record := range slices.Concat(s.Directory.ListFullCustody(), s.Directory.ListPublishers()) {
		presumed.Add(record.Columns, 1)
	}
	for id, finding := range s.Findings {
		if !finding.hasFailed() {
			continue
		}
		if record := s.Directory.GetRecord(id); record != nil {
			presumed.Add(record.Columns, -1)
		}
	}
	return computeMargin(presumed)
}

func (f Finding) hasFailed() bool { return f.Outcome != OutcomeNone && f.Outcome != OutcomePassed }

// IsDown reports whether the custodian is known not to be up.
func (f Finding) IsDown() bool { return f.hasFailed() && !f.IsLive }

func (c *Counts) addFinding(finding Finding) {
	c.Advertised++
	if finding.IsLive {
		c.Live++
	}
	if finding.Outcome == OutcomePassed {
		c.Audited++
	}
	if finding.hasFailed() {
		c.Failed++
	}
}

// computeMargin uses that a lost custodian lowers each count by at most one, so
// the best covered round.DataColumnCount columns outlast the thinnest of them.
func computeMargin(counts custody.Coverage) Margin {
	slices.Sort(counts[:])
	emptyCount, _ := slices.BinarySearch(counts[:], 1)
	const spareCount = round.ColumnCount - round.DataColumnCount
	return Margin{ColumnCount: spareCount - emptyCount, CustodianCount: counts[spareCount] - 1}
}
