package runner

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

func TestEveryNodeHasItsOwnPorts(t *testing.T) {
	first, err := ResolveHost("127.0.0.1")
	require.NoError(t, err)
	second, err := ResolveHost("127.0.0.2:3000")
	require.NoError(t, err)
	cluster := &Cluster{Hosts: []netip.AddrPort{first, second}}
	addresses := map[netip.AddrPort]bool{first: true, second: true}
	for node := range 6000 {
		for changeCount := range 2 {
			address := cluster.getNodeAddress(node, changeCount)
			require.False(t, addresses[address])
			require.Less(t, address.Port(), uint16(16384))
			addresses[address] = true
		}
	}
	require.NoError(t, cluster.validate(6000))
	require.ErrorContains(t, cluster.validate(60_000), "exceeds 65535")
}

func TestPeakLoadIsTheBusiestWindow(t *testing.T) {
	require.Equal(t, loadSample{busyTicks: 1 + 2 + 3 + 6 + 7 + 8, totalTicks: 36}, parseLoadSample("cpu  1 2 3 4 5 6 7 8 9 10\ncpu0 1 1 1 1"))
	var monitor loadMonitor
	var sample loadSample
	for _, busyTicks := range []uint64{0, 10, 10, 2, 2, 2, 8, 8, 8, 8, 8, 0, 0, 0, 0, 0} {
		sample = loadSample{sample.at.Add(loadSamplePeriod), sample.busyTicks + busyTicks, sample.totalTicks + 10}
		monitor.samples = append(monitor.samples, sample)
	}
	start := monitor.samples[0].at
	require.InDelta(t, 0.52, monitor.getPeak(start, start.Add(history.LoadWindow)), 1e-9)
	require.InDelta(t, 0.8, monitor.getPeak(start, sample.at), 1e-9)

	monitor.samples = append(monitor.samples, loadSample{sample.at.Add(5 * time.Second), sample.busyTicks + 500, sample.totalTicks + 500})
	require.InDelta(t, 1, monitor.getPeak(sample.at.Add(time.Second), sample.at.Add(2*time.Second)), 1e-9)
}

func TestClockOffsetOnOneMachineIsWithinTheRoundTrip(t *testing.T) {
	cluster := &Cluster{Hosts: []netip.AddrPort{NewLoopbackHost()}, StartAt: time.Now()}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- serveClock(ctx, cluster.Hosts[0]) }()
	offset, err := measureClockOffset(ctx, cluster)
	require.NoError(t, err)
	require.Less(t, offset.Abs(), clockProbeTimeout/2)
	cancel()
	require.NoError(t, <-result)
}

func TestFlipBitsChangesTheStoreOnly(t *testing.T) {
	n := &node{random: rand.New(rand.NewPCG(1, 1))}
	n.spec.DataDirectory = t.TempDir()
	require.NoError(t, os.Mkdir(n.getStoreDirectory(), 0o700))
	paths := []string{filepath.Join(n.getStoreDirectory(), "a"), filepath.Join(n.getStoreDirectory(), "b"), filepath.Join(n.spec.DataDirectory, "key")}
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, make([]byte, 1<<16), 0o600))
	}
	require.NoError(t, n.flipBits(20))
	bitCounts := make([]int, len(paths))
	for index, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, value := range content {
			bitCounts[index] += bits.OnesCount8(value)
		}
	}
	require.Equal(t, 20, bitCounts[0]+bitCounts[1])
	require.Positive(t, min(bitCounts[0], bitCounts[1]))
	require.Zero(t, bitCounts[2])
}
