package backfill

import (
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Counts are the items of earlier rounds that a node lacks. Those that depend on missing headers, or
// on rounds that await the scan, are estimated from the others.
type Counts struct {
	// Columns leaves out those that no connected member has.
	Headers, Columns, Seals, Certificates int
}

// Status describes the work that is left.
type Status struct {
	// MissingColumnCount is the number of advertised round and column pairs that
	// are not stored, without those that confirmation is delivering, those of given-up variants, and the
	// unobtainable ones of abandoned rounds. It is at least 1 while IsScanning is set, Missing is not zero or
	// IsSeekingEvidence returns true, so 0 always means complete.
	MissingColumnCount int
	// UnobtainableColumnCount of them are at no connected member. It is 0 while no member responds.
	UnobtainableColumnCount int
	Missing                 Counts
	// MissingBytes is the size of Missing.
	MissingBytes int64
	// RemainingTime estimates when they will be stored, at the recent rate. It is 0 while nothing arrives.
	RemainingTime time.Duration
	// DownloadedBytes is the size of the items that the running backfill has stored.
	DownloadedBytes int64
	// CompletedBytes is the size of the columns that have been stored since the start.
	CompletedBytes int64
	// ReceivedBytes counts the chunk data downloaded since the start, samples included.
	ReceivedBytes int64
	// JoinedRound is the first round that gets a verdict unasked, or 0 if undecided.
	JoinedRound round.Number
	// IsScanning is set until the store has been compared with the current
	// advertisement and the network's newest round, and the configured custody count is applied or refused.
	IsScanning bool
	// StoreError is the error of the last commit, or nil.
	StoreError error
}

// counts is Counts with what the size of the columns needs.
type counts struct {
	headers, columns, seals, certificates float64
	cells                                 float64
}

func (c counts) add(other counts) counts {
	return counts{c.headers + other.headers, c.columns + other.columns, c.seals + other.seals, c.certificates + other.certificates, c.cells + other.cells}
}

// getExcess returns the amounts by which share of c exceeds known.
func (c counts) getExcess(share float64, known counts) counts {
	return counts{
		max(0, share*c.headers-known.headers), max(0, share*c.columns-known.columns), max(0, share*c.seals-known.seals),
		max(0, share*c.certificates-known.certificates), max(0, share*c.cells-known.cells),
	}
}

// addEntry adds the header and the columns of a round. A missing header's round has the mean size.
func (c *counts) addEntry(deficit entry, sizes roundSizes, maxRows int) {
	columnCount := float64(deficit.missingCount - deficit.abortedCount)
	if deficit.lacksHeader() {
		c.headers++
	}
	if deficit.rowCount > 0 {
		c.columns, c.cells = c.columns+columnCount, c.cells+columnCount*float64(deficit.rowCount)
	} else if columnCount > 0 {
		c.columns, c.cells = c.columns+columnCount*sizes.getShareWithRows(), c.cells+columnCount*sizes.getMeanRowCount(maxRows)
	}
}

// addAttachments adds those of a round. isSought says whether the delegated ones count.
func (b *Backfiller) addAttachments(c *counts, p *page, number round.Number, isSought bool) {
	isMissing := func(state *attachmentState) bool {
		return p.entries[number-p.first].lacksHeader() || state.missing.has(number) && (isSought || !state.delegated.has(number))
	}
	if isMissing(&p.attachments[kindSeal]) {
		c.seals++
	}
	// A round that was given up need not have a certificate.
	decided := b.context.Proof.GetCheckpoint()
	if isMissing(&p.attachments[kindCertificate]) && b.isHolder(number) && (decided == nil || !decided.IsAborted(number)) {
		c.certificates++
	}
}

// countMissing returns what the rounds from first to last lack, which p must hold.
func (b *Backfiller) countMissing(p *page, first, last round.Number) (missing counts) {
	for number := first; number <= last; number++ {
		missing.addEntry(p.entries[number-p.first], b.progress.sizes, b.context.Config.MaxRows)
		b.addAttachments(&missing, p, number, false)
	}
	return missing
}

// estimateUncounted returns what else the scan will find missing, if the pages that await it are like the scanned ones.
func (b *Backfiller) estimateUncounted() (uncounted counts) {
	v := &b.inventory
	for _, p := range v.pages {
		if first, last := v.getUnscannedRange(p); last > 0 && v.sampledRoundCount > 0 {
			share := float64(last-first+1) / float64(v.sampledRoundCount)
			uncounted = uncounted.add(v.sampled.getExcess(share, b.countMissing(p, first, last)))
		}
	}
	return uncounted
}

// GetStatus returns the work that is left.
func (b *Backfiller) GetStatus() Status {
	status := Status{
		CompletedBytes: b.progress.columnBytes, DownloadedBytes: b.progress.downloadedBytes, ReceivedBytes: b.engine.GetStatus().RepairBytes,
		JoinedRound: b.table.GetJoinedRound(), StoreError: b.schedule.storeError,
		IsScanning: b.inventory.isUncounted || b.mayBeStale() || b.context.CustodyState.IsUnknown() || b.IsOfferUndecided(),
	}
	config, missing, isSought := b.context.Config, b.estimateUncounted(), b.IsSeekingEvidence()
	for _, p := range b.inventory.pages {
		isAnswered, announced := b.getAnswers(p)
		for index, deficit := range p.entries[:] {
			number, isUnobtainable := p.first+round.Number(index), deficit.state == stateWaiting && isAnswered && announced.Bit(index) == 0
			if (isUnobtainable || b.isHeaderUnobtainable(deficit)) && b.isAbandoned(number, deficit) {
				continue
			}
			b.addAttachments(&missing, p, number, isSought)
			if isUnobtainable {
				status.UnobtainableColumnCount += int(deficit.missingCount - deficit.abortedCount)
			} else {
				missing.addEntry(deficit, b.progress.sizes, config.MaxRows)
			}
		}
	}
	for _, unproven := range b.syncer.ListUnprovenRounds() {
		columnCount := float64(min(unproven.Last-unproven.First+1, config.RetentionRounds)) * float64(b.table.GetAdvertisedColumns(unproven.Last).Len())
		missing = missing.add(counts{columns: columnCount, cells: columnCount * b.progress.sizes.getMeanRowCount(config.MaxRows)})
	}
	roundUp := func(count float64) int { return int(math.Ceil(count)) }
	status.Missing = Counts{roundUp(missing.headers), roundUp(missing.columns), roundUp(missing.seals), roundUp(missing.certificates)}
	status.MissingBytes = int64(missing.cells*float64(config.GetChunkBytes(1)) + missing.headers*float64(b.progress.sizes.getHeaderBytes(b.context)) +
		missing.seals*float64(b.estimateAttachmentBytes(kindSeal)) + missing.certificates*float64(b.estimateAttachmentBytes(kindCertificate)))
	status.RemainingTime = b.progress.estimateTime(b.context, status.MissingBytes)
	status.MissingColumnCount = status.Missing.Columns + status.UnobtainableColumnCount
	if status.MissingColumnCount == 0 && (isSought || status.Missing != Counts{}) {
		status.MissingColumnCount = 1
	}
	if status.IsScanning {
		status.MissingColumnCount = max(status.UnobtainableColumnCount+1, status.MissingColumnCount)
	}
	return status
}

// isAbandoned reports whether the incomplete variants of a round were never promised, and
// are superseded or given up by a checkpoint. A missing header is superseded if it is above the chain.
func (b *Backfiller) isAbandoned(number round.Number, deficit entry) bool {
	if deficit.isPromised || deficit.rowCount == 0 && !deficit.lacksHeader() {
		return false
	}
	proof := b.context.Proof
	isSuperseded := !deficit.isRequired && (!deficit.lacksHeader() || number > b.context.GetChainHeight())
	return isSuperseded || proof != nil && proof.Checkpoint.IsAborted(number)
}

// mayBeStale reports whether the network may know later rounds or a higher advertisement.
func (b *Backfiller) mayBeStale() bool {
	c := b.context
	return c.CustodyState.IsProvisional() || !c.CustodyState.IsConfirmed() && c.NewestRound == 0 || !b.syncer.IsCaughtUp() && c.MemberCount != 1
}

// getAnswers reports whether a responsive member has answered the queries for a page,
// and returns the page's rounds that trusted members have announced.
func (b *Backfiller) getAnswers(p *page) (isAnswered bool, announced *big.Int) {
	announced = new(big.Int)
	for _, member := range b.suppliers {
		isAnswered = isAnswered || !member.peer.IsSuspect && !member.isQuerying && !slices.Contains(member.unqueried, p.first)
		if offered := member.findPage(p.first); offered != nil && member.isTrusted {
			announced.Or(announced, &offered.rounds)
		}
	}
	return isAnswered, announced
}
