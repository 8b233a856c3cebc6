package registrar

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/network"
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

// GetLaunchSecret returns the secret of the last SignLaunchUpdate, with which a publisher takes the confirmation.
func (r *Registrar) GetLaunchSecret() string { return r.launchSecret }

// runLaunchStep runs a step that needs no voters. They cannot rule out later changes, or no launch would be due.
func (r *Registrar) runLaunchStep(ctx context.Context, runStep func(*updater) error) error {
	lock, err := r.lockRegistry()
	if err != nil {
		return err
	}
	defer lock.Close()
	u := &updater{Registrar: r, isLaunching: true}
	if err := u.loadState(ctx); err != nil {
		return err
	}
	return runStep(u)
}

// SendLaunchRegistry is SendRegistry for a network whose launch is pending.
func (r *Registrar) SendLaunchRegistry(ctx context.Context) error {
	return r.runLaunchStep(ctx, func(u *updater) error { return u.sendStoredUpdates(ctx) })
}

// SignLaunchUpdate signs and sends an update without a change, for a publisher at publisherVersion. Its version exceeds
// those that a restore has lost, so neither their updates nor their terms can supersede the rounds after change.NewestRound.
// The registry is signed again for the same reason. change comes from election.PendingLaunch.
func (r *Registrar) SignLaunchUpdate(ctx context.Context, publisherVersion uint64, change network.Change) error {
	return r.runLaunchStep(ctx, func(u *updater) (err error) {
		version := r.Network.GetConfigurationVersion()
		if publisherVersion < r.GetMinLaunchVersion() || publisherVersion > version {
			return fmt.Errorf("the publisher has configuration %d, but the bootstrap nodes and %s end at %d; repeat the command once they agree",
				publisherVersion, network.UpdatesFileName, version)
		}
		// An earlier launch's update is not reused, because a backup may end with it, and a lost update follow it.
		if version, err = r.chooseVersion(ctx, version, launchVersion); err != nil {
			return err
		}
		r.launchSecret = rand.Text()
		change.LaunchNonce = network.HashLaunchSecret(r.launchSecret)
		signed, err := signTaggedUpdate(r.Network, u.key, version, change)
		if err != nil {
			return err
		}
		followsRestore := r.isLaunched()
		if r.Network = signed; followsRestore {
			if err := u.renewRegistry(); err != nil {
				return err
			}
		}
		return u.sendStoredUpdates(ctx)
	})
}
