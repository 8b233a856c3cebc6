package node

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/transport"
)

func TestEachSymptomGivesItsProblem(t *testing.T) {
	for _, test := range []struct {
		code     ProblemCode
		expected string
		change   func(*Status, *symptoms)
	}{
		{"", "", func(*Status, *symptoms) {}},
		{"", "", func(s *Status, o *symptoms) { s.UptimeSeconds, s.PeerCount, o.hasInboundPeer = 1, 0, false }},
		{"", "", func(_ *Status, o *symptoms) { o.hasRegistry, o.isRegistered = false, false }},
		{ProblemNotRegistered, "not in the registry", func(_ *Status, o *symptoms) { o.isRegistered = false }},
		{ProblemNoPeers, "not connected", func(s *Status, o *symptoms) { s.PeerCount, o.hasInboundPeer = 0, false }},
		{ProblemUnreachable, "no relay", func(s *Status, _ *symptoms) { s.Reachability = transport.ReachabilityUnreachable }},
		{ProblemUnreachable, "No peer has opened", func(_ *Status, o *symptoms) { o.hasInboundPeer = false }},
		{ProblemClockOffset, "1m0s behind", func(_ *Status, o *symptoms) { o.clockOffset = -time.Minute }},
		{ProblemClockOffset, "1h0m0s ahead of", func(_ *Status, o *symptoms) { o.clockOffset = time.Hour }},
		{ProblemDiskLow, "needs 105.0 GB", func(s *Status, _ *symptoms) { s.DiskRequiredBytes = 105e9 }},
		{ProblemDiskLow, "too small", func(_ *Status, o *symptoms) { o.spaceError = errors.New("too small") }},
		{ProblemStoreFailure, "fsync failed", func(_ *Status, o *symptoms) { o.storeError = errors.New("fsync failed") }},
		{ProblemBackfilling, "about 2h0m0s left", func(s *Status, _ *symptoms) { s.MissingColumnCount, s.BackfillSeconds = 9, 7200 }},
		{ProblemNoNewRounds, "for 2m0s", func(_ *Status, o *symptoms) { o.sinceNewestRound = 2 * time.Minute }},
		{ProblemTooFewMembers, "round 7 is the newest", func(s *Status, o *symptoms) { s.LatestRound, o.isAwaitingWitnesses = 7, true }},
		{ProblemEquivocation, "for 2 rounds", func(_ *Status, o *symptoms) { o.equivocationCount = 2 }},
	} {
		status := Status{UptimeSeconds: 3600, PeerCount: 100, DiskUsedBytes: 1e9, DiskFreeBytes: 9e9, DiskRequiredBytes: 10e9}
		observed := symptoms{interval: 12 * time.Second, sinceNewestRound: 12 * time.Second, hasRegistry: true, isRegistered: true, hasInboundPeer: true}
		test.change(&status, &observed)
		problems := listProblems(status, observed)
		if test.code == "" {
			require.Empty(t, problems)
			continue
		}
		require.Len(t, problems, 1, test.code)
		require.Equal(t, test.code, problems[0].Code)
		require.Contains(t, problems[0].Message, test.expected)
		require.NotEmpty(t, problems[0].Remedy)
	}
}

func TestClockOffsetIgnoresLateHeadersAndFollowsAJump(t *testing.T) {
	var observed observations
	header := &round.Header{ReleasedAt: time.Unix(1000, 0)}
	addDelays := func(delays ...time.Duration) time.Duration {
		for _, delay := range delays {
			observed.addRound(header, header.ReleasedAt.Add(delay))
		}
		return estimateClockOffset(observed.headerDelays)
	}
	require.Zero(t, addDelays(time.Minute))
	require.Equal(t, time.Millisecond, addDelays(time.Millisecond, time.Minute))
	for range clockSampleCount - 2 {
		require.Equal(t, time.Millisecond, addDelays(time.Hour))
	}
	require.Equal(t, time.Hour, addDelays(time.Hour, time.Hour))
}

func TestSubscriberThatFallsBehindIsClosed(t *testing.T) {
	var feed noticeFeed
	notices, cancel := feed.subscribe(func(notice core.Event) bool { return notice != "ignored" })
	defer cancel()
	for index := range subscriptionCapacity + 2 {
		feed.publish("ignored")
		feed.publish(index)
	}
	count := 0
	for notice := range notices {
		require.Equal(t, count, notice)
		count++
	}
	require.Equal(t, subscriptionCapacity, count)
}
