package discovery

import (
	"bytes"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// minConflictCount members must claim another update before the node reports a conflict.
const minConflictCount = 2

// conflictsWith reports whether the peer claims another update for a version that file has.
func (p *peerState) conflictsWith(file *network.File) bool {
	return p != nil && file.HasOtherHash(p.configurationVersion, p.configurationHash)
}

// crossesConflict reports whether event could pass rounds between nodes with conflicting updates. A term names only the
// version of its configuration, so the rounds of one side are valid on the other, and could supersede committed ones.
func (e *exchange) crossesConflict(event core.MessageReceived) bool {
	if e.peerStates[event.Peer].conflictsWith(e.context.Config.Network) {
		return true
	}
	switch event.Message.(type) {
	case *wire.HeadersRequest, *wire.CheckpointRequest:
		// Clients and nodes of 81e0f60 send no hash, and probably have the updates of the majority.
		remote := e.peerStates[event.Peer]
		return (remote == nil || remote.configurationHash == 0) && e.conflictsWithMostNeighbors()
	default:
		return false
	}
}

// conflictsWithMostNeighbors counts only the members that this node has drawn, because the claims are unproven.
func (e *exchange) conflictsWithMostNeighbors() bool {
	conflictCount := 0
	for _, drawn := range e.dialer.neighbors {
		if e.peerStates[drawn.peer].conflictsWith(e.context.Config.Network) {
			conflictCount++
		}
	}
	return conflictCount >= minConflictCount && 2*conflictCount > len(e.dialer.neighbors)
}

// IsSeparated reports whether most of this node's neighbors claim conflicting updates, and so answer none of its reads.
func (s *Service) IsSeparated() bool {
	return s.exchange != nil && s.exchange.conflictsWithMostNeighbors()
}

func (s *Service) listConflicts() []health.Problem {
	file, conflictCount := s.context.Config.Network, 0
	for _, remote := range s.exchange.orderedPeers {
		if remote.conflictsWith(file) && s.exchange.isTrusted(remote.peer) {
			conflictCount++
		}
	}
	if conflictCount < minConflictCount {
		return nil
	}
	return []health.Problem{health.ConfigurationConflict.NewProblem(
		"%d members have another update than this node for configuration %d or an earlier one.", conflictCount, file.GetConfigurationVersion())}
}

// checkDiscardedUpdates fails if newest, the store's newest header, is of a version in which storedUpdates and file differ.
// Only the operator knows whether a restore has given up that round, so that it could supersede acknowledged ones.
func checkDiscardedUpdates(file *network.File, storedUpdates []byte, newest *round.Header) error {
	var commonVersion uint64
	for _, update := range file.ListUpdatesAfter(0) {
		if !bytes.HasPrefix(storedUpdates, update) {
			break
		}
		storedUpdates, commonVersion = storedUpdates[len(update):], commonVersion+1
	}
	if newest == nil || newest.Term.Configuration <= commonVersion {
		return nil
	}
	return fmt.Errorf("update %d in %s conflicts with the one under which this node stored round %d; "+
		"check that the file is the cooperative's newest, and ask whether the network was restored or wiped: "+
		"if so, delete the directory 'store' in the data directory, because its rounds could replace acknowledged ones; "+
		"otherwise delete only 'store/state/%s', which keeps the rounds",
		commonVersion+1, network.UpdatesFileName, newest.Number, updatesKey)
}
