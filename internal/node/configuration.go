package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
)

// keyPollInterval is how often a publisher with a revoked key reads its key file again.
const keyPollInterval = 250 * time.Millisecond

// GetNetwork returns the network file with the newest configuration updates.
func (n *Node) GetNetwork() *network.File { return n.currentConfig.Load().Network }

// checkPublisherKey accepts a revoked key too. The node then serves its columns
// until the key file is replaced.
func (n *Node) checkPublisherKey() error {
	isOwn := func(earlier round.Configuration) bool {
		return earlier.PublisherKey.Equal(n.config.PublisherPrivateKey.Public())
	}
	if !n.config.IsPublisher || n.config.HasPublisherKey() || slices.ContainsFunc(n.config.EarlierConfigurations, isOwn) {
		return nil
	}
	return fmt.Errorf("publisher_key_file: key file %s does not match publisher_key in the network file; if the key was rotated, copy %s beside %s",
		n.getPublisherKeyPath(), network.UpdatesFileName, n.Network.Path)
}

func (n *Node) getPublisherKeyPath() string {
	return ResolvePath(n.DataDirectory, n.Config.PublisherKeyFile)
}

// watchPublisherKey passes the key file to the machine whenever that holds the
// current publisher key and the machine does not.
func (n *Node) watchPublisherKey(ctx context.Context) {
	ticker := time.NewTicker(keyPollInterval)
	defer ticker.Stop()
	var reported *core.Config
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		config := n.currentConfig.Load()
		if config.HasPublisherKey() {
			continue
		}
		key, err := config.Network.ReadPublisherKey(n.getPublisherKeyPath())
		if err == nil {
			_ = n.Inject(ctx, discovery.PublisherKeyLoaded{Key: key}) // It fails only on a stopping node.
		} else if config != reported {
			reported = config
			n.Logger.Error("publisher key is revoked; replace the key file to publish again", "error", err)
		}
	}
}

// applyConfiguration runs on the event loop.
func (n *Node) applyConfiguration(config *core.Config) {
	n.currentConfig.Store(config)
	if n.gossip != nil {
		n.gossip.SetParameters(config.Parameters)
	}
	n.Logger.Info("configuration changed", "version", config.GetConfigurationVersion(), "max_blobs", config.MaxRows,
		"round_interval", config.Interval, "is_suspended", config.Network.IsSuspended)
}
