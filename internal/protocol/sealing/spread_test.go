package sealing_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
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
	replies := protocoltest.CollectSent[*wire.Seals](hub)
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

func TestStandbyDerivesNoTagKeyDuringItsFirstRound(t *testing.T) {
	n := startNetwork(t, 24, 1)
	standby := n.StartStandby()
	n.Run(protocoltest.Interval)
	n.Publisher.Kill()
	standby.WaitForTerm()
	n.Run(time.Second)
	var total core.Operations
	standby.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			started, _ := action.(core.RunJob)
			if job, isCounted := started.Job.(core.CryptographicJob); isCounted {
				total.Tags, total.TagKeys = total.Tags+job.CountOperations().Tags, total.TagKeys+job.CountOperations().TagKeys
			}
		}
	}
	n.waitForAcceptance(protocoltest.Interval, standby.Release(1), n.Members...)
	require.Greater(t, total.Tags, len(n.Members)/2)
	require.Zero(t, total.TagKeys)
}

func TestAttestationTakesASecondPathIfTheFirstHubDies(t *testing.T) {
	n := startNetwork(t, 24, 3)
	member := n.Members[0]
	n.Publisher.Machine.Peers.Ban(member.ID, "test")
	n.Publisher.Host.Disconnect(member.Host)
	member.Machine.Peers.Ban(n.Publisher.ID, "test")
	n.Run(2 * protocoltest.Interval)
	for _, node := range n.Members[1:] {
		node.DiskDelay = time.Second // No seal ends the collection.
	}
	var sentAt, arrivedAt time.Duration
	var firstHub *engine.Node
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if _, isAttestation := send.Message.(*wire.Attestations); isAttestation && sentAt == 0 {
				sentAt, firstHub = member.Host.Now(), n.GetNode(send.Peer)
				n.Interrupt()
			}
		}
	}
	n.Publisher.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if message, _ := received.Message.(*wire.Attestations); arrivedAt == 0 && bytes.Contains(message.GetShortAttestations(), member.ID[:8]) {
			arrivedAt = n.Publisher.Host.Now()
		}
	}
	n.publisher.Release(1)
	n.Run(time.Second)
	firstHub.Kill()
	n.Run(time.Second)
	require.NotZero(t, arrivedAt)
	require.Less(t, arrivedAt-sentAt, 200*time.Millisecond, "the member's first poll would repeat it after 250 ms")
}

// hubHeaderFilter drops the headers that hubs push.
type hubHeaderFilter struct{ *protocol.Machine }

func (f hubHeaderFilter) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	if _, isPush := received.Message.(*wire.HeaderPush); isPush && f.Directory.GetRecord(received.Peer).IsFullCustody() {
		event = core.TimerExpired{}
	}
	return f.Machine.Step(clock, event)
}

func TestSecondPathIsAHubIfOnlyMembersPushTheHeader(t *testing.T) {
	n := startNetwork(t, 24, 1)
	member := n.Members[0]
	member.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return hubHeaderFilter{machine} }
	protocoltest.RestartWithDisk(member, member.Store)
	n.Run(time.Millisecond)
	n.Publisher.Machine.Peers.Ban(member.ID, "test")
	n.Publisher.Host.Disconnect(member.Host)
	member.Machine.Peers.Ban(n.Publisher.ID, "test")
	n.Run(2 * protocoltest.Interval)
	for _, node := range n.Members[1:] {
		node.DiskDelay = time.Second // No seal ends the collection.
	}
	var parents []*engine.Node
	member.Observe = func(step engine.Step) {
		if len(parents) > 0 {
			return
		}
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if _, isAttestation := send.Message.(*wire.Attestations); isAttestation {
				parents = append(parents, n.GetNode(send.Peer))
			}
		}
	}
	n.publisher.Release(1)
	n.Run(time.Second)
	require.Len(t, parents, 2)
	require.True(t, slices.Contains(n.Members, parents[0]))
	require.Equal(t, n.FullNodes[0].ID, parents[1].ID)
}
