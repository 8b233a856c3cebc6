package audit

import (
	"maps"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

// marginCache holds the last margins with their inputs. Health checks read the margins every
// few seconds, and computing them walks the whole directory on the event loop.
type marginCache struct {
	directory  *membership.Directory
	committees coverage.Committees
	excluded   map[identity.NodeID]bool
	margins    coverage.Margins
}

// GetMargins returns the Margins of GetCoverage. The caller must not change its Risks.
func (a *Auditor) GetMargins() coverage.Margins {
	cache, directory, committees := &a.marginCache, a.context.Directory, a.findCommittees()
	excluded := a.findExcludedMembers()
	if cache.directory != directory || cache.committees != committees || !maps.Equal(cache.excluded, excluded) {
		*cache = marginCache{directory, committees, excluded, coverage.AssessMargins(directory, committees, func(id identity.NodeID) coverage.Finding {
			if excluded[id] {
				return coverage.Finding{Outcome: coverage.OutcomeUnreachable}
			}
			return coverage.Finding{}
		})}
	}
	return cache.margins
}

// findExcludedMembers returns the members that do not count toward the margins.
func (a *Auditor) findExcludedMembers() map[identity.NodeID]bool {
	excluded := map[identity.NodeID]bool{}
	for id, known := range a.entries {
		if (known.isDown || known.failure.IsDataFailure()) && a.getFinding(id).IsDown() {
			excluded[id] = true
		}
	}
	for _, peer := range a.context.Peers.List() {
		if a.hasConflict(peer.ID) {
			excluded[peer.ID] = true
		}
	}
	return excluded
}
