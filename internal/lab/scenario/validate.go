package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	maxMemberCount = 100_000
	maxRoundCount  = 200_000
	maxCoreCount   = 256
	maxStake       = 1 << 40
	maxDuration    = 30 * 24 * time.Hour
	maxClockError  = 100 * 365 * 24 * time.Hour
)

var reservedClassNames = []string{"", string(RoleFull), string(RolePublisher)}

// validator collects the errors of one table of a file.
type validator struct {
	file   *File
	prefix string
	errors *[]error
}

func (v validator) enterTable(format string, arguments ...any) validator {
	v.prefix = fmt.Sprintf(format, arguments...) + "."
	return v
}

func (v validator) require(condition bool, key, format string, arguments ...any) {
	if !condition {
		*v.errors = append(*v.errors, v.file.source.newError(v.prefix+key, format, arguments...))
	}
}

func checkRange[T cmp.Ordered](v validator, key string, value, lowest, highest T) {
	v.require(value >= lowest && value <= highest, key, "is %v, expected %v to %v", value, lowest, highest)
}

func checkChoice[T ~string](v validator, key string, value T, choices ...T) {
	v.require(slices.Contains(choices, value), key, "is %q, expected one of %q", value, choices)
}

func (v validator) checkDuration(key string, value Duration) {
	checkRange(v, key, value.Duration, 0, maxDuration)
}

func (v validator) checkLinkName(name string) {
	checkChoice(v, "link", cmp.Or(name, linkHome), slices.Sorted(maps.Keys(v.file.Links))...)
}

func (v validator) checkColumns(columns []int) {
	for _, column := range columns {
		checkRange(v, "columns", column, 0, round.ColumnCount-1)
	}
}

func (v validator) checkClassName(key, name string) {
	names := slices.Clone(reservedClassNames)
	if v.file.Publisher.StandbyCount > 0 {
		names = append(names, ClassStandby)
	}
	for _, class := range v.file.getClasses() {
		names = append(names, class.Name)
	}
	checkChoice(v, key, name, names...)
}

func (v validator) checkShareAndCount(share float64, count int) {
	checkRange(v, "share", share, 0, 1)
	checkRange(v, "count", count, 0, maxMemberCount)
	v.require(share == 0 || count == 0, "count", "cannot be combined with share")
}

func (f *File) validate() error {
	v := validator{file: f, errors: new([]error)}
	v.checkSettings()
	for _, name := range slices.Sorted(maps.Keys(f.Links)) {
		v.enterTable("link.%s", name).checkLink(f.Links[name])
	}
	v.checkInfrastructure()
	for index, class := range f.Classes {
		v.enterTable("class[%d]", index).checkClass(class, f.Classes[:index])
	}
	for index, event := range f.Events {
		v.enterTable("event[%d]", index).checkEvent(event)
	}
	for index, release := range f.Releases {
		v.enterTable("release[%d]", index).checkRelease(release, f.Releases[:index])
	}
	for index, clients := range f.Clients {
		v.enterTable("clients[%d]", index).checkClients(clients)
	}
	return errors.Join(*v.errors...)
}

func (v validator) checkSettings() {
	f := v.file
	checkChoice(v, "scheme", f.Scheme, "kzg", "sha256")
	checkChoice(v, "dissemination", f.getDesign(), core.DesignGossipsub, core.DesignPull, core.DesignForest)
	checkRange(v, "members", f.MemberCount, 1, maxMemberCount)
	checkRange(v, "rounds", f.RoundCount, 1, maxRoundCount)
	checkRange(v, "rows", f.RowCount, 1, round.RowCountLimit)
	checkRange(v, "namespaces", f.NamespaceCount, 0, 1000)
	checkRange(v, "min_rows", *cmp.Or(f.MinRowCount, new(0)), 0, max(0, f.RowCount))
	checkChoice(v, "identities", f.Identities, identitiesEven, identitiesRandom)
	checkRange(v, "chunk_rows", f.ChunkRowCount, 1, round.RowCountLimit)
	checkRange(v, "scale", f.Scale, 1, max(1, f.RowCount))
	checkRange(v, "round_interval", f.RoundInterval.Duration, 100*time.Millisecond, time.Hour)
	checkRange(v, "retention_rounds", f.RetentionRounds, 1, 1<<30)
	checkRange(v, "stake_per_group", f.StakePerGroup, 1, 1<<30)
	checkRange(v, "preloaded_rounds", f.PreloadedRounds, 0, maxRoundCount)
	v.checkDuration("warm_up", f.WarmUp)
	v.checkDuration("settle", f.Settle)
	checkRange(v, "min_round_trip", f.MinRoundTrip.Duration, 0, 10*time.Second)
	checkRange(v, "max_round_trip", f.MaxRoundTrip.Duration, f.MinRoundTrip.Duration, 10*time.Second)
	checks := v.enterTable("checks")
	checkRange(checks, "reads_per_node", f.Checks.ReadsPerNode, 0, round.ColumnCount)
	checkRange(checks, "final_recoveries", f.Checks.FinalRecoveries, 0, maxRoundCount)
	checks.checkPeriod("submit_every", f.Checks.SubmitEvery)
	checks.checkPeriod("recovery_every", f.Checks.RecoveryEvery)
}

func (v validator) checkPeriod(key string, period Duration) {
	if period.Duration != 0 {
		checkRange(v, key, period.Duration, time.Second, maxDuration)
	}
}

// checkTime checks the keys round and offset.
func (v validator) checkTime(roundIndex int, offset Duration) {
	checkRange(v, "round", roundIndex, 1, maxRoundCount)
	earliest := -v.file.WarmUp.Duration - time.Duration(roundIndex-1)*v.file.RoundInterval.Duration
	checkRange(v, "offset", offset.Duration, earliest, maxDuration)
}

func (v validator) checkInfrastructure() {
	publisher, full := v.enterTable("publisher"), v.enterTable("full_custody")
	publisher.checkLinkName(v.file.Publisher.Link)
	checkRange(publisher, "cores", v.file.Publisher.CoreCount, 1, maxCoreCount)
	checkRange(publisher, "standbys", v.file.Publisher.StandbyCount, 0, 8)
	full.checkLinkName(v.file.FullCustody.Link)
	checkRange(full, "cores", v.file.FullCustody.CoreCount, 1, maxCoreCount)
	checkRange(full, "count", v.file.FullCustody.Count, 0, 1000)
	checkRange(full, "min_count", v.file.FullCustody.MinCount, 1, 1000)
}

func (v validator) checkClass(class Class, previous []Class) {
	v.require(!slices.Contains(reservedClassNames, class.Name), "name", "is %q, expected a name other than %q and %q", class.Name, RoleFull, RolePublisher)
	v.require(class.Name != ClassStandby || v.file.Publisher.StandbyCount == 0, "name", "%q is the class of publisher.standbys", class.Name)
	for _, other := range previous {
		v.require(other.Name != class.Name, "name", "%q is already defined", class.Name)
		v.require(!other.isRemainder() || !class.isRemainder(), "share", "or count is required, because class %q takes the remaining members", other.Name)
	}
	v.checkShareAndCount(class.Share, class.Count)
	v.checkLinkName(class.Link)
	checkRange(v, "cores", class.CoreCount, 0, maxCoreCount)
	checkRange(v, "groups", cmp.Or(class.GroupCount, custody.MinGroupCount), custody.MinGroupCount, round.ColumnCount)
	checkRange(v, "stake", class.Stake, 0, maxStake)
	checkChoice(v, "behavior", cmp.Or(class.Behavior, BehaviorHonest), BehaviorHonest, BehaviorCorrupt, BehaviorStall, BehaviorSilent, BehaviorFlood,
		BehaviorLie, BehaviorOverclaim)
}

func (v validator) checkEvent(event Event) {
	checkChoice(v, "action", event.Action, EventKill, EventPause, EventRestart, EventPowerLoss, EventWipeDisk, EventOldDisk,
		EventBitFlip, EventFullDisk, EventSlowDisk, EventSlowLink, EventPartition,
		EventAddressChange, EventClockError, EventCustodyChange, EventJoin, EventLeave)
	v.checkTime(event.Round, event.Offset)
	v.checkTrigger(event)
	v.require(event.Method != methodRegistry || event.Trigger == "", "trigger",
		"is not allowed with method %q", event.Method)
	v.require(event.Side == "" || event.Action == EventPartition, "side", "is allowed only for action %q", EventPartition)
	v.require(!event.IsPartitioned || event.Action != EventPartition && event.Action != EventJoin, "partitioned", "is not allowed for action %q", event.Action)
	v.checkDuration("spread", event.Spread)
	v.checkDuration("duration", event.Duration)
	v.checkPeriod("every", event.Every)
	v.checkClassName("class", event.Class)
	v.checkColumns(event.Columns)
	v.checkShareAndCount(event.Share, event.Count)
	v.require(len(event.Near) == 0 || len(event.Near) == 2, "near", "has %d coordinates, expected 2", len(event.Near))
	for _, coordinate := range event.Near {
		checkRange(v, "near", coordinate, 0, 1)
	}
	checkRange(v, "keep_custodians", event.KeepCount, 0, maxMemberCount)
	checkRange(v, "keep_custodian_share", event.KeepShare, 0, 1)
	switch event.Action {
	case EventPause, EventPartition:
		v.require(event.Duration.Duration > 0, "duration", "is required for action %q", event.Action)
		v.require(event.Action == EventPause || event.Spread.Duration == 0, "spread", "is not allowed for action %q", event.Action)
	case EventOldDisk:
		checkRange(v, "age", event.Age.Duration, time.Millisecond, maxDuration)
	case EventSlowLink:
		checkRange(v, "factor", event.RateFactor, 0.001, 1)
		v.require(event.Trigger == "", "trigger", "is not allowed for action %q", EventSlowLink)
	case EventSlowDisk:
		checkRange(v, "delay", event.Delay.Duration, time.Microsecond, time.Minute)
	case EventBitFlip:
		checkRange(v, "bits", event.BitCount, 0, 1<<20)
	case EventClockError:
		v.require(event.ClockError.Duration != 0, "clock_error", "is required for action %q", event.Action)
		checkRange(v, "clock_error", event.ClockError.Duration, -maxClockError, maxClockError)
	case EventCustodyChange:
		checkRange(v, "groups", event.GroupCount, custody.MinGroupCount, round.ColumnCount)
		checkChoice(v, "method", cmp.Or(event.Method, methodAPI), methodAPI, methodStake, methodConfig)
	case EventLeave:
		checkChoice(v, "method", cmp.Or(event.Method, methodRegistry), methodRegistry)
	case EventJoin:
		checkChoice(v, "method", cmp.Or(event.Method, methodRegistry), methodRegistry)
		v.require(event.Share > 0 || event.Count > 0, "share", "or count is required for action %q", event.Action)
		v.require(event.Class != string(RolePublisher), "class", "cannot be %q for action %q", event.Class, event.Action)
	}
}

func (v validator) checkTrigger(event Event) {
	v.checkDuration("after", event.After)
	v.checkDuration("trigger_timeout", event.TriggerTimeout)
	if event.Trigger == "" {
		v.require(event.After.Duration == 0 && event.TriggerTimeout.Duration == 0, "trigger", "is required with after or trigger_timeout")
		return
	}
	checkChoice(v, "trigger", event.Trigger, SignalRelease, SignalAcceptance, SignalAcknowledgement, SignalGrant)
	v.require(event.Action != EventJoin, "trigger", "is not allowed for action %q", event.Action)
}

func (v validator) checkRelease(release Release, previous []Release) {
	checkChoice(v, "behavior", release.Behavior, ReleaseWithhold, ReleaseSelective, ReleaseStarve, ReleaseForge, ReleaseEquivocate)
	v.require(len(release.Rounds) > 0, "rounds", "is required")
	for _, index := range release.Rounds {
		checkRange(v, "rounds", index, 1, maxRoundCount)
		for _, other := range previous {
			v.require(!slices.Contains(other.Rounds, index), "rounds", "has %d, which an earlier release also has", index)
		}
	}
	v.checkColumns(release.Columns)
	checkRange(v, "column_count", release.ColumnCount, 0, round.ColumnCount)
	v.require(len(release.Columns) == 0 || release.ColumnCount == 0, "column_count", "cannot be combined with columns")
	v.checkClassName("to_class", release.RecipientClass)
	checkRange(v, "to_count", release.RecipientCount, 0, maxMemberCount)
	v.require(release.Behavior != ReleaseForge || release.RevealAfter.Duration == 0, "reveal_after", "is not allowed for behavior %q", ReleaseForge)
	v.checkDuration("reveal_after", release.RevealAfter)
	checkRange(v, "second_header_after", release.SecondHeaderAfter.Duration, 0, v.file.RoundInterval.Duration/2)
}

func (v validator) checkClients(clients ClientClass) {
	checkChoice(v, "protocol", clients.Protocol, ProtocolHTTP, ProtocolPeer)
	checkRange(v, "count", clients.Count, 0, 10_000)
	checkRange(v, "share", clients.Share, 0, 1)
	v.require(clients.Count > 0 || clients.Share > 0, "count", "or share is required")
	v.checkLinkName(clients.Link)
	checkRange(v, "rate", clients.Rate, 0.001, 10_000)
	checkRange(v, "round_skew", clients.RoundSkew, 0, 10)
	checkRange(v, "column_skew", clients.ColumnSkew, 0, 10)
}
