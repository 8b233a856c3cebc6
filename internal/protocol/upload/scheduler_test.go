package upload

import (
	"crypto/ed25519"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const uplinkBitsPerSecond = 1_000_000

// harness drives a scheduler with peers 1 to 4. A chunk's request ID labels it.
type harness struct {
	*core.Context
	scheduler   *Scheduler
	chunk       commitment.VerifiedChunk
	stalledPeer identity.NodeID
	sent        []uint64
}

func newHarness(t *testing.T) *harness {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	built := commitmenttest.BuildRound(t, codec, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), round.Hash{}, round.ID{}, []byte{1})
	context := core.NewContext(&core.Config{UplinkBitsPerSecond: uplinkBitsPerSecond}, core.InitialState{Directory: membership.NewDirectory(nil)})
	h := &harness{Context: context, scheduler: NewScheduler(context), chunk: built.Columns[0]}
	context.AddComponents(h.scheduler)
	for peer := range byte(4) {
		h.Step(h.Clock, core.PeerConnected{Peer: identity.NodeID{peer + 1}})
	}
	return h
}

func (h *harness) enqueue(peer byte, class Class, label uint64) *Item {
	item := &Item{Peer: identity.NodeID{peer}, Class: class, Chunk: h.chunk, RequestID: label}
	h.scheduler.Enqueue(item)
	return item
}

func (h *harness) runUntilIdle() {
	for deadline, ok := h.GetDeadline(); ok; deadline, ok = h.GetDeadline() {
		for events := []core.Event{core.TimerExpired{}}; len(events) > 0; events = events[1:] {
			for _, action := range h.Step(core.Clock{Now: deadline}, events[0]) {
				if send, ok := action.(core.SendChunk); ok {
					h.sent = append(h.sent, send.RequestID)
					if send.Peer != h.stalledPeer {
						events = append(events, core.ChunkSent{Peer: send.Peer})
					}
				}
			}
		}
	}
}

func TestItemsLeaveByClassAndRoundRobin(t *testing.T) {
	h := newHarness(t)
	h.enqueue(1, ClassBulk, 6)
	h.enqueue(1, ClassSample, 2)
	h.enqueue(1, ClassSample, 4)
	h.enqueue(1, ClassSample, 5)
	h.enqueue(2, ClassSample, 3)
	h.enqueue(3, ClassRelay, 1)
	require.True(t, h.enqueue(4, ClassRelay, 99).Cancel())
	h.enqueue(9, ClassRelay, 98) // Not connected.
	h.runUntilIdle()
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6}, h.sent)
	require.Zero(t, h.scheduler.GetBacklog())
}

func TestPeersAreServedByDueTimeAndABacklogTakesTurns(t *testing.T) {
	h := newHarness(t)
	h.Step(core.Clock{Now: time.Second}, core.TimerExpired{})
	for _, queued := range []struct {
		peer  byte
		dueAt time.Duration
		label uint64
	}{{1, 900, 3}, {2, 100, 1}, {2, 110, 4}, {2, 120, 5}, {3, 500, 2}} {
		h.scheduler.Enqueue(&Item{
			Peer: identity.NodeID{queued.peer}, Class: ClassLeaf, Chunk: h.chunk, RequestID: queued.label, DueAt: queued.dueAt * time.Millisecond,
		})
	}
	h.runUntilIdle()
	require.Equal(t, []uint64{1, 2, 3, 4, 5}, h.sent)
}

func TestItemsArePacedAndBulkIsNotStarved(t *testing.T) {
	const itemCount = 100
	h := newHarness(t)
	for range itemCount {
		h.enqueue(1, ClassRelay, 1)
	}
	h.enqueue(2, ClassBulk, 2)
	backlog := h.scheduler.GetBacklog()
	packedBytes := len(h.chunk.Chunk().Data) - round.CellBytes/round.FieldElementBytes
	require.Equal(t, GetTransferTime(itemCount*(packedBytes+ChunkOverheadBytes), uplinkBitsPerSecond), backlog)
	h.runUntilIdle()
	require.InDelta(t, backlog, h.Now, float64(50*time.Millisecond))
	require.Contains(t, h.sent[:liveBytesPerCredit+1], uint64(2))
}

func TestClientsAndBulkShareTheUplinkWithARebuilder(t *testing.T) {
	const itemCount = 60
	h := newHarness(t)
	for range itemCount {
		h.enqueue(1, ClassRebuild, 1)
		h.enqueue(2, ClassClient, 2)
		h.enqueue(3, ClassBulk, 3)
	}
	h.runUntilIdle()
	counts := map[uint64]int{}
	for _, label := range h.sent[:itemCount] {
		counts[label]++
	}
	require.GreaterOrEqual(t, counts[1], itemCount/2, "chunks of the rebuilder")
	require.GreaterOrEqual(t, counts[2], itemCount/8, "chunks for the client")
	require.GreaterOrEqual(t, counts[3], itemCount/8, "chunks for the member")
}

func TestClientsAndBulkShareAnOtherwiseIdleUplink(t *testing.T) {
	h := newHarness(t)
	for range 3 {
		h.enqueue(1, ClassClient, 1)
		h.enqueue(2, ClassBulk, 2)
	}
	h.runUntilIdle()
	require.Equal(t, []uint64{1, 2, 1, 2, 1, 2}, h.sent)
}

func TestStalledPeerDoesNotBlockOthers(t *testing.T) {
	h := newHarness(t)
	h.stalledPeer = identity.NodeID{1}
	for range 10 {
		h.enqueue(1, ClassRelay, 1)
	}
	h.enqueue(2, ClassBulk, 2)
	h.runUntilIdle()
	require.Equal(t, []uint64{1, 1, 2}, h.sent)
	h.Step(h.Clock, core.PeerDisconnected{Peer: h.stalledPeer})
	require.Zero(t, h.scheduler.GetBacklog())
}

func TestCanceledItemsOfAStalledPeerAreFreed(t *testing.T) {
	h := newHarness(t)
	h.stalledPeer = identity.NodeID{1}
	for range maxUnsentChunks + 1 {
		h.enqueue(1, ClassBulk, 0)
	}
	h.runUntilIdle()
	for range 1000 {
		h.enqueue(1, ClassBulk, 0).Cancel()
		h.runUntilIdle()
	}
	require.Less(t, len(h.scheduler.peers[h.stalledPeer].items[ClassBulk]), 10)
}

func TestDisconnectionFreesQueuedItemsAtOnce(t *testing.T) {
	h := newHarness(t)
	dropped := weak.Make(h.enqueue(1, ClassClient, 1))
	h.enqueue(2, ClassClient, 2)
	h.scheduler.HandleEvent(core.PeerDisconnected{Peer: identity.NodeID{1}})
	runtime.GC()
	require.True(t, dropped.Value() == nil, "the scheduler still references the item")
	h.runUntilIdle()
	require.Equal(t, []uint64{2}, h.sent)
}

func TestRemoveCanceledItemsKeepsTheOthersInOrder(t *testing.T) {
	h, peer := newHarness(t), identity.NodeID{1}
	h.enqueue(1, ClassClient, 99).Cancel()
	h.enqueue(1, ClassBulk, 1)
	h.enqueue(1, ClassBulk, 98).Cancel()
	h.enqueue(1, ClassBulk, 2)
	h.scheduler.RemoveCanceledItems(peer)
	require.Empty(t, h.scheduler.peers[peer].items[ClassClient])
	require.Len(t, h.scheduler.peers[peer].items[ClassBulk], 2)
	h.runUntilIdle()
	h.enqueue(1, ClassClient, 3)
	h.runUntilIdle()
	require.Equal(t, []uint64{1, 2, 3}, h.sent)
}

func TestSeedsWaitNeitherForOtherClassesNorForReports(t *testing.T) {
	const seedCount = 10
	h := newHarness(t)
	h.stalledPeer, h.scheduler.credits[ClassClient] = identity.NodeID{1}, 1<<20
	h.enqueue(2, ClassClient, 3)
	h.enqueue(3, ClassRelay, 2)
	for range seedCount {
		h.enqueue(1, ClassSeed, 1)
	}
	h.runUntilIdle()
	require.Equal(t, append(slices.Repeat([]uint64{1}, seedCount), 3, 2), h.sent)
}

func TestReceiptsAndCertificatesPrecedeTheSeedsOfASlowLink(t *testing.T) {
	const seedCount = maxUnsentSeeds - 2
	h := newHarness(t)
	h.stalledPeer, h.scheduler.credits[ClassClient] = identity.NodeID{1}, 1<<20
	for range seedCount {
		h.enqueue(1, ClassSeed, 3)
	}
	require.Greater(t, h.scheduler.GetBacklog(), maxExclusiveTime)
	h.enqueue(2, ClassClient, 4)
	h.enqueue(1, ClassCertificate, 2)
	h.enqueue(1, ClassReceipts, 1)
	h.runUntilIdle()
	require.Equal(t, append([]uint64{1, 2, 4}, slices.Repeat([]uint64{3}, seedCount)...), h.sent)
}

func TestClientsGetAThirdOfTheUplinkDuringARoundAndDoNotDelayIt(t *testing.T) {
	h := newHarness(t)
	h.Config.Interval = time.Minute
	h.BeginRound()
	for range 11 {
		h.enqueue(1, ClassClient, 1)
	}
	h.runUntilIdle()
	linkTime := GetTransferTime(len(h.chunk.Chunk().Data), uplinkBitsPerSecond)
	require.InDelta(t, 10*roundClientRatio*linkTime, h.Now, float64(burstDuration))
	enqueuedAt := h.Now
	h.enqueue(2, ClassRelay, 2)
	h.runUntilIdle()
	require.Less(t, h.Now-enqueuedAt, 2*linkTime)
}

func TestOnlyChunksForSlowLinksArePaced(t *testing.T) {
	h := newHarness(t)
	require.Zero(t, h.scheduler.paceChunk(&peerQueue{}, &Item{messageBytes: 1000}))
	require.EqualValues(t, uplinkBitsPerSecond, h.scheduler.paceChunk(&peerQueue{}, &Item{messageBytes: 16 << 10}))
}

func TestClientsYieldOnlyUntilAColumnTakesMaxColumnTime(t *testing.T) {
	const rowCount = 24
	h := newHarness(t)
	h.Config.MaxRows, h.Config.ProofBytes = rowCount, len(h.chunk.Chunk().Data)-round.CellBytes
	h.Link.SetSpareShares(1.0/3, 1)
	for range rowCount {
		h.enqueue(1, ClassClient, 1)
	}
	h.runUntilIdle()
	require.InEpsilon(t, maxColumnTime, h.Now, 0.1)
}

func TestUnsentSeedsFitTheSendQueueOfASession(t *testing.T) {
	const sendQueueBytes = 4 << 20
	for _, stripeRows := range []int{1, 8, 64, 256} {
		h := newHarness(t)
		h.Config.MaxRows, h.Config.StripeRows, h.stalledPeer = 256, stripeRows, identity.NodeID{1}
		for label := range uint64(round.ColumnCount) {
			h.enqueue(1, ClassSeed, label)
		}
		h.runUntilIdle()
		require.GreaterOrEqual(t, len(h.sent), maxUnsentChunks)
		require.Less(t, len(h.sent)*h.Config.GetChunkBytes(stripeRows), sendQueueBytes/2, "stripeRows is %d", stripeRows)
	}
}
