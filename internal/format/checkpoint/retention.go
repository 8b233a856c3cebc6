package checkpoint

import (
	"cmp"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// MarkCount is the number of equal parts into which Marks divide the retention window.
const MarkCount = 64

// minGraceRounds keeps the gaps of a short window open for longer than an ordinary stall lasts.
const minGraceRounds = 64

// Marks are lower bounds on the ages of rounds. Element i is the highest round that is known to
// have been decided at least (i+1)/MarkCount of the retention window ago, or 0, so the elements never ascend.
type Marks [MarkCount]round.Number

// GetExpirableRound returns the highest round that is a whole window old, or 0.
func (m Marks) GetExpirableRound() round.Number { return m[MarkCount-1] }

// Merge returns the marks that m and other imply together.
func (m Marks) Merge(other Marks) Marks {
	for index := range m {
		m[index] = max(m[index], other[index])
	}
	return m
}

// Implies reports whether every bound of other follows from m.
func (m Marks) Implies(other Marks) bool { return m.Merge(other) == m }

// Truncate returns m without its statements about the rounds after last.
func (m Marks) Truncate(last round.Number) Marks {
	for index := range m {
		m[index] = min(m[index], last)
	}
	return m
}

// ListRounds returns the elements that are not 0.
func (m Marks) ListRounds() []round.Number {
	if end := slices.Index(m[:], 0); end >= 0 {
		return m[:end]
	}
	return m[:]
}

// NewMarks is the inverse of ListRounds. ok is false if numbers is not a result of it.
func NewMarks(numbers []round.Number) (marks Marks, ok bool) {
	isOrdered := slices.IsSortedFunc(numbers, func(a, b round.Number) int { return cmp.Compare(b, a) })
	copy(marks[:], numbers)
	return marks, isOrdered && len(marks.ListRounds()) == len(numbers) && marks[0] <= math.MaxInt64
}

// Retention is the section that defines which rounds have expired. Package
// protocol/retention describes how the voters agree on it.
type Retention struct {
	// Floor is the lowest round that has not expired. It never falls, except at a base, and never
	// exceeds the checkpoint's round. It is 0 until the voters have first reported their marks.
	Floor round.Number
	// Marks pass the ages of the retained rounds on to later voters. A later checkpoint may know less.
	Marks Marks
}

// GetFloor returns the lowest round that c does not show to have expired. It is 1 if c is nil.
func (c *Checkpoint) GetFloor() round.Number {
	if c == nil {
		return 1
	}
	return max(1, c.Retention.Floor)
}

// getGraceRounds returns for how many round numbers after its end a gap stays open.
func getGraceRounds(parameters round.Parameters) uint64 {
	return max(parameters.RetentionRounds/MarkCount, min(parameters.RetentionRounds, minGraceRounds))
}

// IsInClosedGap reports whether round number, which a node may already have stored, must not be
// confirmed for the first time. That holds once c has decided the grace rounds after its gap, whose
// ages decide when the gap expires. The first floor may pass any gap, so none is open before it.
func (c Contents) IsInClosedGap(parameters round.Parameters, number round.Number) bool {
	gaps := c.ListGaps(number, number)
	return len(gaps) > 0 && (c.Retention.Floor == 0 || c.Round.Number-gaps[0].Last >= getGraceRounds(parameters))
}

// GetNextFloor returns the highest floor that may follow c if the rounds up to expirable are a window old.
// A gap expires a window after it has closed. The first floor is exempt, because it must cover the
// rounds that an earlier release has pruned.
func (c Contents) GetNextFloor(parameters round.Parameters, expirable round.Number) round.Number {
	expirable = min(expirable, c.Round.Number)
	floor := expirable + 1
	if gaps := c.ListGaps(floor-min(floor, getGraceRounds(parameters)), expirable); len(gaps) > 0 && c.Retention.Floor > 0 {
		floor = gaps[0].Previous.Number + 1
	}
	return max(floor, c.Retention.Floor)
}

// PrecedesLaunch reports whether c, which may be nil, is from before the last launch. That
// may have given up its rounds, so its floor and marks need not hold for those that reuse the numbers.
func (c *Checkpoint) PrecedesLaunch(parameters round.Parameters) bool {
	return c != nil && c.Term.Configuration < parameters.LaunchVersion
}

// GetMarks returns the zero Marks if c is nil.
func (c *Checkpoint) GetMarks() Marks {
	if c == nil {
		return Marks{}
	}
	return c.Retention.Marks
}

// marshal appends Floor and the elements of Marks.ListRounds, each as 8 big-endian bytes.
func (r *Retention) marshal(builder *cryptobyte.Builder) {
	if *r != (Retention{}) {
		for _, number := range append([]round.Number{r.Floor}, r.Marks.ListRounds()...) {
			builder.AddUint64(number)
		}
	}
}

func (r *Retention) unmarshal(input *cryptobyte.String) (ok bool) {
	var numbers []round.Number
	for number := round.Number(0); len(numbers) <= MarkCount && input.ReadUint64(&number); {
		numbers = append(numbers, number)
	}
	if len(numbers) > 0 {
		r.Floor = numbers[0]
		r.Marks, ok = NewMarks(numbers[1:])
	}
	return ok && *r != (Retention{})
}

func (r *Retention) extends(earlier Retention) bool { return r.Floor >= earlier.Floor }

// truncate keeps round last, because the chain continues from its header.
func (r *Retention) truncate(last round.Number) Retention {
	return Retention{Floor: min(r.Floor, max(1, last)), Marks: r.Marks.Truncate(last)}
}
