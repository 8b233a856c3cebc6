package discovery

import "slices"

// IsDirectoryBehind reports whether Context.Directory lacks more than one in
// behindRatio of the records that the connected members have, as after a start
// with an empty or old disk.
func (s *Service) IsDirectoryBehind() bool {
	missingCount, isKnown := s.CountMissingRecords()
	return !isKnown || missingCount > (len(s.context.Directory.ListRecords())+missingCount)/behindRatio
}

// CountMissingRecords returns how many more records the connected members have than
// Context.Directory. It takes their median, so a few cannot raise it.
func (s *Service) CountMissingRecords() (missingCount int, isKnown bool) {
	if s.exchange == nil {
		return 0, true
	}
	var counts []int
	for _, remote := range s.exchange.orderedPeers {
		// A removed bootstrap node stays trusted. If it is dead, its last count includes the other removed members.
		registry := s.exchange.replica.registry
		isRemoved := !registry.HasMember(remote.peer) && registry.GetHead().Supersedes(remote.head)
		if remote.isNode && s.exchange.isTrusted(remote.peer) && !isRemoved {
			counts = append(counts, remote.recordCount)
		}
	}
	if len(counts) == 0 {
		return 0, false
	}
	slices.Sort(counts)
	return max(0, counts[len(counts)/2]-len(s.context.Directory.ListRecords())), true
}
