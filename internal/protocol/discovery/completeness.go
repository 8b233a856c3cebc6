package discovery

import "slices"

// IsDirectoryBehind reports whether Context.Directory lacks more than one in
// behindRatio of the records that the connected members have, as after a start
// with an empty or old disk. It takes their median, so a few cannot make it true.
func (s *Service) IsDirectoryBehind() bool {
	if s.exchange == nil {
		return false
	}
	var counts []int
	for _, remote := range s.exchange.orderedPeers {
		if remote.isNode && s.exchange.isTrusted(remote.peer) {
			counts = append(counts, remote.recordCount)
		}
	}
	if len(counts) == 0 {
		return true
	}
	slices.Sort(counts)
	median := counts[len(counts)/2]
	return len(s.context.Directory.ListRecords()) < median-median/behindRatio
}
