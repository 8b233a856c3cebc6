package assignment

import (
	"encoding/binary"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// LaneCount is the number of trees per column.
	LaneCount = 6
	// TreeCount is the number of trees.
	TreeCount = round.ColumnCount * LaneCount
)

// Each use of HashNode has its own range of salts.
const (
	temporarySalt = (iota + 1) << 32
	hubSalt
	rankSalt
)

// Tree names the stripes of one column that share a parent: column * LaneCount + lane.
type Tree uint32

// GetTree returns the tree that carries a chunk.
func GetTree(column, stripe int) Tree { return Tree(column*LaneCount + stripe%LaneCount) }

// GetColumn returns the tree's column.
func (t Tree) GetColumn() int { return int(t) / LaneCount }

// HashNode mixes a node ID, itself a hash, with salt (the SplitMix64 finalizer).
func HashNode(id identity.NodeID, salt uint64) uint64 { return hashKey(getNodeKey(id), salt) }

func getNodeKey(id identity.NodeID) uint64 { return binary.LittleEndian.Uint64(id[:]) }

func hashKey(key, salt uint64) uint64 {
	value := key + (salt+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
