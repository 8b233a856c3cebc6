package scenario

// LocateNode returns a node's host among hostCount, and its position among that
// host's nodes. Each of the first dedicatedCount nodes has the host with its index
// to itself, and the other nodes are assigned to the other hosts round-robin.
func LocateNode(node, hostCount, dedicatedCount int) (hostIndex, slot int) {
	if node < dedicatedCount {
		return node, 0
	}
	position, sharedCount := node-dedicatedCount, hostCount-dedicatedCount
	return dedicatedCount + position%sharedCount, position / sharedCount
}
