package publisher

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/units"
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
	usages := map[string]Usage{}
	for namespace, total := range p.ledger.getTotals() {
		usages[namespace] = Usage{Acknowledged: total}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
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
	if parameters.RetentionRounds <= uint64(maxBytes/roundBytes) {
		maxBytes = int64(parameters.RetentionRounds) * roundBytes
	}
	p.maxBytes.Store(maxBytes)
}

// SetCommittedRound sets the publishing.Submission.AfterRound of later uploads.
func (p *Publisher) SetCommittedRound(number round.Number) { p.committedRound.Store(number) }

// SetTokens replaces the customers, who share the queue with the operator.
func (p *Publisher) SetTokens(table tokens.Table) { p.tokens.Store(&table) }

// GetTokens returns the table of the last SetTokens.
func (p *Publisher) GetTokens() tokens.Table { return *p.tokens.Load() }

// extendAllocation adds bytes to a new or existing allocation, or refuses and
// releases it. Any namespace may fill the queue, but that never
// keeps out one that stays within its equal share.
func (p *Publisher) extendAllocation(extended *allocation, bytes int64) (err error) {
	freeBytes, err := p.options.FS.GetFreeBytes(p.options.Directory)
	if err != nil {
		return err
	}
	limit, shareCount := Volume{MaxSubmissionCount, p.maxBytes.Load()}, 1+p.GetTokens().CountCustomers()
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
		if held.namespace == extended.namespace {
			own.addSubmission(held.bytes)
		}
		unpackedBytes += held.bytes - held.packedBytes
	}
	if !total.fitsShare(limit, 1) && !own.fitsShare(limit, shareCount) {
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
