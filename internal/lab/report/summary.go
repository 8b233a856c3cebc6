package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

const (
	maxListedRounds     = 20
	maxListedEvents     = 20
	maxListedViolations = 20
)

// figure is one labelled line of a summary.
type figure struct{ Label, Value string }

// DescribeMethod says how the figures were obtained.
func (r *Report) DescribeMethod() string {
	rates := "rates not configured"
	if r.AreRatesConfigured {
		rates = "rates configured"
	}
	return fmt.Sprintf("%s, %d members, %d full-custody nodes, %d rows (scale %d), %s, %s, %s, seed %d",
		r.Mode, r.MemberCount, r.FullCustodyCount, r.RowCount, r.Scale, r.Scheme, r.Dissemination, rates, r.Seed)
}

func (r *Report) listFigures() []figure {
	var figures []figure
	add := func(condition bool, label, format string, arguments ...any) {
		if condition {
			figures = append(figures, figure{label, fmt.Sprintf(format, arguments...)})
		}
	}
	add(true, "Acceptance", "%v (%d waits)", r.AcceptSeconds, r.AcceptSeconds.Count)
	for _, group := range r.Groups {
		add(true, "  "+group.Name, "%v (%d waits); floor p50 %v, %s within target", group.AcceptSeconds, group.AcceptSeconds.Count, group.Floors.Seconds.P50, group.Floors.FormatShare())
	}
	add(true, "Against the floor", "%v", r.Floors)
	add(true, "Worst round p99", "%v", r.WorstRoundP99Seconds)
	add(r.Goodput < 0.995, "Goodput", "%.2f of full rounds", r.Goodput)
	add(true, "Not accepted", "%d (%.2f%% accepted within %v)", r.NotAcceptedCount, 100*r.WithinIntervalShare, r.Interval)
	add(r.Publishing.TermCount > 0, "Certificate", "%v; %d rounds without one, %d with reduced durability",
		r.Publishing.CertificateSeconds, r.Publishing.UncertifiedCount, r.Publishing.ReducedDurabilityCount)
	add(r.Publishing.AcknowledgementSeconds.Count > 0, "Acknowledgement", "%v after the release", r.Publishing.AcknowledgementSeconds)
	add(r.Publishing.TermCount > 0, "Submissions", "%v; %.1f rows per round", r.Publishing.Submissions, r.Publishing.MeanRowCount)
	add(r.Publishing.TermCount > 1, "Terms", "%d, at most %v between two releases", r.Publishing.TermCount, r.Publishing.MaxGapSeconds)
	add(true, "Traffic", "%.2f bytes received per useful byte, %.2f copies from the publisher, %d queue drops",
		r.ReceivedPerUsefulByte, r.PublisherCopyCount, r.DroppedPacketCount)
	linkGroups := slices.DeleteFunc(slices.Clone(r.LinkGroups), func(group LinkGroup) bool { return group.Links == r.Links })
	add(r.Links.SampleCount > 0, "Measured rates", "up %v, down %v", r.Links.Uplink, r.Links.Downlink)
	for _, group := range linkGroups {
		add(true, "  "+group.Name, "up %v, down %v", group.Uplink, group.Downlink)
	}
	add(r.Links.SampleCount > 0, "Household ping", "%v", r.Links.Ping)
	for _, group := range linkGroups {
		add(true, "  "+group.Name, "%v", group.Ping)
	}
	add(true, "Member CPU", "%.3f core-seconds per round", r.MemberCPUSeconds)
	if len(r.Usage) > 0 {
		last := r.Usage[len(r.Usage)-1]
		add(true, "Member at the end", "%.0f MB resident (max %.0f), %.0f goroutines, %.0f peers, max %d descriptors, max %s on disk",
			last.MeanResidentBytes/1e6, float64(last.MaxResidentBytes)/1e6, last.MeanGoroutineCount, last.MeanPeerCount, last.MaxDescriptorCount,
			units.FormatBytes(last.MaxDiskBytes))
	}
	add(r.Backfills.Count > 0, "Backfills", "%d, of %s in all, at %.0f%% of the spare downlink, %.2f bytes fetched per missing byte, longest %.1f s",
		r.Backfills.Count, units.FormatBytes(r.Backfills.MissingBytes), 100*r.Backfills.SpareDownlinkShare, r.Backfills.FetchedPerMissingByte, r.Backfills.MaxSeconds)
	add(len(r.Reads.Outcomes) > 0, "Column reads", "%v", r.Reads)
	add(len(r.Recoveries.Outcomes) > 0, "Recoveries", "%v", r.Recoveries)
	add(r.HonestBanCount+r.HostileBanCount > 0, "Bans", "%d of honest nodes, %d of hostile nodes", r.HonestBanCount, r.HostileBanCount)
	add(len(r.Hosts) > 0, "Hosts", "%d, CPU peak %.0f%%, cold start %.1f s", len(r.Hosts), 100*r.HostCPUPeak, r.ColdStartSeconds)
	add(len(r.Hosts) > 1, "Clock error", "%.1f ms between hosts, corrected", 1000*r.ClockErrorSeconds)
	add(len(r.Caveats) > 0, "Not a headline latency", "%s", strings.Join(r.Caveats, "; "))
	add(len(r.SkippedEvents) > 0, "Skipped events", "%d", len(r.SkippedEvents))
	for _, event := range r.SkippedEvents[:min(len(r.SkippedEvents), maxListedEvents)] {
		add(true, fmt.Sprintf("  event[%d]", event.Index), "%s at %.1f s: %s", event.Action, event.Seconds, event.Reason)
	}
	add(len(r.SkippedRules) > 0, "Skipped rules", "%d", len(r.SkippedRules))
	for _, skipped := range r.SkippedRules {
		scope := "whole run"
		if count := len(skipped.Rounds); count > maxListedEvents {
			scope = fmt.Sprintf("%d rounds", count)
		} else if count > 0 {
			scope = fmt.Sprintf("rounds %v", skipped.Rounds)
		}
		add(true, "  "+skipped.Rule, "%s: %s", scope, skipped.Reason)
	}
	return figures
}

func (r Requests) String() string {
	var outcomes []string
	for _, outcome := range slices.Sorted(maps.Keys(r.Outcomes)) {
		outcomes = append(outcomes, fmt.Sprintf("%d %s", r.Outcomes[outcome], outcome))
	}
	return fmt.Sprintf("%s; %v", strings.Join(outcomes, ", "), r.Seconds)
}

// WriteSummary writes the report for a terminal.
func (r *Report) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: %s\n\n", r.Scenario, r.DescribeMethod())
	if len(r.Rounds) <= maxListedRounds {
		fmt.Fprintln(table, "Round\tPublisher\tRows\tAccepted\tp50\tp99\tmax\tCertificate\tFloor p50\tWithin target\tRates within 30%\tPing p95\tHost CPU")
		for _, summary := range r.Rounds {
			waits := summary.AcceptSeconds
			fmt.Fprintf(table, "%d\t%s\t%d\t%d/%d\t%v\t%v\t%v\t%v\t%v\t%s\t%.0f%% up, %.0f%% down\t+%d ms\t%.0f%%\n", summary.Number, summary.DescribeBehavior(), summary.RowCount,
				waits.Count-summary.NotAcceptedCount, waits.Count, waits.P50, waits.P99, waits.Max, summary.CertificateSeconds, summary.Floors.Seconds.P50, summary.Floors.FormatShare(),
				100*summary.Links.Uplink.WithinToleranceShare, 100*summary.Links.Downlink.WithinToleranceShare, summary.Links.Ping.P95, 100*summary.HostCPUPeak)
		}
		fmt.Fprintln(table)
	}
	for _, figure := range r.listFigures() {
		fmt.Fprintf(table, "%s\t%s\n", figure.Label, figure.Value)
	}
	fmt.Fprintf(table, "Violations\t%d\n", len(r.Violations))
	for _, violation := range r.Violations[:min(len(r.Violations), maxListedViolations)] {
		fmt.Fprintf(table, "  %s\n", describeViolation(violation))
	}
	return table.Flush()
}

func describeViolation(violation history.Violation) string {
	parts := []string{"run"}
	if violation.Promise != 0 {
		parts[0] = fmt.Sprintf("promise %d", violation.Promise)
	}
	if violation.Node != "" {
		parts = append(parts, violation.Node)
	}
	if violation.Round != 0 {
		parts = append(parts, fmt.Sprintf("round %d", violation.Round))
	}
	return strings.Join(parts, ", ") + ": " + violation.Message
}
