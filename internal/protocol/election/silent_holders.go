package election

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// holderWait describes a network's first checkpoint while that waits for the nodes which may have a round's only certificate.
type holderWait struct {
	rounds []round.Number
	// silent is awaited. The operator has given up the answers of abandoned, for this term.
	silent, abandoned []identity.NodeID
}

// AwaitHolders offers LaunchConfirmed as the way to give up silent, and with them any certificates of rounds. Both are ascending.
// It replaces the previous call, so a call without nodes ends the wait.
func (c *Candidate) AwaitHolders(rounds []round.Number, silent []identity.NodeID) {
	c.holders.rounds, c.holders.silent = rounds, silent
}

// IsHolderAbandoned reports whether the operator has confirmed a launch that named id among PendingLaunch.SilentHolders.
func (c *Candidate) IsHolderAbandoned(id identity.NodeID) bool {
	return slices.Contains(c.holders.abandoned, id)
}

// describeHolderWait returns nil unless holders are awaited.
func (c *Candidate) describeHolderWait() *PendingLaunch {
	if len(c.holders.silent) == 0 {
		return nil
	}
	decidedRound, decidedVersion := c.known.getDecision()
	return &PendingLaunch{
		NewestRound: c.known.getParent().Number, DecidedRound: decidedRound, DecidedVersion: decidedVersion,
		UncertifiedRounds: c.holders.rounds, SilentHolders: c.holders.silent, RegistryVersion: c.membership.GetRegistry().GetHead().Version,
	}
}
