package backfill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// No peer answers the requests for it, so the search is never left to package certification.
func TestCertificateOfARoundThatWasGivenUpIsNotMissing(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 1)
	publisher, hub := network.NewSigner(network.Publisher), network.FullNodes[0]
	publisher.ReleaseCommitted()
	aborted := publisher.SignRound(0).Header
	for range 10 {
		publisher.ReleaseCommitted()
	}
	network.Run(protocoltest.Interval)
	require.True(t, hub.Machine.Proof.Checkpoint.IsAborted(aborted.Number))
	protocoltest.KillAll(network.Nodes...)
	require.NoError(t, hub.Store.Commit(store.Batch{Header: aborted}))
	hub.Start()
	network.Run(4 * protocoltest.Interval)
	require.Zero(t, hub.Machine.Backfill.GetStatus().Missing.Certificates)
}

func TestRequestsForTheSealOfARoundThatWasGivenUpKeepNoPublisherIncomplete(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 1)
	publisher := network.NewSigner(network.Publisher)
	publisher.ReleaseCommitted()
	aborted := publisher.SignRound(1).Header
	for range 10 {
		publisher.ReleaseCommitted()
	}
	require.NoError(t, publisher.Store.Commit(store.Batch{Header: aborted}))
	publisher.Inject(fetch.Call{Function: func(*fetch.Engine) { publisher.Machine.Sealing.SeekOldSeal(aborted.ID) }})
	network.Run(protocoltest.Interval / 4)
	require.True(t, publisher.Machine.Sealing.IsBackfilling())
	request := &wire.SealRequest{}
	request.AddRound(aborted.ID)
	for range 32 {
		publisher.Inject(core.MessageReceived{Peer: network.Members[0].ID, Message: request})
		network.Run(protocoltest.Interval / 4)
	}
	require.False(t, publisher.Machine.Sealing.IsBackfilling())
}
