package e2e

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const (
	floodPeriod = 100 * time.Millisecond
	// floodBurstCount messages of each kind are sent in each floodPeriod.
	floodBurstCount = 10
)

// flood is the non-members that flood one node of a test's own devnet.
type flood struct {
	t         *testing.T
	networkID round.Hash
	target    core.Dial
	columns   round.ColumnSet
	// areBurstsEnabled is false while the clients only connect.
	areBurstsEnabled atomic.Bool

	connectionCount, refusalCount, messageCount atomic.Int64
}

// floodKind describes one client. It is restarted with a new identity when it is disconnected.
type floodKind struct {
	// isStalled makes the client stop reading after its first messages.
	isStalled bool
	// listMessages returns one burst's messages. record is the client's own.
	listMessages func(requestID uint64, record []byte) []wire.Control
}

func (f *flood) listKinds() []floodKind {
	requestColumns := func(requestID uint64) wire.Control {
		return &wire.ColumnsRequest{RequestId: requestID, FirstRound: 1, RoundCount: 4, Columns: f.columns.Encode()}
	}
	requestHeaders := func(requestID uint64, _ []byte) []wire.Control {
		return []wire.Control{&wire.HeadersRequest{RequestId: requestID, FirstRound: 1, RoundCount: wire.MaxRoundsPerRequest}}
	}
	return []floodKind{
		{false, func(id uint64, _ []byte) []wire.Control { return []wire.Control{requestColumns(id)} }},
		{true, func(id uint64, _ []byte) []wire.Control {
			return []wire.Control{&wire.ColumnsCancel{RequestId: id - floodBurstCount}, requestColumns(id)}
		}},
		{true, requestHeaders},
		{false, func(id uint64, _ []byte) []wire.Control {
			future := 1000 + id
			return []wire.Control{
				&wire.ChunkControl{Round: future, Request: []uint32{1}}, &wire.HeaderQuery{Round: future}, &wire.Subscribe{WantsHeaders: true},
				&wire.ColumnsRequest{RequestId: id, FirstRound: future, RoundCount: 1, Columns: f.columns.Encode()}, &wire.Ping{},
			}
		}},
		{false, func(id uint64, record []byte) []wire.Control {
			return []wire.Control{
				&wire.DirectorySummary{Digest: id, SenderRecord: record, ExpectsReply: true},
				&wire.RecordsPage{RequestId: id, Records: [][]byte{record}, IsLast: true}, &wire.RecordsRequest{RequestId: id, Buckets: []byte{byte(id)}},
			}
		}},
	}
}

// runClient floods over one connection until it ends.
func (f *flood) runClient(ctx context.Context, kind floodKind) {
	publicKey, key, _ := ed25519.GenerateKey(nil) // It never fails.
	record, err := membership.NewRecord(publicKey, nil, 1<<40, custody.NewHistory(round.ColumnCount)).Sign(f.networkID, key, nil)
	if !assert.NoError(f.t, err) {
		return
	}
	client, err := transport.Open(transport.Options{PrivateKey: key, NetworkID: f.networkID, IsDialOnly: true, ListenAddress: "127.0.0.1:0"})
	if !assert.NoError(f.t, err) {
		return
	}
	defer client.Close()
	client.Perform(f.target)
	var bursts <-chan time.Time
	for requestID, ready := uint64(floodBurstCount), client.Ready(); ; {
		select {
		case <-ctx.Done():
			return
		case <-ready:
			switch client.NextEvent().(type) {
			case core.PeerConnected:
				f.connectionCount.Add(1)
				bursts = time.Tick(floodPeriod)
				if kind.isStalled {
					ready = nil
				}
			case core.DialFailed:
				f.refusalCount.Add(1)
				return
			case core.PeerDisconnected:
				return
			}
		case <-bursts:
			if !f.areBurstsEnabled.Load() {
				continue
			}
			for range floodBurstCount {
				requestID++
				for _, message := range kind.listMessages(requestID, record.Encode()) {
					client.Perform(core.Send{Peer: f.target.Peer, Message: message})
					f.messageCount.Add(1)
				}
			}
		}
	}
}

// start runs clientCount clients at a time until stop is called.
func (f *flood) start(clientCount int) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	kinds := f.listKinds()
	for index := range clientCount {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				f.runClient(ctx, kinds[index%len(kinds)])
			}
		})
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

func readPeakResidentMiB(t *testing.T, described devnet.Node) int {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", described.PID))
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(text), "VmHWM:")
	var residentKiB int
	_, err = fmt.Sscan(field, &residentKiB)
	require.NoError(t, err)
	return residentKiB >> 10
}

func TestFloodsFromNonMembersLeaveConfirmationAndMemoryIntact(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const (
		floodedRoundCount = 6
		// maxGrowthMiB allows each of 128 clients its receive window, event queue and unsent replies.
		maxGrowthMiB = 192
	)
	manifest, _ := startDevnet(t, t.TempDir(), "--members=4", "--full=1", "--scheme=sha256", "--round-interval=2s", "--blobs=48")
	victim := manifest.Nodes[2]
	devnettest.WaitForAcceptance(t, victim, 2)
	before, beforeMiB := waitForStatus(t, victim), readPeakResidentMiB(t, victim)
	key, err := identity.Load(victim.DataDirectory, before.NetworkID)
	require.NoError(t, err)
	attack := &flood{
		t: t, networkID: before.NetworkID, columns: round.NewColumnSet(before.AdvertisedColumns...),
		target: core.Dial{Peer: before.NodeID, PublicKey: identity.GetPublicKey(key), Addresses: before.Addresses},
	}
	clientLimit := transport.GetMemberLimits().ClientConnections
	stop := attack.start(clientLimit * 3 / 2)
	// Requests would lower the node's limit to GetClientLimit(true) before clientLimit clients have connected.
	devnettest.WaitUntil(t, "the node admits clientLimit connections and refuses others", func() bool {
		return attack.connectionCount.Load() >= int64(clientLimit) && attack.refusalCount.Load() > 0
	})
	attack.areBurstsEnabled.Store(true)

	first := waitForStatus(t, manifest.Nodes[0]).LatestRound + 1
	for number := first; number < first+floodedRoundCount; number++ {
		t.Logf("round %d accepted after %v", number, devnettest.WaitForAcceptance(t, victim, number).GetLatency())
	}
	during, peakMiB := waitForStatus(t, victim), readPeakResidentMiB(t, victim)
	stop()
	t.Logf("%d connections, %d refused, %d messages; peak resident memory rose from %d to %d MiB",
		attack.connectionCount.Load(), attack.refusalCount.Load(), attack.messageCount.Load(), beforeMiB, peakMiB)
	require.Positive(t, attack.messageCount.Load())
	require.LessOrEqual(t, during.PeerCount, clientLimit+len(manifest.Nodes))
	require.Equal(t, before.DirectoryRecordCount, during.DirectoryRecordCount)
	require.Less(t, peakMiB, beforeMiB+maxGrowthMiB)
}
