package backfill

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// The unfinished batches await at most attachmentBudgetTime of the downlink, and maxAttachmentBudgetBytes.
	attachmentBudgetTime     = 2 * time.Second
	maxAttachmentBudgetBytes = 16 << 20
	maxBatchCount            = 512
	// A reply of several items takes replyTime of the downlink, within limits. Larger ones overlap
	// in the router's queue, and the queueing delay then lowers the spare rate.
	replyTime                    = 5 * time.Millisecond
	minReplyBytes, maxReplyBytes = 4 << 10, 64 << 10
	// certificateOverheadBytes estimates a certificate without its seats and receipts.
	certificateOverheadBytes = 1024
)

// attachmentKind is what a node stores beside a round's header and columns.
type attachmentKind int

const (
	kindSeal attachmentKind = iota
	kindCertificate
	kindCount
)

// roundSet holds rounds of one page. Its words have the residues modulo round.ColumnCount in turn.
type roundSet [pageRounds / 64]uint64

func (s *roundSet) has(number round.Number) bool { return s[number%pageRounds/64]>>(number%64)&1 == 1 }

func (s *roundSet) set(number round.Number, isMember bool) {
	if s[number%pageRounds/64] &^= 1 << (number % 64); isMember {
		s[number%pageRounds/64] |= 1 << (number % 64)
	}
}

// attachmentState is what the old rounds of a page lack of one kind.
type attachmentState struct {
	// busy rounds are in a batch. delegated ones, which are also missing, were passed to SeekSeal or SeekCertificate.
	missing, busy, delegated roundSet
}

func (s *attachmentState) setMissing(number round.Number, isMissing bool) {
	s.missing.set(number, isMissing)
	s.delegated.set(number, isMissing && s.delegated.has(number))
}

// attachments is the state of the batches that obtain the seals and certificates of old rounds.
type attachments struct {
	// held has the round numbers, modulo round.ColumnCount, whose certificates this node retains.
	held round.ColumnSet
	// recordCount is the largest size of the directory. growthTimer runs for an interval from each rise.
	recordCount int
	growthTimer *core.Timer
	// batchCount batches are unfinished, and await pendingBytes.
	batchCount, pendingBytes int
	// certificateBytes is the size of the last certificate, or 0.
	certificateBytes int
	verifier         attachmentVerifier
	writer           attachmentWriter
}

// lacksAttachment reports whether variant needs one. A header alone shows whether its term has seals.
func lacksAttachment(stored store.Round, variant store.Variant, kind attachmentKind) bool {
	if !variant.HasTerm || variant.IsSuperseded {
		return false
	}
	if kind == kindSeal {
		return !variant.IsSealed && !stored.IsEquivocated()
	}
	return !variant.IsCertified
}

func (b *Backfiller) isHolder(number round.Number) bool {
	return b.attachments.held.Has(int(number % round.ColumnCount))
}

// updateAttachments records what a scan has found. A round stays in the inventory if a rewind makes it new again.
func (b *Backfiller) updateAttachments(p *page, stored store.Round) {
	number := stored.Number
	for kind := range kindCount {
		state := &p.attachments[kind]
		isNeeded := b.isRetained(number) && (kind == kindSeal || b.isHolder(number)) &&
			(number < b.context.GetFirstNewRound() || state.missing.has(number))
		state.setMissing(number, isNeeded && slices.ContainsFunc(stored.Variants, func(variant store.Variant) bool {
			return lacksAttachment(stored, variant, kind)
		}))
	}
}

// updateHeldRounds follows the directory, and has the store scanned if this node holds other certificates than before.
func (b *Backfiller) updateHeldRounds() {
	a, directory := &b.attachments, b.context.Directory
	if count := len(directory.ListRecords()); count > a.recordCount {
		a.growthTimer.Stop()
		if a.recordCount, a.growthTimer = count, nil; count != b.context.MemberCount {
			a.growthTimer = b.context.After(b.context.Config.Interval, b.scheduleTasks)
		}
	}
	if held := certificate.GetHeldResidues(directory, b.context.Config.NodeID); held != a.held {
		a.held = held
		b.scanAllRounds()
	}
}

// IsCertificateAwaited reports whether a batch is still to ask for the certificate of a round.
func (b *Backfiller) IsCertificateAwaited(number round.Number) bool {
	index, isFound := b.inventory.findPage(number)
	if !isFound || !b.isHolder(number) {
		return false
	}
	p := b.inventory.pages[index]
	first, last := b.inventory.getUnscannedRange(p)
	state := &p.attachments[kindCertificate]
	return first <= number && number <= last && number < b.context.GetFirstNewRound() || state.missing.has(number) && !state.delegated.has(number)
}

// getRequestable returns the rounds of a page that await a batch.
func (b *Backfiller) getRequestable(p *page, kind attachmentKind) (requestable roundSet) {
	state, residues := &p.attachments[kind], round.AllColumns()
	if kind == kindCertificate {
		residues = b.attachments.held
	}
	// In a part of the directory, this node stands in for the holders of most columns.
	if kind == kindCertificate && b.attachments.growthTimer.IsPending() {
		residues = residues.Intersect(b.table.GetAdvertisedColumns(b.context.NewestRound))
	}
	for index := range requestable {
		requestable[index] = state.missing[index] &^ state.busy[index] &^ state.delegated[index] & residues[index%len(residues)]
	}
	return requestable
}

// findRequestablePage returns the newest page with a round that awaits a batch, or nil.
func (b *Backfiller) findRequestablePage() *page {
	for _, p := range b.inventory.pages {
		if b.getRequestable(p, kindSeal) != (roundSet{}) || b.getRequestable(p, kindCertificate) != (roundSet{}) {
			return p
		}
	}
	return nil
}

func (b *Backfiller) estimateAttachmentBytes(kind attachmentKind) int {
	switch seatCount := min(len(b.context.Directory.ListRecords()), membership.MaxCommitteeSize); {
	case kind == kindSeal:
		return seal.Bytes
	case b.attachments.certificateBytes > 0:
		return b.attachments.certificateBytes
	default:
		return certificateOverheadBytes + seatCount*len(round.Hash{}) + membership.GetQuorum(seatCount)*certificate.ReceiptBytes
	}
}

func (b *Backfiller) getDownlinkBytes(duration time.Duration) int {
	return int(float64(b.context.Link.GetDownlink()/8) * duration.Seconds())
}

// countReplyItems returns how many items of itemBytes one request asks for.
func (b *Backfiller) countReplyItems(itemBytes int) int {
	return min(wire.MaxRoundsPerRequest, max(1, min(max(b.getDownlinkBytes(replyTime), minReplyBytes), maxReplyBytes)/itemBytes))
}

func (b *Backfiller) hasAttachmentBudget() bool {
	a := &b.attachments
	if b.schedule.storeError != nil {
		return a.batchCount == 0
	}
	return a.batchCount < maxBatchCount && a.pendingBytes < min(maxAttachmentBudgetBytes, b.getDownlinkBytes(attachmentBudgetTime))
}

// fetchAttachments starts batches, for the newest pages first. A page waits for its headers, so that its batches are full.
func (b *Backfiller) fetchAttachments() {
	s := &b.schedule
	var started []*batch
	for _, p := range b.inventory.pages {
		if p.counts[stateHeaderMissing]+p.counts[stateHeaderRequested] > 0 && s.headerFetchCount > 0 && s.headerBackoff == 0 {
			continue
		}
		for kind := range kindCount {
			for requestable := b.getRequestable(p, kind); requestable != (roundSet{}) && b.hasAttachmentBudget(); {
				started = append(started, b.takeBatch(p, kind, &requestable))
			}
		}
	}
	for _, next := range started {
		next.readHeaders()
	}
}

// takeBatch moves the newest of requestable to a new batch. The rounds of a batch of certificates have the same holders.
func (b *Backfiller) takeBatch(p *page, kind attachmentKind, requestable *roundSet) *batch {
	itemBytes := b.estimateAttachmentBytes(kind)
	maxCount := b.countReplyItems(itemBytes)
	taken := &batch{backfiller: b, kind: kind, state: &p.attachments[kind]}
	for index, step := pageRounds-1, 1; index >= 0 && len(taken.numbers) < maxCount; index -= step {
		if number := p.first + round.Number(index); requestable.has(number) {
			requestable.set(number, false)
			taken.state.busy.set(number, true)
			if taken.numbers = append(taken.numbers, number); kind == kindCertificate {
				step = round.ColumnCount
			}
		}
	}
	taken.budgetBytes = len(taken.numbers) * itemBytes
	b.attachments.batchCount, b.attachments.pendingBytes = b.attachments.batchCount+1, b.attachments.pendingBytes+taken.budgetBytes
	return taken
}
