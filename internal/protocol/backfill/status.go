package backfill

import (
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const maxRemainingTime = 365 * 24 * time.Hour

// Status describes the work that is left.
type Status struct {
	// MissingColumnCount is the number of advertised round and column pairs that
	// are not stored, without those that confirmation is delivering, those of given-up variants, and the
	// unobtainable ones of abandoned rounds. It is at least 1 while IsScanning is set or IsSeekingEvidence
	// returns true, so 0 always means complete. During a scan it includes an estimate for the remaining rounds.
	MissingColumnCount int
	// UnobtainableColumnCount of them are at no connected member. It is 0 while no member responds.
	UnobtainableColumnCount int
	// MissingBytes is the size of the obtainable ones, estimated for rounds whose header is missing.
	MissingBytes int64
	// RemainingTime estimates when they will be stored, at the recent rate.
	RemainingTime time.Duration
	// CompletedBytes is what has been stored since the start.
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

// progress measures the rate at which columns are stored.
type progress struct {
	completedBytes int64
	// recentBytes took recentSeconds. Both decay, and are 0 between two backfills.
	recentBytes, recentSeconds float64
	startedAt, updatedAt       time.Duration
}

func (p *progress) addBytes(context *core.Context, byteCount int) {
	elapsed := (context.Now - p.updatedAt).Seconds()
	if p.recentBytes == 0 {
		p.startedAt = context.Now
		elapsed = upload.GetTransferTime(byteCount, context.Link.GetSpareDownlink()).Seconds()
	}
	// The memory grows to two intervals. At first it is short, because the rate is still rising.
	decay := math.Exp(-elapsed / max(2*time.Second, min((context.Now-p.startedAt)/4, 2*context.Config.Interval)).Seconds())
	p.recentBytes, p.recentSeconds, p.updatedAt = decay*p.recentBytes+float64(byteCount), decay*p.recentSeconds+elapsed, context.Now
	p.completedBytes += int64(byteCount)
}

func (p *progress) resetRate() { p.recentBytes, p.recentSeconds = 0, 0 }

// estimateTime uses the spare downlink until it has a second of measurements.
func (p *progress) estimateTime(context *core.Context, byteCount int64) time.Duration {
	bytesPerSecond := float64(context.Link.GetSpareDownlink()) / 8 / upload.WireOverhead
	if seconds := p.recentSeconds + (context.Now - p.updatedAt).Seconds(); p.recentBytes > 0 && seconds > 1 {
		bytesPerSecond = p.recentBytes / seconds
	}
	return time.Duration(min(float64(byteCount)/bytesPerSecond, maxRemainingTime.Seconds()) * float64(time.Second))
}

// GetStatus returns the work that is left.
func (b *Backfiller) GetStatus() Status {
	status := Status{
		CompletedBytes: b.progress.completedBytes, ReceivedBytes: b.engine.GetStatus().RepairBytes,
		JoinedRound: b.table.GetJoinedRound(), StoreError: b.schedule.storeError,
		IsScanning: b.inventory.isUncounted || b.mayBeStale() || b.context.IsCustodyUnknown || b.IsOfferUndecided(),
	}
	var cellCount, sizedColumnCount int64
	for _, p := range b.inventory.pages {
		isAnswered, announced := b.getAnswers(p)
		for index, deficit := range p.entries[:] {
			isUnobtainable := deficit.state == stateWaiting && isAnswered && announced.Bit(index) == 0
			if (isUnobtainable || b.isHeaderUnobtainable(deficit)) && b.isAbandoned(p.first+round.Number(index), deficit) {
				continue
			}
			missingCount := int(deficit.missingCount - deficit.abortedCount)
			status.MissingColumnCount += missingCount
			if isUnobtainable {
				status.UnobtainableColumnCount += missingCount
			} else if deficit.rowCount > 0 {
				cellCount, sizedColumnCount = cellCount+int64(missingCount)*int64(deficit.rowCount), sizedColumnCount+int64(missingCount)
			}
		}
	}
	status.MissingColumnCount += b.inventory.estimateUncountedColumns()
	for _, unproven := range b.syncer.ListUnprovenRounds() {
		roundCount := min(unproven.Last-unproven.First+1, b.context.Config.RetentionRounds)
		status.MissingColumnCount += int(roundCount) * b.table.GetAdvertisedColumns(unproven.Last).Len()
	}
	meanRowCount := float64(b.context.Config.MaxRows)
	if sizedColumnCount > 0 {
		meanRowCount = float64(cellCount) / float64(sizedColumnCount)
	}
	status.MissingBytes = int64(meanRowCount * float64(status.MissingColumnCount-status.UnobtainableColumnCount) * float64(b.context.Config.GetChunkBytes(1)))
	status.RemainingTime = b.progress.estimateTime(b.context, status.MissingBytes)
	if status.MissingColumnCount == 0 && b.IsSeekingEvidence() {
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
	return c.IsCustodyProvisional || c.IsCustodyUnconfirmed && c.NewestRound == 0 || !b.syncer.IsCaughtUp() && c.MemberCount != 1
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
