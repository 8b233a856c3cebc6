package reader

import (
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

const (
	// DefaultAuditSampleCount random members give about 64 custodians of each column, and the
	// share of members that are down with a standard error of at most 1.6 percentage points.
	DefaultAuditSampleCount = 1024
	// maxAuditedFullCustody full-custody nodes are checked besides the random members.
	maxAuditedFullCustody = 256
)

// AuditSample says which members an audit has checked, if not all.
type AuditSample struct {
	// SelectedCount members were checked for their role: the publishers, the voters, and up to 256 full-custody nodes.
	SelectedCount int `json:"selected_count"`
	// RandomCount of the other members were drawn at random, and RandomDownCount of those were down.
	RandomCount     int `json:"random_count"`
	RandomDownCount int `json:"random_down_count"`
	// UncheckedCount members have a record and were not checked. The sealing margin assumes that the same share of them is down.
	UncheckedCount int `json:"unchecked_count"`
}

// auditSelection divides a directory's records.
type auditSelection struct{ selected, random, unchecked []*membership.Record }

// selectAuditedMembers leaves no member unchecked if sampleCount is 0, or at least half of them.
func (r *Reader) selectAuditedMembers(directory *membership.Directory, committees coverage.Committees, sampleCount int) (s auditSelection) {
	records := directory.ListRecords()
	if sampleCount == 0 || sampleCount >= (len(records)+1)/2 {
		return auditSelection{selected: records}
	}
	fullCustodyCount := 0
	for _, record := range r.drawSample(records, len(records)) {
		switch {
		case record.IsPublisher || committees.Acting.HasSeat(record.NodeID) || committees.Registered.HasSeat(record.NodeID):
			s.selected = append(s.selected, record)
		case record.IsFullCustody() && fullCustodyCount < maxAuditedFullCustody:
			s.selected, fullCustodyCount = append(s.selected, record), fullCustodyCount+1
		case len(s.random) < sampleCount:
			s.random = append(s.random, record)
		default:
			s.unchecked = append(s.unchecked, record)
		}
	}
	return s
}

// estimateFindings returns findings, and the unchecked members as down in the share in which the random ones are.
// sample is nil if no member is unchecked.
func (s auditSelection) estimateFindings(findings map[identity.NodeID]coverage.Finding) (_ map[identity.NodeID]coverage.Finding, sample *AuditSample) {
	if len(s.unchecked) == 0 {
		return findings, nil
	}
	sample = &AuditSample{SelectedCount: len(s.selected), RandomCount: len(s.random), UncheckedCount: len(s.unchecked)}
	for _, record := range s.random {
		if findings[record.NodeID].IsDown() {
			sample.RandomDownCount++
		}
	}
	estimated := maps.Clone(findings)
	for _, record := range s.unchecked[:len(s.unchecked)*sample.RandomDownCount/sample.RandomCount] { // Their order is random.
		estimated[record.NodeID] = coverage.Finding{Outcome: coverage.OutcomeUnreachable}
	}
	return estimated, sample
}

// getNextSampleCount returns the sample for a further audit, if unchecked members could refute a failure that a shows.
func (a Audit) getNextSampleCount(minCustodianCount int) (sampleCount int, isNeeded bool) {
	switch {
	case a.Sample == nil:
		return 0, false
	case len(a.LostRounds)+len(a.UndecidedRounds) > 0:
		return 0, true
	default:
		return 4 * a.Sample.RandomCount, slices.ContainsFunc(a.Columns, func(column coverage.Column) bool {
			return a.CountCustodians(column) < min(minCustodianCount, column.Advertised-column.Failed)
		})
	}
}

// CountCustodians returns the audited custodians of column, or the live ones if no round had data to check.
func (a Audit) CountCustodians(column coverage.Column) int {
	if a.RoundCount == 0 {
		return column.Live
	}
	return column.Audited
}
