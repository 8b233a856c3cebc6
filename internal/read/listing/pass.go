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
)

// countedRound is an ancestor of the checkpoint that counts.
type countedRound struct {
	// ID has no hash if a later header is lost too.
	round.ID
	// wait, if not nil, waits for the task that sets the other fields.
	wait func()
	// header is nil if it is unread, or else expired or lost, as err says.
	header *round.Header
	// directory is set if the records of the namespace, recordBytes, need a further read.
	directory   *round.IndexDirectory
	recordBytes int
	references  []round.Reference
	err         error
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
}

func (p *pass) addRound(ctx context.Context, counted *countedRound) (err error) {
	if counted.err == nil && (counted.header == nil || counted.header.IndexBytes > 0 && p.Namespace != "") {
		counted.wait = p.Source.StartTask(func() {
			p.window.measureRead(p.Source, 1, func() { counted.err = p.readIndexStart(ctx, counted) })
		})
	}
	p.starting = append(p.starting, counted)
	for err == nil && len(p.starting) >= min(p.getMaxRounds(), p.window.getRoundCount()) {
		err = p.moveRound(ctx)
	}
	return err
}

// getMaxRounds bounds the rounds in each stage. The running pages of a Catalog divide one such limit.
func (p *pass) getMaxRounds() int {
	if p.shared == nil {
		return maxWindowRounds
	}
	return min(p.entryLimit, max(minWindowRounds, p.shared.maxRounds/int(p.shared.pageCount.Load())))
}

// moveRound moves the oldest round of the first stage to the second.
func (p *pass) moveRound(ctx context.Context) error {
	counted := p.starting[0]
	p.starting[0], p.starting = nil, p.starting[1:]
	counted.awaitTask()
	for len(p.finishing) >= p.getMaxRounds() || len(p.finishing) > 0 && p.recordBytes+counted.recordBytes > windowRecordBytes {
		if err := p.finishRound(ctx); err != nil {
			return err
		}
	}
	p.finishing, p.recordBytes = append(p.finishing, counted), p.recordBytes+counted.recordBytes
	if counted.recordBytes > 0 {
		counted.wait = p.Source.StartTask(func() { counted.err = p.readRecords(ctx, counted) })
	}
	return nil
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
	counted := p.finishing[0]
	counted.awaitTask()
	if errors.As(counted.err, new(absentIndexError)) || p.lastExpirableRound > 0 && len(counted.references) > 0 {
		for _, later := range p.finishing {
			later.awaitTask()
		}
		p.expireEarlierRounds(p.finishing)
		p.confirmLostIndexes(ctx, p.finishing)
	}
	p.finishing[0], p.finishing, p.recordBytes = nil, p.finishing[1:], p.recordBytes-counted.recordBytes
	return p.emitRound(counted)
}

// expireEarlierRounds makes a list from the oldest round start after the last of rounds that has expired.
// Its proof covers the earlier ones, whose indexes a node that prunes late may still have supplied.
func (p *pass) expireEarlierRounds(rounds []*countedRound) {
	var expiry error
	for _, counted := range slices.Backward(rounds) {
		if expiry != nil {
			counted.references, counted.err = nil, expiry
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

// emitRound passes on the entries of counted, and advances NextRound beyond it.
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
	if len(counted.references) > 0 {
		p.lastExpirableRound = 0
	}
	if counted.err == nil {
		if err := p.OnRound(counted.header, counted.references); err != nil {
			return err
		}
	}
	p.listed, p.NextRound = counted.ID, counted.Number+1
	return nil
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
