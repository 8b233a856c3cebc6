//go:build !linux

package daemon

import (
	"errors"
	"time"
)

func setTimerSlack(time.Duration) error { return errors.ErrUnsupported }

func readRunDelay() time.Duration { return 0 }
