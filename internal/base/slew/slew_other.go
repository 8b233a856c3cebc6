//go:build !linux

package slew

import "time"

func readOffset() (time.Duration, bool) { return 0, true }
