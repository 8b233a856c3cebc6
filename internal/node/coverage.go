package node

import (
	"context"
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/audit"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

// GetCoverage returns the custodians of each column, by this node's connections
// and spot checks. For the next minute the node also dials members to see whether they are up.
func (n *Node) GetCoverage(ctx context.Context) (report coverage.Report, err error) {
	if err := n.Inject(ctx, audit.CoverageRequested{}); err != nil {
		return report, err
	}
	var snapshot coverage.Snapshot
	if err := n.Inspect(ctx, func(machine *protocol.Machine) { snapshot = machine.Audit.GetCoverage() }); err != nil {
		return report, err
	}
	return snapshot.BuildReport(), nil
}

// collectCoverage emits no series per column or member: a cooperative that
// scrapes thousands of nodes would store each of them thousands of times.
func (n *Node) collectCoverage(ctx context.Context, emitGauge, emitCounter emitFunc) error {
	var buildReport func() coverage.Report
	var status audit.Status
	if err := n.Inspect(ctx, func(machine *protocol.Machine) {
		buildReport, status = machine.Audit.GetRecentCoverage(), machine.Audit.GetStatus()
	}); err != nil {
		return err
	}
	report := buildReport()
	for state, getCount := range map[string]func(coverage.Counts) int{
		"advertised": func(counts coverage.Counts) int { return counts.Advertised },
		"live":       func(counts coverage.Counts) int { return counts.Live },
		"audited":    func(counts coverage.Counts) int { return counts.Audited },
		"presumed":   func(counts coverage.Counts) int { return counts.Advertised - counts.Failed },
	} {
		minimum, labels := math.MaxInt, prometheus.Labels{"state": state}
		for _, column := range report.Columns {
			minimum = min(minimum, getCount(column.Counts))
		}
		emitGauge("coverage_members", "Members by state. Presumed: not known to have failed.", float64(getCount(report.Members)), labels)
		emitGauge("coverage_min_custodians", "Custodians of the thinnest column.", float64(minimum), labels)
	}
	for state, margin := range map[string]coverage.Margin{"audited": report.AuditedMargin, "presumed": report.PresumedMargin} {
		labels := prometheus.Labels{"state": state}
		emitGauge("coverage_margin_columns", "Columns with a custodian, less the 64 that recovery needs.", float64(margin.ColumnCount), labels)
		emitGauge("coverage_margin_custodians", "Custodians that can be lost, whichever they are.", float64(margin.CustodianCount), labels)
	}
	emitGauge("committee_voters", "Members of the committee, without publishers.", float64(report.Quorum.VoterCount), nil)
	emitGauge("quorum_margin", "Voters that can still fail before no round is certified.", float64(report.Quorum.Margin), nil)
	emitGauge("election_margin", "Voters that can still fail before no publisher can start.", float64(report.Quorum.ElectionMargin), nil)
	emitGauge("sealing_margin", "Members that can still fail before no round is accepted.", float64(report.Sealing.Margin), nil)
	failedCounts := map[coverage.Outcome]int{}
	for _, failure := range report.Failures {
		failedCounts[failure.Reason]++
	}
	for _, reason := range coverage.ListFailureOutcomes() {
		emitGauge("coverage_failed_members", "Members that are down or failed a spot check.", float64(failedCounts[reason]), prometheus.Labels{"reason": string(reason)})
	}
	for _, outcome := range append(coverage.ListFailureOutcomes(), coverage.OutcomePassed) {
		emitCounter("audit_checks_total", "Spot checks of other custodians.", float64(status.CheckCounts[outcome]), prometheus.Labels{"outcome": string(outcome)})
	}
	emitCounter("audit_spent_bytes_total", "Estimated bytes of this node's spot checks, in both directions.", float64(status.SpentBytes), nil)
	return nil
}
