package backfill

import (
	"iter"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// IterateUnobtainableRounds yields, newest first, the rounds whose missing columns no
// connected member has, and those without a header while requests for headers fail.
func (b *Backfiller) IterateUnobtainableRounds() iter.Seq[round.Number] {
	return func(yield func(round.Number) bool) {
		for _, p := range b.inventory.pages {
			isAnswered, announced := b.getAnswers(p)
			for index := pageRounds - 1; index >= 0; index-- {
				deficit := p.entries[index]
				lacksColumns := deficit.state == stateWaiting && isAnswered && announced.Bit(index) == 0
				isUnobtainable := lacksColumns || b.isHeaderUnobtainable(deficit)
				if number := p.first + round.Number(index); isUnobtainable && b.NeedsDownload(number) && !yield(number) {
					return
				}
			}
		}
	}
}

// isHeaderUnobtainable reports whether a round has no header while requests for headers fail.
func (b *Backfiller) isHeaderUnobtainable(deficit entry) bool {
	return deficit.lacksHeader() && b.schedule.headerBackoff > 0
}

// NeedsDownload reports whether a round that is not abandoned lacks its header, or
// advertised columns of a required variant that the stored ones cannot rebuild.
func (b *Backfiller) NeedsDownload(number round.Number) bool {
	deficit := b.inventory.getEntry(number)
	return (deficit.needsDownload || deficit.lacksHeader() || deficit.state == stateUnreadable) && !b.isAbandoned(number, deficit)
}
