package registrar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const conflictRemedy = "see \"Conflicting updates\" in docs/procedures.md"

// signTaggedUpdate is File.SignUpdateAt, and gives a recovery a random TermTag that differs from those of file.
func signTaggedUpdate(file *network.File, key ed25519.PrivateKey, version uint64, change network.Change) (*network.File, error) {
	for change.IsRecovery() && !file.IsTermTagNew(change.TermTag) {
		change.TermTag = uint16(rand.Uint32())
	}
	return file.SignUpdateAt(key, version, change)
}

// signUpdate reserves a version, signs change with it, and returns once the voters have confirmed the update.
// It restores the directory if another command has preempted it. key is the registry key before change.
func (u *updater) signUpdate(ctx context.Context, key ed25519.PrivateKey, change network.Change) error {
	reservation, err := u.voters.reserveVersion(ctx, u.checked, key)
	if err != nil {
		return fmt.Errorf("the update was not signed, so repeat the command: %w", err)
	}
	previous, stored := u.Network, u.stored
	signed, err := signTaggedUpdate(previous, key, reservation.GetVersion(), change)
	if err != nil {
		return err
	}
	u.voters.setNetwork(signed)
	u.checked = signed
	if err := u.writeUpdate(); err != nil {
		return err
	}
	if err = u.voters.offerUpdate(ctx, reservation); err == nil {
		// The voters spread the update themselves, but not its registry.
		if err = u.sendUpdate(ctx, u.selectSentRegistry()); err == nil || u.registry.GetHead() == stored.GetHead() {
			err = cmp.Or(u.promoteKeys(), u.confirmUpdate(ctx))
		}
	}
	if !errors.Is(err, errPreempted) {
		return u.explainUnconfirmedUpdate(err)
	}
	// The registry goes first, because only the update verifies one of a new key.
	if err := u.writeRegistry(stored); err != nil {
		return err
	}
	if u.Network == signed {
		u.Network = previous
	}
	return cmp.Or(u.Network.SaveUpdates(), fmt.Errorf("the update was discarded, so repeat the command: %w", err))
}

// confirmUpdate waits until the voters have confirmed the last update. If they lack its
// reservation, as after an abandoned command, it signs a higher update without a change.
func (u *updater) confirmUpdate(ctx context.Context) error {
	err := u.voters.confirmUpdate(ctx)
	if !errors.Is(err, errOtherReservation) || u.isReconfirming || u.Network != u.checked {
		return err
	}
	u.isReconfirming = true
	defer func() { u.isReconfirming = false }()
	if err := u.signUpdate(ctx, u.key, network.Change{NewestRound: u.voters.members.getNewestRound(), IsSuspended: u.Network.IsSuspended}); err != nil {
		return fmt.Errorf("%w, and %s", errOtherReservation, err.Error()) // The earlier update may still be in force, so this is no errPreempted.
	}
	return nil
}

// explainUnconfirmedUpdate returns nil if err is nil.
func (u *updater) explainUnconfirmedUpdate(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("configuration %d is in %s, but is not confirmed: %w; retry with 'colonnade network update' without a change",
		u.Network.GetConfigurationVersion(), u.Network.GetSiblingPath(network.UpdatesFileName), err)
}

// writeUpdate writes the configuration and the registry.
func (u *updater) writeUpdate() error {
	return u.writeRegistryOfUpdate(u.stored.withSuccessor(u.registry))
}

// selectSentRegistry returns the registry to send with the updates.
func (u *updater) selectSentRegistry() *membership.Registry {
	// Nodes keep a thief's newer registry until the update after the suspension replaces its key.
	if u.Network.IsSuspended && u.downloaded.GetHead().Supersedes(u.registry.GetHead()) {
		return u.downloaded
	}
	return u.registry
}

// sendUpdate sends the configuration and registry to the bootstrap nodes.
func (u *updater) sendUpdate(ctx context.Context, registry *membership.Registry) error {
	err := remote.VisitBootstrapNodes(ctx, u.getContacts(), func(ctx context.Context, connection remote.Connection) error {
		// A node with a conflicting branch would leave the submission unanswered.
		if _, err := u.downloadConfiguration(ctx, connection); err != nil {
			return err
		}
		return remote.SubmitRegistry(ctx, connection, u.Network, registry)
	})
	if err == nil && registry == u.registry {
		u.stored = localRegistry{Registry: u.registry}
		err = u.writeRegistry(u.stored)
	}
	return err
}

// sendStoredUpdates sends what an interrupted command has left in the directory, or a restore has lost.
// Their versions were reserved when they were signed.
func (u *updater) sendStoredUpdates(ctx context.Context) error {
	sent := u.selectSentRegistry()
	if u.hasUnreservedRegistry() {
		sent = u.downloaded
	}
	err := u.writeUpdate()
	if err == nil {
		err = u.explainUnconfirmedUpdate(u.sendUpdate(ctx, sent))
	}
	return err
}

// hasUnreservedRegistry reports whether the registry file has unsent changes that belong to no update and no recovery.
func (u *updater) hasUnreservedRegistry() bool {
	return len(u.stored.ancestors) > 0 && u.registry.GetHead() == u.stored.GetHead() && u.downloaded != nil && u.isLaunched() &&
		u.sentVersion >= u.Network.CommitteeReplacement.Version && !u.ReplacesCommittee && !u.KeepsLocalRegistry && !u.isLaunching
}

// blockRegistryChanges keeps a concurrent registry command from confirming a change that this update's registry would lack.
// It reserves a registry that changes nothing, because the voters cannot verify one of the next key.
func (u *updater) blockRegistryChanges(ctx context.Context, key ed25519.PrivateKey) error {
	current := u.downloaded
	floor := u.getRegistryVersionFloor(u.voters, u.voters.registry)
	if u.KeepsLocalRegistry || current == nil || floor >= math.MaxInt64 { // A thief of the key must not prevent its rotation.
		return nil
	}
	var seats []identity.NodeID
	if committee := current.GetCommittee(); committee.IsList() {
		seats = committee.Seats
	}
	unchanged, err := membership.SignSeatedRegistry(key, u.Network.NetworkID, floor+1, current.ListMembers(), seats, current)
	if err == nil && u.voters.registry.GetHead() != current.GetHead() && u.voters.registry.GetHead() != u.stored.GetHead() {
		err = errPreempted
	}
	if err == nil {
		err = u.voters.reserveRegistry(ctx, localRegistry{Registry: unchanged})
	}
	u.voters.blockingHead = unchanged.GetHead()
	u.registryVersion = max(u.registryVersion, unchanged.GetHead().Version)
	return err
}

// confirmRestoredNodes asks before it sends an unconfirmed registry to nodes without one, which know no voter to reserve it at.
// It also checks a base that they have forgotten.
func (u *updater) confirmRestoredNodes(ctx context.Context) error {
	if u.isLaunched() && !u.hasRegistry && len(u.stored.ancestors) > 0 {
		if err := u.confirmHazard("The bootstrap nodes have no registry, as after a wipe, so the voters cannot be asked. Sending the unconfirmed "+
			"registry version %d may replace changes that only other nodes know.", u.registry.GetHead().Version); err != nil {
			return err
		}
	}
	return u.confirmForgottenBase(ctx)
}
