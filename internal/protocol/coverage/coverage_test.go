package coverage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func newRecords(count int) (records []*membership.Record) {
	for index := range count {
		records = append(records, membership.NewRecord([]byte{byte(index)}, nil, 0, custody.NewHistory(custody.MinGroupCount)))
	}
	return records
}

func TestLastSettledRound(t *testing.T) {
	for _, test := range []struct {
		newest, last round.Number
		age          time.Duration
	}{
		{newest: 0, last: 0, age: time.Hour},
		{newest: 3, last: 0},
		{newest: 3, last: 1, age: time.Second},
		{newest: 3, last: 3, age: time.Hour},
		{newest: 500, last: 497},
		{newest: 500, last: 497, age: -time.Hour},
	} {
		require.Equal(t, test.last, GetLastSettledRound(time.Second, test.newest, test.age), "%+v", test)
	}
}

func TestReportCountsAndOrdersFindings(t *testing.T) {
	records := newRecords(4)
	findings := map[identity.NodeID]Finding{
		records[0].NodeID: {Outcome: OutcomeUnreachable},
		records[1].NodeID: {IsLive: true, Outcome: OutcomeBackfilling},
		records[2].NodeID: {IsLive: true, Outcome: OutcomePassed},
	}
	report := BuildReport(membership.NewDirectory(records), Committees{}, func(id identity.NodeID) Finding { return findings[id] })
	require.Equal(t, Counts{Advertised: 4, Live: 2, Audited: 1, Failed: 2}, report.Members)
	require.Equal(t, Margin{ColumnCount: 8 - 64, CustodianCount: -1}, report.AuditedMargin)
	require.Equal(t, records[2].Columns.Union(records[3].Columns).Len()-64, report.PresumedMargin.ColumnCount)
	require.Len(t, report.Failures, 2)
	require.Equal(t, records[1].NodeID, report.Failures[0].NodeID)
	for index, column := range report.Columns {
		require.Equal(t, index, column.Index)
		require.Equal(t, records[2].Columns.Has(index), column.Audited == 1)
	}
}

func TestLossWithinMarginLeavesEnoughColumns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	getPass := func(identity.NodeID) Finding { return Finding{IsLive: true, Outcome: OutcomePassed} }
	for memberCount := 16; memberCount < 100; memberCount++ {
		records := newRecords(memberCount)
		margin := BuildReport(membership.NewDirectory(records), Committees{}, getPass).AuditedMargin
		random.Shuffle(memberCount, func(i, j int) { records[i], records[j] = records[j], records[i] })
		remaining := BuildReport(membership.NewDirectory(records[margin.CustodianCount:]), Committees{}, getPass).AuditedMargin
		require.GreaterOrEqual(t, remaining.ColumnCount, 0)
	}
	var counts custody.Coverage
	for column := range round.DataColumnCount {
		counts[column] = 3
	}
	require.Equal(t, Margin{ColumnCount: 0, CustodianCount: 2}, computeMargin(counts))
	counts[0] = 0
	require.Equal(t, Margin{ColumnCount: -1, CustodianCount: -1}, computeMargin(counts))
}

func TestReportCountsVersionsAndTheQuorum(t *testing.T) {
	records := newRecords(40)
	records[0].SoftwareVersion, records[1].SoftwareVersion, records[39].IsPublisher = "v2.0.0", "v2.0.0", true
	registry := signRegistry(t, 1, records)
	for downCount, expected := range map[int]QuorumState{0: QuorumSafe, 12: QuorumSafe, 13: QuorumAtRisk, 19: QuorumAtRisk, 20: QuorumLost} {
		findings := map[identity.NodeID]Finding{records[38].NodeID: {IsLive: true, Outcome: OutcomeBackfilling}}
		for _, record := range records[:downCount] {
			findings[record.NodeID] = Finding{Outcome: OutcomeUnreachable}
		}
		report := BuildReport(membership.NewDirectory(records), Committees{Acting: registry.GetCommittee()}, func(id identity.NodeID) Finding { return findings[id] })
		require.Equal(t, expected, report.Quorum.State, downCount)
		require.Equal(t, 19-downCount, report.Quorum.Margin)
		require.Equal(t, map[string]int{"v2.0.0": 2, "unknown": 38}, report.Versions)
	}
}
