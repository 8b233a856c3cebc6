package budget

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

// A test node receives 10 GB a day, and sends 10 GB, or 1 GB while it is limited.
const gigabyte, dailyRate = 1e9, 1e9 / 86400.0

var april = time.Date(2030, time.April, 1, 0, 0, 0, 0, time.UTC)

type testNode struct {
	tracker *Tracker
	sample  Sample
	traffic Traffic
	// readRate is the upload to clients, which no limit lowers.
	readRate               float64
	saved                  []byte
	saveCount, changeCount int
}

func startTestNode(budget core.Budget, now time.Time) *testNode {
	return &testNode{tracker: NewTracker(budget), sample: Sample{Now: now, Demand: Demand{Typical: 20 * dailyRate, Required: 11 * dailyRate}}}
}

func (n *testNode) run(t *testing.T, duration time.Duration) {
	const step = time.Minute
	for range duration / step {
		uploadRate := 10 * dailyRate
		if n.traffic.IsLimited {
			uploadRate = dailyRate
		}
		n.sample.Now, n.sample.Uptime = n.sample.Now.Add(step), n.sample.Uptime+step
		n.sample.ReceivedBytes += int64(10 * dailyRate * step.Seconds())
		n.sample.SentBytes += int64((uploadRate + n.readRate) * step.Seconds())
		wasLimited := n.traffic.IsLimited
		if n.traffic = n.tracker.Update(n.sample); n.traffic.IsLimited != wasLimited {
			n.changeCount++
		}
		if n.tracker.IsSaveDue() {
			var err error
			n.saved, err = n.tracker.Save()
			require.NoError(t, err)
			n.saveCount++
		}
	}
}

// losePower restarts the node from its last save.
func (n *testNode) losePower(t *testing.T) {
	n.tracker, n.sample = NewTracker(n.tracker.budget), Sample{Now: n.sample.Now, Demand: n.sample.Demand}
	require.NoError(t, n.tracker.Restore(n.saved))
}

func TestForecastIsTheMonthsTraffic(t *testing.T) {
	for budget, dailyBytes := range map[core.Budget]float64{{}: 20 * gigabyte, {IsOnlySentCounted: true}: 10 * gigabyte} {
		n := startTestNode(budget, april.Add(10*day))
		n.sample.Demand = Demand{}
		n.run(t, 2*day)
		require.InEpsilon(t, 2*dailyBytes, n.traffic.UsedBytes, 0.001)
		require.InEpsilon(t, 20*dailyBytes, n.traffic.ForecastBytes, 0.001)
		require.Empty(t, n.traffic.ListProblems())
	}
}

func TestForecastCountsBackfillAndLinkProbesOnce(t *testing.T) {
	n := startTestNode(core.Budget{}, april)
	n.sample.ReceivedBytes, n.sample.MissingBytes = 6e6, 100*gigabyte
	n.run(t, time.Minute)
	require.InEpsilon(t, 708*gigabyte, n.traffic.ForecastBytes, 0.01)
	n.sample.ReceivedBytes += 54 * gigabyte
	n.sample.BackfilledBytes, n.sample.MissingBytes = 50*gigabyte, 50*gigabyte
	n.run(t, 5*time.Hour)
	require.InEpsilon(t, 708*gigabyte, n.traffic.ForecastBytes, 0.01)
}

func TestLimitKeepsEachMonthWithinItsBudget(t *testing.T) {
	n := startTestNode(core.Budget{TrafficBytes: 450 * gigabyte}, april)
	n.run(t, time.Minute)
	require.Equal(t, health.TrafficLimited.Code, n.traffic.ListProblems()[0].Code)
	for range 3 {
		for end := n.traffic.MonthEnd; end.Sub(n.sample.Now) > time.Hour; {
			n.run(t, time.Hour)
			require.LessOrEqual(t, n.traffic.ForecastBytes, n.traffic.BudgetBytes)
		}
		require.Greater(t, n.traffic.UsedBytes, n.traffic.BudgetBytes*9/10, "the node must use its budget for optional work")
		n.run(t, time.Hour)
		require.Less(t, n.traffic.UsedBytes, int64(gigabyte))
	}
	require.Less(t, n.changeCount, 4*91)
}

func TestWarningPrecedesTheExcess(t *testing.T) {
	n := startTestNode(core.Budget{TrafficBytes: 300 * gigabyte}, april)
	n.run(t, time.Minute)
	require.Equal(t, health.TrafficOverBudget.Code, n.traffic.ListProblems()[0].Code)

	n = startTestNode(core.Budget{TrafficBytes: 700 * gigabyte}, april)
	n.run(t, 5*day)
	require.Empty(t, n.traffic.ListProblems())
	n.readRate = 30 * dailyRate
	n.run(t, 12*time.Hour)
	require.Equal(t, health.TrafficOverBudget.Code, n.traffic.ListProblems()[0].Code)
	n.readRate = 0
	n.run(t, 5*day)
	require.Empty(t, n.traffic.ListProblems())
}

func TestPowerLossLosesLittleAndSavesAreRare(t *testing.T) {
	n := startTestNode(core.Budget{}, april)
	n.run(t, day)
	require.Less(t, n.saveCount, 102)
	n.losePower(t)
	n.run(t, time.Minute)
	require.InDelta(t, 20*gigabyte, n.traffic.UsedBytes, 20*dailyRate*maxSavePeriod.Seconds())
	usedBytes := n.traffic.UsedBytes
	for range 720 {
		n.losePower(t)
		n.run(t, 2*time.Minute)
	}
	require.InEpsilon(t, 20*gigabyte, n.traffic.UsedBytes-usedBytes, 0.01, "a node that crashes often must still count")
}

func TestCorrectedClockRestoresTheMonth(t *testing.T) {
	for name, offset := range map[string]time.Duration{"1970": -time.Duration(april.Unix()) * time.Second, "next month": 30 * day, "2100": 70 * 365 * day} {
		n := startTestNode(core.Budget{TrafficBytes: 700 * gigabyte}, april.Add(-day))
		n.run(t, 11*day)
		n.sample.Now = n.sample.Now.Add(offset)
		n.run(t, day)
		n.losePower(t)
		n.sample.Now = n.sample.Now.Add(-offset)
		n.run(t, day)
		require.InEpsilon(t, 240*gigabyte, n.traffic.UsedBytes, 0.01, name)
		require.InEpsilon(t, 600*gigabyte, n.traffic.ForecastBytes, 0.01, name)
		n.run(t, 33*day)
		require.InDelta(t, 310*gigabyte, n.traffic.UsedBytes, 11*gigabyte, name)
		require.Zero(t, n.changeCount, name)
	}
}

func TestLedgerIsBounded(t *testing.T) {
	n := startTestNode(core.Budget{}, april)
	for range 2 * maxEntryCount {
		n.sample.Now = n.sample.Now.Add(day)
		n.run(t, time.Minute)
	}
	require.Len(t, n.tracker.ledger.Entries, maxEntryCount)
	n.losePower(t)
}

func TestBillingMonths(t *testing.T) {
	for _, test := range []struct {
		resetDay        int
		now, start, end string
	}{
		{0, "2030-12-31T23:59:59Z", "2030-12-01", "2031-01-01"},
		{1, "2030-05-01T01:00:00+02:00", "2030-04-01", "2030-05-01"},
		{15, "2030-01-14T12:00:00Z", "2029-12-15", "2030-01-15"},
		{15, "2030-01-15T00:00:00Z", "2030-01-15", "2030-02-15"},
		{31, "2032-02-28T00:00:00Z", "2032-01-31", "2032-02-29"},
		{31, "2030-03-01T00:00:00Z", "2030-02-28", "2030-03-31"},
	} {
		now, err := time.Parse(time.RFC3339, test.now)
		require.NoError(t, err)
		found := findMonth(now, test.resetDay)
		require.Equal(t, []string{test.start, test.end}, []string{found.start.Format(time.DateOnly), found.end.Format(time.DateOnly)})
	}
}

func TestDamagedLedgerIsRefused(t *testing.T) {
	for _, text := range []string{"", "\x00\x00", `{"days":[{"sent_bytes":-1}]}`, `{"rate":{"sent_bytes":1e300}}`, `{"days":[{"sent_bytes":5}`} {
		tracker := NewTracker(core.Budget{})
		require.Error(t, tracker.Restore([]byte(text)), text)
		require.Zero(t, tracker.ledger)
	}
}

func TestOfferMustFitFullRounds(t *testing.T) {
	config := &core.Config{Parameters: round.Parameters{MaxRows: 48, Interval: 12 * time.Second, RetentionRounds: 129_600}, ProofBytes: 48}
	for budget, expected := range map[core.Budget]string{
		{}:                             "",
		{DiskBytes: 230 * gigabyte}:    "",
		{DiskBytes: 200 * gigabyte}:    "disk_budget is 200.0 GB",
		{TrafficBytes: 800 * gigabyte}: "",
		{TrafficBytes: 700 * gigabyte}: "traffic_budget is 700.0 GB",
		{TrafficBytes: 100 * gigabyte, IsOnlySentCounted: true}: "",
	} {
		config.Budget = budget
		require.NoError(t, CheckOffer(config, 16, 16))
		if err := CheckOffer(config, 8, 16); expected == "" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, ErrExceeded)
			require.ErrorContains(t, err, expected)
		}
	}
}

func TestDiskWarningPrecedesTheExcess(t *testing.T) {
	require.Empty(t, ListDiskProblems(0, 5, 100))
	require.Empty(t, ListDiskProblems(100, 5, 100))
	require.Len(t, ListDiskProblems(99, 5, 100), 1)
	require.Len(t, ListDiskProblems(99, 100, 5), 1)
}
