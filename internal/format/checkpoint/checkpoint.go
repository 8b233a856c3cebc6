package checkpoint

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MaxGapCount bounds the gaps of a checkpoint. A further one must wait until the oldest has expired.
const MaxGapCount = 4096

// unrestrictedGapCount unexpired gaps may follow each other at any distance.
const unrestrictedGapCount = MaxGapCount / 2

// Gap is a run of rounds that do not count: those after Previous, up to Last.
type Gap struct {
	// Previous links the chain across the gap, whose own headers may be lost.
	Previous round.ID
	Last     round.Number
}

// Contents is the statement of a checkpoint. Its methods never modify it.
type Contents struct {
	// Term is the term that proposed the checkpoint. Round may be of an earlier one.
	Term round.Term
	// Round is the last round that is decided, or the zero ID for an empty chain.
	Round round.ID
	// Revision counts the checkpoints that changed only Sections since Round was decided.
	Revision uint64
	// FirstRound is the first round that is described, 1 or more. It rises when a gap is deleted.
	FirstRound round.Number
	// FirstSealedRound is the first round that needs a seal to count, 1 or more.
	FirstSealedRound round.Number
	// Gaps is ascending, and lies between FirstRound and Round. No two gaps are adjacent.
	Gaps []Gap
	Sections
}

// Checkpoint is Contents with the publisher key's signature. It is immutable, and
// decides nothing until a Proof commits it.
type Checkpoint struct {
	Contents
	// Hash is the SHA-256 of the encoded Contents.
	Hash round.Hash

	encoded []byte
}

// IsNewerThan reports whether c has a higher Position than other. Either may be nil,
// which is older than every checkpoint.
func (c *Checkpoint) IsNewerThan(other *Checkpoint) bool {
	if c == nil || other == nil {
		return c != nil
	}
	return c.GetPosition().IsNewerThan(other.GetPosition())
}

// IsAfter reports whether c has a higher term, or the same term and a round above number.
func (c *Checkpoint) IsAfter(term round.Term, number round.Number) bool {
	return c != nil && cmp.Or(c.Term.Compare(term), cmp.Compare(c.Round.Number, number)) > 0
}

// IsAbandonedBy reports whether header is of a later term of a publisher from before
// checkpoints. Voters grant such a term only if c was never committed.
func (c *Checkpoint) IsAbandonedBy(header *round.Header) bool {
	return !header.Term.IsSealing() && header.Term.Compare(c.Term) > 0
}

// SelectNewest returns the newest of checkpoints, any of which may be nil.
func SelectNewest(checkpoints ...*Checkpoint) (newest *Checkpoint) {
	for _, candidate := range checkpoints {
		if candidate.IsNewerThan(newest) {
			newest = candidate
		}
	}
	return newest
}

// CountsRound reports whether the ancestor of Round with this number counts. The
// answer is final for FirstRound to Round.Number, and false for other numbers.
func (c Contents) CountsRound(number round.Number) bool { return c.CountsRange(number, number) }

// IsAborted reports whether the round with this number is known not to count.
func (c Contents) IsAborted(number round.Number) bool {
	return c.FirstRound <= number && number <= c.Round.Number && !c.CountsRound(number)
}

// CountsRange reports whether every round from first to last counts. A submission
// counts if this holds from the round of its reference to that of its index entry.
func (c Contents) CountsRange(first, last round.Number) bool {
	return first >= c.FirstRound && last <= c.Round.Number && len(c.ListGaps(first, last)) == 0
}

// SkipGap returns id, an ancestor of Round, if it is in no gap, and otherwise the
// last round before its gap.
func (c Contents) SkipGap(id round.ID) round.ID {
	if gaps := c.ListGaps(id.Number, id.Number); len(gaps) > 0 {
		return gaps[0].Previous
	}
	return id
}

// GetEndOfRun returns the first round from number on whose hash c states: the last one before the next
// gap, or Round. Round number must count, and is then its ancestor. The hash is zero if its header was lost.
func (c Contents) GetEndOfRun(number round.Number) round.ID {
	if index := c.findGap(number); index < len(c.Gaps) {
		return c.Gaps[index].Previous
	}
	return c.Round
}

// findGap returns the index of the first gap that does not end before number.
func (c Contents) findGap(number round.Number) int {
	index, _ := slices.BinarySearchFunc(c.Gaps, number, func(gap Gap, number round.Number) int { return cmp.Compare(gap.Last, number) })
	return index
}

// ListGaps returns the gaps that have a round from first to last.
func (c Contents) ListGaps(first, last round.Number) []Gap {
	start := c.findGap(first)
	end := start
	for first <= last && end < len(c.Gaps) && c.Gaps[end].Previous.Number < last {
		end++
	}
	return c.Gaps[start:end]
}

// GetMinRoundAfterGap returns the lowest round number that may follow a further gap, or 0 if any may.
// Beyond unrestrictedGapCount, gaps end so far apart that the oldest expires before there are MaxGapCount.
func (c Contents) GetMinRoundAfterGap(parameters round.Parameters) round.Number {
	count := len(c.Gaps)
	if count < unrestrictedGapCount {
		return 0
	}
	return c.Gaps[count-1].Last + getGapDistance(parameters.GetMaxWindowRounds(c.Round.Number)) + 1
}

// getGapDistance returns the least distance between the ends of two gaps beyond unrestrictedGapCount.
func getGapDistance(windowRounds uint64) uint64 {
	return 2*windowRounds/(MaxGapCount-unrestrictedGapCount) + 1
}

// CanAddRound reports whether counting round number next needs no gap, or one that MaxGapCount and GetMinRoundAfterGap allow.
func (c Contents) CanAddRound(parameters round.Parameters, number round.Number) bool {
	return number == c.Round.Number+1 || len(c.Gaps) < MaxGapCount && number >= c.GetMinRoundAfterGap(parameters)
}

// AddRound returns c extended to id, a descendant of Round that counts. The rounds
// between the two do not count.
func (c Contents) AddRound(id round.ID) Contents {
	if id.Number > c.Round.Number+1 {
		c.Gaps = append(slices.Clip(c.Gaps), Gap{Previous: c.Round, Last: id.Number - 1})
	}
	c.Round, c.Revision = id, 0
	return c.PruneGaps()
}

// PruneGaps returns c without the gaps that have expired. Only a network's first checkpoint can also lose some to MaxGapCount.
func (c Contents) PruneGaps() Contents {
	for len(c.Gaps) > MaxGapCount || len(c.Gaps) > 0 && c.Gaps[0].Last < c.Retention.Floor {
		c.FirstRound, c.Gaps = c.Gaps[0].Last+1, c.Gaps[1:]
	}
	return c
}

// Truncate returns c without the rounds after id, which is Round or its ancestor.
func (c Contents) Truncate(id round.ID) Contents {
	if last := c.SkipGap(id); last != c.Round {
		c.Round, c.Revision, c.Sections = last, 0, c.truncateSections(last.Number)
	}
	c.Gaps = c.ListGaps(1, c.Round.Number)
	c.FirstRound, c.FirstSealedRound = min(c.FirstRound, c.Round.Number+1), min(c.FirstSealedRound, c.Round.Number+1)
	return c
}

// Extends reports whether c keeps every decision of earlier that has not expired.
// That earlier.Round is an ancestor of a higher c.Round takes headers to check.
func (c Contents) Extends(parameters round.Parameters, earlier Contents) bool {
	first, last := max(c.FirstRound, earlier.FirstRound), earlier.Round.Number
	// Format 1 had no floor, and deleted the gaps that were two windows old by their numbers.
	mayDeleteGaps := len(earlier.Committees.Ranges) == 0 && c.Retention.Floor == 0 &&
		first-1+2*parameters.GetMaxWindowRounds(c.Round.Number) <= c.Round.Number
	isStartKept := c.FirstRound == earlier.FirstRound || first <= c.Retention.Floor || c.FirstRound > earlier.FirstRound && mayDeleteGaps
	return isStartKept && c.FirstSealedRound == earlier.FirstSealedRound &&
		(c.Round.Number > last || c.Round == earlier.Round) &&
		slices.Equal(c.ListGaps(first, last), earlier.ListGaps(first, last)) &&
		c.extendsSections(earlier.Sections)
}

// CanFollow reports whether a voter whose last vote is for earlier may vote for c. Beyond Extends, c must obey
// the publisher's rules on gaps, committee ranges and continuations. Any number of checkpoints may lie between the two.
func (c Contents) CanFollow(parameters round.Parameters, earlier Contents) bool {
	return c.Extends(parameters, earlier) && c.areNewGapsSpaced(parameters, earlier.Round.Number) && c.hasRequiredRanges(earlier) && c.hasValidContinuations(earlier)
}

// areNewGapsSpaced reports whether CanAddRound allowed the gaps after round last in some configuration.
func (c Contents) areNewGapsSpaced(parameters round.Parameters, last round.Number) bool {
	windowRounds := parameters.RetentionRounds
	for _, earlier := range parameters.EarlierConfigurations {
		windowRounds = min(windowRounds, earlier.RetentionRounds)
	}
	for index := len(c.Gaps) - 1; index >= unrestrictedGapCount && c.Gaps[index].Last > last; index-- {
		if c.Gaps[index].Last-c.Gaps[index-1].Last < getGapDistance(windowRounds) {
			return false
		}
	}
	return true
}

// CanReplace reports whether a term may start from c in place of newer, a checkpoint of a higher term. That holds if c
// decides more and keeps all of newer, provided that its token log continues that of newer.
// Neither may be nil, and newer's round must not be of a higher term than c.
func (c *Checkpoint) CanReplace(parameters round.Parameters, newer *Checkpoint) bool {
	return c.GetPosition().IsLongerThan(newer.GetPosition()) && c.Extends(parameters, newer.Contents)
}
