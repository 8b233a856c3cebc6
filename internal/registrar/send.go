package registrar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/network"
)

const conflictRemedy = "see \"Conflicting updates\" in docs/procedures.md"

// errPreempted reports that nodes have another update with the same version, and none has this one.
var errPreempted = errors.New("another update reached the network first")

// signUpdate signs and sends change. It restores the directory if another update has taken that version.
func (u *updater) signUpdate(ctx context.Context, key ed25519.PrivateKey, change network.Change) error {
	previous := u.Network
	updated, err := previous.SignUpdate(key, change)
	if err != nil {
		return err
	}
	u.Network = updated
	err = u.sendUpdate(ctx)
	if !errors.Is(err, errPreempted) {
		return err
	}
	// The registry goes first, because only the update verifies one of a new key.
	if err := u.writeRegistry(u.stored); err != nil {
		return err
	}
	u.Network = previous
	return cmp.Or(previous.SaveUpdates(), fmt.Errorf("the update was discarded, so repeat the command: %w", err))
}

// sendUpdate writes the configuration and the registry, sends them, and replaces the rotated keys.
func (u *updater) sendUpdate(ctx context.Context) error {
	if err := u.writeRegistryOfUpdate(u.stored.withSuccessor(u.registry)); err != nil {
		return err
	}
	// Nodes keep a thief's newer registry until the update after the suspension replaces its key.
	sent := u.registry
	if u.Network.IsSuspended && u.downloaded.GetHead().Supersedes(sent.GetHead()) {
		sent = u.downloaded
	}
	isAccepted := false
	err := remote.VisitBootstrapNodesInOrder(ctx, u.getContacts(), func(ctx context.Context, connection remote.Connection) error {
		submitError := remote.SubmitRegistry(ctx, connection, u.Network, sent)
		err := cmp.Or(u.compareUpdates(ctx, connection), submitError)
		isAccepted = isAccepted || err == nil
		return err
	})
	version := u.Network.GetConfigurationVersion()
	switch {
	case err == nil:
		u.stored = localRegistry{Registry: u.registry}
		err = u.writeRegistry(u.stored)
	case !errors.Is(err, remote.ErrConflict):
		err = fmt.Errorf("configuration %d is in %s but was not sent; retry with 'colonnade network update' without a change: %w",
			version, u.Network.GetSiblingPath(network.UpdatesFileName), err)
	case isAccepted:
		err = fmt.Errorf("only some nodes have accepted configuration %d: %w; %s", version, err, conflictRemedy)
	default:
		return fmt.Errorf("%w: %w; %s", errPreempted, err, conflictRemedy)
	}
	return errors.Join(err, u.promoteKeys())
}

// compareUpdates returns remote.ErrConflict if the node proves that it has stored another update.
func (u *updater) compareUpdates(ctx context.Context, connection remote.Connection) error {
	_, err := remote.DownloadConfiguration(ctx, connection, u.Network)
	if !errors.Is(err, network.ErrConflictingUpdate) {
		return err
	}
	// Only the node's whole list shows whether the registry key signed it.
	other, err := remote.DownloadConfiguration(ctx, connection, u.Network.WithoutUpdates())
	if err != nil {
		return err
	}
	if _, err := u.Network.ApplyUpdates(other.EncodeUpdates()); err != nil {
		return fmt.Errorf("%w: %w", remote.ErrConflict, err)
	}
	return nil
}
