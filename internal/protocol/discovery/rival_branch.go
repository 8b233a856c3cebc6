package discovery

// Only clocks order two recoveries from one backup, and all of them may have been wrong. So a node that has rounds of
// a recovery leaves it only after more than half of its voters have, when it can commit nothing more. The nodes
// that a launch has given up are fewer, so they cannot take the network back to their branch.

// hasRoundSince reports whether this node may store a round of the configuration with version, or of a later one.
func (u *updater) hasRoundSince(version uint64) bool {
	newest := u.context.NewestHeader // It is nil until it has been read from the store.
	return u.context.NewestRound > 0 && (newest == nil || newest.Term.Configuration >= version)
}

// checkRivalBranch switches to the downloader's rival once most voters have it, and dials them while that is undecided.
func (u *updater) checkRivalBranch() {
	rival, own := u.downloader.GetRival(), u.downloader.GetNewest()
	if rival == nil {
		return
	}
	voters := u.replica.registry.GetCommittee().ListVoters(u.context.Directory)
	rivalCount, ownCount := 0, 0
	for _, id := range voters {
		switch remote := u.peerStates[id]; {
		case remote == nil:
		case remote.configurationVersion >= rival.FindDiscardedRecovery(own) && rival.HasUpdate(remote.configurationVersion, remote.configurationHash):
			rivalCount++
		case remote.configurationVersion >= own.FindDiscardedRecovery(rival):
			ownCount++
		}
	}
	if 2*rivalCount > len(voters) {
		u.downloader.AdoptRival()
	} else if 2*ownCount < len(voters) {
		for _, id := range u.rotateVoters(voters) {
			if u.peerStates[id] == nil && id != u.context.Config.NodeID {
				u.dialer.dialSampleMember(id, true)
			}
		}
	}
}
