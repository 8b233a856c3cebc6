package registrar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// Update is a request for a configuration update. If it changes nothing, the
// local updates are sent again, and a suspension ends.
type Update struct {
	// Change holds the limits and the changes of the bootstrap list.
	Change                                                     network.Change
	RotatesPublisherKey, RotatesRegistryKey, ReplacesCommittee bool
	// Base is the operator's choice of the last valid round. If its Number is 0, the
	// committee is asked. Its Hash is needed only if the round has several headers.
	Base round.ID
	// KeepsLocalRegistry makes a new registry key sign the local registry file
	// although the network has a newer version.
	KeepsLocalRegistry bool
	IsDryRun           bool
	// Confirm is called with a warning before the committee is replaced. Nil refuses.
	Confirm func(warning string) bool
}

// UpdateConfiguration signs update, writes it beside the network file and sends it.
// It returns the new configuration. Every step is durable before it is sent, so an
// interrupted call can be repeated.
func (r *Registrar) UpdateConfiguration(ctx context.Context, update Update) (*network.File, error) {
	lock, err := r.lockRegistry()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	u := &updater{Registrar: r, Update: update}
	if err := u.loadState(ctx); err != nil {
		return nil, err
	}
	for _, key := range update.Change.RemovedBootstrap {
		// Older copies of the network file may still list it.
		if !slices.ContainsFunc(r.Network.Bootstrap, func(node network.BootstrapNode) bool { return key.Equal(node.PublicKey) }) {
			fmt.Fprintf(r.Progress, "Warning: %#x is not the public key of a listed bootstrap node.\n", []byte(key))
		}
	}
	preview, err := r.Network.SignUpdate(u.key, update.Change)
	if err == nil && len(preview.Bootstrap) == 0 {
		err = errors.New("the update would leave no bootstrap node")
	}
	if err != nil || update.IsDryRun {
		return preview, err
	}
	if reflect.DeepEqual(update.Change, network.Change{}) && !u.needsBase() && !u.RotatesRegistryKey && !r.Network.IsSuspended {
		return r.Network, u.sendUpdate(ctx)
	}
	if r.Network.IsSuspended && !u.needsBase() {
		fmt.Fprintln(r.Progress, "Warning: this ends the suspension of an interrupted command. Its keys were not rotated and its committee was not replaced; repeat it to do so.")
	}
	err = u.applyUpdate(ctx)
	if err != nil && r.Network.IsSuspended {
		err = fmt.Errorf("%w; publishing is suspended until this command is repeated, or run without a change", err)
	}
	return r.Network, err
}

// updater is the state of one call of UpdateConfiguration.
type updater struct {
	*Registrar
	Update
	// key is the current registry key, which has signed registry.
	key      ed25519.PrivateKey
	registry *membership.Registry
	// downloaded is the network's registry, or nil if no node has one of the current key.
	downloaded *membership.Registry
	// registryVersion is the highest version that a new registry must exceed.
	registryVersion uint64
	// contacts are the bootstrap nodes before and after the update.
	contacts []network.BootstrapNode
}

func (u *updater) needsBase() bool { return u.RotatesPublisherKey || u.ReplacesCommittee }

func (u *updater) getRegistryKeyFile() keyFile { return keyFile(u.getKeyPath()) }

func (u *updater) getPublisherKeyFile() keyFile {
	return keyFile(u.Network.GetSiblingPath(network.PublisherKeyFileName))
}

func (u *updater) promoteKeys() error {
	return errors.Join(u.getRegistryKeyFile().promoteSuccessor(u.Network.RegistryKey), u.getPublisherKeyFile().promoteSuccessor(u.Network.PublisherKey))
}

func (u *updater) loadState(ctx context.Context) (err error) {
	downloaded, err := u.downloadRegistry(ctx)
	if err != nil {
		return err
	}
	if err := u.promoteKeys(); err != nil {
		return err
	}
	local, registryError := u.Network.ReadRegistryOfAnyKey()
	u.key, err = u.Network.ReadRegistryKey(u.getKeyPath())
	u.registry, u.contacts = cmp.Or(local, downloaded), slices.Concat(u.Network.Bootstrap, u.Change.AddedBootstrap)
	switch isBehind := downloaded.GetHead().Supersedes(u.registry.GetHead()); {
	case err != nil || registryError != nil:
		return errors.Join(err, registryError)
	case u.registry == nil:
		return u.newMissingRegistryError()
	case isBehind && u.RotatesRegistryKey && !u.KeepsLocalRegistry:
		return fmt.Errorf("the network has registry version %d and the local file version %d; if the network's is genuine, delete %s, and otherwise add --keep-local-registry",
			downloaded.GetHead().Version, local.GetHead().Version, u.Network.GetSiblingPath(network.RegistryFileName))
	case isBehind && !u.RotatesRegistryKey:
		u.registry = downloaded
	}
	u.downloaded, u.registryVersion = downloaded, u.registry.GetHead().Version
	if version := downloaded.GetHead().Version; version < math.MaxInt64 { // A thief of the key may have used up the versions.
		u.registryVersion = max(u.registryVersion, version)
	}
	return u.signRegistryIfStale()
}

// signRegistryIfStale signs the same members and seats again after a change of the key.
func (u *updater) signRegistryIfStale() error {
	if u.registry.GetHead().Verify(u.Network.NetworkID, identity.GetPublicKey(u.key)) == nil {
		return nil
	}
	if committee := u.registry.GetCommittee(); committee.IsList() {
		return u.signRegistry(committee.Seats)
	}
	return u.signRegistry(membership.ChooseSeats(u.key, u.registry, u.registry.ListMembers(), nil))
}

func (u *updater) signRegistry(seats []identity.NodeID) (err error) {
	u.registryVersion++
	u.registry, err = membership.SignSeatedRegistry(u.key, u.Network.NetworkID, u.registryVersion, u.registry.ListMembers(), seats, nil)
	return err
}

func (u *updater) applyUpdate(ctx context.Context) error {
	if u.downloaded == nil { // An interrupted call has signed a new registry key and not sent it.
		if err := u.sendUpdate(ctx); err != nil {
			return err
		}
	}
	source, err := reader.Open(reader.Options{Network: u.Network, Timeout: pollTimeout})
	if err != nil {
		return err
	}
	defer source.Close()
	members, err := newMemberScan(ctx, source, u.Network, u.registry)
	if err != nil {
		return err
	}
	u.Change.NewestRound = members.getNewestRound()
	// A longer interval means a window of fewer rounds, so a NewestRound that is too low would prune early.
	if u.Change.Interval > u.Network.Interval && !u.needsBase() {
		if err := members.checkAnswers(u.registry.GetCommittee()); err != nil {
			return fmt.Errorf("a longer --round-interval needs the network's newest round, but %w", err)
		}
	}
	var seats []identity.NodeID
	if u.ReplacesCommittee {
		seats, err = u.chooseReplacement(ctx, members)
		if err != nil {
			return err
		}
	}
	if u.needsBase() {
		if err := u.setBase(ctx, members); err != nil {
			return err
		}
	}
	signingKey := u.key
	if err := u.prepareKeys(); err != nil {
		return err
	}
	if u.ReplacesCommittee {
		if err := u.signRegistry(seats); err != nil {
			return err
		}
		u.Change.Committee = u.registry.GetCommittee().Encode()
	}
	return u.signUpdate(ctx, signingKey, u.Change)
}

func (u *updater) chooseReplacement(ctx context.Context, members *memberScan) ([]identity.NodeID, error) {
	seats, current := members.seatLiveMembers(ctx, u.key), members.getQuorumStatus(u.registry.GetCommittee())
	var columns round.ColumnSet
	for _, id := range seats {
		columns = columns.Union(members.directory.GetRecord(id).Columns)
	}
	if columns.Len() < round.DataColumnCount {
		return nil, fmt.Errorf("the %d members that answered keep %d columns, and a certificate needs %d", len(seats), columns.Len(), round.DataColumnCount)
	}
	consequence := "are superseded"
	if u.RotatesPublisherKey {
		consequence = "become invalid for good"
	}
	warning := fmt.Sprintf("%d of the %d current voters answered, %d with a stored vote, and a quorum is %d. They are replaced by %d members that answered. "+
		"The newest reported round is %d. Rounds that only silent members know %s.",
		current.LiveCount, current.VoterCount, members.countIntactVoters(u.registry.GetCommittee()), current.Quorum, len(seats), members.getNewestRound(), consequence)
	if u.Confirm == nil || !u.Confirm(warning) {
		return nil, ErrNotConfirmed
	}
	return seats, nil
}

// setBase chooses the last valid header. A running publisher could have a later
// round acknowledged before the update arrives, so publishing is suspended first.
func (u *updater) setBase(ctx context.Context, members *memberScan) (err error) {
	// Even if the registry's committee has no quorum, an earlier one may still certify rounds.
	if u.ReplacesCommittee && u.Base.Number == 0 {
		if err := u.suspendPublishing(ctx); err != nil {
			return err
		}
		if err := members.repeatPoll(ctx, u.Network.GetConfigurationVersion()); err != nil {
			return err
		}
	}
	var base *round.Header
	switch {
	case u.Base.Number > 0:
		base, err = members.readChosenHeader(ctx, u.Base)
	case !u.RotatesPublisherKey:
		base = members.getNewestHeader()
	case u.ReplacesCommittee:
		base, _, err = members.findAuthenticTip(ctx)
	default:
		// What would fail during the suspension should fail before it.
		if _, err := members.findFinalHeader(ctx, 0); err != nil {
			return err
		}
		if err := u.suspendPublishing(ctx); err != nil {
			return err
		}
		base, err = members.findFinalHeader(ctx, u.Network.GetConfigurationVersion())
	}
	u.Change.HasBase, u.Change.NewestRound = true, 0
	if base != nil {
		u.Change.BaseHeader, u.Change.NewestRound = base.Encode(), base.Number
	}
	u.Change.BaseCheckpoint = members.checkpoints.encodeBase(u.Network, base, func(id round.ID) (*round.Header, error) {
		return members.source.ReadHeader(ctx, id)
	})
	return err
}

func (u *updater) suspendPublishing(ctx context.Context) error {
	err := u.signUpdate(ctx, u.key, network.Change{NewestRound: u.Change.NewestRound, IsSuspended: true})
	if err == nil {
		fmt.Fprintln(u.Progress, "Publishing is suspended while the committee reports its last round.")
	}
	return err
}

func (u *updater) prepareKeys() error {
	if u.RotatesPublisherKey {
		key, err := u.getPublisherKeyFile().loadSuccessor()
		if err != nil {
			return err
		}
		u.Change.PublisherKey = identity.GetPublicKey(key)
	}
	if u.RotatesRegistryKey {
		key, err := u.getRegistryKeyFile().loadSuccessor()
		if err != nil {
			return err
		}
		u.key, u.Change.RegistryKey = key, identity.GetPublicKey(key)
	}
	return u.signRegistryIfStale()
}

func (u *updater) signUpdate(ctx context.Context, key ed25519.PrivateKey, change network.Change) error {
	updated, err := u.Network.SignUpdate(key, change)
	if err != nil {
		return err
	}
	u.Network = updated
	return u.sendUpdate(ctx)
}

// sendUpdate writes the configuration, the keys and the registry, and sends them.
func (u *updater) sendUpdate(ctx context.Context) error {
	if err := u.Network.SaveUpdates(); err != nil {
		return err
	}
	if err := errors.Join(u.promoteKeys(), network.WriteRegistry(u.Network.GetSiblingPath(network.RegistryFileName), u.registry)); err != nil {
		return err
	}
	// Nodes keep a thief's newer registry until the update after the suspension replaces its key.
	sent := u.registry
	if u.Network.IsSuspended && u.downloaded.GetHead().Supersedes(sent.GetHead()) {
		sent = u.downloaded
	}
	contacted := *u.Network
	contacted.Bootstrap = u.contacts
	err := remote.VisitBootstrapNodes(ctx, &contacted, func(ctx context.Context, connection remote.Connection) error {
		if err := remote.SubmitRegistry(ctx, connection, u.Network, sent); err != nil {
			return err
		}
		_, err := remote.DownloadConfiguration(ctx, connection, u.Network) // It fails if the node stored another update.
		return err
	})
	if err != nil {
		return fmt.Errorf("configuration %d is in %s but was not sent; retry with 'colonnade network update' without a change: %w",
			u.Network.GetConfigurationVersion(), u.Network.GetSiblingPath(network.UpdatesFileName), err)
	}
	return nil
}
