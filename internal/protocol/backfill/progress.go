package backfill

import (
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	maxRemainingTime = 365 * 24 * time.Hour
	// minMemory is the shortest decay time of the measured rate. It spans the pause for a new round.
	minMemory = 6 * time.Second
	// emptyHeaderBytes and commitmentBytes estimate the size of a header.
	emptyHeaderBytes, commitmentBytes = 256, 48
)

// progress measures the rate at which items are stored.
type progress struct {
	columnBytes int64
	// downloadedBytes is the size of all items. recentBytes of them took recentSeconds, and both decay.
	// All three are 0 between two backfills.
	downloadedBytes            int64
	recentBytes, recentSeconds float64
	startedAt, updatedAt       time.Duration
	sizes                      roundSizes
	// advancedAt is when the last item was stored, or isRunning was set.
	advancedAt time.Duration
	isRunning  bool
}

// roundSizes sums the headers that backfill has fetched. Without any, rounds count as full.
type roundSizes struct {
	roundCount, withRowsCount, rowCount, headerBytes int
}

func (s roundSizes) getShareWithRows() float64 {
	if s.roundCount == 0 {
		return 1
	}
	return float64(s.withRowsCount) / float64(s.roundCount)
}

func (s roundSizes) getMeanRowCount(maxRows int) float64 {
	if s.roundCount == 0 {
		return float64(maxRows)
	}
	return float64(s.rowCount) / float64(s.roundCount)
}

func (s roundSizes) getHeaderBytes(context *core.Context) int {
	if s.roundCount == 0 {
		return emptyHeaderBytes + commitmentBytes*context.Config.MaxRows
	}
	return s.headerBytes / s.roundCount
}

func (p *progress) addHeader(context *core.Context, header *round.Header) {
	s := p.sizes
	p.sizes = roundSizes{s.roundCount + 1, s.withRowsCount + min(1, header.RowCount()), s.rowCount + header.RowCount(), s.headerBytes + len(header.Encode())}
	p.addBytes(context, len(header.Encode()))
}

func (p *progress) addColumns(context *core.Context, byteCount int) {
	p.columnBytes += int64(byteCount)
	p.addBytes(context, byteCount)
}

func (p *progress) addBytes(context *core.Context, byteCount int) {
	p.downloadedBytes, p.advancedAt = p.downloadedBytes+int64(byteCount), context.Now
	if !context.Link.IsDownlinkKnown() && context.Now < context.Config.Interval { // Backfill yields to the first probes.
		return
	}
	elapsed := (context.Now - p.updatedAt).Seconds()
	if p.recentBytes == 0 {
		p.startedAt = context.Now
		elapsed = upload.GetTransferTime(byteCount, context.Link.GetSpareDownlink()).Seconds()
	}
	// The memory grows to two intervals. At first it is short, because the rate is still rising.
	decay := math.Exp(-elapsed / max(minMemory, min((context.Now-p.startedAt)/2, 2*context.Config.Interval)).Seconds())
	p.recentBytes, p.recentSeconds, p.updatedAt = decay*p.recentBytes+float64(byteCount), decay*p.recentSeconds+elapsed, context.Now
}

// setRunning records the start or the end of a backfill.
func (p *progress) setRunning(context *core.Context, isRunning bool) {
	if !isRunning {
		p.downloadedBytes, p.recentBytes, p.recentSeconds = 0, 0, 0
	} else if !p.isRunning {
		p.advancedAt = context.Now
	}
	p.isRunning = isRunning
}

// estimateTime uses the downlink until it has half of minMemory of measurements. It returns 0 while nothing arrives.
func (p *progress) estimateTime(context *core.Context, byteCount int64) time.Duration {
	if context.Now-p.advancedAt > max(minMemory, context.Config.Interval) {
		return 0
	}
	bitsPerSecond := context.Link.GetDownlink()
	if context.Link.IsDownlinkKnown() {
		bitsPerSecond = context.Link.GetSpareDownlink()
	}
	bytesPerSecond := float64(bitsPerSecond) / 8 / upload.WireOverhead
	if seconds := p.recentSeconds + (context.Now - p.updatedAt).Seconds(); p.recentBytes > 0 && seconds > minMemory.Seconds()/2 {
		bytesPerSecond = p.recentBytes / seconds
	}
	return time.Duration(min(float64(byteCount)/bytesPerSecond, maxRemainingTime.Seconds()) * float64(time.Second))
}
