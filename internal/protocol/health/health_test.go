package health

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func newHealthyObservations() Observations {
	return Observations{
		Uptime: time.Hour, Interval: 12 * time.Second, HasRegistry: true, IsRegistered: true, PeerCount: 100, RecordCount: 6000,
		HasInboundPeer: true, IsCaughtUp: true, NewestRoundAge: 12 * time.Second, DiskUsedBytes: 1e9, DiskFreeBytes: 9e9, DiskRequiredBytes: 10e9,
	}
}

func TestEachObservationGivesItsProblemAndState(t *testing.T) {
	lag := Lag{Round: 7, Duration: 31 * time.Second, ReceivedBytes: 2000}
	previous, current := netip.MustParseAddr("203.0.113.1"), netip.MustParseAddr("203.0.113.2")
	for _, test := range []struct {
		state    State
		code     Code
		expected string
		change   func(*Observations)
	}{
		{StateHealthy, "", "", func(*Observations) {}},
		{StateHealthy, "", "", func(s *Observations) { s.HasRegistry, s.IsRegistered = false, false }},
		{StateHealthy, "", "", func(s *Observations) { s.HasInboundPeer, s.RecordCount = false, 101 }},
		{StateHealthy, "", "", func(s *Observations) { s.DamageCount, s.DamageAge = 1, 25*time.Hour }},
		{StateHealthy, "", "", func(s *Observations) { s.CommitDelay, s.VerifyDelay = time.Hour, time.Hour }},
		{StateStarting, "", "", func(s *Observations) { s.Uptime, s.PeerCount, s.HasInboundPeer = time.Second, 0, false }},
		{StateStarting, "", "", func(s *Observations) { s.IsCaughtUp, s.CatchUpDuration, s.MissingColumnCount = false, time.Second, 1 }},
		{StateHealthy, "backfilling", "about 2h0m0s left", func(s *Observations) { s.MissingColumnCount, s.BackfillProgress = 9, "about 2h0m0s left" }},
		{StateDegraded, "not_registered", "not in the registry", func(s *Observations) { s.IsRegistered = false }},
		{StateDegraded, "unreachable", "no relay", func(s *Observations) { s.NeedsRelay = true }},
		{StateDegraded, "unreachable", "No peer has opened", func(s *Observations) { s.HasInboundPeer = false }},
		{StateDegraded, "address_blocked", "203.0.113.2:9000", func(s *Observations) { s.BlockedAddress = netip.AddrPortFrom(current, 9000) }},
		{StateDegraded, "hub_relayed", "0x0700", func(s *Observations) { s.Publisher.RelayedHubs = []identity.NodeID{{7}} }},
		{StateDegraded, "address_changed", "from 203.0.113.1 to 203.0.113.2", func(s *Observations) { s.AddressChange = AddressChange{previous, current, false} }},
		{StateDegraded, "address_changed", "announce_addresses has 203.0.113.1", func(s *Observations) { s.AddressChange = AddressChange{previous, current, true} }},
		{StateDegraded, "duplicate_identity", "runs at 203.0.113.2:9", func(s *Observations) { s.DuplicateAddress = netip.AddrPortFrom(current, 9) }},
		{StateFailing, "duplicate_identity", "Another node", func(s *Observations) { s.DuplicateAddress, s.PeerCount = netip.AddrPortFrom(current, 9), 0 }},
		{StateDegraded, "clock_offset", "1m0s behind", func(s *Observations) { s.ClockOffset = -time.Minute }},
		{StateDegraded, "clock_offset", "1h0m0s ahead of", func(s *Observations) { s.ClockOffset = time.Hour }},
		{StateDegraded, "disk_low", "needs 105.0 GB", func(s *Observations) { s.DiskRequiredBytes = 105e9 }},
		{StateDegraded, "disk_low", "too small", func(s *Observations) { s.SpaceError = errors.New("too small") }},
		{StateDegraded, "disk_damage", "since the start: 3", func(s *Observations) { s.DamageCount, s.DamageAge = 3, time.Hour }},
		{StateDegraded, "no_new_rounds", "for 37s", func(s *Observations) { s.NewestRoundAge = 37 * time.Second }},
		{StateDegraded, "rounds_not_sealed", "sampled round 7", func(s *Observations) {
			s.NewestRoundAge, s.SealLag = 48*time.Second, Lag{Round: 7, Duration: time.Minute}
		}},
		{StateDegraded, "no_new_rounds", "for 1m1s", func(s *Observations) {
			s.NewestRoundAge, s.SealLag = 61*time.Second, Lag{Round: 7, Duration: 2 * time.Minute}
		}},
		{StateDegraded, "no_new_rounds", "for 2m0s", func(s *Observations) { s.NewestRoundAge, s.Lag = 2*time.Minute, lag }},
		{StateDegraded, "equivocation", "for 2 rounds", func(s *Observations) { s.EquivocationCount = 2 }},
		{StateFailing, "no_peers", "not connected", func(s *Observations) { s.PeerCount, s.NewestRoundAge, s.Lag = 0, time.Hour, lag }},
		{StateFailing, "no_peers", "no bootstrap node", func(s *Observations) { s.PeerCount, s.LacksBootstrapNodes = 0, true }},
		{StateFailing, "network_mismatch", "differs", func(s *Observations) { s.PeerCount, s.HasParameterMismatch = 0, true }},
		{StateHealthy, "", "", func(s *Observations) { s.HasParameterMismatch = true }},
		{StateFailing, "version_mismatch", "an older", func(s *Observations) { s.PeerCount, s.ProtocolVersion, s.IncompatibleVersion = 0, 2, 1 }},
		{StateDegraded, "version_mismatch", "a newer", func(s *Observations) { s.ProtocolVersion, s.IncompatibleVersion = 2, 3 }},
		{StateHealthy, "", "", func(s *Observations) { s.ProtocolVersion, s.IncompatibleVersion = 2, 1 }},
		{StateDegraded, "address_family", "no IPv4", func(s *Observations) { s.MissingFamily = "IPv4" }},
		{StateFailing, "store_failure", "fsync failed", func(s *Observations) { s.StoreError, s.Lag = errors.New("fsync failed"), lag }},
		{StateFailing, "store_failure", "waited for the disk for 30s", func(s *Observations) { s.Lag, s.CommitDelay = lag, 30*time.Second }},
		{StateFailing, "rounds_not_accepted", "waited for the CPU", func(s *Observations) { s.Lag, s.VerifyDelay = lag, 30*time.Second }},
		{StateFailing, "rounds_not_accepted", "Round 7 arrived 31s ago", func(s *Observations) { s.Lag = lag }},
		{StateFailing, "rounds_not_accepted", "2.0 kB", func(s *Observations) { s.Lag, s.Interval = lag, time.Hour }},
		{StateDegraded, "rounds_not_sealed", "sampled round 7 31s ago", func(s *Observations) { s.SealLag = lag }},
		{StateHealthy, "", "", func(s *Observations) { s.DiskRequiredBytes, s.IsForecastPreliminary = 105e9, true }},
		{StateHealthy, "backfilling", "of 3 acknowledged rounds", func(s *Observations) { s.Loss.UnreadCount = 3 }},
		{StateFailing, "data_lost", "179, 180. At least 3 more", func(s *Observations) { s.Loss = Loss{[]round.Number{179, 180}, 3} }},
		{StateFailing, "data_lost", "0, and 2 more.", func(s *Observations) { s.Loss.Rounds = make([]round.Number, maxListedCount+2) }},
		{StateFailing, "publisher_key_revoked", "nor take over", func(s *Observations) { s.Publisher.IsKeyRevoked = true }},
		{StateFailing, "not_acknowledging", "suspended", func(s *Observations) { s.Publisher.IsSuspended = true }},
		{StateFailing, "not_acknowledging", "Read-only.", func(s *Observations) { s.Publisher.LocalFailure = "Read-only." }},
		{StateHealthy, "", "", func(s *Observations) {
			s.Publisher.QueueBlockedFor, s.Publisher.UnsealedFor = 4*s.Interval, 2*s.Interval
		}},
		{StateFailing, "not_acknowledging", "committed for 1m0s", func(s *Observations) { s.Publisher.QueueBlockedFor = time.Minute }},
		{StateFailing, "not_acknowledging", "a seal needs 64. These members have not signed: " + identity.NodeID{7}.String()[:12], func(s *Observations) {
			s.Publisher = PublisherObservations{UnsealedFor: time.Hour, QueueBlockedFor: time.Hour, MissingSigners: []identity.NodeID{{7}}}
		}},
		{StateFailing, "catching_up", "for 31s", func(s *Observations) { s.IsCaughtUp, s.CatchUpDuration = false, 31*time.Second }},
	} {
		observations := newHealthyObservations()
		test.change(&observations)
		state, problems := Diagnose(observations)
		require.Equal(t, test.state, state, "%+v", observations)
		if test.code == "" {
			require.Equal(t, []Problem{}, problems)
			continue
		}
		require.Len(t, problems, 1, test.code)
		require.Equal(t, test.code, problems[0].Code)
		require.Contains(t, problems[0].Message, test.expected)
		require.NotEmpty(t, problems[0].Remedy)
	}
}

func TestReportedProblemsAreMergedBySeverityAndCode(t *testing.T) {
	observations := newHealthyObservations()
	observations.ClockOffset, observations.Lag.Duration = time.Hour, time.Hour
	clock, members := ClockOffset.NewProblem("First."), TooFewMembers.NewProblem("Second.")
	observations.Reported = []Problem{clock, members}
	state, problems := Diagnose(observations)
	require.Equal(t, StateFailing, state)
	require.Equal(t, []Problem{members, clock}, problems)
}

func TestLossLeadsAndHidesNoOtherProblem(t *testing.T) {
	observations := newHealthyObservations()
	observations.Loss.Rounds = []round.Number{1}
	_, problems := Diagnose(observations)
	require.Nil(t, FindFailure(problems))
	observations.Lag.Duration = time.Hour
	_, problems = Diagnose(observations)
	require.Equal(t, DataLost.Code, problems[0].Code)
	require.Equal(t, RoundsNotAccepted.Code, FindFailure(problems).Code)
}

func TestLagCountsFromTheOldestRoundAboveTheAcceptedOne(t *testing.T) {
	var progress Progress
	progress.RecordAcceptance(4)
	progress.RecordHeader(4, 0, 0)
	require.Zero(t, progress.GetLag(time.Minute, 0))
	for number := range round.Number(2 * maxArrivalCount) {
		progress.RecordHeader(number+5, time.Duration(number)*time.Second, int64(number))
		progress.RecordHeader(number+4, time.Hour, 0)
	}
	require.Len(t, progress.arrivals, maxArrivalCount)
	require.Equal(t, Lag{Round: 5, Duration: time.Minute, ReceivedBytes: 100}, progress.GetLag(time.Minute, 100))
	progress.RecordAcceptance(7)
	progress.RecordAcceptance(5)
	require.Equal(t, Lag{Round: 8, Duration: 57 * time.Second, ReceivedBytes: 97}, progress.GetLag(time.Minute, 100))
}

func TestUnreadableChainNamesTheCommandThatEndsTheWait(t *testing.T) {
	observations := Observations{Publisher: PublisherObservations{LocalFailure: "Round 9 is unreadable.", IsReadingChain: true}}
	require.Contains(t, observations.diagnosePublisher()[0].Remedy, "--base-round")
}
