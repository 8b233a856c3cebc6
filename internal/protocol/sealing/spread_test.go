package sealing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestBurstOfSealRequestsCausesOneReadForEachPeer(t *testing.T) {
	n := startNetwork(t, 8, 1)
	hub, request := n.FullNodes[0], &wire.SealRequest{}
	request.AddRound(n.Publisher.Machine.NewestHeader.ID)
	for range 10 { // The seal of round 1 leaves the memory.
		n.waitForAcceptance(protocoltest.Interval, n.publisher.Release(0), n.Nodes...)
	}
	replies := collectSent[*wire.Seals](hub)
	for burstIndex := range 2 {
		for range 1000 {
			hub.Inject(core.MessageReceived{Peer: n.Members[0].ID, Message: request})
		}
		hub.Inject(core.MessageReceived{Peer: n.Members[1].ID, Message: request})
		n.Run(time.Second)
		require.Len(t, *replies, 2*(burstIndex+1))
	}
}

func TestScrubRestoresTheSealOfAnAcceptedRound(t *testing.T) {
	n := startNetwork(t, 8, 1)
	member, header := n.Members[0], n.Publisher.Machine.NewestHeader
	verdict, err := member.Store.ReadVerdict(header.ID)
	require.NoError(t, err)
	batch, disk := n.GetRound(header).GetBatch(member.Record.Columns), storetest.NewMemory()
	batch.Verdict = &verdict
	batch.Certificate, err = n.Publisher.Store.ReadCertificate(header.ID)
	require.NoError(t, err)
	n.publisher.ReleaseCommitted()
	require.NoError(t, disk.Commit(batch))
	protocoltest.RestartWithDisk(member, disk)
	require.True(t, n.RunUntil(2*protocoltest.Interval, func() bool {
		_, err := disk.ReadSeal(header.ID)
		return err == nil
	}))
}
