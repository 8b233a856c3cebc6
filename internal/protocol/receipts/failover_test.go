package receipts_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestReceiptsOfAnInterruptedRoundFollowTheNewTermsFirstHeader(t *testing.T) {
	n := startNetwork(t, 24, 2)
	standby := n.StartStandby()
	n.Run(protocoltest.Interval)
	n.publisher.ReleaseCommitted()
	n.Run(time.Second)
	interrupted := n.publisher.Release(8)
	n.Run(100 * time.Millisecond)
	n.Publisher.Kill()
	standby.WaitForTerm()
	requestCount := countSearchRequests(n.Members...)
	standby.Release(8)
	n.waitForAcceptance(protocoltest.Interval, interrupted, n.Members...)
	require.Zero(t, *requestCount)
}

func TestMemberWithoutAPushedHeaderAsksTheSealsSenderForReceipts(t *testing.T) {
	n := startNetwork(t, 24, 2)
	member := n.Members[0]
	member.Kill()
	header := n.publisher.Release(48)
	n.Run(150 * time.Millisecond)
	protocoltest.AddMessageFilter[*wire.HeaderPush](member).IsDropping = true
	requests := protocoltest.CollectSent[*wire.ReceiptSetRequest](member)
	member.Start()
	n.waitForAcceptance(protocoltest.Interval, header, member)
	require.NotEmpty(t, *requests)
	require.False(t, (*requests)[0].IsOverdue, "the first request is that of a search")
}
