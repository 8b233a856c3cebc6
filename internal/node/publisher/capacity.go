package publisher

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/base/fairshare"
	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

const (
	// diskMarginBytes covers the headers, the padding of last rows and the ledger.
	diskMarginBytes = 1 << 20
	// A submission counts as at least minChargeBytes, and entryChargeBytes for each further
	// entry, so that the limit in bytes also bounds the memory for small ones.
	minChargeBytes, entryChargeBytes = 4 << 10, 256
)

// errNoRoundFits reports a disk on which no smaller submission would help.
var errNoRoundFits = fmt.Errorf("%w, because its disk is", ErrQueueFull)

// allocation is the capacity that one submission holds, from its first byte to
// its acknowledgement. It holds none while entryCount is 0.
type allocation struct {
	namespace string
	load
}

// load is the sum of some allocations.
type load struct {
	entryCount int
	// packedBytes of bytes have been read for rounds. chargedBytes is what counts toward the limit.
	bytes, packedBytes, chargedBytes int64
}

func (l *load) addLoad(other load, sign int64) {
	l.entryCount, l.bytes = l.entryCount+int(sign)*other.entryCount, l.bytes+sign*other.bytes
	l.packedBytes, l.chargedBytes = l.packedBytes+sign*other.packedBytes, l.chargedBytes+sign*other.chargedBytes
}

// Volume is an amount of submitted data.
type Volume struct {
	// SubmissionCount counts each entry of a batch.
	SubmissionCount int   `json:"submission_count"`
	Bytes           int64 `json:"bytes"`
}

// Usage is what one namespace has submitted to this publisher.
type Usage struct {
	// Queued includes running uploads.
	Queued, Acknowledged Volume
}

// GetUsage returns the usage of each namespace that has any.
func (p *Publisher) GetUsage() map[string]Usage {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	usages := map[string]Usage{}
	for namespace, total := range p.ledger.getTotals() {
		usages[namespace] = Usage{Acknowledged: total}
	}
	for namespace, queued := range p.loads {
		usages[namespace] = Usage{Queued: Volume{queued.entryCount, queued.bytes}, Acknowledged: usages[namespace].Acknowledged}
	}
	return usages
}

// SetParameters adapts the queue's capacity to a configuration update.
func (p *Publisher) SetParameters(parameters round.Parameters) {
	maxBytes, roundBytes := p.options.MaxQueueBytes, int64(parameters.MaxRows)*round.RowPayloadBytes
	p.roundBytes.Store(roundBytes)
	p.timeout.Store(int64(publishing.GetTimeout(parameters.Interval)))
	// A full queue drains within publishing.GetMaxRoundCount, even if rounds shrink by a third.
	if roundCount := max(1, parameters.RetentionRounds/2); roundCount <= uint64(maxBytes/roundBytes) {
		maxBytes = int64(roundCount) * roundBytes
	}
	p.maxBytes.Store(maxBytes)
}

// SetCommittedRound sets the publishing.Submission.AfterRound of later uploads.
func (p *Publisher) SetCommittedRound(number round.Number) { p.committedRound.Store(number) }

// SetTokens replaces the customers, who share the queue with the operator.
func (p *Publisher) SetTokens(table *tokens.Table) {
	p.tokens.Store(table)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.customers = table.GetCustomerNames()
}

// hasSameShare needs p.mutex. The namespaces without a customer's token all use the operator's share.
func (p *Publisher) hasSameShare(namespace, other string) bool {
	return namespace == other || !p.customers[namespace] && !p.customers[other]
}

// CountShares returns the number of equal shares of the queue.
func (p *Publisher) CountShares() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return 1 + len(p.customers)
}

// GetMaxWaiterCount returns how many calls of Submit its callers should let run at once. Shares can admit as many again.
func GetMaxWaiterCount() int {
	return int(min(defaultMaxWaiterCount, getDescriptorLimit()/descriptorsPerWaiter))
}

// GetTokens returns the table of the last SetTokens.
func (p *Publisher) GetTokens() *tokens.Table { return p.tokens.Load() }

// replaceLoad needs p.mutex.
func (p *Publisher) replaceLoad(held *allocation, next load) {
	sum := p.loads[held.namespace]
	sum.addLoad(held.load, -1)
	sum.addLoad(next, 1)
	if held.load, p.loads[held.namespace] = next, sum; sum.entryCount == 0 {
		delete(p.loads, held.namespace)
	}
}

// resizeAllocation needs p.mutex. An entryCount of 0 releases the allocation.
func (p *Publisher) resizeAllocation(held *allocation, bytes int64, entryCount int) {
	next := load{entryCount: entryCount, bytes: bytes}
	if entryCount > 0 { // An empty queue takes any submission that is not too large.
		next.chargedBytes = max(bytes, min(p.maxBytes.Load(), minChargeBytes+int64(entryCount-1)*entryChargeBytes))
	}
	p.replaceLoad(held, next)
}

// markPacked needs p.mutex.
func (p *Publisher) markPacked(held *allocation, packedBytes int64) {
	next := held.load
	next.packedBytes = min(packedBytes, next.bytes)
	p.replaceLoad(held, next)
}

// extendAllocation adds bytes to a new or existing allocation, which then has entryCount entries, or refuses and releases it.
func (p *Publisher) extendAllocation(extended *allocation, bytes int64, entryCount int) (err error) {
	freeBytes, err := p.options.FS.GetFreeBytes(p.options.Directory)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer func() {
		if err != nil {
			p.resizeAllocation(extended, 0, 0) // Otherwise concurrent uploads would be refused too.
		}
	}()
	p.resizeAllocation(extended, extended.bytes+bytes, entryCount)
	var total, own load
	for namespace, queued := range p.loads {
		if total.addLoad(queued, 1); p.hasSameShare(namespace, extended.namespace) {
			own.addLoad(queued, 1)
		}
	}
	if limit := p.maxBytes.Load(); !fairshare.IsAdmitted(total.chargedBytes, own.chargedBytes, limit, 1+len(p.customers)) {
		return fmt.Errorf("%w: its limit is %d bytes; try again after the next round", ErrQueueFull, limit)
	}
	unpackedBytes := total.bytes - total.packedBytes
	// A submission stays on disk until its acknowledgement.
	encodedRowBytes := int64(round.ColumnCount * (round.CellBytes + p.options.ProofBytes))
	if requiredBytes := bytes + (unpackedBytes/round.RowPayloadBytes+1)*encodedRowBytes*101/100 + diskMarginBytes; requiredBytes > freeBytes {
		cause := ErrQueueFull
		if unpackedBytes <= p.roundBytes.Load() {
			cause = errNoRoundFits
		}
		return fmt.Errorf("%w: the rounds of the queued data need more than %s on the publisher's disk, which has %s free",
			cause, units.FormatBytes(requiredBytes), units.FormatBytes(freeBytes))
	}
	return nil
}

func (p *Publisher) releaseAllocation(released *allocation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.resizeAllocation(released, 0, 0)
}
