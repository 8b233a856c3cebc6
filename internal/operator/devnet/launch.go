package devnet

import (
	"context"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/registrar"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

// waitForElection returns once the publisher is active. Once all started nodes have answered
// it, it confirms the launch that a new network or a copied directory needs.
func (s *supervisor) waitForElection(ctx context.Context) error {
	file, err := network.Load(s.manifest.NetworkFile)
	if err != nil {
		return err
	}
	registry, err := file.ReadRegistry()
	if err != nil {
		return err
	}
	isStarted := map[identity.NodeID]bool{}
	for index := range s.processes {
		status, err := s.waitForStatus(ctx, index, func(node.Status) bool { return true })
		if err != nil {
			return err
		}
		isStarted[status.NodeID] = true
	}
	signer, launchSecret := &registrar.Registrar{Network: file, Progress: s.Progress}, ""
	var launchError error // The next poll repeats a failed step.
	_, err = s.waitForStatus(ctx, 0, func(status node.Status) bool {
		if status.Publisher == nil {
			return false
		}
		pending, isActive := status.Publisher.PendingLaunch, status.Publisher.State == election.StateActive
		switch {
		case pending == nil || slices.ContainsFunc(slices.Concat(pending.SilentVoters, pending.SilentHolders), func(id identity.NodeID) bool { return isStarted[id] }):
		case isActive || launchSecret != "":
			launchError = s.manifest.Nodes[0].GetClient().ConfirmLaunch(ctx, registry.GetHead().Version, signer.Network.GetConfigurationVersion(), launchSecret)
		default:
			if launchError = signer.SignLaunchUpdate(ctx, status.ConfigurationVersion, pending.GetChange()); launchError == nil {
				launchSecret = signer.GetLaunchSecret()
			}
		}
		return isActive
	})
	if err != nil {
		return errors.Join(err, launchError)
	}
	return nil
}
