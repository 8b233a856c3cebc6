package dissemination

import (
	"encoding/binary"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// Tree names the stripes of one column that share a parent: column *
// wire.MaxLaneCount + lane.
type Tree uint32

func (t Tree) getColumn() int { return int(t) / wire.MaxLaneCount }
func (t Tree) getLane() int   { return int(t) % wire.MaxLaneCount }

func (o *Overlay) getTree(column, stripe int) Tree {
	return Tree(column*wire.MaxLaneCount + stripe%o.laneCount)
}

// isRelay reports whether a member forwards tree. Each member forwards one tree
// of each of its columns and is a leaf of the others.
func (o *Overlay) isRelay(id identity.NodeID, tree Tree) bool {
	return int(hashNode(id, uint64(tree.getColumn()))%uint64(o.laneCount)) == tree.getLane()
}

// getRank orders a tree's members, relays first. A member's parent always has a
// lower rank, and a rank does not depend on the directory, so there are no cycles.
func (o *Overlay) getRank(id identity.NodeID, tree Tree) uint64 {
	rank := hashNode(id, uint64(tree.getColumn())) >> 1
	if !o.isRelay(id, tree) {
		rank |= 1 << 63
	}
	return rank
}

// hashNode mixes a node ID, itself a hash, with salt (the SplitMix64 finalizer).
func hashNode(id identity.NodeID, salt uint64) uint64 {
	value := binary.LittleEndian.Uint64(id[:]) + (salt+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
