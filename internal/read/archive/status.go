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
	// ArchivedRound is the last stored round, and CommittedRound that of the newest known checkpoint.
	ArchivedRound, CommittedRound round.Number
	// CompleteAt is a time before which no round that is still to be stored was released. It is the start until the archive is read.
	CompleteAt time.Time
	Retention  time.Duration

	SegmentCount, EntryCount, ByteCount, FailureCount int64
	// MissingCertificateCount counts the rounds that were stored without their certificates.
	MissingCertificateCount int64
}

// GetLag returns an upper bound on the age of the oldest round that is not stored. It may expire once that exceeds Retention.
func (s Status) GetLag() time.Duration { return max(0, time.Since(s.CompleteAt)) }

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

func (a *Archiver) recordRound(header *round.Header) {
	a.updateStatus(func(status *Status) { status.ArchivedRound, status.CompleteAt = header.Number, header.ReleasedAt })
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
