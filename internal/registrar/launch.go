package registrar

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// GetMinLaunchVersion returns the configuration version that a publisher needs before a launch. It may lack
// the update of an interrupted launch, which changes nothing, and which SignLaunchUpdate sends.
func (r *Registrar) GetMinLaunchVersion() uint64 {
	version := r.Network.GetConfigurationVersion()
	if version > 0 && version == r.Network.LaunchVersion {
		return r.Network.GetVersionBefore(version)
	}
	return version
}

// SignLaunchUpdate signs and sends an update without a change, for a publisher at publisherVersion. A key rotation
// that a restore has lost then conflicts with it, and so cannot spread and revoke the rounds after newestRound.
func (r *Registrar) SignLaunchUpdate(ctx context.Context, publisherVersion uint64, newestRound round.Number) error {
	lock, err := r.lockRegistry()
	if err != nil {
		return err
	}
	defer lock.Close()
	u := &updater{Registrar: r}
	if err := u.loadState(ctx); err != nil {
		return err
	}
	if version := r.Network.GetConfigurationVersion(); publisherVersion < r.GetMinLaunchVersion() || publisherVersion > version {
		return fmt.Errorf("the publisher has configuration %d, but the bootstrap nodes and %s end at %d; repeat the command once they agree",
			publisherVersion, network.UpdatesFileName, version)
	}
	source, err := openReader(ctx, u.getContacts(), pollTimeout)
	if err != nil {
		return err
	}
	defer source.Close()
	// No confirmation overrides this check, because every launch without a terminal has --yes.
	if warning, err := u.describeLostUpdates(ctx, source); err != nil || warning != "" {
		return cmp.Or(err, fmt.Errorf("the launch's update was not signed. %s", warning))
	}
	// The earlier update is not reused, because a backup may end with it, and a lost rotation follow it.
	if publisherVersion < r.Network.GetConfigurationVersion() {
		if err := u.sendUpdate(ctx); err != nil {
			return err
		}
	}
	return u.signUpdate(ctx, u.key, network.Change{NewestRound: newestRound, LaunchNonce: rand.Text()})
}

// describeLostUpdates returns a warning if members have conflicting updates, as after a restore has lost those. Their
// headers become valid when the network reaches their configuration version, and can then supersede its rounds.
func (u *updater) describeLostUpdates(ctx context.Context, source *reader.Reader) (warning string, _ error) {
	if u.Network.GetConfigurationVersion() == 0 {
		return "", nil
	}
	directory, err := source.GetDirectory(ctx)
	if err != nil {
		return "", err
	}
	// Thousands of members that are down must not delay a key rotation by minutes.
	checkContext, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	conflicting, _ := source.ListConflictingMembers(checkContext, directory.ListRecords()) // The only error is the end of checkContext.
	if ctx.Err() != nil || len(conflicting) == 0 {
		return "", ctx.Err()
	}
	return fmt.Sprintf("The members %s have updates that conflict with yours. After this update, their rounds can supersede "+
		"acknowledged ones. First stop or repair them; see \"Confirming a launch\" in docs/procedures.md.", formatNodeIDs(conflicting)), nil
}

// confirmLostUpdates lets the operator override describeLostUpdates, so that a thief of the registry key cannot prevent a rotation.
func (u *updater) confirmLostUpdates(ctx context.Context, source *reader.Reader) error {
	warning, err := u.describeLostUpdates(ctx, source)
	if warning == "" {
		return err
	}
	return u.confirmHazard("%s", warning)
}
