package receipts_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestHubGetsTheReceiptsOfAnUncertifiedRoundForItsMembers(t *testing.T) {
	n := startNetwork(t, 12, 1)
	returning := n.Members[0]
	returning.Kill()
	header := n.releaseUncertified(slices.Concat(n.FullNodes, n.Members[1:]))
	setRequests := protocoltest.CollectSent[*wire.ReceiptSetRequest](returning, n.Publisher)
	for range 10 {
		n.publisher.Release(0)
		n.Run(time.Second)
	}
	returning.Start()
	n.waitForAcceptance(protocoltest.Interval, header, returning)
	require.Empty(t, *setRequests)
}

func TestMemberAsksThePublisherIfItsHubIgnoresRequestsForReceipts(t *testing.T) {
	n := startNetwork(t, 12, 1)
	returning := n.Members[0]
	returning.Kill()
	filter := protocoltest.AddMessageFilter[*wire.ReceiptSetRequest](n.FullNodes[0])
	header := n.releaseUncertified(slices.Concat(n.FullNodes, n.Members[1:]))
	filter.IsDropping = true
	returning.Start()
	n.waitForAcceptance(protocoltest.Interval, header, returning)
}

func TestLateRepliesCauseNoFurtherRequestsForCertificates(t *testing.T) {
	const roundCount = 48
	n := startNetwork(t, 24, 3)
	member := n.Members[0]
	member.Kill()
	var headers []*round.Header
	for range roundCount {
		headers = append(headers, n.publisher.ReleaseCertified())
	}
	n.Run(protocoltest.Interval)
	for _, node := range n.Nodes {
		if node != member {
			node.DiskDelay = 300 * time.Millisecond
		}
	}
	requests := protocoltest.CollectSent[*wire.CertificateRequest](member)
	member.Start()
	for _, header := range headers {
		n.waitForAcceptance(10*protocoltest.Interval, header, member)
	}
	isRequested := map[round.Number]bool{}
	for _, request := range *requests {
		isRequested[request.Round] = true
	}
	require.Less(t, len(*requests)-len(isRequested), len(isRequested)/2, "repeated requests")
}
