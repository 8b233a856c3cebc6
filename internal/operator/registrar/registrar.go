// Package registrar is the cooperative's side of the registry: it edits, signs,
// stores and sends new versions.
package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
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
	// Clock returns the time that becomes the version of an update. Nil means time.Now.
	Clock func() time.Time

	// downloadError is set once no bootstrap node has supplied its state, to save a second timeout.
	downloadError error
	// contacts are dialed besides the bootstrap nodes of Network, and precede them.
	contacts []network.BootstrapNode
	// sentVersion is the highest configuration version that a bootstrap node has reported.
	sentVersion uint64
	// hasRound is set if a bootstrap node has reported a round, and hasRegistry if one has a registry of any key.
	hasRound, hasRegistry bool
	// clockOffsets has the lead over Clock of each bootstrap node that downloadRegistry has visited last.
	clockOffsets []time.Duration
	// voterRegistry is a registry that a voter had before the bootstrap nodes, or nil.
	voterRegistry *membership.Registry
	launchSecret  string
}

// isLaunched reports whether changes need the voters. Before the launch they may not have started, and the launch settles what they have.
func (r *Registrar) isLaunched() bool { return r.hasRound || r.Network.LaunchVersion > 0 }

func (r *Registrar) isOnline() bool { return !r.IsOffline && len(r.Network.Bootstrap) > 0 }

// LoadRegistry returns the newer of the local file and the network's registry.
// If the network does not answer, it reports that and uses the file alone.
func (r *Registrar) LoadRegistry(ctx context.Context) (*membership.Registry, error) {
	newest, _, err := r.loadNewest(ctx)
	if errors.Is(err, remote.ErrConflict) {
		fmt.Fprintf(r.Progress, "Warning: %v.\n", err)
		err = nil
	}
	return newest.Registry, err
}

// LoadCurrentRegistry is LoadRegistry, but fails unless a bootstrap node has answered.
func (r *Registrar) LoadCurrentRegistry(ctx context.Context) (*membership.Registry, error) {
	if !r.isOnline() {
		return nil, errors.New("this command needs a bootstrap node in the network file, and cannot be used with --offline")
	}
	registry, err := r.LoadRegistry(ctx)
	return registry, cmp.Or(err, r.downloadError)
}

// loadNewest is LoadRegistry with the lineage, and with the network's registry or nil. Its result is also valid with remote.ErrConflict.
func (r *Registrar) loadNewest(ctx context.Context) (newest localRegistry, downloaded *membership.Registry, _ error) {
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
	return local.selectNewer(downloaded), downloaded, cmp.Or(ctx.Err(), err)
}

// getContacts returns r.Network with the nodes to dial.
func (r *Registrar) getContacts() *network.File {
	contacts := *r.Network
	contacts.Bootstrap = network.MergeBootstrapNodes(r.contacts, r.Network.Bootstrap)
	return &contacts
}

func (r *Registrar) newMissingRegistryError() error {
	return fmt.Errorf("%s does not exist, and no node supplied a registry", r.Network.GetSiblingPath(network.RegistryFileName))
}

// downloadRegistry applies the network's configuration updates to r.Network, and
// returns the newest registry of the current key that a node has, or nil.
func (r *Registrar) downloadRegistry(ctx context.Context) (newest *membership.Registry, err error) {
	newest, r.clockOffsets = r.voterRegistry, nil
	err = remote.VisitBootstrapNodes(ctx, r.getContacts(), func(ctx context.Context, connection remote.Connection) error {
		version, nodeTime, err := remote.ReadConfigurationVersion(ctx, connection)
		if err != nil {
			return err
		}
		r.clockOffsets = append(r.clockOffsets, nodeTime.Sub(r.getTime()))
		updated, err := r.downloadConfiguration(ctx, connection)
		if err != nil {
			return err
		}
		hasRound, err := remote.HasRound(ctx, connection)
		if err != nil {
			return err
		}
		r.sentVersion, r.hasRound = max(r.sentVersion, version), r.hasRound || hasRound
		if !updated.Contains(r.Network) {
			fmt.Fprintf(r.Progress, "Warning: the network has discarded configuration %d of %s, after a restore or an interruption. Repeat its changes.\n",
				r.Network.GetConfigurationVersion(), network.UpdatesFileName)
		}
		if !updated.RegistryKey.Equal(r.Network.RegistryKey) {
			newest, r.voterRegistry = nil, nil
		}
		r.Network = updated
		downloaded, err := remote.DownloadRegistry(ctx, connection, r.Network)
		r.hasRegistry = r.hasRegistry || downloaded != nil || errors.Is(err, round.ErrRevokedKey)
		if downloaded.GetHead().Supersedes(newest.GetHead()) {
			newest = downloaded
		}
		if errors.Is(err, round.ErrRevokedKey) {
			return nil
		}
		return err
	})
	if errors.Is(err, network.ErrConflictingUpdate) {
		err = fmt.Errorf("%w; %s", err, conflictRemedy)
	}
	r.downloadError = err
	return newest, err
}

// downloadConfiguration is remote.DownloadConfiguration, but one node's branch discards no launch or replacement of r.Network.
func (r *Registrar) downloadConfiguration(ctx context.Context, connection remote.Connection) (*network.File, error) {
	updated, err := remote.DownloadConfiguration(ctx, connection, r.Network)
	if err == nil && r.Network.IsRivalOf(updated) {
		return nil, network.ErrConflictingUpdate
	}
	return updated, err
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
	if !r.isOnline() || r.downloadError != nil {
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
