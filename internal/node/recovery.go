package node

import (
	"context"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol"
)

const (
	// custodyRecoveryTimeout is the uptime after which replies stop waiting for
	// peers, so that an isolated node stays observable.
	custodyRecoveryTimeout = 3 * time.Second
	custodyPollInterval    = 10 * time.Millisecond
)

// WaitForCustody delays a reply in a node's first seconds until peers have
// reported its newest advertisement, which an empty or old disk understates.
func (n *Node) WaitForCustody(ctx context.Context) error {
	for {
		isWaiting := false
		err := n.Inspect(ctx, func(machine *protocol.Machine) {
			isWaiting = !machine.CustodyState.IsConfirmed() && machine.Now < custodyRecoveryTimeout
		})
		if err != nil || !isWaiting {
			return err
		}
		time.Sleep(custodyPollInterval)
	}
}
