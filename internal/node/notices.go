package node

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/audit"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// observations are what the driver derives from events and notices for GetStatus.
type observations struct {
	receivedColumnBytes int64
	// headerDelays are the local times at which recent headers arrived, less their release times.
	headerDelays []time.Duration
	// nextDelayAt is the uptime from which a header starts another entry of headerDelays.
	nextDelayAt time.Duration
	roundSizes  roundSizes
	// commitError is the last failed commit, at commitFailedAt.
	commitError    error
	commitFailedAt time.Duration
	// progress follows rounds from their header to their sampling, and sealProgress from there to acceptance.
	progress, sealProgress health.Progress
	// initialRound is the newest round of those released before the start.
	initialRound initialRound
	// committedRound is that of the publisher's last checkpoint. One last counted new data at dataCommittedAt.
	committedRound  round.Number
	dataCommittedAt time.Duration
	// loggedSubmissionCount counts the acknowledged and dropped submissions since the last checkpoint.
	loggedSubmissionCount int
	// loss is written by the lossMonitor's goroutine.
	loss     atomic.Pointer[health.Loss]
	arrivals arrivalLog
	// caughtUpAt is the last time at which the node was seen to know the newest round.
	caughtUpAt time.Duration
	// damagedAt is the time at which the failed reads were first seen to number damageCount.
	damageCount int
	damagedAt   time.Duration
}

// addRound keeps one delay for a burst of headers, so that the late ones after a pause do not displace all others.
func (o *observations) addRound(header *round.Header, wall time.Time, now, interval time.Duration) {
	if delay, last := wall.Sub(header.ReleasedAt), len(o.headerDelays)-1; now < o.nextDelayAt {
		o.headerDelays[last] = min(o.headerDelays[last], delay)
	} else {
		o.headerDelays, o.nextDelayAt = core.AppendBounded(o.headerDelays, clockSampleCount, delay), now+interval/2
	}
}

func (o *observations) getRecentCommitError(now time.Duration) error {
	if now-o.commitFailedAt > storeFailurePeriod {
		return nil
	}
	return o.commitError
}

// countingSource counts the column data among a source's events.
type countingSource struct {
	eventSource
	observed *observations
}

func (s countingSource) NextEvent() core.Event {
	event := s.eventSource.NextEvent()
	switch event := event.(type) {
	case core.MessageReceived:
		if chunk, ok := event.Message.(*wire.Chunk); ok {
			s.observed.receivedColumnBytes += int64(len(chunk.Data))
		}
	case core.ColumnGossiped:
		s.observed.receivedColumnBytes += int64(len(event.Column.Chunk().Data))
	}
	return event
}

// handleNotice runs on the event loop.
func (n *Node) handleNotice(notice core.Event) {
	n.observed.recordProgress(notice, n.machine.Now, n.machine.GetChainHeight())
	switch notice := notice.(type) {
	case core.RoundActivated:
		if !n.isAwaitingAdmission() { // Until then, all headers may arrive late.
			n.observed.addRound(notice.Header, n.machine.Wall, n.machine.Now, n.machine.Config.Interval)
		}
		n.observed.arrivals.recordHeader(notice.Header, n.machine.Wall, n.machine.Now, estimateClockOffset(n.observed.headerDelays), n.machine.Config.Interval)
	case core.HeaderVerified:
		n.observed.roundSizes.recordRound(notice.Header.Number, notice.Header.RowCount())
		n.observed.initialRound.recordRound(notice.Header.Number, notice.Header.ReleasedAt)
	case core.RoundAccepted:
		latency := notice.Verdict.AcceptedAt.Sub(notice.Header.ReleasedAt)
		isCatchUp := n.observed.arrivals.isCatchUp(notice.Header.ID, latency)
		if !isCatchUp {
			n.instruments.observeAcceptance(latency)
		}
		n.Logger.Info("round accepted", "round", notice.Header.Number, "row_count", notice.Header.RowCount(), "latency", latency.Round(time.Millisecond), "is_catch_up", isCatchUp)
	case core.RoundUnavailable:
		n.instruments.unavailableRounds.Inc()
		n.Logger.Warn("round unavailable", "round", notice.Header.Number, "header_hash", notice.Header.Hash)
	case headers.EquivocationRecorded:
		n.instruments.equivocations.Inc()
		n.Logger.Error("publisher signed two headers", "round", notice.First.Number, "first_hash", notice.First.Hash, "second_hash", notice.Second.Hash)
	case core.CommitFailed:
		if errors.Is(notice.Err, store.ErrVerdictRefused) {
			break
		}
		n.instruments.failedCommits.Inc()
		if n.observed.getRecentCommitError(n.machine.Now) == nil {
			n.Logger.Error("store write failed", "error", notice.Err)
		}
		n.observed.commitError, n.observed.commitFailedAt = notice.Err, n.machine.Now
	case core.CustodyChanged:
		n.Logger.Info("custody changed", "group_count", n.machine.Custody.GetCurrentCount())
		n.raiseSize()
	case core.CapacityChanged:
		n.Transport.SetUplinkRate(n.machine.Link.GetAdvertisedUplink())
	case core.ShapingChanged:
		n.Transport.SetShapingRate(notice.BitsPerSecond)
		n.Transport.SetCongestedRate(notice.GetCongestedRate())
	case core.ClientLoadChanged:
		n.Transport.SetClientLoad(notice.IsHigh)
	case core.DirectoryChanged:
		n.directory.Store(notice.Directory)
	case core.ConfigurationChanged:
		n.applyConfiguration(notice.Config)
	case discovery.RegistryChanged:
		n.registry.Store(notice.Registry)
		n.Logger.Info("registry changed", "version", notice.Registry.GetHead().Version, "is_member", notice.Registry.HasMember(n.config.NodeID))
	case discovery.SpaceShortageDetected:
		n.Logger.Warn("disk is too small for the required custody", "error", notice.Err)
	case audit.CustodianFailed:
		n.Logger.Warn("custodian failed a spot check", "peer", notice.NodeID, "reason", notice.Outcome, "round", notice.Cell.Round, "column", notice.Cell.Column)
	case core.CheckpointCommitted:
		n.recordCommit(notice.Checkpoint)
	case core.TermStarted:
		n.Logger.Info("term started", "term", notice.Term, "committee_version", notice.Committee.Version)
	case core.TermEnded:
		n.Logger.Warn("term ended", "term", notice.Term)
	case headers.CaughtUp:
		n.observed.initialRound.isFinal = true
		n.Logger.Info("headers caught up", "latest_round", n.machine.NewestRound)
	}
	if n.publisher != nil {
		n.informPublisher(notice)
	}
	n.feed.publish(notice)
}

func (n *Node) logDisconnect(action core.Disconnect) {
	if action.IsBan {
		n.instruments.bans.Inc()
	}
	// Anyone can be banned any number of times, so only members reach the default log level.
	if action.IsBan && n.registry.Load().HasMember(action.Peer) {
		n.Logger.Warn("member banned", "peer", action.Peer, "reason", action.Reason)
	} else {
		n.Logger.Debug("peer disconnected", "peer", action.Peer, "reason", action.Reason, "is_ban", action.IsBan)
	}
}
