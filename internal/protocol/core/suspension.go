package core

import "time"

// maxUnnoticedSuspension is the part of the shortest lease that its holder does not rely on.
const maxUnnoticedSuspension = 100 * time.Millisecond

// SuspensionDetector finds the periods in which the machine was suspended. Clock.Now omits those, while
// the leases at other nodes run out. A forward step of the wall clock looks the same.
type SuspensionDetector struct {
	wallOrigin time.Time
	resumedAt  time.Duration
}

// DetectResume returns clock.Now of the last call that followed a suspension, or 0.
func (d *SuspensionDetector) DetectResume(clock Clock) time.Duration {
	wallOrigin := clock.Wall.Round(0).Add(-clock.Now)
	if !d.wallOrigin.IsZero() && wallOrigin.Sub(d.wallOrigin) > maxUnnoticedSuspension {
		d.resumedAt = clock.Now
	}
	d.wallOrigin = wallOrigin
	return d.resumedAt
}
