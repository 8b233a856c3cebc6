// Package report computes the figures of a run from its history, and writes
// them as JSON, as a terminal summary and as an HTML page.
package report

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// Report is the result of a run or a simulation.
type Report struct {
	history.Run
	MemberCount      int `json:"member_count"`
	FullCustodyCount int `json:"full_custody_count"`

	// AcceptSeconds covers every live honest member in every available round.
	AcceptSeconds        Distribution `json:"accept_seconds"`
	WorstRoundP99Seconds Seconds      `json:"worst_round_p99_seconds"`
	NotAcceptedCount     int          `json:"not_accepted_count"`
	// WithinIntervalShare is the share of the waits that end within one round.
	WithinIntervalShare float64 `json:"within_interval_share"`
	// Goodput is the share of the rows of full rounds that are accepted within one interval.
	Goodput float64 `json:"goodput"`
	// Floors compares the waits of AcceptSeconds with their floors.
	Floors Floors `json:"floor"`
	// ReceivedPerUsefulByte divides the bytes on the links of undisturbed honest
	// members by the bytes of their custody and sampled columns.
	ReceivedPerUsefulByte float64 `json:"received_per_useful_byte"`
	// HostCPUPeak is the highest busy share, 0 to 1, of any host during confirmation.
	HostCPUPeak float64             `json:"host_cpu_peak"`
	Violations  []history.Violation `json:"violations"`
	// SkippedRules is set by the caller of Build.
	SkippedRules []history.SkippedRule `json:"skipped_rules,omitempty"`
	// Caveats say why the latency figures may not be representative.
	Caveats []string `json:"caveats"`
	// SkippedEvents lists the scenario's faults that did not happen as written.
	SkippedEvents []scenario.SkippedEvent `json:"skipped_events"`

	Publishing Publishing `json:"publishing"`

	Rounds []Round `json:"rounds"`
	// Groups splits AcceptSeconds by class, NAT, link conditions and the events that hit a member.
	Groups []Group `json:"groups"`
	// Percentiles holds the waits at 0%, 1% and so on to 100%.
	Percentiles []Seconds `json:"accept_percentiles_seconds"`

	// Links covers the honest members. LinkGroups and NodeLinks cover all honest nodes.
	Links      Links       `json:"links"`
	LinkGroups []LinkGroup `json:"link_groups"`
	NodeLinks  []NodeLink  `json:"node_links"`

	// BytesByType is the mean that an undisturbed member receives in a round. The
	// type "other" is packet headers, acknowledgments, retransmissions and gossipsub.
	BytesByType        map[string]float64 `json:"member_bytes_per_round_by_type"`
	DroppedPacketCount int64              `json:"dropped_packet_count"`
	// PublisherCopyCount is the bytes that the publisher sent over those of all columns.
	PublisherCopyCount float64 `json:"publisher_copy_count"`
	// MemberCPUSeconds is the mean CPU time of an undisturbed member in a round.
	MemberCPUSeconds float64 `json:"member_cpu_seconds_per_round"`
	// Usage has the members' resources, one entry per round interval.
	Usage []Usage `json:"member_usage"`

	// Custodians counts the member custodians of each column at the start, and
	// LiveCustodians those that were up at the last release.
	Custodians     []int `json:"custodians_per_column"`
	LiveCustodians []int `json:"live_custodians_per_column"`

	Backfills       Backfills `json:"backfills"`
	Reads           Requests  `json:"reads"`
	Recoveries      Requests  `json:"recoveries"`
	HonestBanCount  int       `json:"honest_ban_count"`
	HostileBanCount int       `json:"hostile_ban_count"`

	Hosts []Host `json:"hosts"`
	// ColdStartSeconds runs from the first node's launch until all knew each other and had connected.
	ColdStartSeconds float64 `json:"cold_start_seconds"`
	// ClockErrorSeconds is the largest offset between two hosts' clocks.
	ClockErrorSeconds float64 `json:"clock_error_seconds"`

	// Simulation holds the figures that only a simulation has.
	Simulation any `json:"simulation,omitempty"`
}

// Seconds is a duration. JSON has no infinity, so an infinite one is written as
// the largest float64, which still compares correctly with any target.
type Seconds float64

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) { return json.Marshal(min(float64(s), math.MaxFloat64)) }

// IsInfinite reports whether s is the wait of a member that never accepted.
func (s Seconds) IsInfinite() bool { return s >= math.MaxFloat64 }

func (s Seconds) String() string {
	if s.IsInfinite() {
		return "never"
	}
	return fmt.Sprintf("%.3f s", float64(s))
}

// Distribution summarizes durations by nearest-rank percentiles.
type Distribution struct {
	Count int     `json:"count"`
	P50   Seconds `json:"p50"`
	P90   Seconds `json:"p90"`
	P99   Seconds `json:"p99"`
	Max   Seconds `json:"max"`
}

// NewDistribution summarizes values, which it sorts.
func NewDistribution(values []Seconds) Distribution {
	slices.Sort(values)
	return Distribution{
		Count: len(values), P50: getPercentile(values, 50), P90: getPercentile(values, 90),
		P99: getPercentile(values, 99), Max: getPercentile(values, 100),
	}
}

func getPercentile[T ~float64](sorted []T, percent int) T {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[max(0, (len(sorted)*percent+99)/100-1)]
}

func (d Distribution) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, max %v", d.P50, d.P99, d.Max)
}

// Round has the figures of one live round.
type Round struct {
	Number       round.Number             `json:"round"`
	Behavior     scenario.ReleaseBehavior `json:"behavior"`
	RowCount     int                      `json:"row_count"`
	IsSuperseded bool                     `json:"is_superseded"`
	// CertificateSeconds runs from the release, and is infinite without a certificate.
	CertificateSeconds Seconds `json:"certificate_seconds"`
	// IsAvailable is set if members are expected to accept the round. Other
	// rounds are left out of the overall figures.
	IsAvailable      bool         `json:"is_available"`
	AcceptSeconds    Distribution `json:"accept_seconds"`
	NotAcceptedCount int          `json:"not_accepted_count"`
	HostCPUPeak      float64      `json:"host_cpu_peak"`
	Floors           Floors       `json:"floor"`
	// Links has the pings of the round's interval, and the measured rates at its end.
	Links Links `json:"links"`
}

// Group has the waits of some members.
type Group struct {
	Name          string       `json:"name"`
	AcceptSeconds Distribution `json:"accept_seconds"`
	Floors        Floors       `json:"floor"`
}

// Usage summarizes the honest members' resources during one round interval.
type Usage struct {
	Seconds            float64 `json:"seconds"`
	MeanResidentBytes  float64 `json:"mean_resident_bytes"`
	MaxResidentBytes   int64   `json:"max_resident_bytes"`
	MeanGoroutineCount float64 `json:"mean_goroutine_count"`
	MaxGoroutineCount  int     `json:"max_goroutine_count"`
	MaxDescriptorCount int     `json:"max_descriptor_count"`
	MeanPeerCount      float64 `json:"mean_peer_count"`
	MaxDiskBytes       int64   `json:"max_disk_bytes"`
}

// Backfills summarizes the finished backfills of members.
type Backfills struct {
	Count        int   `json:"count"`
	MissingBytes int64 `json:"missing_bytes"`
	// FetchedPerMissingByte includes the samples of rounds that a member missed.
	FetchedPerMissingByte float64 `json:"fetched_per_missing_byte"`
	// SpareDownlinkShare is the share that backfill used of the downlink that
	// other traffic left, from the start of the process or the rise on.
	SpareDownlinkShare float64 `json:"spare_downlink_share"`
	MaxSeconds         float64 `json:"max_seconds"`
}

// Requests summarizes client requests. Seconds covers the successful ones.
type Requests struct {
	Outcomes map[string]int `json:"outcomes"`
	Seconds  Distribution   `json:"seconds"`
}

// Host has the figures of one host.
type Host struct {
	Index              int     `json:"index"`
	IsFinished         bool    `json:"is_finished"`
	CoreCount          int     `json:"core_count"`
	CPUPeak            float64 `json:"cpu_peak"`
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
}

// Build computes the report of a sorted history. Kinds of records that the
// history lacks leave their figures at zero.
func Build(h *history.History, violations []history.Violation) *Report {
	b := &builder{history: h, supersededAt: h.FindSuperseded(), Report: &Report{Run: h.Run, Violations: append([]history.Violation{}, violations...), Caveats: []string{}}}
	b.SkippedEvents = append([]scenario.SkippedEvent{}, h.SkippedEvents...)
	b.describeNodes()
	b.describeLinks()
	b.addLatency()
	b.addPublishing()
	b.addLinks()
	b.addCustodians()
	b.addTraffic()
	b.addUsage()
	b.addBackfills()
	b.addRequests()
	b.addHosts()
	b.addCaveats()
	return b.Report
}
