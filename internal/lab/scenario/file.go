package scenario

import (
	"fmt"
	"time"
)

// Duration is a time.Duration written as text, such as "1.5s".
type Duration struct{ time.Duration }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	if err != nil {
		return fmt.Errorf("%.40q is not a duration such as \"1.5s\"", text)
	}
	return nil
}

// File is a parsed and validated scenario file.
type File struct {
	Description   string `toml:"description"`
	Seed          uint64 `toml:"seed"`
	Scheme        string `toml:"scheme"`
	Dissemination string `toml:"dissemination"`
	MemberCount   int    `toml:"members"`
	RoundCount    int    `toml:"rounds"`
	// RowCount and ChunkRowCount are the values before scaling.
	RowCount      int `toml:"rows"`
	ChunkRowCount int `toml:"chunk_rows"`
	// MinRowCount, if set, gives each live round a row count from it to RowCount.
	MinRowCount *int `toml:"min_rows"`
	// NamespaceCount, if not 0, gives the rounds' data that many namespaces of uneven load. Otherwise each submission has its own.
	NamespaceCount  int      `toml:"namespaces"`
	Identities      string   `toml:"identities"`
	Scale           int      `toml:"scale"`
	RoundInterval   Duration `toml:"round_interval"`
	RetentionRounds int      `toml:"retention_rounds"`
	StakePerGroup   int      `toml:"stake_per_group"`
	PreloadedRounds int      `toml:"preloaded_rounds"`
	WarmUp          Duration `toml:"warm_up"`
	Settle          Duration `toml:"settle"`
	MinRoundTrip    Duration `toml:"min_round_trip"`
	MaxRoundTrip    Duration `toml:"max_round_trip"`
	// AreRatesConfigured gives each node its link's first rates as uplink_mbit and downlink_mbit.
	AreRatesConfigured bool `toml:"configure_rates"`

	Links       map[string]LinkProfile `toml:"link"`
	Publisher   PublisherSection       `toml:"publisher"`
	FullCustody FullCustodySection     `toml:"full_custody"`
	Classes     []Class                `toml:"class"`
	Events      []Event                `toml:"event"`
	Releases    []Release              `toml:"release"`
	Clients     []ClientClass          `toml:"clients"`
	Checks      ChecksSection          `toml:"checks"`

	source source
}

// PublisherSection describes the publisher.
type PublisherSection struct {
	Link      string `toml:"link"`
	CoreCount int    `toml:"cores"`
	// StandbyCount is the number of further publishers, of ClassStandby.
	StandbyCount int `toml:"standbys"`
}

// FullCustodySection describes the full-custody nodes other than the publisher.
type FullCustodySection struct {
	// Count is the node count at FullSizeMemberCount members. A smaller network
	// gets a proportional count, but at least MinCount. A Count of MinCount or
	// less is not scaled, nor is its link.
	Count     int    `toml:"count"`
	MinCount  int    `toml:"min_count"`
	Link      string `toml:"link"`
	CoreCount int    `toml:"cores"`
}

// Class describes a group of members. With neither Share nor Count it takes the
// members that no other class takes.
type Class struct {
	Name        string   `toml:"name"`
	Share       float64  `toml:"share"`
	Count       int      `toml:"count"`
	Link        string   `toml:"link"`
	CoreCount   int      `toml:"cores"`
	HasHardDisk bool     `toml:"hard_disk"`
	GroupCount  int      `toml:"groups"`
	Stake       int      `toml:"stake"`
	Behavior    Behavior `toml:"behavior"`
}

// Target selects nodes among those that are up.
type Target struct {
	// Class is a class name, "full", "publisher" or "standby". Empty means any member.
	Class string `toml:"class"`
	// Columns keeps only the nodes that custody at least one of these columns.
	Columns []int `toml:"columns"`
	// IsPartitioned selects among the nodes that a partition has cut off, instead of the others.
	IsPartitioned bool `toml:"partitioned"`
	// Share or Count limits the selection; with neither, every match is selected.
	Share float64 `toml:"share"`
	Count int     `toml:"count"`
	// Near, if not empty, is a Position as [x, y]. The nearest matches are then selected, instead of random ones.
	Near []float64 `toml:"near"`
	// KeepCount and KeepShare protect a member whose loss would leave one of its
	// columns with fewer member custodians that are up.
	KeepCount int     `toml:"keep_custodians"`
	KeepShare float64 `toml:"keep_custodian_share"`
}

// Event is one entry of the timeline.
type Event struct {
	Action EventAction `toml:"action"`
	// Round and Offset give the time, relative to the release of a live round.
	Round  int      `toml:"round"`
	Offset Duration `toml:"offset"`
	// Trigger delays the event until After past that signal, or past TriggerTimeout without it.
	Trigger        Signal   `toml:"trigger"`
	After          Duration `toml:"after"`
	TriggerTimeout Duration `toml:"trigger_timeout"`
	// Spread gives each target its own time, uniform in [0, Spread) later.
	Spread Duration `toml:"spread"`
	// Every repeats the event, with new targets, until the last release.
	Every Duration `toml:"every"`
	// Duration is the time until the fault is undone.
	Duration Duration `toml:"duration"`
	Target

	GroupCount int      `toml:"groups"`
	Method     string   `toml:"method"`
	Age        Duration `toml:"age"`
	Delay      Duration `toml:"delay"`
	ClockError Duration `toml:"clock_error"`
	BitCount   int      `toml:"bits"`
	RateFactor float64  `toml:"factor"`
	// Side, if not empty, keeps the nodes of all partitions with this value connected.
	Side string `toml:"side"`
}

// Release makes the publisher misbehave in some live rounds.
type Release struct {
	Rounds   []int           `toml:"rounds"`
	Behavior ReleaseBehavior `toml:"behavior"`
	// Columns lists the released columns; otherwise ColumnCount are drawn.
	Columns     []int `toml:"columns"`
	ColumnCount int   `toml:"column_count"`
	// RecipientClass and RecipientCount restrict who gets the released columns.
	RecipientClass string   `toml:"to_class"`
	RecipientCount int      `toml:"to_count"`
	RevealAfter    Duration `toml:"reveal_after"`

	SecondHeaderAfter Duration `toml:"second_header_after"`
}

// ClientClass describes a group of open-loop readers that are not members.
type ClientClass struct {
	Protocol Protocol `toml:"protocol"`
	// The client count is Count plus Share times the member count.
	Count      int     `toml:"count"`
	Share      float64 `toml:"share"`
	Link       string  `toml:"link"`
	Rate       float64 `toml:"rate"`
	RoundSkew  float64 `toml:"round_skew"`
	ColumnSkew float64 `toml:"column_skew"`
}

// ChecksSection sets the traffic that exists only to check the promises.
type ChecksSection struct {
	ReadsPerNode    int      `toml:"reads_per_node"`
	RecoveryEvery   Duration `toml:"recovery_every"`
	FinalRecoveries int      `toml:"final_recoveries"`
	// SubmitEvery, if set, adds a customer that retries, and clients that list its namespace.
	SubmitEvery Duration `toml:"submit_every"`
}

// EventAction is what an Event does. Resolve expands it into Fault actions.
type EventAction string

// The event actions.
const (
	EventKill          EventAction = "kill"
	EventPause         EventAction = "pause"
	EventRestart       EventAction = "restart"
	EventPowerLoss     EventAction = "power_loss"
	EventWipeDisk      EventAction = "wipe_disk"
	EventOldDisk       EventAction = "old_disk"
	EventBitFlip       EventAction = "bit_flip"
	EventFullDisk      EventAction = "full_disk"
	EventSlowDisk      EventAction = "slow_disk"
	EventSlowLink      EventAction = "slow_link"
	EventPartition     EventAction = "partition"
	EventAddressChange EventAction = "address_change"
	EventClockError    EventAction = "clock_error"
	EventCustodyChange EventAction = "custody_change"
	EventJoin          EventAction = "join"
	EventLeave         EventAction = "leave"
)

// The values of File.Identities.
const (
	identitiesEven   = "even"
	identitiesRandom = "random"
)

// The methods of a custody change.
const (
	methodAPI    = "api"
	methodStake  = "stake"
	methodConfig = "config"
)

// methodRegistry makes a join or a leave change the registry too.
const methodRegistry = "registry"

// The built-in link profiles.
const (
	linkHome       = "home"
	linkDatacenter = "datacenter"
)

// newDefaultFile returns the reference network at a size that fits one machine.
func newDefaultFile() *File {
	return &File{
		Seed: 1, Scheme: "kzg", Identities: identitiesEven, MemberCount: 256, RoundCount: 5, RowCount: 48, ChunkRowCount: 8, Scale: 1,
		RoundInterval: Duration{12 * time.Second}, RetentionRounds: 129_600, StakePerGroup: 32,
		WarmUp: Duration{15 * time.Second}, Settle: Duration{12 * time.Second},
		MinRoundTrip: Duration{20 * time.Millisecond}, MaxRoundTrip: Duration{120 * time.Millisecond},
		Links: map[string]LinkProfile{
			linkHome:       {UplinkMbit: 25, DownlinkMbit: 25},
			linkDatacenter: {UplinkMbit: 1000, DownlinkMbit: 1000},
		},
		Publisher:   PublisherSection{Link: linkDatacenter, CoreCount: 8},
		FullCustody: FullCustodySection{Count: 40, MinCount: 2, Link: linkDatacenter, CoreCount: 8},
		Checks:      ChecksSection{ReadsPerNode: 1, FinalRecoveries: 2},
	}
}
