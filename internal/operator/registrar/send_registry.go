package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// SendRegistry sends the local registry file to the network. It returns once the voters have confirmed any unsent change.
func (r *Registrar) SendRegistry(ctx context.Context) error {
	// Sending also works from a read-only directory, whose file then keeps its lineage.
	lock, lockError := r.lockRegistry()
	if lockError == nil {
		defer lock.Close()
	}
	local, err := repeatIfOutdated(ctx, func() (localRegistry, error) { return r.sendRegistryFile(ctx) })
	if err == nil && lockError == nil {
		err = r.writeRegistry(localRegistry{Registry: local.Registry})
	}
	return err
}

func (r *Registrar) sendRegistryFile(ctx context.Context) (localRegistry, error) {
	// The file may have the key of an update that this directory lacks.
	downloaded, err := r.downloadRegistry(ctx)
	if err != nil {
		return localRegistry{}, err
	}
	local, err := r.readLocalRegistry(downloaded)
	if err = cmp.Or(r.checkInterruptedUpdate(), err); err != nil {
		return local, err
	}
	if local.Registry == nil {
		return local, fmt.Errorf("%s does not exist, or its key was replaced", r.Network.GetSiblingPath(network.RegistryFileName))
	}
	if len(local.ancestors) == 0 { // It was confirmed earlier.
		return local, r.submitRegistry(ctx, local, nil)
	}
	voters, err := r.openRegistryPoll(ctx, downloaded)
	defer voters.close()
	if err != nil {
		return local, err
	}
	return local, r.sendStoredRegistry(ctx, local, voters)
}

// openRegistryPoll returns nil if a registry is sent without a reservation, or not at all. downloaded may be nil.
func (r *Registrar) openRegistryPoll(ctx context.Context, downloaded *membership.Registry) (*voterPoll, error) {
	if r.isOnline() && r.downloadError == nil && r.isLaunched() && !r.hasRegistry {
		return nil, errors.New("the bootstrap nodes have no registry, so the voters cannot be asked for later changes; wait until they have it from the members, " +
			"or, if all nodes were wiped, run 'colonnade network update' without a change first")
	}
	if downloaded == nil || r.downloadError != nil || !r.isLaunched() {
		return nil, nil //nolint:nilerr // submitRegistry returns downloadError, once the file is written.
	}
	// A voter's reply counts only on this directory's branch, which nodes learn from each other.
	if r.sentVersion < r.Network.GetConfigurationVersion() {
		if err := r.visitWithRegistry(ctx, localRegistry{Registry: downloaded}); err != nil {
			return nil, err
		}
	}
	voters, err := r.openVoterPoll(ctx, downloaded, downloaded)
	if err == nil {
		voters.isRegistryCommand = true
		err = cmp.Or(voters.waitForQuorum(ctx), voters.checkActingRegistry())
	}
	return voters, err
}

// sendStoredRegistry reserves and sends a registry that was signed without a reservation. voters may be nil.
func (r *Registrar) sendStoredRegistry(ctx context.Context, local localRegistry, voters *voterPoll) error {
	if voters != nil && r.precedesRecovery(local) && local.GetHead().Supersedes(voters.registry.GetHead()) {
		return fmt.Errorf("registry version %d was signed without the last launch or replacement; repeat the last change without --offline, "+
			"or with the network's %s beside the network file", local.GetHead().Version, network.UpdatesFileName)
	}
	if voters != nil {
		switch err := voters.reserveRegistry(ctx, local); {
		case errors.Is(err, errPreempted) && voters.reservedHead.Supersedes(local.GetHead()) && voters.reservedHead.Supersedes(voters.registry.GetHead()):
			return fmt.Errorf("another command has reserved registry version %d; repeat the last change without --offline, "+
				"or sign further changes until %s has a higher version", voters.reservedHead.Version, network.RegistryFileName)
		case errors.Is(err, errPreempted):
			return errOutdated
		case err != nil:
			return err
		}
	}
	return r.submitRegistry(ctx, local, voters)
}

// submitRegistry sends local, and waits for the confirmation by voters, which has reserved it or is nil.
func (r *Registrar) submitRegistry(ctx context.Context, local localRegistry, voters *voterPoll) error {
	err := r.downloadError
	if err == nil {
		err = r.visitWithRegistry(ctx, local)
	}
	if err == nil && voters == nil && len(local.ancestors) > 0 && r.isLaunched() {
		// The nodes had no registry of the current key, so the voters could not be asked before.
		voters, err = r.openVoterPoll(ctx, local.Registry, local.Registry)
		defer voters.close()
	}
	// A node refuses a registry that a later one includes, and that one can be confirmed.
	if voters != nil && (err == nil || errors.Is(err, remote.ErrSuperseded)) {
		err = voters.confirmRegistry(ctx, local)
	}
	if err == nil && !r.isLaunched() {
		fmt.Fprintf(r.Progress, "The bootstrap nodes have stored registry version %d. They know no launch, so no voter has confirmed it.\n", local.GetHead().Version)
	} else if err == nil {
		fmt.Fprintf(r.Progress, "The network accepted registry version %d.\n", local.GetHead().Version)
	}
	return err
}

// visitWithRegistry gives local and the updates to the bootstrap nodes.
func (r *Registrar) visitWithRegistry(ctx context.Context, local localRegistry) error {
	return remote.VisitBootstrapNodes(ctx, r.getContacts(), func(ctx context.Context, connection remote.Connection) error {
		// A node with a conflicting branch would leave the submission unanswered.
		if _, err := r.downloadConfiguration(ctx, connection); err != nil {
			return err
		}
		// A node that lacks the newest key has no registry of that key.
		current, err := remote.DownloadRegistry(ctx, connection, r.Network)
		if err != nil && !errors.Is(err, round.ErrRevokedKey) {
			return err
		}
		if err := local.checkConflict(current); err != nil {
			return err
		}
		return remote.SubmitRegistry(ctx, connection, r.Network, local.Registry)
	})
}
