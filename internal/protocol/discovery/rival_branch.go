package discovery

import (
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
)

// Only clocks order two recoveries from one backup, and all of them may have been wrong. So a node that has rounds of
// a recovery leaves it only after more than half of its voters have, when it can commit nothing more. The nodes
// that a launch has given up are fewer, so they cannot take the network back to their branch.
//
// A node with an empty disk adopts the highest branch that it is given, and never a lower one. So a voter counts only while its
// vote is intact, which after a disk loss takes a publisher of that branch. And the minority gives its branch to no such node.

// hasRoundSince reports whether this node may store a round of the configuration with version, or of a later one.
func (u *updater) hasRoundSince(version uint64) bool {
	newest := u.context.NewestHeader // It is nil until it has been read from the store.
	return u.context.NewestRound > 0 && (newest == nil || newest.Term.Configuration >= version)
}

func (u *updater) listVoters() []identity.NodeID {
	return u.replica.registry.GetCommittee().ListVoters(u.context.Directory)
}

// isOnBranch reports whether remote, which may be nil, follows branch, and has its first recovery that other lacks.
func isOnBranch(remote *peerState, branch, other *network.File) bool {
	if remote == nil || remote.configurationVersion < branch.FindDiscardedRecovery(other) {
		return false
	}
	return branch.HasUpdate(remote.configurationVersion, remote.configurationHash)
}

// countIntactVoters returns how many of the connected voters and this node have an intact vote on the own branch, and how many on rival.
func (u *updater) countIntactVoters(rival *network.File) (ownCount, rivalCount int) {
	own := u.downloader.GetNewest()
	for _, id := range u.listVoters() {
		switch remote := u.peerStates[id]; {
		case id == u.context.Config.NodeID && u.context.IsVoteIntact:
			ownCount++
		case remote == nil || !remote.isVoteIntact:
		case isOnBranch(remote, own, rival):
			ownCount++
		case isOnBranch(remote, rival, own):
			rivalCount++
		}
	}
	return ownCount, rivalCount
}

// withholdsBranchFrom reports whether more voters follow a rival than this node's branch, which peer is a node that might adopt.
func (u *updater) withholdsBranchFrom(peer identity.NodeID) bool {
	remote, own, rival := u.peerStates[peer], u.downloader.GetNewest(), u.downloader.GetRival()
	isNode := u.isTrusted(peer) || remote != nil && remote.isNode // A wiped member may ask before its first summary.
	if rival == nil || !isNode || isOnBranch(remote, rival, own) && remote.isVoteIntact {
		return false
	}
	ownCount, rivalCount := u.countIntactVoters(rival)
	return rivalCount > ownCount && u.hasRoundSince(own.FindDiscardedRecovery(rival))
}

// checkRivalBranch switches to a higher rival once most voters have it. While no branch has half of them, it asks those that do not count.
func (u *updater) checkRivalBranch() {
	rival := u.downloader.GetRival()
	if rival == nil {
		return
	}
	voters := u.listVoters()
	switch ownCount, rivalCount := u.countIntactVoters(rival); {
	case 2*rivalCount > len(voters):
		u.downloader.AdoptRival()
	case 2*ownCount < len(voters):
		for _, id := range u.rotateVoters(voters) {
			if remote := u.peerStates[id]; id != u.context.Config.NodeID && (remote == nil || !remote.isVoteIntact) {
				u.requestSummary(id)
			}
		}
	}
}
