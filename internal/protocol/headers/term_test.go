package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestMemberOfAnOlderTermLearnsTheNewestHeaderFromTheReplyToItsHead(t *testing.T) {
	network := protocoltest.NewNetwork(t, 7, 2)
	publisher, current, stale := network.NewSigner(network.Publisher), network.Members[0], network.Members[1]
	publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	backup := publisher.Store.Clone()
	protocoltest.SetPartition(1, publisher.Node, stale)
	superseded := publisher.Release(1)
	network.Run(2 * protocoltest.Interval)
	publisher.Host.SetPartition(0)
	publisher.Restart(backup)
	newest := publisher.ReleaseCertified()
	stale.Host.SetPartition(0)
	require.True(t, network.RunUntil(time.Minute, func() bool { return current.Machine.Peers.Get(stale.ID) != nil }))
	var replies []*wire.ChainHead
	current.Observe = func(step engine.Step) { replies = append(replies, listSentHeads(step, stale)...) }
	head := &wire.ChainHead{Term: superseded.Term.Encode(), Round: superseded.Number}
	current.Inject(core.MessageReceived{Peer: stale.ID, Message: head})
	network.Run(time.Millisecond)
	require.NotEmpty(t, replies)
	require.Equal(t, newest.Term.Encode(), replies[0].Term)
	require.True(t, network.RunUntil(time.Second, func() bool { return stale.Machine.NewestHeader.ID == newest.ID }))
}

func TestNewTermsRoundsBelowTheJoinedRoundAreAccepted(t *testing.T) {
	t.Run("running", func(t *testing.T) { checkRewindBelowJoinedRound(t, false) })
	t.Run("restarted with the new term's header", func(t *testing.T) { checkRewindBelowJoinedRound(t, true) })
}

func checkRewindBelowJoinedRound(t *testing.T, isRestarted bool) {
	t.Helper()
	network := protocoltest.NewNetwork(t, 7, 2)
	publisher := network.NewSigner(network.Publisher)
	publisher.ReleaseCertified()
	network.Run(protocoltest.Interval)
	backup := publisher.Store.Clone()
	protocoltest.SetPartition(1, append([]*engine.Node{publisher.Node}, network.Members[:3]...)...)
	for range 4 {
		publisher.Release(1)
		network.Run(protocoltest.Interval)
	}
	joiner := network.StartMember(8)
	joiner.Host.SetPartition(1)
	network.Run(2 * protocoltest.Interval)
	publisher.Host.SetPartition(0)
	publisher.Restart(backup)
	parent, child := publisher.ReleaseCertified(), publisher.ReleaseCertified()
	require.Greater(t, joiner.Machine.Rounds.GetJoinedRound(), child.Number)
	if isRestarted {
		joiner.Kill()
		require.NoError(t, joiner.Store.Commit(store.Batch{Header: child}))
		joiner.Start()
	}
	protocoltest.SetPartition(0, network.Nodes...)
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return joiner.HasAccepted(parent.ID) && joiner.HasAccepted(child.ID) }))
}
