//go:build !linux

package timerfd

import "errors"

func openKernelTimer(func()) (Timer, error) { return nil, errors.ErrUnsupported }
