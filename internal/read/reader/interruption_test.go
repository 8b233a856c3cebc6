package reader_test

import (
	"cmp"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// interruptedSocket drops all packets during the last outageDuration of each period since startedAt.
type interruptedSocket struct {
	net.PacketConn
	startedAt              time.Time
	period, outageDuration time.Duration
}

func (s interruptedSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	if time.Since(s.startedAt)%s.period >= s.period-s.outageDuration {
		return len(payload), nil
	}
	return s.PacketConn.WriteTo(payload, address)
}

// startInterruptedNetwork starts one node behind a link of 0.8 Mbit/s that is down for 2 s of every 10 s.
func startInterruptedNetwork(t *testing.T) *virtualNetwork {
	n, link := &virtualNetwork{t: t, sockets: &memoryNetwork{}}, &bottleneck{byteDuration: time.Second / 100_000}
	n.Network = readertest.StartNetworkWithSockets(t, func() net.PacketConn {
		return bottleneckSocket{interruptedSocket{n.sockets.openSocket(), time.Now(), 10 * time.Second, 2 * time.Second}, link}
	}, settings, round.ColumnCount)
	return n
}

// The last parts wait for the downlink for over twice the timeout.
func TestFetchOnASlowLinkSurvivesShortOutages(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		n := startInterruptedNetwork(t)
		reference, data := publishRandom(n.Network, 0, 56*rowBytes)
		requireFetch(t, n.openReader(1), reference, data)
	})
}

// chunkRecorder is a core.Component that records when the last chunk arrived.
type chunkRecorder struct{ arrivedAt atomic.Pointer[time.Time] }

func (c *chunkRecorder) HandleEvent(event core.Event) {
	received, _ := event.(core.MessageReceived)
	if _, isChunk := received.Message.(*wire.Chunk); isChunk {
		c.arrivedAt.Store(new(time.Now()))
	}
}

// The replies that the node has queued at servingDuration still arrive, for a time that depends on the order of goroutines.
func TestFetchFailsOneTimeoutAfterTheLastProgressOfAnyPart(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		const servingDuration = 45 * time.Second
		n, startedAt := startInterruptedNetwork(t), time.Now()
		reference, _ := publishRandom(n.Network, 0, 56*rowBytes)
		time.AfterFunc(servingDuration, func() { n.Withhold(round.AllColumns()) })
		r, recorder := n.openReader(1), &chunkRecorder{}
		r.AddComponent(recorder)
		require.ErrorIs(t, r.Fetch(t.Context(), reference, io.Discard), reader.ErrUnavailable)
		lastArrival := *recorder.arrivedAt.Load()
		require.Greater(t, lastArrival.Sub(startedAt), servingDuration)
		// A request notices the last progress and the timeout at its reviews, which are up to 1 s apart.
		require.WithinRange(t, time.Now(), lastArrival.Add(reader.DefaultTimeout), lastArrival.Add(reader.DefaultTimeout+2*time.Second))
	})
}

// After the outage, most reads wait for the downlink beyond their timeout.
func TestConcurrentFetchesOnASlowLinkSurviveAnOutageWithinTheTimeout(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		const period, outageDuration, fetchCount = 20 * time.Minute, 22 * time.Second, 24
		n, link := &virtualNetwork{t: t, sockets: &memoryNetwork{}}, &bottleneck{byteDuration: time.Second / 100_000}
		outageStart := time.Now().Add(time.Minute)
		n.Network = readertest.StartNetworkWithSockets(t, func() net.PacketConn {
			return bottleneckSocket{interruptedSocket{n.sockets.openSocket(), outageStart.Add(outageDuration - period), period, outageDuration}, link}
		}, settings, round.ColumnCount)
		reference, data := publishRandom(n.Network, 0, maxRows*rowBytes)
		r := n.openReader(1)
		requireFetch(t, r, reference, data)
		time.Sleep(time.Until(outageStart) - 200*time.Millisecond)
		errs := make(chan error, fetchCount)
		for range fetchCount {
			go func() { errs <- r.Fetch(t.Context(), reference, io.Discard) }()
		}
		var err error
		for range fetchCount {
			err = cmp.Or(err, <-errs)
		}
		require.NoError(t, err)
	})
}
