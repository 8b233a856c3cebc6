//go:build !unix

package cli

import "context"

// waitForPendingSignals returns at once, because a process cannot signal itself here.
func waitForPendingSignals(context.Context) {}
