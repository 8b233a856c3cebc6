//go:build !linux

package daemon

import (
	"errors"
	"time"
)

func setTimerSlack(time.Duration) error { return errors.ErrUnsupported }
