package network

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// GetWindow returns the retention window at the time now, when newest is the newest round.
func (f *File) GetWindow(newest round.Number, now time.Time) round.Window {
	return round.Window{FirstRound: newest - min(newest, f.GetWindowRounds(newest)) + 1, Cutoff: now.Add(-f.GetRetention())}
}
