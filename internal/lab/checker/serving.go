package checker

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/round"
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
	released := c.rounds[read.Round]
	if released == nil {
		c.addViolation(promiseServing, node, read.Round, read.At, "served column %d of a round that was never released", read.Column)
		return
	}
	index := slices.IndexFunc(released.variants, func(variant *variantModel) bool { return variant.columnDigests[read.Column] == read.SHA256 })
	if index < 0 || int64(read.ByteCount) != c.getColumnBytes() {
		c.addViolation(promiseServing, node, read.Round, read.At, "served column %d over %s as %d bytes with SHA-256 %v, expected %d bytes with %v",
			read.Column, read.Protocol, read.ByteCount, read.SHA256, c.getColumnBytes(), released.variants[0].columnDigests[read.Column])
		return
	}
	expected := read.HeaderHash
	if expected == (round.Hash{}) && node.findLastDamage(read.End) < released.At {
		// The default variant is the accepted one.
		for _, held := range node.holdings[read.Round] {
			if held.isDurable && held.at < read.At && held.headerHash != (round.Hash{}) {
				expected = held.headerHash
			}
		}
	}
	if served := released.variants[index].HeaderHash; expected != (round.Hash{}) && served != expected {
		c.addViolation(promiseServing, node, read.Round, read.At, "served column %d of header %v, expected header %v", read.Column, served, expected)
	}
}
