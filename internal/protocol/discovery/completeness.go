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
	for _, l := range s.exchange.orderedLinks {
		if l.isNode && s.exchange.isTrusted(l.peer) {
			counts = append(counts, l.recordCount)
		}
	}
	if len(counts) == 0 {
		return true
	}
	slices.Sort(counts)
	median := counts[len(counts)/2]
	return len(s.context.Directory.ListRecords()) < median-median/behindRatio
}
