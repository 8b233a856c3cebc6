package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const (
	// healthCheckInterval is the period at which changes of the problems are logged.
	healthCheckInterval = 5 * time.Second
	// A starved node checks starvedHealthCheckRatio times less often.
	starvedHealthCheckRatio = 4
	// clockSampleCount is the number of recent rounds that the clock is compared with.
	clockSampleCount, minClockSampleCount = 8, 3
	// storeFailurePeriod is how long a failed write stays a problem.
	storeFailurePeriod = time.Minute
)

var problemLogLevels = map[health.Severity]slog.Level{
	health.SeverityCritical: slog.LevelError, health.SeverityWarning: slog.LevelWarn, health.SeverityInfo: slog.LevelInfo,
}

// readObservations returns the observations that the machine holds. It runs on the event loop.
func (n *Node) readObservations(machine *protocol.Machine, status Status) health.Observations {
	membership, backfill, observed := machine.Discovery.GetStatus(), machine.Backfill.GetStatus(), &n.observed
	if status.IsCaughtUp {
		observed.caughtUpAt = machine.Now
	}
	if status.DamagedReadCount > observed.damageCount {
		observed.damageCount, observed.damagedAt = status.DamagedReadCount, machine.Now
	}
	if machine.NewestRound == 0 {
		backfill.MissingColumnCount = 0 // Without a round, the count says only that peers may know some.
	}
	_, forecastCount := observed.roundSizes.getMeanRowCount()
	return health.Observations{
		NodeID: status.NodeID, Uptime: machine.Now, Interval: machine.Config.Interval,
		HasRegistry: membership.RegistryVersion > 0, IsRegistered: membership.IsInRegistry,
		PeerCount: status.PeerCount, RecordCount: status.DirectoryRecordCount, ClockOffset: estimateClockOffset(observed.headerDelays),
		IsCaughtUp: status.IsCaughtUp, CatchUpDuration: machine.Now - observed.caughtUpAt,
		NewestRoundAge: max(machine.Now-machine.NewestRoundSeenAt, observed.initialRound.getAge(machine.Wall)),
		Lag:            observed.progress.GetLag(machine.Now, observed.receivedColumnBytes), SealLag: observed.sealProgress.GetLag(machine.Now, 0),
		Loss: *cmp.Or(observed.loss.Load(), &health.Loss{}), IsForecastPreliminary: forecastCount < minForecastRoundCount,
		MissingColumnCount: backfill.MissingColumnCount - backfill.UnobtainableColumnCount, BackfillProgress: status.DescribeBackfill(),
		EquivocationCount: machine.Headers.CountEquivocatedRounds(),
		StoreError:        cmp.Or(observed.getRecentCommitError(machine.Now), membership.StoreError, backfill.StoreError, machine.Retention.GetStatus().PruneError),
		SpaceError:        membership.SpaceError,
		DamageCount:       observed.damageCount, DamageAge: machine.Now - observed.damagedAt,
		Publisher: n.readPublisherObservations(machine), Reported: machine.CollectProblems(),
	}
}

// diagnoseNode adds the symptoms from outside the machine, and sets the health and problems of status.
func (n *Node) diagnoseNode(status *Status, observations health.Observations, connections transport.Status) {
	observations.HasInboundPeer = n.Transport.HadInboundPeerWithin(health.InboundGrace)
	observations.LacksBootstrapNodes = len(n.GetNetwork().Bootstrap) == 0
	observations.HasParameterMismatch = connections.ParameterMismatchCount > 0
	observations.ProtocolVersion, observations.IncompatibleVersion = transport.ProtocolVersion, connections.IncompatibleVersion
	observations.MissingFamily, observations.BlockedAddress = connections.MissingFamily, connections.BlockedAddress
	observations.NeedsRelay = connections.Reachability == transport.ReachabilityUnreachable
	observations.AddressChange, observations.DuplicateAddress = health.AddressChange(connections.AddressChange), connections.DuplicateAddress
	observations.CommitDelay = max(n.pools[core.QueueCommit].getBusyDuration(), n.pools[core.QueueVote].getBusyDuration())
	observations.VerifyDelay = n.pools[core.QueueVerify].getBusyDuration()
	observations.StoreError = cmp.Or(n.getReadFailure(), observations.StoreError)
	observations.DiskUsedBytes, observations.DiskFreeBytes, observations.DiskRequiredBytes = status.DiskUsedBytes, status.DiskFreeBytes, status.DiskRequiredBytes
	if problem := n.admissionProblem.Load(); problem != nil && !observations.IsRegistered {
		observations.Reported = append(observations.Reported, *problem)
	}
	observations.Reported = append(observations.Reported, health.DiagnoseRelease(status.AnnouncedRelease, status.Version, n.Now())...)
	diagnoseBudget(*status, &observations)
	status.Health, status.Problems = health.Diagnose(observations)
}

// loadProgress initializes the observations from the recent stored rounds.
func (n *Node) loadProgress() {
	observed := &n.observed
	observed.arrivals.setInterval(n.machine.Config.Interval)
	_, newest := n.Store.GetBounds()
	rounds, _ := n.Store.ListRounds(newest-min(newest, forecastRoundCount-1), newest) // An unreadable round is fetched again.
	for _, stored := range rounds {
		for _, variant := range stored.Variants {
			observed.roundSizes.recordRound(stored.Number, variant.RowCount)
			observed.initialRound.recordRound(stored.Number, variant.ReleasedAt)
			if variant.IsAccepted || !variant.SampledAt.IsZero() {
				observed.progress.RecordAcceptance(stored.Number)
			}
			if variant.IsAccepted {
				observed.sealProgress.RecordAcceptance(stored.Number)
			}
		}
	}
}

// runHealthCheck calls check periodically until ctx ends.
func (n *Node) runHealthCheck(ctx context.Context, check func()) {
	tickCount := 0
	timerfd.RunPeriodically(ctx, healthCheckInterval, func() {
		if tickCount++; n.GetStallTime() == 0 || tickCount%starvedHealthCheckRatio == 0 {
			check()
		}
	})
}

// logProblems logs each problem when it begins and when it ends, until ctx ends.
func (n *Node) logProblems(ctx context.Context) {
	var previous Status
	n.runHealthCheck(ctx, func() {
		if current, err := n.GetStatus(ctx); err == nil { // It fails only on a stopping node.
			logProblemChanges(ctx, n.Logger, previous, current)
			previous = current
		}
	})
}

func logProblemChanges(ctx context.Context, logger *slog.Logger, previous, current Status) {
	for _, problem := range current.Problems {
		hasNewDamage := problem.Code == health.DiskDamage.Code && current.DamagedReadCount > previous.DamagedReadCount
		if hasNewDamage || !health.HasProblem(previous.Problems, problem.Code) {
			logger.Log(ctx, problemLogLevels[problem.Severity], "problem", "code", problem.Code, "cause", problem.Message, "remedy", problem.Remedy)
		}
	}
	for _, problem := range previous.Problems {
		if !health.HasProblem(current.Problems, problem.Code) {
			logger.Info("problem ended", "code", problem.Code)
		}
	}
}

// estimateClockOffset takes the shortest delay, because network delay only adds to the offset.
func estimateClockOffset(headerDelays []time.Duration) time.Duration {
	if len(headerDelays) < minClockSampleCount {
		return 0
	}
	return slices.Min(headerDelays)
}
