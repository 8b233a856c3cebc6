package reader_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/round"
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

func TestFetchFailsOneTimeoutAfterTheLastProgressOfAnyPart(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		const servingDuration = 45 * time.Second
		n, startedAt := startInterruptedNetwork(t), time.Now()
		reference, _ := publishRandom(n.Network, 0, 56*rowBytes)
		time.AfterFunc(servingDuration, func() { n.Withhold(round.AllColumns()) })
		require.ErrorIs(t, n.openReader(1).Fetch(t.Context(), reference, io.Discard), reader.ErrUnavailable)
		require.InDelta(t, servingDuration+reader.DefaultTimeout, time.Since(startedAt), float64(10*time.Second))
	})
}
