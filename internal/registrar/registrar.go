// Package registrar is the cooperative's side of the registry: it edits, signs,
// stores and sends new versions.
package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/network"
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
}

// Stakes maps each member to its stake.
type Stakes map[identity.NodeID]uint64

// NewStakes indexes members.
func NewStakes(members []membership.Member) Stakes {
	stakes := make(Stakes, len(members))
	for _, member := range members {
		stakes[member.NodeID] = member.Stake
	}
	return stakes
}

// Change describes the result of an edit.
type Change struct {
	Version      uint64 `json:"version"`
	MemberCount  int    `json:"member_count"`
	AddedCount   int    `json:"added_count"`
	ChangedCount int    `json:"changed_count"`
	RemovedCount int    `json:"removed_count"`
	IsSent       bool   `json:"sent"`
}

func (r *Registrar) isOnline() bool { return !r.IsOffline && len(r.Network.Bootstrap) > 0 }

// LoadRegistry returns the newer of the local file and the network's registry.
// If the network does not answer, it reports that and uses the file alone.
func (r *Registrar) LoadRegistry(ctx context.Context) (*membership.Registry, error) {
	newest, err := r.Network.ReadRegistry()
	if err != nil {
		return nil, err
	}
	if r.isOnline() {
		err := remote.VisitBootstrapNodes(ctx, r.Network, func(ctx context.Context, connection remote.Connection) error {
			downloaded, err := remote.DownloadRegistry(ctx, connection, r.Network)
			if downloaded.GetHead().Supersedes(newest.GetHead()) {
				newest = downloaded
			}
			return err
		})
		if errors.Is(err, remote.ErrUnreachable) {
			r.dialError = err
		}
		if err != nil {
			fmt.Fprintf(r.Progress, "Could not check the network for a newer registry: %v\n", err)
		}
	}
	if newest == nil {
		return nil, fmt.Errorf("%s does not exist, and no node supplied a registry", r.Network.GetSiblingPath(network.RegistryFileName))
	}
	return newest, ctx.Err()
}

// EditRegistry applies editStakes to the newest registry. If anything changed it
// signs the next version. The result is durable on disk before it is sent, so no
// version is signed twice from one directory.
func (r *Registrar) EditRegistry(ctx context.Context, editStakes func(Stakes) error) (Change, error) {
	key, err := r.Network.ReadRegistryKey(cmp.Or(r.KeyPath, r.Network.GetSiblingPath(network.RegistryKeyFileName)))
	if err != nil {
		return Change{}, err
	}
	path := r.Network.GetSiblingPath(network.RegistryFileName)
	lock, err := vfs.OS.Lock(path + ".lock")
	if err != nil {
		return Change{}, fmt.Errorf("lock %s: %w", path, err)
	}
	defer lock.Close()
	registry, err := r.LoadRegistry(ctx)
	if err != nil {
		return Change{}, err
	}
	stakes := NewStakes(registry.ListMembers())
	if err := editStakes(stakes); err != nil {
		return Change{}, err
	}
	members, change := compareStakes(registry, stakes)
	if change.AddedCount+change.ChangedCount+change.RemovedCount > 0 {
		change.Version++
		if registry, err = membership.SignRegistry(key, r.Network.NetworkID, change.Version, members); err != nil {
			return Change{}, err
		}
	}
	if err := network.WriteRegistry(path, registry); err != nil {
		return Change{}, err
	}
	if !r.isOnline() {
		fmt.Fprintf(r.Progress, "Wrote %s without sending it. Once nodes are running, use 'colonnade registry send'.\n", path)
		return change, nil
	}
	if err := r.submitRegistry(ctx, registry); err != nil {
		return Change{}, fmt.Errorf("version %d is in %s but was not sent; retry with 'colonnade registry send': %w", change.Version, path, err)
	}
	change.IsSent = true
	return change, nil
}

func compareStakes(old *membership.Registry, stakes Stakes) (members []membership.Member, change Change) {
	for id, stake := range stakes {
		members = append(members, membership.Member{NodeID: id, Stake: stake})
		if oldStake, isMember := old.GetStake(id); !isMember {
			change.AddedCount++
		} else if oldStake != stake {
			change.ChangedCount++
		}
	}
	change.Version, change.MemberCount = old.GetHead().Version, len(members)
	change.RemovedCount = len(old.ListMembers()) + change.AddedCount - len(members)
	return members, change
}

// SendRegistry sends the local registry file to the network.
func (r *Registrar) SendRegistry(ctx context.Context) error {
	registry, err := r.Network.ReadRegistry()
	if err != nil {
		return err
	}
	if registry == nil {
		return fmt.Errorf("%s does not exist", r.Network.GetSiblingPath(network.RegistryFileName))
	}
	return r.submitRegistry(ctx, registry)
}

func (r *Registrar) submitRegistry(ctx context.Context, registry *membership.Registry) error {
	if r.dialError != nil {
		return r.dialError
	}
	err := remote.VisitBootstrapNodes(ctx, r.Network, func(ctx context.Context, connection remote.Connection) error {
		return remote.SubmitRegistry(ctx, connection, r.Network, registry)
	})
	if err == nil {
		fmt.Fprintf(r.Progress, "The network accepted registry version %d.\n", registry.GetHead().Version)
	}
	return err
}
