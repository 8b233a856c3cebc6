package reader_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// releasePeriodically releases a round after each period until the test ends, and certifies each after latency. getTime dates the headers.
func (n *virtualNetwork) releasePeriodically(period, latency time.Duration, getTime func() time.Time) {
	go func() {
		for {
			select {
			case <-time.After(period):
				header := n.ReleaseFields(round.HeaderFields{Parent: n.GetNewestRound(), Term: n.GetFirstTerm(), ReleasedAt: getTime()}, nil)
				time.AfterFunc(latency, func() { n.StoreCertificate(header) })
			case <-n.t.Context().Done():
				return
			}
		}
	}()
}

func TestClientThatReachesOneMemberLosesNoRoundWhileRoundsAreSlow(t *testing.T) {
	for name, test := range map[string]struct{ interval, period, latency time.Duration }{
		"long interval":     {interval: 30 * time.Second, period: health.GetMaxReleasePause(30 * time.Second), latency: 208 * time.Second},
		"longest backoff":   {period: health.GetMaxReleasePause(settings.Interval)},
		"eight open rounds": {period: settings.Interval, latency: 8 * settings.Interval},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
				n.File.Interval = cmp.Or(test.interval, n.File.Interval)
				first := n.commitEntry(round.ID{}, time.Now())
				n.commitEntry(first.ID, time.Now())
				r := n.openReader(8)
				_, err := r.ReadCheckpoint(t.Context())
				require.NoError(t, err)
				for _, mock := range n.Mocks[1:] {
					mock.Stop()
				}
				n.hideRound(first, 0)
				n.releasePeriodically(test.period, test.latency, time.Now)
				if test.interval > 0 {
					time.Sleep(3*test.period + 65*time.Second) // The first check starts when the newest header is no longer recent.
				}
				for range 8 { // The reads start in different phases of the period.
					require.ErrorContains(t, r.ConfirmAbsence(t.Context(), func() error {
						_, err := r.ReadHeader(t.Context(), first.ID)
						return err
					}), "reaches few of its voters")
					time.Sleep(test.period / 8)
				}
			})
		})
	}
}

func TestPartialOutageOfTheAuditorIsNoLackOfMembersDuringABackoff(t *testing.T) {
	runInVirtualTime(t, 7, func(t *testing.T, n *virtualNetwork) {
		_, err := n.auditAtReleasePeriod(health.GetMaxReleasePause(settings.Interval), 3, time.Hour, 7)
		require.ErrorContains(t, err, "too few members answered this client")
	})
}

func TestClientThatReachesOneMemberLosesNoRoundJustAfterAnOutage(t *testing.T) {
	runInVirtualTime(t, 8, func(t *testing.T, n *virtualNetwork) {
		first := n.commitEntry(round.ID{}, time.Now())
		n.commitEntry(first.ID, time.Now())
		r := n.openReader(8)
		_, err := r.ReadCheckpoint(t.Context())
		require.NoError(t, err)
		for _, mock := range n.Mocks[1:] {
			mock.Stop()
		}
		n.hideRound(first, 0)
		var unsealed []*round.Header
		outageAt := time.Now() // All headers have this time, so the earlier wait does not expire during the reads.
		releaseRounds := func() {
			for range 3 {
				unsealed = append(unsealed, n.ReleaseFields(round.HeaderFields{Parent: n.GetNewestRound(), Term: n.GetFirstTerm(), ReleasedAt: outageAt}, nil))
			}
		}
		confirmAbsence := func() error {
			return r.ConfirmAbsence(t.Context(), func() error {
				_, err := r.ReadHeader(t.Context(), first.ID)
				return err
			})
		}
		releaseRounds()
		require.NotContains(t, fmt.Sprint(confirmAbsence()), "reaches few of its voters")

		for _, header := range unsealed {
			n.StoreCertificate(header)
		}
		releaseRounds()
		n.releasePeriodically(settings.Interval, 8*settings.Interval, func() time.Time { return outageAt })
		require.ErrorContains(t, confirmAbsence(), "reaches few of its voters")
	})
}
