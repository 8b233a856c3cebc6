package registrar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/network"
)

// resumePublishing ends the suspension of this command, which has failed with cause, and returns cause with the outcome.
// key is the registry key of the suspension. An operator who chooses a base suspects misuse, so that suspension stays.
//
// The voters may be down, so the update has no reservation. It has the lowest possible version, and any other successor of the suspension supersedes it.
func (u *updater) resumePublishing(ctx context.Context, key ed25519.PrivateKey, cause error) error {
	const remedy = "publishing may be suspended until this command is repeated, or run without a change"
	if u.Network != u.suspension || u.hasChosenBase() || errors.Is(cause, errPreempted) || ctx.Err() != nil {
		return fmt.Errorf("%w; %s", cause, remedy)
	}
	resumed, err := u.Network.SignUpdate(key, network.Change{NewestRound: u.voters.members.getNewestRound()})
	if err == nil {
		err = resumed.SaveUpdates()
	}
	if err == nil {
		// This command may have signed a registry for the update that failed.
		u.Network, u.registry = resumed, nil
		err = u.sendUpdate(ctx, cmp.Or(u.voters.registry, u.stored.Registry))
	}
	if err != nil {
		return fmt.Errorf("%w; %s, because the suspension could not be ended: %s", cause, remedy, err.Error())
	}
	return fmt.Errorf("%w; the suspension is ended, and no key or committee has changed", cause)
}
