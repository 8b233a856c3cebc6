package netmodel

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/net/datagram"
)

const (
	oneWayDelay = 50 * time.Millisecond
	homeRate    = 25e6
)

// recorder is a Handler that logs its calls.
type recorder struct {
	host       *Host
	calls      []string
	payloads   []any
	lastCallAt time.Duration
	sentAt     time.Duration
}

func (r *recorder) recordCall(name string) {
	r.calls, r.lastCallAt = append(r.calls, name), r.host.Now()
}
func (r *recorder) HandleConnected(*Host, time.Duration) { r.recordCall("connected") }
func (r *recorder) HandleDisconnected(*Host)             { r.recordCall("disconnected") }
func (r *recorder) HandleDialFailed(*Host)               { r.recordCall("dial failed") }
func (r *recorder) HandleLinkSample(datagram.LinkSample) {}
func (r *recorder) HandleRefusal(int)                    {}
func (r *recorder) HandleSent(*Host)                     { r.sentAt = r.host.Now() }
func (r *recorder) HandleMessage(_ *Host, message Message, _ time.Duration) {
	r.payloads, r.lastCallAt = append(r.payloads, message.Payload), r.host.Now()
}

func startRecorder(host *Host) *recorder {
	r := &recorder{host: host}
	host.Start(r)
	return r
}

func newTestNetwork(hostCount, workerCount int, loss float64) (*Network, []*recorder) {
	network := New(Options{
		Seed: 1, MinDelay: 10 * time.Millisecond, WorkerCount: workerCount,
		GetDelay: func(int, int) time.Duration { return oneWayDelay },
	})
	link := Link{UplinkBitsPerSecond: homeRate, DownlinkBitsPerSecond: homeRate, QueueDelay: 100 * time.Millisecond, LossProbability: loss}
	recorders := make([]*recorder, hostCount)
	for index := range recorders {
		recorders[index] = startRecorder(network.AddHost(HostOptions{Link: link}))
	}
	return network, recorders
}

func runFor(network *Network, duration time.Duration) { network.RunUntil(network.Now() + duration) }

func connectPair(t *testing.T, loss float64) (network *Network, dialer, listener *recorder) {
	network, recorders := newTestNetwork(2, 1, loss)
	recorders[0].host.Dial(recorders[1].host)
	runFor(network, 4*time.Second)
	require.Equal(t, []string{"connected"}, recorders[0].calls)
	require.Equal(t, []string{"connected"}, recorders[1].calls)
	return network, recorders[0], recorders[1]
}

func TestHandshakeTakesTwoRoundTrips(t *testing.T) {
	_, dialer, listener := connectPair(t, 0)
	require.InDelta(t, 4*oneWayDelay, dialer.lastCallAt, float64(10*time.Millisecond))
	require.InDelta(t, 3*oneWayDelay, listener.lastCallAt, float64(10*time.Millisecond))
}

// With quic-go on this path, a 100 KB reply takes 191 ms on a cold connection
// and 81 ms on a warm one, also after an idle round.
func TestWindowGrowsWhenLimitedAndSurvivesIdleness(t *testing.T) {
	network, dialer, listener := connectPair(t, 0)
	transfer := func() time.Duration {
		start := network.Now()
		dialer.host.Send(listener.host, Message{Bytes: 100_000, ReportsSent: true})
		runFor(network, 12*time.Second)
		require.Less(t, dialer.sentAt, listener.lastCallAt)
		return listener.lastCallAt - start
	}
	require.InEpsilon(t, 191*time.Millisecond, transfer(), 0.1)
	transfer()
	require.InEpsilon(t, 81*time.Millisecond, transfer(), 0.1)
}

func TestWindowDoesNotGrowForSmallTransfers(t *testing.T) {
	network, dialer, listener := connectPair(t, 0)
	for range 20 {
		dialer.host.Send(listener.host, Message{Bytes: 16_800})
		runFor(network, time.Second)
	}
	require.EqualValues(t, initialWindowBytes, dialer.host.endpoints[listener.host].windowBytes)
}

func TestBulkTransferFillsTheLink(t *testing.T) {
	network, dialer, listener := connectPair(t, 0)
	start := network.Now()
	dialer.host.Send(listener.host, Message{Bytes: 60e6})
	runFor(network, time.Minute)
	require.InDelta(t, 0.93, 60e6*8/(listener.lastCallAt-start).Seconds()/homeRate, 0.03)
	require.Positive(t, dialer.host.Counters.Uplink.DropCount)
}

func TestMessagesArriveInOrderUnderLoss(t *testing.T) {
	network, dialer, listener := connectPair(t, 0.05)
	var expected []any
	for index := range 500 {
		dialer.host.Send(listener.host, Message{Payload: index, Bytes: 1 + index*37%5000})
		expected = append(expected, index)
		runFor(network, time.Duration(index%7)*30*time.Millisecond)
	}
	runFor(network, time.Minute)
	require.Equal(t, expected, listener.payloads)
	require.Positive(t, dialer.host.Counters.RetransmissionCount)
}

func TestSimultaneousDialsGiveOneConnection(t *testing.T) {
	for _, offset := range []time.Duration{0, oneWayDelay / 2, 2 * oneWayDelay} {
		network, recorders := newTestNetwork(2, 1, 0)
		recorders[1].host.Dial(recorders[0].host)
		runFor(network, offset)
		recorders[0].host.Dial(recorders[1].host)
		runFor(network, 2*IdleTimeout)
		require.Equal(t, []string{"connected"}, recorders[0].calls, offset)
		require.Equal(t, []string{"connected"}, recorders[1].calls, offset)
	}
}

func TestConnectionEnds(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault       func(host, peer *Host)
		earliest, latest time.Duration
	}{
		"disconnect":     {func(host, peer *Host) { host.Disconnect(peer) }, oneWayDelay, 2 * oneWayDelay},
		"shutdown":       {func(host, _ *Host) { host.CloseConnections(); host.Stop() }, oneWayDelay, 2 * oneWayDelay},
		"restart":        {func(host, _ *Host) { host.Stop(); startRecorder(host) }, 2 * oneWayDelay, 3 * oneWayDelay},
		"kill":           {func(host, _ *Host) { host.Stop() }, keepAlivePeriod, IdleTimeout},
		"pause":          {func(host, _ *Host) { host.SetPaused(true) }, keepAlivePeriod, IdleTimeout},
		"partition":      {func(host, _ *Host) { host.SetPartition(1) }, keepAlivePeriod, IdleTimeout},
		"address change": {func(host, _ *Host) { host.ChangeAddress() }, keepAlivePeriod, IdleTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			network, dialer, listener := connectPair(t, 0)
			start := network.Now()
			test.applyFault(listener.host, dialer.host)
			dialer.host.Send(listener.host, Message{Bytes: 100})
			runFor(network, time.Minute)
			require.Equal(t, []string{"connected", "disconnected"}, dialer.calls)
			require.GreaterOrEqual(t, dialer.lastCallAt-start, test.earliest)
			require.LessOrEqual(t, dialer.lastCallAt-start, test.latest)
		})
	}
}

func TestDialToStoppedHostTimesOut(t *testing.T) {
	network, recorders := newTestNetwork(2, 1, 0)
	recorders[1].host.Stop()
	recorders[0].host.Dial(recorders[1].host)
	runFor(network, time.Minute)
	require.Equal(t, []string{"dial failed"}, recorders[0].calls)
	require.Equal(t, DialTimeout, recorders[0].lastCallAt)
}

func TestInboundLimitRefusesUntilAConnectionCloses(t *testing.T) {
	network, recorders := newTestNetwork(3, 1, 0)
	listener := recorders[0].host
	listener.InboundLimits[ClassMember] = 1
	for _, r := range recorders[1:] {
		r.host.Dial(listener)
		runFor(network, time.Second)
	}
	recorders[1].host.Disconnect(listener)
	runFor(network, time.Second)
	recorders[2].host.Dial(listener)
	runFor(network, time.Second)
	require.Equal(t, []string{"dial failed", "connected"}, recorders[2].calls)
}

func TestPausedHostReceivesAfterResume(t *testing.T) {
	network, dialer, listener := connectPair(t, 0)
	listener.host.SetPaused(true)
	dialer.host.Send(listener.host, Message{Payload: 1, Bytes: 100})
	runFor(network, 5*time.Second)
	require.Empty(t, listener.payloads)
	listener.host.SetPaused(false)
	runFor(network, time.Millisecond)
	require.Equal(t, []any{1}, listener.payloads)
}

func TestResultDoesNotDependOnWorkerCount(t *testing.T) {
	run := func(workerCount int) (results []string) {
		network, recorders := newTestNetwork(300, workerCount, 0.01)
		forEachPair := func(action func(host, peer *Host)) {
			for index, r := range recorders {
				for offset := 1; offset <= 10; offset++ {
					action(r.host, recorders[(index*offset+offset)%(len(recorders)-1)/2*2+1-index%2].host)
				}
			}
			runFor(network, 5*time.Second)
		}
		forEachPair((*Host).Dial)
		forEachPair(func(host, peer *Host) { host.Send(peer, Message{Payload: host.Index, Bytes: 50_000}) })
		for _, r := range recorders {
			results = append(results, fmt.Sprint(r.payloads, r.lastCallAt, r.host.Counters))
		}
		return results
	}
	require.Equal(t, run(1), run(7))
}
