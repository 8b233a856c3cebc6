package archive

import (
	"context"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// The lag is reported once it exceeds 1/lagWarningDivisor of the retention window, every warningPeriod.
	lagWarningDivisor = 4
	warningPeriod     = time.Minute
)

// Status describes an Archiver. The counts are those since its start.
type Status struct {
	// ArchivedRound is the last stored round before the first hole, and CommittedRound that of the newest known checkpoint.
	ArchivedRound, CommittedRound round.Number
	// CompleteAt is a time before which no round that the store has yet to show was released. It is zero if none is known.
	CompleteAt time.Time
	Retention  time.Duration

	SegmentCount, EntryCount, ByteCount, FailureCount int64
	// MissingCertificateCount counts the rounds that were stored without their certificates.
	MissingCertificateCount int64
}

// GetLag returns an upper bound on the age of the oldest round that is not stored, or Retention
// if that is unknown. The round may expire once its age exceeds Retention.
func (s Status) GetLag() time.Duration {
	if s.CompleteAt.IsZero() {
		return s.Retention
	}
	return max(0, time.Since(s.CompleteAt))
}

// IsLagging reports whether the lag needs an operator's attention.
func (s Status) IsLagging() bool { return s.GetLag() > s.Retention/lagWarningDivisor }

// GetStatus may be called concurrently with Run.
func (a *Archiver) GetStatus() Status {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.status
}

func (a *Archiver) updateStatus(update func(*Status)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.status)
}

// confirmation is evidence that no round after lastRound was committed before startedAt.
type confirmation struct {
	lastRound round.Number
	startedAt time.Time
}

func (a *Archiver) confirmEnd(ctx context.Context) error {
	startedAt := time.Now()
	current, err := a.options.Network.ConfirmCheckpoint(ctx)
	if err == nil {
		a.confirmations = [2]confirmation{a.confirmations[1], {current.Round.Number, startedAt}}
	}
	return err
}

// confirmEndIfLagging keeps the lag low while nothing is published, or while the publisher's clock is behind.
func (a *Archiver) confirmEndIfLagging(ctx context.Context) {
	if period := a.getSurveyPeriod(); a.GetStatus().GetLag() > 2*period && time.Now().After(a.nextConfirmationAt) {
		_ = a.confirmEnd(ctx) // The lag shows a failure.
		a.nextConfirmationAt = time.Now().Add(period)
	}
}

// updateProgress takes the lag from the release times of rounds, and from confirmations. That nodes supply no
// later round shows nothing, because they may be cut off. A store that cannot be listed shows nothing either.
func (a *Archiver) updateProgress() {
	hole := a.listHoles()[0]
	var completeAt time.Time
	_, before := a.inventory.findSegmentBefore(hole.first)
	if before != nil && before.summary != nil {
		completeAt = before.summary.releasedAt
	} else if a.next == hole.first && len(a.pending) > 0 {
		completeAt = a.pending[0].ReleasedAt
	}
	for _, confirmed := range a.confirmations {
		if confirmed.lastRound < hole.first && confirmed.startedAt.After(completeAt) {
			completeAt = confirmed.startedAt
		}
	}
	if a.inventory.surveyedAt.Before(completeAt) {
		completeAt = a.inventory.surveyedAt
	}
	a.updateStatus(func(status *Status) {
		if status.CompleteAt = completeAt; before != nil {
			status.ArchivedRound = hole.first - 1
		}
		if known := a.options.Network.GetProof().GetCheckpoint(); known != nil {
			status.CommittedRound = known.Round.Number
		}
	})
}

// warnOfLag has its own goroutine, so that it also warns while a request hangs.
func (a *Archiver) warnOfLag(ctx context.Context) {
	period := min(warningPeriod, a.GetStatus().Retention/flushDivisor)
	for sleep.For(ctx, period) {
		if status := a.GetStatus(); status.IsLagging() {
			a.options.Logger.Warn("the archive is behind, and entries will be lost unless it catches up", "lag", status.GetLag().Round(time.Second),
				"time_to_expiry", max(0, status.Retention-status.GetLag()).Round(time.Second), "archived_round", status.ArchivedRound, "committed_round", status.CommittedRound)
		}
	}
}
