package registrar

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// SignLaunchUpdate signs and sends an update without a change, which follows publisherVersion. A key rotation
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
	if version := r.Network.GetConfigurationVersion(); version != publisherVersion {
		return fmt.Errorf("the publisher has configuration %d, but the bootstrap nodes and %s end at %d; repeat the command once they agree",
			publisherVersion, network.UpdatesFileName, version)
	}
	return u.signUpdate(ctx, u.key, network.Change{NewestRound: newestRound, LaunchNonce: rand.Text()})
}
