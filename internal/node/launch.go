package node

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

// ConfirmLaunch passes election.LaunchConfirmed to this node's publisher.
func (n *Node) ConfirmLaunch(ctx context.Context, registryVersion, configurationVersion uint64) error {
	if n.publisher == nil {
		return ErrNotPublisher
	}
	return n.injectAndWait(ctx, func(onFinished func(error)) core.Event {
		return election.LaunchConfirmed{RegistryVersion: registryVersion, ConfigurationVersion: configurationVersion, OnFinished: onFinished}
	})
}
