package discovery

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func (p *puller) markCovered(digest uint64) {
	if !slices.Contains(p.coveredDigests, digest) {
		p.coveredDigests = core.AppendBounded(p.coveredDigests, coveredDigestCount, digest)
	}
}

// forgetPulls makes every peer a source again, because records that the old
// registry or configuration excluded may be admissible now.
func (p *puller) forgetPulls() {
	p.coveredDigests = nil
	for _, remote := range p.orderedPeers {
		remote.sync = syncUnknown
	}
}

// isNewerHead reports whether head would replace the own one if the newest registry key signed it.
func (p *puller) isNewerHead(head membership.RegistryHead) bool {
	return head.Supersedes(p.replica.registry.GetHead()) || head.Version > 0 && p.updater.isAwaitingRegistry()
}

func (p *puller) hasNewerRegistry(remote *peerState) bool {
	return remote.headKey != nil && remote.headKey.Equal(p.updater.downloader.GetNewest().RegistryKey) &&
		p.isNewerHead(remote.head)
}

func (p *puller) isCovered(digest uint64) bool {
	return digest == p.replica.getDigest() || slices.Contains(p.coveredDigests, digest)
}

// handleChanges notes the changes that a summary lists, and starts a pull if there is a difference.
func (p *puller) handleChanges(remote *peerState, summary *wire.DirectorySummary) {
	switch {
	case p.isCovered(summary.Digest):
		remote.sync, remote.missing, remote.listedByPeer = syncComplete, nil, nil
	case !summary.HasAllChanges || !p.isTrusted(remote.peer) || len(remote.missing) > wire.MaxListedChanges:
		remote.sync, remote.missing = syncUnknown, nil
	default:
		for index, fingerprint := range summary.ChangedFingerprints {
			if listed := (change{summary.ChangedBuckets[index], fingerprint}); !p.replica.hasChange(listed) {
				remote.addMissing(listed)
			}
		}
	}
	if p.hasNewerRegistry(remote) || len(remote.missing) > 0 || p.needsComparison(remote) {
		p.start.requestRun()
	}
}

// needsComparison reports whether a peer may have records that it has not listed.
// While records keep changing, every digest differs, so a peer that is not a
// neighbor must also have more records.
func (p *puller) needsComparison(remote *peerState) bool {
	return remote.sync != syncComplete && remote.digest != 0 &&
		(remote.recordCount > p.replica.recordCount || p.isExchanging(remote)) &&
		!p.isCovered(remote.digest) && p.isTrusted(remote.peer) && !p.isBehind(remote)
}

// isBehind reports whether a peer has too few records to be worth a pull. The
// more records a growing directory lacks, the likelier that peer has some of them.
func (p *puller) isBehind(remote *peerState) bool {
	ownCount := p.replica.recordCount
	tolerance := ownCount/behindRatio + seedRecordCount
	if p.isGrowing() {
		tolerance += min(max(0, p.context.MemberCount-ownCount), ownCount/2)
	}
	return remote.recordCount < ownCount-tolerance
}

// hasManyUnlisted reports whether a peer has far more records than this node and its listed changes.
// A steady flow of listed changes would otherwise keep a joiner from fetching the older records.
func (p *puller) hasManyUnlisted(remote *peerState) bool {
	return remote.sync != syncComplete &&
		remote.recordCount-len(remote.missing) > p.replica.recordCount*9/8+seedRecordCount
}

// needsSeed reports whether a node with recordCount records asks a source for only a few of its records.
func needsSeed(recordCount, sourceRecordCount int) bool {
	return recordCount < seedRecordCount && sourceRecordCount > 4*seedRecordCount
}

func (p *puller) isSilent(remote *peerState) bool {
	return p.context.Now-p.context.Peers.Get(remote.peer).HeardAt >= stallTimeout
}

func (p *puller) isLiveSource(remote *peerState) bool {
	return p.isTrusted(remote.peer) && !p.isSilent(remote) && p.getRank(remote) > 0
}

func (p *puller) hasLiveSource() bool { return slices.ContainsFunc(p.orderedPeers, p.isLiveSource) }

// hasAllCustody is isIdle without the sources whose records state the same custody as this node's. Changes of link
// rates reach the disk late, so after a restart of all nodes every directory differs from every other in those.
func (p *puller) hasAllCustody() bool {
	mayDiffer := func(remote *peerState) bool {
		return remote.custodyDigest != p.replica.getCustodyDigest() || remote.custodyDigest == 0 || p.hasNewerRegistry(remote)
	}
	return (p.active == nil || !mayDiffer(p.active.source)) &&
		!slices.ContainsFunc(p.orderedPeers, func(remote *peerState) bool { return mayDiffer(remote) && p.isLiveSource(remote) })
}

func (p *puller) isIdle() bool { return p.active == nil && !p.hasLiveSource() }

// getRank returns how urgent a pull from remote is, or 0 if none is due.
func (p *puller) getRank(remote *peerState) int {
	switch {
	case remote.skippedUntil > p.context.Now:
	case p.hasNewerRegistry(remote) && p.isTrusted(remote.peer):
		return 6
	case p.hasNewerRegistry(remote):
		return 5
	case p.replica.registry == nil:
	case len(remote.missing) == 0 && !p.needsComparison(remote):
	case p.context.Peers.Get(remote.peer).BusyUntil > p.context.Now && !p.dialer.isBootstrapNode():
		if p.replica.recordCount < seedRecordCount || !p.isGrowing() {
			return 1
		}
	case p.dialer.isConstrained(remote.peer):
		return 1
	case p.demotedUntil[remote.peer] > p.context.Now:
		return 2
	case p.hasManyUnlisted(remote) && p.needsComparison(remote):
		return 4
	case len(remote.missing) > 0:
		return 3
	default:
		return 2
	}
	return 0
}

// selectSource returns a random peer among those with the most urgent difference. Suspect peers are last.
func (p *puller) selectSource() *peerState {
	var selected *peerState
	bestRank, tieCount := 1, 0
	for _, remote := range p.orderedPeers {
		remote.missing = slices.DeleteFunc(remote.missing, p.replica.hasChange)
		rank := p.getRank(remote)
		if rank > 1 && !p.context.Peers.IsReachable(remote.peer) {
			rank = 1
		}
		if rank > bestRank {
			bestRank, tieCount = rank, 0
		}
		if rank == bestRank {
			tieCount++
			if p.context.Random.IntN(tieCount) == 0 {
				selected = remote
			}
		}
	}
	return selected
}
