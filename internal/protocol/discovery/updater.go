package discovery

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/configuration"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// minConflictCount members must prove a conflict before the node reports it, because a replaced key can sign the proof.
const minConflictCount = 2

// updater makes verified configuration updates durable, adopts them and serves them.
//
// An update that replaces the registry key is adopted only together with a
// registry of the new key, whatever its version. Whoever stole the old key thus
// cannot keep a registry in force by giving it a high version.
//
// An update whose write fails is adopted too, because a node frees space only as it
// learns newer rounds. The write is repeated until it succeeds.
type updater struct {
	*exchange
	downloader *configuration.Downloader
	// durable is the configuration that a restart would keep.
	durable    *network.File
	isWriting  bool
	writeError error
	// isServing holds the peers whose UpdatesReply has not been sent.
	isServing map[identity.NodeID]bool
}

func newUpdater(e *exchange) *updater {
	u := &updater{exchange: e, durable: e.context.Config.Network, isServing: map[identity.NodeID]bool{}}
	u.downloader = configuration.NewDownloader(e.context, network.AllVersions, u.hasRoundSince, u.handleVerifiedUpdate)
	return u
}

// isAwaitingRegistry reports whether the newest configuration has another
// registry key than the adopted one.
func (u *updater) isAwaitingRegistry() bool {
	return !u.downloader.GetNewest().RegistryKey.Equal(u.context.Config.Network.RegistryKey)
}

func (u *updater) handleVerifiedUpdate() {
	for _, remote := range u.orderedPeers {
		if err := u.checkHead(remote); err != nil {
			u.context.RejectInput(remote.peer, err)
		}
	}
	u.puller.start.requestRun() // A command sends no second summary for the registry that follows its updates.
	u.adoptNewest()
}

func (u *updater) adoptNewest() {
	newest := u.downloader.GetNewest()
	switch {
	case u.isAwaitingRegistry():
		u.puller.startPull()
	case !u.isWriting && newest.GetConfigurationVersion() > u.durable.GetConfigurationVersion():
		u.isWriting = true
		u.context.StartTask(core.QueueBackground, func(resources core.Resources) error {
			return resources.Store.WriteReservedState(updatesKey, newest.EncodeUpdates())
		}, func(err error) {
			u.isWriting, u.writeError = false, err
			if err == nil {
				u.durable = newest
			}
			if u.setNetwork(newest) {
				u.sendSummaryToAll()
			} else if err == nil {
				u.adoptNewest()
			}
		})
	}
}

// setNetwork adopts file if it is newer, and reports whether it was.
func (u *updater) setNetwork(file *network.File) bool {
	if file.GetConfigurationVersion() <= u.context.Config.GetConfigurationVersion() {
		return false
	}
	u.context.SetNetwork(file)
	u.dialer.loadBootstrapNodes()
	u.puller.forgetPulls()
	u.replica.applyRevocations()
	u.adoptNewest()
	return true
}

func (u *updater) answerRequest(peer identity.NodeID, request *wire.UpdatesRequest) {
	if u.isServing[peer] || u.withholdsBranchFrom(peer) {
		return
	}
	u.isServing[peer] = true
	reply := configuration.NewReply(u.context.Config.Network, request)
	// A key rotation takes this version as proof that the node signs no receipt of an earlier one.
	if u.durable.GetConfigurationVersion() < reply.NewestVersion {
		reply.NewestVersion, reply.NewestHash = u.durable.GetConfigurationVersion(), u.durable.GetShortConfigurationHash()
	}
	if request.KnownVersion == math.MaxUint64 {
		reply.UnixMicroseconds = u.context.Wall.UnixMicro()
	}
	u.responder.scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassBulk, Message: reply, OnSent: func() { delete(u.isServing, peer) }})
}

// hasConflict reports whether remote, which may be nil, has proven a branch that conflicts with the own one.
func (u *updater) hasConflict(remote *peerState) bool {
	return remote != nil && u.downloader.HasConflict(remote.peer, remote.configurationVersion, remote.configurationHash)
}

func (u *updater) listConflicts() []health.Problem {
	conflictCount := 0
	for _, remote := range u.orderedPeers {
		if u.hasConflict(remote) && u.isTrusted(remote.peer) {
			conflictCount++
		}
	}
	if conflictCount < minConflictCount {
		return nil
	}
	return []health.Problem{health.ConfigurationConflict.NewProblem(
		"%d members have updates that conflict with this node's configuration %d.", conflictCount, u.context.Config.GetConfigurationVersion())}
}

// loadConfiguration checks the network file against the one that s is bound to, applies the stored
// updates to config, and returns the registry.
func loadConfiguration(config *core.Config, s store.Store) (*membership.Registry, error) {
	bound, bindingError := readState(s, parametersKey)
	stored, updatesError := readState(s, updatesKey)
	if err := errors.Join(bindingError, updatesError); err != nil {
		return nil, err
	}
	if bound != nil {
		if err := config.Network.CheckBinding(bound); err != nil {
			return nil, err
		}
	}
	file, err := config.Network.WithoutUpdates().ApplyUpdates(stored)
	if err == nil {
		file, err = config.Network.SelectBranch(file)
	}
	// The updates beside the network file are the operator's way to end a conflict.
	isRepair := errors.Is(err, network.ErrConflictingUpdate)
	if isRepair {
		file, err = config.Network, nil
	}
	if err != nil {
		return nil, err
	}
	config.Network, config.Parameters = file, file.Parameters
	registry, err := loadRegistry(config, s, isRepair)
	if err != nil {
		return nil, fmt.Errorf("load registry: %w", err)
	}
	// This also reserves the space for a suspension. While the file exists it stands
	// in for a failed write, so a full disk need not stop the node.
	_ = s.WriteReservedState(updatesKey, file.EncodeUpdates())
	return registry, nil
}

// findNewestValidRound returns the highest stored round, or the height of the chain
// if that round has only revoked headers.
func findNewestValidRound(file *network.File, s store.Store) round.Number {
	_, highest := s.GetBounds()
	if !file.IsKeyRevoked(0) {
		return highest
	}
	rounds, err := s.ListRounds(highest, highest)
	if err != nil || len(rounds) == 0 || slices.ContainsFunc(rounds[0].Variants, func(variant store.Variant) bool {
		header, err := s.ReadHeader(round.ID{Number: highest, Hash: variant.Hash})
		return err != nil || !file.IsHeaderRevoked(header)
	}) {
		return highest
	}
	if newest := file.Base.SelectParent(s.GetNewestHeader()); newest != nil {
		return newest.Number
	}
	return 0
}

// bindStore binds the store to the parameters, unless it is bound. It runs once a
// peer has accepted them in a handshake, so a file that was wrong at the first
// start can still be corrected. A failed write is repeated at the next start.
func (u *updater) bindStore() {
	file := u.context.Config.Network
	u.context.RunFunction(core.QueueBackground, func(r core.Resources) {
		if bound, err := readState(r.Store, parametersKey); bound == nil && err == nil {
			_ = r.Store.WriteState(parametersKey, file.EncodeBinding())
		}
	}, func() {})
}
