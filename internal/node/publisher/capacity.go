package publisher

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/base/units"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// diskMarginBytes covers the headers, the padding of last rows and the ledger.
const diskMarginBytes = 1 << 20

// errNoRoundFits reports a disk on which no smaller submission would help.
var errNoRoundFits = fmt.Errorf("%w, because its disk is", ErrQueueFull)

// allocation is the capacity that one submission holds, from its first byte to
// its acknowledgement.
type allocation struct {
	namespace string
	// packedBytes of bytes have been read for rounds.
	bytes, packedBytes int64
}

// Volume is an amount of submitted data.
type Volume struct {
	SubmissionCount int   `json:"submission_count"`
	Bytes           int64 `json:"bytes"`
}

func (v *Volume) addSubmission(bytes int64) {
	v.SubmissionCount, v.Bytes = v.SubmissionCount+1, v.Bytes+bytes
}

func (v Volume) fitsShare(limit Volume, shareCount int) bool {
	return v.SubmissionCount <= max(1, limit.SubmissionCount/shareCount) && v.Bytes <= limit.Bytes/int64(shareCount)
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
	for held := range p.allocations {
		usage := usages[held.namespace]
		usage.Queued.addSubmission(held.bytes)
		usages[held.namespace] = usage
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

// isAdmitted needs p.mutex. Any namespace may use the whole limit, but that never
// keeps out one that stays within its equal share.
func (p *Publisher) isAdmitted(total, own, limit Volume) bool {
	return total.fitsShare(limit, 1) || own.fitsShare(limit, 1+len(p.customers))
}

// addWaiter needs p.mutex. Retries hold no allocation, but each occupies a connection.
func (p *Publisher) addWaiter(namespace string) error {
	total, own := Volume{SubmissionCount: 1}, Volume{SubmissionCount: 1}
	for other, count := range p.waiterCounts {
		total.SubmissionCount += count
		if p.hasSameShare(namespace, other) {
			own.SubmissionCount += count
		}
	}
	if !p.isAdmitted(total, own, Volume{SubmissionCount: MaxSubmissionCount}) || total.SubmissionCount > 2*MaxSubmissionCount {
		return fmt.Errorf("%w: %d requests are waiting; try again after the next round", ErrQueueFull, total.SubmissionCount-1)
	}
	p.waiterCounts[namespace]++
	return nil
}

func (p *Publisher) removeWaiter(namespace string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waiterCounts[namespace]--; p.waiterCounts[namespace] == 0 {
		delete(p.waiterCounts, namespace)
	}
}

// GetTokens returns the table of the last SetTokens.
func (p *Publisher) GetTokens() *tokens.Table { return p.tokens.Load() }

// extendAllocation adds bytes to a new or existing allocation, or refuses and releases it.
func (p *Publisher) extendAllocation(extended *allocation, bytes int64) (err error) {
	freeBytes, err := p.options.FS.GetFreeBytes(p.options.Directory)
	if err != nil {
		return err
	}
	limit := Volume{MaxSubmissionCount, p.maxBytes.Load()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer func() {
		if err != nil {
			delete(p.allocations, extended) // Otherwise concurrent uploads would be refused too.
		}
	}()
	p.allocations[extended], extended.bytes = struct{}{}, extended.bytes+bytes
	var total, own Volume
	var unpackedBytes int64
	for held := range p.allocations {
		total.addSubmission(held.bytes)
		if p.hasSameShare(held.namespace, extended.namespace) {
			own.addSubmission(held.bytes)
		}
		unpackedBytes += held.bytes - held.packedBytes
	}
	if !p.isAdmitted(total, own, limit) {
		return fmt.Errorf("%w: its limits are %d bytes and %d submissions; try again after the next round", ErrQueueFull, limit.Bytes, limit.SubmissionCount)
	}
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
	delete(p.allocations, released)
}
