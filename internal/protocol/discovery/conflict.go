package discovery

import (
	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/network"
)

// minConflictCount members must claim another update before the node reports a conflict.
const minConflictCount = 2

// conflictsWith reports whether the peer claims another update for a version that file has.
func (p *peerState) conflictsWith(file *network.File) bool {
	return file.HasOtherHash(p.configurationVersion, p.configurationHash)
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
