package certification

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// MinCoveredColumnCount columns with an ordinary custodian make full durability a condition of each acknowledgement.
	// With fewer, the failure of a few small members would stop them all, so an acknowledgement waits only until a timeout.
	MinCoveredColumnCount = round.ColumnCount - 16
	// The work on a round continues for repairLifetime after its last request. Its success is kept for resultLifetime, which covers all retries.
	repairLifetime, resultLifetime = 30 * time.Second, 90 * time.Minute
	// maxActiveRepairCount bounds the concurrent reads and distributions of certificates.
	maxActiveRepairCount = 4
)

// ErrNotDurable reports committed rounds that ordinary members should hold, and that too few of them have confirmed.
var ErrNotDurable = errors.New("the data is not durable yet")

var errTermEnded = fmt.Errorf("%w, and the publisher's term has ended", ErrNotDurable)

// DurabilityAwaited is the event that asks about counted rounds which had reduced durability at their commit.
type DurabilityAwaited struct {
	core.EventMarker
	// Rounds is ascending and not empty.
	Rounds []round.Number
	// Timeout ends the wait once none of Rounds has become durable for that long.
	Timeout time.Duration
	// OnFinished is called once, during a step. It must not block. isDurabilityReduced is set without
	// an error only if the ordinary members cover fewer than MinCoveredColumnCount columns.
	OnFinished func(isDurabilityReduced bool, err error)
}

// Recounter is what the Confirmer needs of a sealing.Service.
type Recounter interface {
	RequestRecount(ids []round.ID) (requestedCount int)
	IsHeldByRecount(id round.ID) bool
	CountUnknownColumns(number round.Number) (columnCount int, isKnown bool)
}

// repair is the state of one round, whose steps are to read it, to recount its attestations, and to distribute its certificate.
type repair struct {
	number round.Number
	// id and certificate are set once they are read.
	id          round.ID
	certificate []byte
	// distribution is nil unless one is running.
	distribution      *distribution
	isReading, isHeld bool
	// attemptedAt is when the current step was last tried, or 0.
	attemptedAt, expiresAt time.Duration
}

type durabilityWaiter struct {
	DurabilityAwaited
	// remaining holds the rounds that are not durable.
	remaining []round.Number
	deadline  time.Duration
	// isCoverageKnown is the last such result of countCoveredColumns.
	isCoverageKnown bool
	// isOptional is set while the members are known to cover fewer than MinCoveredColumnCount columns.
	isOptional bool
}

// Confirmer is the component with which a publisher gives committed rounds full durability later, and confirms that.
type Confirmer struct {
	getRecounter func() Recounter
	context      *core.Context
	proposer     *Proposer
	repairs      map[round.Number]*repair
	// durableUntil has the rounds whose columns and certificate are durable, with the time at which that is forgotten.
	durableUntil map[round.Number]time.Duration
	waiters      []*durabilityWaiter
	// refused is the last waiter that has timed out, or nil.
	refused *durabilityWaiter
	// Until shortageUntil, only the waiters with MinCoveredColumnCount wait, because another has just timed out.
	shortageUntil time.Duration
	// coveredCount is that of round coveredRound in directory.
	directory    *membership.Directory
	coveredRound round.Number
	coveredCount int
}

// NewConfirmer returns a confirmer for the terms of proposer.
func NewConfirmer(context *core.Context, proposer *Proposer, getRecounter func() Recounter) *Confirmer {
	return &Confirmer{context: context, proposer: proposer, getRecounter: getRecounter, repairs: map[round.Number]*repair{}, durableUntil: map[round.Number]time.Duration{}}
}

// HandleEvent implements core.Component.
func (c *Confirmer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		c.context.Every(checkPeriod, c.advanceRepairs)
	case DurabilityAwaited:
		c.addWaiter(event)
	case core.TermEnded:
		for _, waiter := range c.waiters {
			if waiter.isOptional { // Each admission of members ends a term.
				waiter.OnFinished(true, nil)
			} else {
				waiter.OnFinished(true, errTermEnded)
			}
		}
		c.waiters, c.refused, c.shortageUntil = nil, nil, 0
		clear(c.repairs)
		clear(c.durableUntil) // A base can reuse the numbers.
	case core.PeerConnected:
		for _, next := range c.listRepairs() {
			next.distribution.handleConnection(event.Peer)
		}
	case core.MessageReceived:
		if stored, isStored := event.Message.(*wire.CopyStored); isStored {
			for _, next := range c.repairs {
				if next.distribution.isConfirmedBy(stored) {
					next.distribution.handleConfirmation(event.Peer, stored)
				}
			}
		}
	}
}

// countCoveredColumns bounds the columns of round number that have an ordinary custodian, including those
// whose records only the voters have. Unless isKnown is set, it counts only the others.
func (c *Confirmer) countCoveredColumns(number round.Number) (coveredCount int, isKnown bool) {
	if directory := c.context.Directory; c.directory != directory || c.coveredRound != number {
		c.directory, c.coveredRound, c.coveredCount = directory, number, seal.NewTally(directory, number).GetOutcome().Covered.Len()
	}
	unknownCount, isKnown := c.getRecounter().CountUnknownColumns(number)
	return c.coveredCount + unknownCount, isKnown || c.coveredCount >= MinCoveredColumnCount
}

func (c *Confirmer) addWaiter(event DurabilityAwaited) {
	added := &durabilityWaiter{DurabilityAwaited: event, remaining: slices.Clone(event.Rounds), deadline: c.context.Now + event.Timeout}
	if c.proposer.committed == nil {
		event.OnFinished(true, errTermEnded)
	} else if !c.advanceWaiter(added) {
		c.waiters = append(c.waiters, added)
	}
}

func (c *Confirmer) ensureRepairs(waiter *durabilityWaiter) {
	c.proposer.requireDurableProof(waiter.Rounds[len(waiter.Rounds)-1], waiter.deadline+repairLifetime)
	for _, number := range waiter.remaining {
		ensured := cmp.Or(c.repairs[number], &repair{number: number})
		ensured.expiresAt = max(ensured.expiresAt, waiter.deadline+repairLifetime)
		c.repairs[number] = ensured
	}
}

// updateWaiter reports whether the rounds of waiter are durable, and a proof that counts them is too.
func (c *Confirmer) updateWaiter(waiter *durabilityWaiter) bool {
	committed := c.proposer.committed
	waiter.remaining = slices.DeleteFunc(waiter.remaining, func(number round.Number) bool {
		return c.durableUntil[number] > 0 || committed != nil && committed.Durability.IsFull(number, number)
	})
	return len(waiter.remaining) == 0 && c.proposer.durableProofRound >= waiter.Rounds[len(waiter.Rounds)-1]
}

// listRepairs returns the least recently attempted first.
func (c *Confirmer) listRepairs() []*repair {
	if len(c.repairs) == 0 {
		return nil
	}
	return slices.SortedFunc(maps.Values(c.repairs), func(a, b *repair) int {
		return cmp.Or(cmp.Compare(a.attemptedAt, b.attemptedAt), cmp.Compare(a.number, b.number))
	})
}

func (c *Confirmer) advanceRepairs() {
	now := c.context.Now
	maps.DeleteFunc(c.durableUntil, func(_ round.Number, until time.Duration) bool { return until < now })
	maps.DeleteFunc(c.repairs, func(_ round.Number, next *repair) bool { return next.expiresAt < now })
	repairs, activeCount := c.listRepairs(), 0
	for _, next := range repairs {
		if next.isReading || next.distribution != nil {
			activeCount++
		}
	}
	var unheld []round.ID
	for _, next := range repairs {
		if next.certificate != nil && !next.isHeld && c.getRecounter().IsHeldByRecount(next.id) {
			next.isHeld, next.attemptedAt = true, 0
		}
		mayStart := activeCount < maxActiveRepairCount && (next.attemptedAt == 0 || now-next.attemptedAt >= retryPeriod)
		switch {
		case next.isReading:
		case next.distribution != nil:
			if !c.finishIfDistributed(next) {
				next.distribution.repeatPushes()
			}
		case next.certificate != nil && !next.isHeld:
			unheld = append(unheld, next.id)
		case mayStart && next.certificate == nil:
			c.readRound(next)
			activeCount++
		case mayStart:
			c.distributeCertificate(next)
			activeCount++
		}
	}
	for _, id := range unheld[:c.getRecounter().RequestRecount(unheld)] {
		c.repairs[id.Number].attemptedAt = now
	}
	c.waiters = slices.DeleteFunc(c.waiters, c.advanceWaiter)
	if c.refused != nil && (c.updateWaiter(c.refused) || now > c.refused.deadline+repairLifetime) {
		c.refused = nil
	}
}

// advanceWaiter reports whether waiter has been answered.
func (c *Confirmer) advanceWaiter(waiter *durabilityWaiter) bool {
	now, earlierCount := c.context.Now, len(waiter.remaining)
	if c.updateWaiter(waiter) {
		waiter.OnFinished(false, nil)
		return true
	}
	if len(waiter.remaining) < earlierCount {
		waiter.deadline = now + waiter.Timeout
	}
	coveredCount, isKnown := c.countCoveredColumns(waiter.Rounds[len(waiter.Rounds)-1])
	if waiter.isCoverageKnown = isKnown; coveredCount >= round.DataColumnCount {
		c.ensureRepairs(waiter)
	}
	switch waiter.isOptional = isKnown && coveredCount < MinCoveredColumnCount; {
	case waiter.isOptional && coveredCount < round.DataColumnCount:
		waiter.OnFinished(true, nil)
	case waiter.isOptional && (now >= waiter.deadline || now < c.shortageUntil):
		c.shortageUntil = now + waiter.Timeout + repairLifetime
		waiter.OnFinished(true, nil)
	case now >= waiter.deadline:
		c.refused = waiter
		waiter.OnFinished(true, fmt.Errorf("%w, because %s", ErrNotDurable, c.describeDelay(waiter)))
	default:
		return false
	}
	return true
}

func (c *Confirmer) describeDelay(waiter *durabilityWaiter) string {
	if !waiter.isCoverageKnown {
		return "too few voters have reported which members they know"
	}
	if len(waiter.remaining) == 0 {
		return "too few ordinary members have stored the checkpoint"
	}
	switch number := waiter.remaining[0]; {
	case c.repairs[number] == nil || c.repairs[number].certificate == nil:
		return fmt.Sprintf("this publisher cannot read the certificate of round %d", number)
	case !c.repairs[number].isHeld:
		return fmt.Sprintf("too few ordinary members have stored the columns of round %d", number)
	default:
		return fmt.Sprintf("too few ordinary members have stored the certificate of round %d", number)
	}
}

// readRound finds the variant that counts, which is the certified one. After a failure, a later attempt finds what a backfill has stored.
func (c *Confirmer) readRound(r *repair) {
	var variant store.Variant
	var certificate, encodedSeal []byte
	r.isReading = true
	c.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		stored, err := resources.Store.ListRounds(r.number, r.number)
		if err != nil || len(stored) == 0 {
			return
		}
		for _, candidate := range stored[0].Variants {
			if candidate.IsCertified && !candidate.IsSuperseded && candidate.Term.Compare(variant.Term) >= 0 {
				variant = candidate
			}
		}
		id := round.ID{Number: r.number, Hash: variant.Hash}
		if certificate, err = resources.Store.ReadCertificate(id); err != nil {
			certificate = nil
		}
		encodedSeal, _ = resources.Store.ReadSeal(id) // A recount replaces it.
	}, func() {
		r.isReading, r.id, r.certificate = false, round.ID{Number: r.number, Hash: variant.Hash}, certificate
		r.isHeld = len(encodedSeal) == seal.Bytes && !(*seal.Seal)(encodedSeal).IsDurabilityReduced()
		if certificate == nil {
			r.attemptedAt = c.context.Now
		} else if variant.RowCount == 0 {
			c.markDurable(r)
		}
	})
}

func (c *Confirmer) distributeCertificate(r *repair) {
	r.distribution = &distribution{
		context: c.context, scheduler: c.proposer.scheduler, hash: r.id.Hash, number: r.number, encoded: r.certificate,
		newMessage: newCertificatePush, onStored: func() {}, releasedAt: c.context.Now - c.context.Config.Interval,
		deadline: getDistributionDeadline(c.context, false),
	}
	r.distribution.start(true)
	r.distribution.markWritten(nil)
}

// finishIfDistributed reports whether the distribution has ended. One with too few copies is repeated later.
func (c *Confirmer) finishIfDistributed(r *repair) bool {
	if !r.distribution.isFinished() && c.context.Now < r.distribution.deadline {
		return false
	}
	if !r.distribution.isDurabilityReduced() {
		c.markDurable(r)
		c.shortageUntil = 0
	}
	r.distribution, r.attemptedAt = nil, c.context.Now
	return true
}

func (c *Confirmer) markDurable(r *repair) {
	if c.repairs[r.number] == r {
		delete(c.repairs, r.number)
		c.durableUntil[r.number] = c.context.Now + resultLifetime
	}
}

// ListProblems implements health.Reporter. It describes the cause of a recent refusal while that lasts.
func (c *Confirmer) ListProblems() []health.Problem {
	if c.refused == nil {
		return nil
	}
	return []health.Problem{health.NewStall(nil, "%s", c.describeDelay(c.refused)).
		WithRemedy("Start the ordinary members that are down, or remove those that are gone for good from the registry.")}
}

// requireDurableProof makes the proposals wait for a majority of copies until one that counts round number has it, or until a time.
func (p *Proposer) requireDurableProof(number round.Number, until time.Duration) {
	p.requiredProofRound, p.proofRequiredUntil = max(p.requiredProofRound, number), max(p.proofRequiredUntil, until)
}

func (p *Proposer) isDurableProofRequired() bool {
	return p.durableProofRound < p.requiredProofRound && p.context.Now < p.proofRequiredUntil
}
