package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

// checkServing verifies promise 2.
func (c *checker) checkServing() {
	if c.isSimulated() {
		return
	}
	for _, node := range c.nodes {
		for _, read := range node.reads {
			if node.isHonest() && read.Outcome == history.OutcomeOK {
				c.checkServedColumn(node, read)
			}
		}
	}
}

func (c *checker) checkServedColumn(node *nodeModel, read history.Read) {
	hasDigest := func(variant *variantModel) bool { return variant.columnDigests[read.Column] == read.SHA256 }
	released, isUnique := c.findRound(read.Round, read.HeaderHash, read.End)
	for _, other := range c.rounds[read.Round] {
		if !isUnique && slices.ContainsFunc(other.variants, hasDigest) {
			released = other
		}
	}
	if released == nil {
		c.addViolation(promiseServing, node, read.Round, read.At, "served column %d of a round that was never released", read.Column)
		return
	}
	index := slices.IndexFunc(released.variants, hasDigest)
	if index < 0 || int64(read.ByteCount) != c.getColumnBytes(released.RowCount) {
		c.addViolation(promiseServing, node, read.Round, read.At, "served column %d over %s as %d bytes with SHA-256 %v, expected %d bytes with %v",
			read.Column, read.Protocol, read.ByteCount, read.SHA256, c.getColumnBytes(released.RowCount), released.variants[0].columnDigests[read.Column])
		return
	}
	expected := read.HeaderHash
	if expected == (round.Hash{}) && node.findLastDamage(read.End) < released.At {
		// The default variant is the accepted one.
		for _, held := range node.holdings[released] {
			if held.stage == stageAccepted && held.end < read.At && held.headerHash != (round.Hash{}) {
				expected = held.headerHash
			}
		}
	}
	if served := released.variants[index].HeaderHash; expected != (round.Hash{}) && served != expected && released.RowCount > 0 {
		c.addViolation(promiseServing, node, read.Round, read.At, "served column %d of header %v, expected header %v", read.Column, served, expected)
	}
}
