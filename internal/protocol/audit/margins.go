package audit

import (
	"maps"

	"github.com/cobalt-relay/colonnade/internal/coverage"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/wire"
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
	excluded := a.findExcludedMembers(committees)
	if cache.directory != directory || cache.committees != committees || !maps.Equal(cache.excluded, excluded) {
		*cache = marginCache{directory, committees, excluded, coverage.AssessMargins(directory, committees, a.getFinding)}
	}
	return cache.margins
}

// findExcludedMembers returns the members that do not count toward the margins. Each has an entry or is a peer.
func (a *Auditor) findExcludedMembers(committees coverage.Committees) map[identity.NodeID]bool {
	excluded := map[identity.NodeID]bool{}
	checkMember := func(id identity.NodeID) {
		if !committees.CountsAsLive(a.getFinding(id)) {
			excluded[id] = true
		}
	}
	for id, known := range a.entries {
		if known.isDown || known.failure.IsDataFailure() {
			checkMember(id)
		}
	}
	for _, peer := range a.context.Peers.List() {
		if !peer.Capabilities.Has(wire.CapabilitySeals) {
			checkMember(peer.ID)
		}
	}
	return excluded
}
