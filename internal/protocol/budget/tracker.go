package budget

import (
	"encoding/json"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// Optional work stops at a forecast of limitShare of the budget, and resumes below resumeShare.
	limitShare, resumeShare = 0.97, 0.92
	// The ledger is saved after minSavePeriod, so that a node that often crashes still counts,
	// and then at doubling periods up to maxSavePeriod, or sooner with maxUnsavedBytes.
	minSavePeriod, maxSavePeriod = time.Minute, 15 * time.Minute
	maxUnsavedBytes              = 1e9
)

// Sample is a reading of the node. Its counters and Uptime are 0 at the start of the process.
type Sample struct {
	// Now may be wrong and may jump. It selects the month, and all durations come from Uptime.
	Now                      time.Time
	Uptime                   time.Duration
	ReceivedBytes, SentBytes int64
	// BackfilledBytes is the column data that backfill has received, and MissingBytes what it lacks.
	BackfilledBytes, MissingBytes int64
	// Demand is that of the present custody at the recent round size.
	Demand Demand
}

// Traffic describes the current billing month.
type Traffic struct {
	MonthStart    time.Time `json:"month_start"`
	MonthEnd      time.Time `json:"month_end"`
	ReceivedBytes int64     `json:"received_bytes"`
	SentBytes     int64     `json:"sent_bytes"`
	// UsedBytes is what the provider counts of both.
	UsedBytes int64 `json:"used_bytes"`
	// ForecastBytes is UsedBytes at MonthEnd, if the node runs until then and limits its work as its budget requires.
	ForecastBytes int64 `json:"forecast_bytes"`
	// BudgetBytes is 0 without a budget.
	BudgetBytes int64 `json:"budget_bytes"`
	// IsLimited is set while the node leaves optional work to others.
	IsLimited bool `json:"is_limited"`
}

// Tracker turns samples into a month's traffic and forecast.
type Tracker struct {
	budget    core.Budget
	ledger    ledger
	isLimited bool
	// last is the newest sample, and saved the newest at the last call of Save.
	last, saved Sample
}

// NewTracker returns a tracker that has counted nothing.
func NewTracker(budget core.Budget) *Tracker { return &Tracker{budget: budget} }

// Restore loads a result of Save. After an error the tracker has counted nothing.
func (t *Tracker) Restore(encoded []byte) (err error) {
	t.ledger, err = decodeLedger(encoded)
	return err
}

// IsSaveDue reports whether a power loss would now lose too much of the count.
func (t *Tracker) IsSaveDue() bool {
	age := t.last.Uptime - t.saved.Uptime
	unsavedBytes := t.last.ReceivedBytes + t.last.SentBytes - t.saved.ReceivedBytes - t.saved.SentBytes
	return age >= minSavePeriod && (age >= min(t.saved.Uptime, maxSavePeriod) || unsavedBytes >= maxUnsavedBytes)
}

// Save returns the state for Restore. If the caller cannot write it, the next result makes up for that.
func (t *Tracker) Save() ([]byte, error) {
	t.saved = t.last
	return json.Marshal(t.ledger)
}

// Update counts the traffic since the previous sample, and decides whether optional work is limited.
func (t *Tracker) Update(sample Sample) Traffic {
	t.recordSample(sample)
	current := findMonth(sample.Now, t.budget.ResetDay)
	traffic := Traffic{MonthStart: current.start, MonthEnd: current.end, BudgetBytes: t.budget.TrafficBytes}
	traffic.ReceivedBytes, traffic.SentBytes = t.ledger.sumMonth(current, findMonth(current.start.Add(-day), t.budget.ResetDay))
	traffic.UsedBytes = int64(countDownload(t.budget, float64(traffic.ReceivedBytes))) + traffic.SentBytes
	backfillBytes := countDownload(t.budget, downloadOverhead*float64(sample.MissingBytes))
	forecast := func(rate meanRate, assumedRate float64) float64 {
		bytesPerSecond := max(rate.estimate(t.budget, assumedRate), sample.Demand.Required)
		return float64(traffic.UsedBytes) + backfillBytes + bytesPerSecond*current.end.Sub(sample.Now).Seconds()
	}
	// The mean rate falls while the node is limited, so it alternates and ends the month near its budget.
	forecastBytes, budgetBytes, share := forecast(t.ledger.Rate, sample.Demand.Typical), float64(t.budget.TrafficBytes), limitShare
	if t.isLimited {
		share = resumeShare
	}
	t.isLimited = budgetBytes > 0 && forecastBytes > share*budgetBytes
	if t.isLimited {
		forecastBytes = max(forecast(t.ledger.LimitedRate, sample.Demand.Required), min(forecastBytes, limitShare*budgetBytes))
	}
	traffic.ForecastBytes, traffic.IsLimited = int64(forecastBytes), t.isLimited
	return traffic
}

func (t *Tracker) recordSample(sample Sample) {
	elapsed, receivedBytes, sentBytes := sample.Uptime-t.last.Uptime, sample.ReceivedBytes-t.last.ReceivedBytes, sample.SentBytes-t.last.SentBytes
	t.ledger.addTraffic(sample.Now, receivedBytes, sentBytes)
	// Backfill ends, so the forecast adds its remainder and not its rate.
	backfillBytes := downloadOverhead * float64(sample.BackfilledBytes-t.last.BackfilledBytes)
	measured := meanRate{max(0, float64(receivedBytes)-backfillBytes), float64(sentBytes), elapsed.Seconds()}
	t.ledger.Rate.advance(elapsed, measured)
	if !t.isLimited {
		measured = meanRate{}
	}
	t.ledger.LimitedRate.advance(elapsed, measured)
	t.last = sample
}
