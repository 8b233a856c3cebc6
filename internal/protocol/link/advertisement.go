package link

import (
	"encoding/json"
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	stateKey = "link-rates"
	// The record follows a rate that has moved by changeRatio. Each recent change
	// widens that by half as much again, and counts half after changeHalfLife.
	changeHalfLife = 10 * time.Minute
	// unconfirmedHoldTime is how long a rate must differ from the record if no probe confirms it.
	unconfirmedHoldTime = 15 * time.Second
	// A record that overstates a congested uplink by urgentRatio attracts so many peers that no probe succeeds.
	urgentRatio = 4
)

// advertisement decides when the node's record follows its estimates. Every node
// downloads a changed record, and may plan its trees again.
type advertisement struct {
	context *core.Context
	// recentChangeCount is the decayed number of changes, as of changedAt.
	recentChangeCount float64
	changedAt         time.Duration
	// holdTimer is pending while an unconfirmed rate differs from the record.
	holdTimer *core.Timer
}

func (a *advertisement) countRecentChanges() float64 {
	return a.recentChangeCount * math.Exp2(float64(a.changedAt-a.context.Now)/float64(changeHalfLife))
}

func (a *advertisement) isOutdated() bool {
	link := a.context.Link
	isFirst := !link.IsAdvertisementKnown() && link.IsUplinkKnown() && link.IsDownlinkKnown()
	limit := math.Pow(changeRatio, 1+a.countRecentChanges()/2)
	return isFirst || getRatio(link.GetUplink(), link.GetAdvertisedUplink()) > limit ||
		getRatio(link.GetDownlink(), link.GetAdvertisedDownlink()) > limit
}

// reviewRates changes the record at once if isSettled, and otherwise after unconfirmedHoldTime.
// isUplinkBounded is set if more than a first probe shows that the uplink is no faster than its estimate.
func (a *advertisement) reviewRates(isSettled, isUplinkBounded bool) {
	link := a.context.Link
	isUrgent := isUplinkBounded && link.IsUplinkCongested() && link.GetAdvertisedUplink() > urgentRatio*link.GetUplink()
	switch {
	case !a.isOutdated():
		a.holdTimer.Stop()
	case (isSettled || isUrgent) && (!link.IsAdvertisementKnown() || a.context.Load.TrySpend(core.CostRecord)):
		a.holdTimer.Stop()
		a.advertiseRates()
		a.context.StartJob(writeJob{a.getDurableRates()}, func() {})
	case !a.holdTimer.IsPending():
		a.holdTimer = a.context.After(unconfirmedHoldTime, func() { a.reviewRates(true, true) })
	}
}

// getDurableRates includes an uplink that is only known to be slow. With core.InitialLinkRate,
// the next start would congest it again.
func (a *advertisement) getDurableRates() core.LinkRates {
	link := a.context.Link
	rates := link.GetMeasuredRates()
	if !link.IsUplinkKnown() && link.GetUplink() <= core.SlowUplink {
		rates.Uplink = link.GetUplink()
	}
	return rates
}

func (a *advertisement) advertiseRates() {
	if a.context.Link.IsAdvertisementKnown() {
		a.recentChangeCount, a.changedAt = a.countRecentChanges()+1, a.context.Now
	}
	a.context.Link.UpdateAdvertisement()
	a.context.Notify(core.CapacityChanged{})
}

// writeJob stores the rates behind the record, so that a restart does not change it.
// After a failure the next start only measures for longer.
type writeJob struct{ rates core.LinkRates }

func (writeJob) GetQueue() core.Queue { return core.QueueBackground }

func (j writeJob) Run(resources core.Resources) {
	if encoded, err := json.Marshal(j.rates); err == nil {
		_ = resources.Store.WriteState(stateKey, encoded)
	}
}

// readJob reads the stored rates. They stay 0 if none are readable.
type readJob struct{ rates core.LinkRates }

func (*readJob) GetQueue() core.Queue { return core.QueueRead }

func (j *readJob) Run(resources core.Resources) {
	if encoded, err := resources.Store.ReadState(stateKey); err != nil || json.Unmarshal(encoded, &j.rates) != nil {
		j.rates = core.LinkRates{}
	}
}
