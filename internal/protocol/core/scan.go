package core

import (
	"math"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// scanPageRounds is the number of rounds that one job of a scan lists.
const scanPageRounds = 1024

// StoreChanged is an event that stored items of Rounds were lost, became unreadable or
// are back. The driver raises it whichever call to the store found that, so a component
// that drops a round after a failed read learns when to look at it again.
type StoreChanged struct {
	EventMarker
	Rounds store.Range
}

// ScanRounds is ScanRange for all rounds.
func (c *Context) ScanRounds(visit func(store.Round)) {
	c.ScanRange(store.Range{First: 1, Last: math.MaxUint64}, visit)
}

// ScanRange calls visit for every readable stored round in scanned, in ascending order
// and over many steps.
func (c *Context) ScanRange(scanned store.Range, visit func(store.Round)) {
	c.scanPage(scanned.First, scanned.Last, scanPageRounds, visit, func() {})
}

// ScanRangeThen is ScanRange, and calls onFinished after the last round.
func (c *Context) ScanRangeThen(scanned store.Range, visit func(store.Round), onFinished func()) {
	c.scanPage(scanned.First, scanned.Last, scanPageRounds, visit, onFinished)
}

func (c *Context) scanPage(first, limit round.Number, roundCount uint64, visit func(store.Round), onFinished func()) {
	var rounds []store.Round
	var oldest, newest, last round.Number
	c.RunFunction(QueueBackground, func(resources Resources) {
		oldest, newest = resources.Store.GetBounds()
		first = max(first, oldest)
		last = min(limit, first+min(roundCount-1, math.MaxUint64-first))
		rounds, _ = resources.Store.ListRounds(first, last) // StoreChanged follows when the others are readable.
	}, func() {
		for _, stored := range rounds {
			visit(stored)
		}
		switch {
		case last >= min(newest, limit):
			onFinished()
		case len(rounds) > 0:
			c.scanPage(last+1, limit, scanPageRounds, visit, onFinished)
		default:
			// A publisher can sign any number, so gaps are crossed in growing pages.
			c.scanPage(last+1, limit, 2*min(roundCount, math.MaxInt64), visit, onFinished)
		}
	})
}
