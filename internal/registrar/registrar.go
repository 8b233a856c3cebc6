// Package registrar is the cooperative's side of the registry: it edits, signs,
// stores and sends new versions.
package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

// Registrar maintains the registry file beside a network file.
type Registrar struct {
	Network *network.File
	// KeyPath is the registry key. Empty means the one beside the network file.
	KeyPath string
	// IsOffline stops the registrar from contacting nodes.
	IsOffline bool
	// Progress receives messages for the operator.
	Progress io.Writer

	// dialError is set once no bootstrap node was reachable, to save a second timeout.
	dialError error
	// contacts are dialed besides the bootstrap nodes of Network, and precede them.
	contacts []network.BootstrapNode
	// sentVersion is the highest configuration version that a bootstrap node has reported.
	sentVersion uint64
}

func (r *Registrar) isOnline() bool { return !r.IsOffline && len(r.Network.Bootstrap) > 0 }

// LoadRegistry returns the newer of the local file and the network's registry.
// If the network does not answer, it reports that and uses the file alone.
func (r *Registrar) LoadRegistry(ctx context.Context) (*membership.Registry, error) {
	newest, err := r.loadNewest(ctx)
	if errors.Is(err, remote.ErrConflict) {
		fmt.Fprintf(r.Progress, "Warning: %v.\n", err)
		err = nil
	}
	return newest.Registry, err
}

// loadNewest is LoadRegistry with the lineage. Its result is also valid with remote.ErrConflict.
func (r *Registrar) loadNewest(ctx context.Context) (localRegistry, error) {
	var downloaded *membership.Registry
	if r.isOnline() {
		var err error
		downloaded, err = r.downloadRegistry(ctx)
		if err != nil {
			fmt.Fprintf(r.Progress, "Could not check the network for a newer registry: %v\n", err)
		}
	}
	local, err := r.readLocalRegistry(downloaded)
	if err == nil && local.Registry == nil && downloaded == nil {
		err = r.newMissingRegistryError()
	}
	return local.selectNewer(downloaded), cmp.Or(ctx.Err(), err)
}

// getContacts returns r.Network with the nodes to dial, in an order that all copies of the directory share.
func (r *Registrar) getContacts() *network.File {
	contacts := *r.Network
	contacts.Bootstrap = network.MergeBootstrapNodes(r.contacts, sortBootstrapNodes(r.Network.Bootstrap))
	return &contacts
}

func sortBootstrapNodes(nodes []network.BootstrapNode) []network.BootstrapNode {
	return slices.SortedFunc(slices.Values(nodes), func(a, b network.BootstrapNode) int { return slices.Compare(a.PublicKey, b.PublicKey) })
}

func (r *Registrar) newMissingRegistryError() error {
	return fmt.Errorf("%s does not exist, and no node supplied a registry", r.Network.GetSiblingPath(network.RegistryFileName))
}

// downloadRegistry applies the network's configuration updates to r.Network, and
// returns the newest registry of the current key that a node has, or nil.
func (r *Registrar) downloadRegistry(ctx context.Context) (newest *membership.Registry, err error) {
	err = remote.VisitBootstrapNodes(ctx, r.getContacts(), func(ctx context.Context, connection remote.Connection) error {
		version, err := remote.ReadConfigurationVersion(ctx, connection)
		if err != nil {
			return err
		}
		r.sentVersion = max(r.sentVersion, version)
		updated, err := remote.DownloadConfiguration(ctx, connection, r.Network)
		if err != nil {
			return err
		}
		if !updated.RegistryKey.Equal(r.Network.RegistryKey) {
			newest = nil
		}
		r.Network = updated
		downloaded, err := remote.DownloadRegistry(ctx, connection, r.Network)
		if downloaded.GetHead().Supersedes(newest.GetHead()) {
			newest = downloaded
		}
		if errors.Is(err, round.ErrRevokedKey) {
			return nil
		}
		return err
	})
	if errors.Is(err, remote.ErrUnreachable) {
		r.dialError = err
	}
	return newest, err
}

func (r *Registrar) getKeyPath() string {
	return cmp.Or(r.KeyPath, r.Network.GetSiblingPath(network.RegistryKeyFileName))
}

// lockRegistry keeps other commands from signing in the same directory.
func (r *Registrar) lockRegistry() (io.Closer, error) {
	path := r.Network.GetSiblingPath(network.RegistryFileName)
	lock, err := vfs.OS.Lock(path + ".lock")
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return lock, nil
}

// downloadDirectory returns the members' records, or nil if no node supplies them.
func (r *Registrar) downloadDirectory(ctx context.Context) (directory *membership.Directory) {
	if !r.isOnline() || r.dialError != nil {
		return nil
	}
	err := remote.VisitBootstrapNodes(ctx, r.Network, func(ctx context.Context, connection remote.Connection) error {
		_, downloaded, err := remote.DownloadDirectory(ctx, connection, r.Network)
		// A node that has just started knows only some records.
		if err == nil && (directory == nil || len(downloaded.ListRecords()) > len(directory.ListRecords())) {
			directory = downloaded
		}
		return err
	})
	if err != nil {
		fmt.Fprintf(r.Progress, "Could not download the members' records: %v\n", err)
	}
	return directory
}

// SendRegistry sends the local registry file to the network.
func (r *Registrar) SendRegistry(ctx context.Context) error {
	// Sending also works from a read-only directory, whose file then keeps its lineage.
	lock, lockError := r.lockRegistry()
	if lockError == nil {
		defer lock.Close()
	}
	// The file may have the key of an update that this directory lacks.
	if _, err := r.downloadRegistry(ctx); err != nil {
		return err
	}
	local, err := r.readLocalRegistry(nil)
	if err = cmp.Or(r.checkInterruptedUpdate(), err); err != nil {
		return err
	}
	if local.Registry == nil {
		return fmt.Errorf("%s does not exist, or its key was replaced", r.Network.GetSiblingPath(network.RegistryFileName))
	}
	if err := r.checkForgottenBase(ctx); err != nil {
		return err
	}
	err = r.submitRegistry(ctx, local)
	if err == nil && lockError == nil {
		err = r.writeRegistry(localRegistry{Registry: local.Registry})
	}
	return err
}

func (r *Registrar) submitRegistry(ctx context.Context, local localRegistry) error {
	if r.dialError != nil {
		return r.dialError
	}
	err := remote.VisitBootstrapNodesInOrder(ctx, r.getContacts(), func(ctx context.Context, connection remote.Connection) error {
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
	if err == nil {
		fmt.Fprintf(r.Progress, "The network accepted registry version %d.\n", local.GetHead().Version)
	}
	return err
}
