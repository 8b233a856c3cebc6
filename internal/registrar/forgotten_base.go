package registrar

import (
	"context"
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/round"
)

var errForgottenBase = errors.New("see \"Restoring to before an update\" in docs/procedures.md")

// checkForgottenBase returns errForgottenBase if the network has lost the newest base in a restore, and has
// rounds that sending it again would give up. It must follow downloadRegistry.
func (r *Registrar) checkForgottenBase(ctx context.Context) error {
	base := r.Network.Base
	// The version before a base is its suspension, during which no round is acknowledged.
	if !r.isOnline() || errors.Is(r.dialError, remote.ErrUnreachable) || r.sentVersion >= r.Network.GetVersionBefore(base.Version) {
		return nil
	}
	var lastRound round.Number
	err := remote.VisitBootstrapNodes(ctx, r.getContacts(), func(ctx context.Context, connection remote.Connection) error {
		file, err := remote.DownloadConfiguration(ctx, connection, r.Network.WithoutUpdates())
		if err != nil {
			return err
		}
		header, err := remote.ReadNewestHeader(ctx, connection, file)
		// A chain that continues from an older backup may not have reached the number of the base.
		if header != nil && header.Term.Configuration < base.Version &&
			(base.Header == nil || header.Number > base.Header.Number || header.ReleasedAt.After(base.Header.ReleasedAt)) {
			lastRound = max(lastRound, header.Number)
		}
		return err
	})
	if lastRound == 0 {
		return err
	}
	return fmt.Errorf("the bootstrap nodes have configuration %d, and rounds up to %d that may be acknowledged; "+
		"sending configuration %d gives up those that are not before its base; %w", r.sentVersion, lastRound, base.Version, errForgottenBase)
}

// confirmForgottenBase lets the operator override checkForgottenBase.
func (u *updater) confirmForgottenBase(ctx context.Context) error {
	err := u.checkForgottenBase(ctx)
	if errors.Is(err, errForgottenBase) {
		return u.confirmHazard("Warning: %v.", err)
	}
	return err
}
