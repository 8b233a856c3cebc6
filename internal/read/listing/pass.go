package listing

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// windowRecordBytes bounds the records that the second stage reads at once, unless one round has more.
	windowRecordBytes = 1 << 20
	// A publisher can skip any count of numbers, so only the last maxReportedGapRounds of a gap are reported.
	maxReportedGapRounds = 1 << 17
	// maxHeldCount bounds the entries of pass.held, and so their memory to about 50 MB.
	maxHeldCount = 1 << 19
)

// countedRound is an ancestor of the checkpoint that counts.
type countedRound struct {
	// ID has no hash if a later header is lost too.
	round.ID
	// wait, if not nil, waits for the task that sets the other fields.
	wait func()
	// header is nil if it is unread, or else expired or lost, as err says.
	header *round.Header
	// directory is that of a large, grouped index. The last unreadCount records of the namespace are not read yet.
	directory   *round.IndexDirectory
	unreadCount int
	// recordBytes is the size of the second stage's read, and plannedCount the number of entries that are expected.
	recordBytes, plannedCount int
	// references is the result of SelectCounted for the last read.
	references []round.Reference
	err        error
}

// mayHaveEntries requires that no task of c is running.
func (c *countedRound) mayHaveEntries() bool {
	return c.unreadCount > 0 || len(ListEntries(c.references)) > 0
}

func (c *countedRound) awaitTask() {
	if c.wait != nil {
		c.wait()
		c.wait = nil
	}
}

// pass lists the rounds of one checkpoint from round first on. They move through two sliding windows, so that
// the reads overlap and the results stay in order. Its tasks may outlast it, so the fields of Lister that they read are copied.
type pass struct {
	*Lister
	Source    Source
	Namespace string
	shared    *sharedState
	committed *checkpoint.Checkpoint
	anchors   *anchorSet
	first     round.Number
	window    *readWindow

	// The tasks of starting read a header and the start of its index, and those of finishing any further records.
	starting, finishing []*countedRound
	recordBytes         int
	// held has the read rounds up to lastHeldRound, and heldCount their entries. They precede finishing.
	held          []*countedRound
	heldCount     int
	lastHeldRound round.Number
}

func (p *pass) addRound(ctx context.Context, counted *countedRound) (err error) {
	if counted.err == nil && (counted.header == nil || counted.header.IndexBytes > 0 && p.Namespace != "") {
		counted.wait = p.Source.StartTask(func() {
			p.window.measureRead(p.Source, 1, func() { counted.err = p.readIndexStart(ctx, counted) })
		})
	}
	p.starting = append(p.starting, counted)
	maxCount := min(p.getMaxRounds(), p.window.getRoundCount())
	if p.builder != nil && p.builder.page.Next.RemainingCount >= p.builder.countFreeEntries() {
		maxCount = 1 // The cursor's round fills the page.
	}
	for err == nil && len(p.starting) >= maxCount {
		err = p.moveRound(ctx)
	}
	return err
}

// getMaxRounds bounds the rounds in each stage. The running pages of a Catalog divide one such limit.
func (p *pass) getMaxRounds() int {
	if p.shared == nil {
		return maxWindowRounds
	}
	return min(p.builder.query.Limit, max(minWindowRounds, p.shared.maxRounds/int(p.shared.pageCount.Load())))
}

// moveRound moves the oldest round of the first stage to the second.
func (p *pass) moveRound(ctx context.Context) error {
	counted := p.starting[0]
	p.starting[0], p.starting = nil, p.starting[1:]
	counted.awaitTask()
	for p.planRecords(counted); len(p.finishing) >= p.getMaxRounds() || len(p.finishing) > 0 && p.recordBytes+counted.recordBytes > windowRecordBytes; p.planRecords(counted) {
		if err := p.finishRound(ctx); err != nil {
			return err
		}
	}
	p.finishing, p.recordBytes = append(p.finishing, counted), p.recordBytes+counted.recordBytes
	if counted.plannedCount = len(counted.references); counted.directory != nil {
		counted.plannedCount = counted.recordBytes / round.IndexRecordBytes
	}
	if counted.recordBytes > 0 {
		counted.wait = p.Source.StartTask(func() { counted.err = p.readRecords(ctx, counted) })
	}
	// A page reads no further than it needs, unless expireEarlierRounds may still move its start.
	for p.builder != nil && p.lastExpirableRound == 0 && p.countPlannedEntries() >= p.builder.countFreeEntries() {
		if err := p.finishRound(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) countPlannedEntries() (count int) {
	for _, counted := range p.finishing {
		count += counted.plannedCount
	}
	return count
}

// flushRounds emits all added rounds.
func (p *pass) flushRounds(ctx context.Context) (err error) {
	for err == nil && len(p.starting) > 0 {
		err = p.moveRound(ctx)
	}
	for err == nil && len(p.finishing) > 0 {
		err = p.finishRound(ctx)
	}
	return err
}

// finishRound emits the oldest round of the second stage.
func (p *pass) finishRound(ctx context.Context) error {
	if p.finishing[0].awaitTask(); p.holdRound(p.finishing[0]) {
		p.finishing[0], p.finishing = nil, p.finishing[1:]
		return nil
	}
	p.releaseRounds()
	counted := p.finishing[0]
	for p.recordBytes -= counted.recordBytes; ; counted.err = p.readRecords(ctx, counted) {
		if errors.As(counted.err, new(absentIndexError)) || p.lastExpirableRound > 0 && counted.mayHaveEntries() {
			for _, later := range p.finishing {
				later.awaitTask()
			}
			p.expireEarlierRounds(p.finishing)
			p.confirmLostIndexes(ctx, p.finishing)
		}
		if err := p.emitRound(counted); err != nil || counted.err != nil || counted.unreadCount == 0 {
			p.finishing[0], p.finishing = nil, p.finishing[1:]
			return err
		}
		// The page is not full, because some planned records were no entries of it.
		counted.recordBytes = min(counted.unreadCount, p.builder.query.Limit) * round.IndexRecordBytes
	}
}

// holdRound delays the first entry of a list from the oldest round until it has read the rounds that the next floor
// may pass. If one of them expires, the list can then still start after it, and has no gap.
func (p *pass) holdRound(counted *countedRound) bool {
	p.heldCount += len(counted.references)
	if counted.Number > p.lastHeldRound || p.heldCount > maxHeldCount || counted.err != nil && !errors.Is(counted.err, reader.ErrExpired) {
		return false
	}
	p.held, p.recordBytes, counted.recordBytes = append(p.held, counted), p.recordBytes-counted.recordBytes, 0
	return true
}

func (p *pass) releaseRounds() {
	if p.lastHeldRound = 0; len(p.held) > 0 {
		p.finishing, p.held = append(p.held, p.finishing...), nil
	}
}

// expireEarlierRounds makes a list from the oldest round start after the last of rounds that has expired.
// Its proof covers the earlier ones, whose indexes a node that prunes late may still have supplied.
func (p *pass) expireEarlierRounds(rounds []*countedRound) {
	var expiry error
	for _, counted := range slices.Backward(rounds) {
		if expiry != nil {
			counted.references, counted.unreadCount, counted.err = nil, 0, expiry
		} else if counted.Number <= p.lastExpirableRound && errors.Is(counted.err, reader.ErrExpired) {
			expiry = counted.err
		}
	}
}

// confirmLostIndexes resolves each absentIndexError of rounds. It becomes an error that ends the list,
// unless the members' inventories confirm the loss. A read also fails if its sources are only slow.
func (p *pass) confirmLostIndexes(ctx context.Context, rounds []*countedRound) {
	var suspects []*countedRound
	var numbers []round.Number
	for _, counted := range rounds {
		if absent, isAbsent := errors.AsType[absentIndexError](counted.err); isAbsent {
			suspects, numbers, counted.err = append(suspects, counted), append(numbers, counted.Number), absent.error
		}
	}
	if len(suspects) == 0 {
		return
	}
	claimed, err := p.Source.PollColumns(ctx, numbers)
	for index, counted := range suspects {
		if err != nil {
			counted.err = err
		} else if columns := claimed[index]; columns.Len() >= round.DataColumnCount || counted.header.GetIndexExtent().GetColumns().Subtract(columns).IsEmpty() {
			counted.err = fmt.Errorf("%w: the index of round %d is unread, and members claim %d of its round's columns", reader.ErrSlowNodes, counted.Number, columns.Len())
		}
	}
}

// emitRound passes on the references of counted. After its last record, it advances NextRound beyond it.
func (p *pass) emitRound(counted *countedRound) error {
	isExpired := errors.Is(counted.err, reader.ErrExpired)
	if !isExpired {
		p.skipTo(counted.Number)
	}
	switch lost := (&LostRoundError{Round: counted.Number, Err: counted.err}); {
	case counted.err == nil, isExpired && counted.Number <= p.lastExpirableRound:
	case isExpired || !isMissing(counted.err):
		return counted.err
	case p.OnLost == nil:
		return lost
	default:
		p.OnLost(lost)
	}
	if counted.err == nil {
		if counted.mayHaveEntries() {
			p.lastExpirableRound = 0
		}
		if err := p.emitRecords(counted); err != nil || counted.unreadCount > 0 {
			return err
		}
	}
	p.listed, p.NextRound = counted.ID, counted.Number+1
	return nil
}

func (p *pass) emitRecords(counted *countedRound) error {
	if p.builder == nil {
		return p.OnRound(counted.header, ListEntries(counted.references))
	}
	return p.builder.addRecords(counted.header, counted.references, counted.unreadCount)
}

// skipTo advances NextRound to number, and reports the rounds before it that do not count.
func (p *pass) skipTo(number round.Number) {
	for _, gap := range p.committed.ListGaps(p.NextRound, number) {
		for skipped := max(p.NextRound, gap.Previous.Number+1, gap.Last+1-min(gap.Last, maxReportedGapRounds)); skipped <= gap.Last; skipped++ {
			p.OnSkipped(skipped)
		}
	}
	p.NextRound = number
}
