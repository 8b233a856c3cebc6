// Package sleep has a wait that a context can end.
package sleep

import (
	"context"
	"time"
)

// For reports whether duration passed before ctx ended.
func For(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
