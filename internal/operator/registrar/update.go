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

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// maxRequestedBytes bounds an update without its base. The rest of network.MaxUpdateBytes
// holds the largest base, so that no update is found too large during a suspension.
const maxRequestedBytes = 96 << 10

// Update is a request for a configuration update. If it changes nothing, the
// local updates are sent again, and a suspension ends.
type Update struct {
	// Change holds the limits and the changes of the bootstrap list.
	Change                                                     network.Change
	RotatesPublisherKey, RotatesRegistryKey, ReplacesCommittee bool
	// Base is the operator's choice of the last valid round. If its Number is 0, the
	// committee is asked. Its Hash is needed only if the round has several headers.
	Base round.ID
	// RevokesAllRounds chooses an empty chain instead of Base. It requires RotatesPublisherKey.
	RevokesAllRounds bool
	// ReappliedVersion is 0, or names the update whose base or token discard applies again, to what has followed it.
	ReappliedVersion uint64
	// LastDiscardedCertificate is the highest round whose certificate a key rotation may invalidate because its committee is unknown.
	LastDiscardedCertificate round.Number
	// LostMembers are gone for good, by the operator's word. ReplacesCommittee removes them.
	LostMembers []identity.NodeID
	// KeepsLocalRegistry makes a new registry key sign the local registry file
	// although the network has a newer version.
	KeepsLocalRegistry bool
	IsDryRun           bool
	// Confirm is called with a warning before a step that may lose rounds or stop publishing. Nil refuses.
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
	return repeatIfOutdated(ctx, func() (*network.File, error) { return r.attemptUpdate(ctx, update) })
}

func (r *Registrar) attemptUpdate(ctx context.Context, update Update) (*network.File, error) {
	u := &updater{Registrar: r, Update: update}
	defer func() { u.voters.close() }()
	if err := u.loadState(ctx); err != nil {
		return nil, err
	}
	if err := u.resolveRepetition(); err != nil {
		return nil, err
	}
	for _, key := range update.Change.RemovedBootstrap {
		// Older copies of the network file may still list it.
		if !slices.ContainsFunc(r.Network.Bootstrap, func(node network.BootstrapNode) bool { return key.Equal(node.PublicKey) }) {
			fmt.Fprintf(r.Progress, "Warning: %#x is not the public key of a listed bootstrap node.\n", []byte(key))
		}
	}
	for _, node := range update.Change.AddedBootstrap {
		if id := identity.NodeID(node.PublicKey); u.registry.HasMember(id) {
			return nil, fmt.Errorf("%s is a member's node ID, expected the public key that 'colonnade init' printed", id)
		}
		if err := node.CheckDialable(); err != nil {
			return nil, err
		}
	}
	preview, err := r.Network.SignUpdate(u.key, u.Change)
	if err == nil && len(preview.Bootstrap) == 0 {
		err = errors.New("the update would leave no bootstrap node")
	}
	if err == nil && len(preview.ListUpdatesAfter(r.Network.GetConfigurationVersion())[0]) > maxRequestedBytes {
		err = fmt.Errorf("the changes of the bootstrap list exceed %d bytes; split them among several updates", maxRequestedBytes)
	}
	if err != nil || update.IsDryRun {
		return preview, err
	}
	if err := u.confirmRestoredNodes(ctx); err != nil {
		return nil, err
	}
	if reflect.DeepEqual(u.Change, network.Change{}) && !u.needsBase() && !u.RotatesRegistryKey && !r.Network.IsSuspended {
		err = u.resendUpdates(ctx)
		return r.Network, err
	}
	if r.Network.IsSuspended && !u.needsBase() {
		fmt.Fprintln(r.Progress, "Warning: this ends the suspension of an interrupted command. Its keys were not rotated and its committee was not replaced; repeat it to do so.")
	}
	key := u.key
	err = u.applyUpdate(ctx)
	if err != nil && r.Network.IsSuspended && !errors.Is(err, errOutdated) {
		err = u.resumePublishing(ctx, key, err)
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
	// stored is the registry from which registry was derived, as the registry file has or would have it.
	stored localRegistry
	// voters is nil until openVoters.
	voters *voterPoll
	// checked is the configuration that this command has scanned or signed. Its checks hold for no later one.
	checked *network.File
	// suspension is the configuration with which this command has suspended a network that was publishing, or nil.
	suspension *network.File
	// isLaunching is set for the steps of a launch, and isReconfirming while confirmUpdate signs an update.
	isLaunching, isReconfirming bool
}

func (u *updater) getRegistryKeyFile() keyFile { return resolveKeyFile(u.getKeyPath()) }

func (u *updater) getPublisherKeyFile() keyFile {
	return resolveKeyFile(u.Network.GetSiblingPath(network.PublisherKeyFileName))
}

func (u *updater) promoteKeys() error {
	return errors.Join(u.getRegistryKeyFile().promoteSuccessor(u.Network.RegistryKey), u.getPublisherKeyFile().promoteSuccessor(u.Network.PublisherKey))
}

func (u *updater) loadState(ctx context.Context) (err error) {
	if err := u.recoverPendingRegistry(); err != nil {
		return err
	}
	// A moved node may be the only one that is up.
	u.contacts = network.MergeBootstrapNodes(u.Change.AddedBootstrap, u.Network.Bootstrap)
	downloaded, err := u.downloadRegistry(ctx)
	if err != nil {
		return err
	}
	u.contacts = network.MergeBootstrapNodes(u.Network.Bootstrap, u.contacts)
	if err := u.promoteKeys(); err != nil {
		return err
	}
	local, registryError := u.Network.ReadRegistryOfAnyKey()
	u.key, err = u.Network.ReadRegistryKey(u.getKeyPath())
	u.registry = cmp.Or(local, downloaded)
	hasReplacedKey := u.registry.GetHead().Verify(u.Network.NetworkID, u.Network.RegistryKey) != nil
	switch isBehind := downloaded.GetHead().Supersedes(u.registry.GetHead()) || downloaded != nil && hasReplacedKey; {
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
	if err := u.loadLineage(downloaded); err != nil {
		return err
	}
	u.downloaded, u.registryVersion = downloaded, u.registry.GetHead().Version
	if version := downloaded.GetHead().Version; version < math.MaxInt64 { // A thief of the key may have used up the versions.
		u.registryVersion = max(u.registryVersion, version)
	}
	return u.signRegistryIfStale()
}

// loadLineage fails if the update would lose a change of the local registry, or of downloaded.
func (u *updater) loadLineage(downloaded *membership.Registry) (err error) {
	u.stored, err = u.readLocalRegistry(downloaded)
	if errors.Is(err, remote.ErrConflict) && u.KeepsLocalRegistry {
		err = nil
	}
	if u.stored.GetHead() != u.registry.GetHead() {
		u.stored = localRegistry{Registry: u.registry}
	}
	return err
}

// signRegistryIfStale signs the same members and seats again after a change of the key.
func (u *updater) signRegistryIfStale() error {
	if u.registry.GetHead().Verify(u.Network.NetworkID, identity.GetPublicKey(u.key)) == nil {
		return nil
	}
	return u.renewRegistry()
}

// renewRegistry signs the same members and seats again, with a version above that of the configuration. Nodes follow
// the highest registry whatever their configuration, so only that supersedes the versions that a restore has lost.
func (u *updater) renewRegistry() error {
	members := u.registry.ListMembers()
	if committee := u.registry.GetCommittee(); committee.IsList() {
		return u.signRegistry(members, committee.Seats)
	}
	return u.signRegistry(members, membership.ChooseSeats(u.key, u.registry, members, nil))
}

func (u *updater) signRegistry(members []membership.Member, seats []identity.NodeID) (err error) {
	u.registryVersion = max(u.registryVersion, u.Network.GetConfigurationVersion()) + 1 // See getRegistryVersionFloor.
	u.registry, err = membership.SignSeatedRegistry(u.key, u.Network.NetworkID, u.registryVersion, members, seats, u.registry)
	return err
}

func (u *updater) confirmHazard(format string, arguments ...any) error {
	if u.Confirm == nil || !u.Confirm(fmt.Sprintf(format, arguments...)) {
		return ErrNotConfirmed
	}
	return nil
}

// openVoters sets voters, after it has sent what the directory has and the nodes lack.
func (u *updater) openVoters(ctx context.Context) (err error) {
	if u.downloaded == nil || u.sentVersion < u.Network.GetConfigurationVersion() ||
		!u.hasUnreservedRegistry() && u.registry.GetHead().Supersedes(u.downloaded.GetHead()) {
		if err := u.sendStoredUpdates(ctx); err != nil {
			return err
		}
		if len(u.stored.ancestors) == 0 && u.registry.GetHead().Supersedes(u.downloaded.GetHead()) {
			u.downloaded = u.registry
		}
	}
	if u.voters, err = u.openVoterPoll(ctx, u.registry, u.downloaded); err != nil {
		return err
	}
	u.checked = u.Network
	u.voters.isRecovery, u.voters.acceptsLostVotes = u.ReplacesCommittee || !u.isLaunched(), u.hasChosenBase()
	if !u.hasUnreservedRegistry() {
		return nil
	}
	if err := u.sendStoredRegistry(ctx, u.stored, u.voters); err != nil {
		return err
	}
	u.stored, u.downloaded = localRegistry{Registry: u.registry}, u.registry
	return u.writeRegistry(u.stored)
}

// resendUpdates is the update without a change.
func (u *updater) resendUpdates(ctx context.Context) error {
	if !u.isLaunched() {
		return u.sendStoredUpdates(ctx)
	}
	if err := u.openVoters(ctx); err != nil {
		return err
	}
	u.voters.abandonsReservations = true
	return cmp.Or(u.explainUnconfirmedUpdate(u.confirmUpdate(ctx)), u.Network.SaveUpdates())
}

func (u *updater) applyUpdate(ctx context.Context) error {
	if err := u.openVoters(ctx); err != nil {
		return err
	}
	if !u.ReplacesCommittee { // chooseReplacement explains what a replacement lacks.
		if err := u.voters.waitForQuorum(ctx); err != nil {
			return err
		}
	}
	members := u.voters.members
	u.Change.NewestRound = members.getNewestRound()
	seats, err := u.checkUpdate(ctx, members)
	if err == nil && u.RotatesRegistryKey {
		members.pollRemovedVoters(ctx)
	}
	if err == nil {
		err = u.confirmUnknownCommittees(members)
	}
	var nextKey ed25519.PrivateKey
	if err == nil {
		nextKey, err = u.prepareKeys()
	}
	if err == nil && u.needsBase() {
		err = u.setBase(ctx, members, seats)
	}
	if err == nil {
		err = u.setCommittees(members)
	}
	if err != nil {
		return err
	}
	followsRestore := u.needsBase() && members.findWeakCommittee() != nil
	if u.RotatesRegistryKey || seats != nil || followsRestore {
		if err := u.blockRegistryChanges(ctx, u.key); err != nil {
			return fmt.Errorf("the update was not signed, so repeat the command: %w", err)
		}
	}
	signingKey := u.key
	u.key = nextKey
	if err := u.signRegistryIfStale(); err != nil {
		return err
	}
	if seats != nil {
		err = u.signRegistry(u.listRemainingMembers(members.directory), seats)
	} else if followsRestore {
		err = u.renewRegistry()
	}
	if err != nil {
		return err
	}
	if u.ReplacesCommittee {
		u.Change.Committee = u.registry.GetCommittee().Encode()
	}
	if u.ReplacesCommittee && len(u.Change.BaseHeader) > 0 { // A new chain still needs a launch.
		u.Change.RecoveryNonces = members.checkpoints.listRecoveryNonces(seats)
	}
	return u.signUpdate(ctx, signingKey, u.Change)
}

// checkUpdate refuses, or asks about, an update that may lose rounds or stop publishing.
// It returns the seats of the next registry, or nil if they do not change.
func (u *updater) checkUpdate(ctx context.Context, members *memberScan) (seats []identity.NodeID, err error) {
	if u.hasChosenBase() {
		if err := u.confirmBase(members); err != nil {
			return nil, err
		}
	}
	switch {
	case u.ReplacesCommittee:
		seats, err = u.chooseReplacement(ctx, members)
	case u.RotatesRegistryKey:
		err = u.confirmElection(ctx, members)
		seats = members.chooseRotatedSeats()
	case u.hasChosenBase(), !u.RotatesPublisherKey && !u.Network.IsSuspended: // Otherwise setBase checks the voters, or no term runs.
		err = u.confirmElection(ctx, members)
	}
	if err == nil && seats != nil {
		err = u.confirmSettledSeats(members.directory, seats)
	}
	return seats, err
}

// prepareKeys stores the new keys and names them in the change. It returns the next registry key.
func (u *updater) prepareKeys() (ed25519.PrivateKey, error) {
	if u.RotatesPublisherKey {
		key, err := u.getPublisherKeyFile().generateSuccessor()
		if err != nil {
			return nil, err
		}
		u.Change.PublisherKey = identity.GetPublicKey(key)
	}
	if !u.RotatesRegistryKey {
		return u.key, nil
	}
	key, err := u.getRegistryKeyFile().generateSuccessor()
	if err == nil {
		u.Change.RegistryKey = identity.GetPublicKey(key)
	}
	return key, err
}
