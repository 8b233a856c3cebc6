//go:build unix

package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// waitForPendingSignals sends this process a signal that is ignored by default, and waits for
// it. Signals with a lower number, such as SIGINT and SIGTERM, are delivered first.
func waitForPendingSignals(ctx context.Context) {
	markers := make(chan os.Signal, 1)
	signal.Notify(markers, syscall.SIGWINCH)
	defer signal.Stop(markers)
	if syscall.Kill(os.Getpid(), syscall.SIGWINCH) == nil {
		select {
		case <-markers:
		case <-ctx.Done():
		}
	}
}
