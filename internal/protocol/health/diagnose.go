package health

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

const (
	// connectGrace keeps a node that has just started from reporting problems.
	connectGrace = 10 * time.Second
	// InboundGrace is how long a node may be without an inbound connection, and the period of Observations.HasInboundPeer.
	InboundGrace = 5 * time.Minute
	// maxStallTimeout and one default interval stay below a minute.
	minStallTimeout, maxStallTimeout = 10 * time.Second, 30 * time.Second
	// stallIntervalCount is the number of intervals without progress that is a problem.
	stallIntervalCount = 3
	maxClockOffset     = 5 * time.Second
	// damageReportPeriod is how long damage that was found stays a problem.
	damageReportPeriod = 24 * time.Hour
)

// AddressChange is a change of a node's public IP address. The zero value is none.
type AddressChange struct {
	Previous, Current netip.Addr
	// IsConfigured is set if Previous is in announce_addresses.
	IsConfigured bool
}

// Observations are the facts about a node that Diagnose combines.
type Observations struct {
	NodeID           identity.NodeID
	Uptime, Interval time.Duration

	HasRegistry, IsRegistered bool
	// PeerCount counts connected peers, and RecordCount the members in the directory.
	PeerCount, RecordCount int
	HasInboundPeer         bool
	// HasParameterMismatch is set if a peer refused a dial because its network file differs.
	HasParameterMismatch bool
	// LacksBootstrapNodes is set if the network file and its updates list none.
	LacksBootstrapNodes bool
	// ProtocolVersion is this node's, and IncompatibleVersion that of a peer that refused it, or 0.
	ProtocolVersion, IncompatibleVersion int
	// MissingFamily is "IPv4" or "IPv6" if a dial failed because this node has no such address.
	MissingFamily string
	// NeedsRelay is set for a node behind NAT or a firewall that has no relay that answers.
	NeedsRelay    bool
	AddressChange AddressChange
	// BlockedAddress is one of announce_addresses at which test packets do not arrive, or the zero value.
	BlockedAddress netip.AddrPort
	// DuplicateAddress is that of another process with NodeID, or the zero value.
	DuplicateAddress netip.AddrPort
	ClockOffset      time.Duration

	// CatchUpDuration is how long the node has not known the newest round. It is 0 if IsCaughtUp.
	IsCaughtUp      bool
	CatchUpDuration time.Duration
	NewestRoundAge  time.Duration
	// Lag describes the rounds that are not sampled, and SealLag the sampled ones that are not accepted.
	Lag, SealLag Lag
	Loss         Loss
	// CommitDelay and VerifyDelay are how long the commit and the verification
	// workers have been busy without a pause.
	CommitDelay, VerifyDelay time.Duration
	MissingColumnCount       int
	// BackfillProgress describes what is missing, or is empty while that is unknown.
	BackfillProgress  string
	EquivocationCount int

	DiskUsedBytes, DiskFreeBytes, DiskRequiredBytes int64
	// IsForecastPreliminary is set while DiskRequiredBytes rests on few rounds.
	IsForecastPreliminary  bool
	StoreError, SpaceError error
	// DamageCount counts the reads of stored data that failed, the last one DamageAge ago.
	DamageCount int
	DamageAge   time.Duration

	Publisher PublisherObservations
	// Reported are the problems of the node's Reporters. They replace diagnosed ones with the same code.
	Reported []Problem
}

// Diagnose returns a node's state, and its problems with the most severe first.
func Diagnose(s Observations) (State, []Problem) {
	problems := slices.Concat(s.diagnosePublisher(), s.Reported, s.diagnoseConnection(), s.diagnoseMismatch(), s.diagnosePaths(),
		s.diagnoseDisk(), s.diagnoseHistory(), s.diagnoseQueue())
	// A critical problem is the cause of a stall, and says more than the stall itself.
	isEffect := func(problem Problem) bool { return problem.Code == NotAcknowledging.Code }
	if FindFailure(slices.DeleteFunc(slices.Clone(problems), isEffect)) == nil {
		problems = append(problems, s.diagnoseStall()...)
	}
	problems = sortProblems(omitRefusalEffects(slices.Concat(s.Loss.listProblems(), problems)))
	switch {
	case hasSeverity(problems, SeverityCritical):
		return StateFailing, problems
	case s.PeerCount == 0 || !s.IsCaughtUp:
		return StateStarting, problems
	case hasSeverity(problems, SeverityWarning):
		return StateDegraded, problems
	default:
		return StateHealthy, problems
	}
}

func (s Observations) diagnoseConnection() (problems []Problem) {
	if s.HasRegistry && !s.IsRegistered && !s.hasJoinRequest() {
		problems = append(problems, NotRegistered.NewProblem("Node %s is not in the registry, so other members do not rely on it.", s.NodeID))
	}
	// Nobody has a reason to dial a node that has dialed every other member.
	hasUnconnectedMember := s.PeerCount < s.RecordCount-1
	switch change := s.AddressChange; {
	case s.DuplicateAddress.IsValid():
		problem := DuplicateIdentity.NewProblem("Another node with this identity.key runs at %s. Peers prefer the one that started first.", s.DuplicateAddress)
		if s.PeerCount == 0 {
			problem.Severity = SeverityCritical
		}
		problems = append(problems, problem)
	case s.Uptime <= connectGrace:
	case s.PeerCount == 0 && s.IncompatibleVersion != 0: // diagnoseMismatch names the cause.
	case s.PeerCount == 0 && s.HasParameterMismatch:
		problems = append(problems, NetworkMismatch.NewProblem("Peers refuse this node, because its network file differs from theirs."))
	case s.PeerCount == 0 && s.LacksBootstrapNodes:
		problem := NoPeers.NewProblem("This node is not connected to any peer, and its network file lists no bootstrap node.")
		problems = append(problems, problem.WithRemedy("Copy the cooperative's current network file over network.toml in the data directory, and restart the node."))
	case s.PeerCount == 0:
		problems = append(problems, NoPeers.NewProblem("This node is not connected to any peer."))
	case change.IsConfigured:
		problem := AddressChanged.NewProblem("Peers see this node at %s, but announce_addresses has %s, so others may need a relay to reach it.", change.Current, change.Previous)
		problems = append(problems, problem.WithRemedy("Correct or remove announce_addresses, or put a DNS name there."))
	case change.Current.IsValid():
		problems = append(problems, AddressChanged.NewProblem("The public address changed from %s to %s, so others may not reach this node for up to a minute.", change.Previous, change.Current))
	case s.IsRegistered && s.NeedsRelay:
		problems = append(problems, Unreachable.NewProblem("This node is behind NAT or a firewall and no relay answers, so others cannot read its columns."))
	case s.IsRegistered && !s.HasInboundPeer && hasUnconnectedMember && s.Uptime > InboundGrace:
		problems = append(problems, Unreachable.NewProblem("No peer has opened a connection to this node for 5 minutes, so others may be unable to read its columns."))
	}
	if s.ClockOffset.Abs() > maxClockOffset {
		direction := "behind"
		if s.ClockOffset > 0 {
			direction = "ahead of"
		}
		problems = append(problems, ClockOffset.NewProblem("The local clock is %s %s the publisher's.", s.ClockOffset.Abs().Round(time.Second), direction))
	}
	return problems
}

// diagnoseMismatch reports the known causes of failed dials.
func (s Observations) diagnoseMismatch() (problems []Problem) {
	// One member that lags behind is no problem of this node.
	if s.IncompatibleVersion > s.ProtocolVersion || s.IncompatibleVersion != 0 && s.PeerCount == 0 {
		age := "an older"
		if s.IncompatibleVersion > s.ProtocolVersion {
			age = "a newer"
		}
		problem := VersionMismatch.NewProblem(
			"Peers answer, but run %s, incompatible release: their protocol version is %d, and this node's is %d.",
			age, s.IncompatibleVersion, s.ProtocolVersion)
		if s.PeerCount > 0 || s.Uptime <= connectGrace {
			problem.Severity = SeverityWarning
		}
		problems = append(problems, problem)
	}
	if s.MissingFamily != "" {
		problems = append(problems, AddressFamily.NewProblem(
			"This node has no %[1]s address, so it cannot dial the members that have only %[1]s.", s.MissingFamily))
	}
	return problems
}

func (s Observations) diagnoseDisk() (problems []Problem) {
	if shortfall := s.DiskRequiredBytes - s.DiskUsedBytes - s.DiskFreeBytes; shortfall > 0 && !s.IsForecastPreliminary {
		problem := DiskLow.NewProblem("The disk will fill up: a whole retention window at the recent round size needs %s, and %s are used and %s free.",
			units.FormatBytes(s.DiskRequiredBytes), units.FormatBytes(s.DiskUsedBytes), units.FormatBytes(s.DiskFreeBytes))
		problems = append(problems, problem.WithRemedy("Free %s, or move the data directory to a larger disk.", units.FormatBytes(shortfall)))
	} else if s.SpaceError != nil {
		problems = append(problems, DiskLow.NewProblem("The disk cannot hold the higher custody count: %v.", s.SpaceError))
	}
	if s.StoreError != nil {
		problems = append(problems, StoreFailure.NewProblem("The disk fails, so rounds may not be accepted: %v.", s.StoreError))
	}
	if s.DamageCount > 0 && s.DamageAge < damageReportPeriod {
		problems = append(problems, DiskDamage.NewProblem("Stored data was found damaged or unreadable %s ago, and is replaced from peers. Failed reads since the start: %d.",
			s.DamageAge.Round(time.Second), s.DamageCount))
	}
	return problems
}

func (s Observations) diagnoseHistory() (problems []Problem) {
	if s.MissingColumnCount > 0 && s.IsCaughtUp {
		progress := cmp.Or(s.BackfillProgress, "the node is finding out what it lacks")
		problems = append(problems, Backfilling.NewProblem("Backfilling earlier rounds: %s.", progress))
	}
	if s.EquivocationCount > 0 {
		problems = append(problems, Equivocation.NewProblem("The publisher signed different headers with one number for %d rounds.", s.EquivocationCount))
	}
	return problems
}

// GetStallTimeout returns how long one round may lack progress before that is a problem.
func GetStallTimeout(interval time.Duration) time.Duration {
	return min(max(stallIntervalCount*interval, minStallTimeout), maxStallTimeout)
}

// GetMaxReleasePause returns how long a working publisher may wait for open rounds before it releases another.
func GetMaxReleasePause(interval time.Duration) time.Duration { return max(4*interval, 20*time.Second) }

// GetMaxHeaderGap returns how long a node must wait in vain for a header before it concludes that none is released.
func GetMaxHeaderGap(interval time.Duration) time.Duration {
	return GetMaxReleasePause(interval) * 5 / 4
}

// diagnoseStall names the reason why a node without errors accepts no rounds.
func (s Observations) diagnoseStall() []Problem {
	silenceTimeout := max(stallIntervalCount*s.Interval, minStallTimeout)
	if s.SealLag.Duration > 0 { // The publisher may be waiting for that seal too.
		silenceTimeout = GetMaxHeaderGap(s.Interval)
	}
	timeout := GetStallTimeout(s.Interval)
	isLagging := s.Lag.Duration > timeout
	lag := fmt.Sprintf("Round %d arrived %s ago, and neither it nor a later round is accepted", s.Lag.Round, s.Lag.Duration.Round(time.Second))
	switch {
	case isLagging && s.CommitDelay > timeout/2:
		return []Problem{StoreFailure.NewProblem("%s: writes have waited for the disk for %s.", lag, s.CommitDelay.Round(time.Second))}
	case isLagging && s.VerifyDelay > timeout/2:
		problem := RoundsNotAccepted.NewProblem("%s: verification has waited for the CPU for %s.", lag, s.VerifyDelay.Round(time.Second))
		return []Problem{problem.WithRemedy("Stop other programs that use the CPU, or raise core_count.")}
	case s.CatchUpDuration > timeout:
		return []Problem{CatchingUp.NewProblem("This node has not learned the network's newest round for %s. Connected peers: %d.", s.CatchUpDuration.Round(time.Second), s.PeerCount)}
	case s.NewestRoundAge > silenceTimeout:
		// This precedes the lag, because a publisher that dies during a release leaves a round that nobody can accept.
		return []Problem{NoNewRounds.NewProblem("No new round has arrived for %s.", s.NewestRoundAge.Round(time.Second))}
	case isLagging:
		return []Problem{RoundsNotAccepted.NewProblem("%s: peers have sent %s of columns since then. The link is too slow, or the columns were not released.",
			lag, units.FormatBytes(s.Lag.ReceivedBytes))}
	case s.SealLag.Duration > timeout:
		return []Problem{RoundsNotSealed.NewProblem("This node sampled round %d %s ago, but neither it nor a later round has both a seal and "+
			"the receipts of a quorum of voters for 64 columns, so none is accepted.",
			s.SealLag.Round, s.SealLag.Duration.Round(time.Second))}
	default:
		return nil
	}
}
