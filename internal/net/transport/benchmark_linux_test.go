package transport

import (
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/net/transport/netnstest"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	homeBitsPerSecond = 25e6
	// roundChunkCount is what a member receives in a round: 16 columns of 6 chunks.
	roundChunkCount = 96
	roundPeerCount  = 16
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// getSocketFactories returns, by name, the kinds of link that the benchmarks compare.
func getSocketFactories() map[string]func(*testing.B) func() net.PacketConn {
	return map[string]func(*testing.B) func() net.PacketConn{
		"loopback": func(*testing.B) func() net.PacketConn { return func() net.PacketConn { return nil } },
		"emulator": func(b *testing.B) func() net.PacketConn {
			return func() net.PacketConn {
				return listenOnLink(b, 0, link.Profile{UplinkBitsPerSecond: homeBitsPerSecond, DownlinkBitsPerSecond: homeBitsPerSecond})
			}
		},
		"tbf": func(b *testing.B) func() net.PacketConn {
			internet := netnstest.NewInternet(b)
			return func() (socket net.PacketConn) {
				host := internet.AddHost(netnstest.NoNAT)
				internet.ShapeLink(host, homeBitsPerSecond)
				host.Enter(func() {
					var err error
					socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host.Address, 0)))
					require.NoError(b, err)
				})
				return socket
			}
		},
	}
}

// BenchmarkRound moves one member's round from or to 16 peers, one chunk per
// interval. The CPU time covers both ends.
func BenchmarkRound(b *testing.B) {
	for _, linkName := range []string{"loopback", "emulator", "tbf"} {
		for _, pattern := range []struct {
			name     string
			isUpload bool
			interval time.Duration
		}{{"paced", false, 5800 * time.Microsecond}, {"download-burst", false, 0}, {"upload-burst", true, 0}} {
			b.Run(linkName+"/"+pattern.name, func(b *testing.B) {
				measureRounds(b, getSocketFactories()[linkName](b), pattern.isUpload, pattern.interval)
			})
		}
	}
}

func measureRounds(b *testing.B, openSocket func() net.PacketConn, isUpload bool, interval time.Duration) {
	member := openTestTransport(b, 0, Options{PacketConn: openSocket(), EnableDatagrams: IsDatagramPathEnabled()})
	peers := make([]*Transport, roundPeerCount)
	for index := range peers {
		peers[index] = openTestTransport(b, 1+index, Options{PacketConn: openSocket(), EnableDatagrams: IsDatagramPathEnabled()})
		connectPair(b, member, peers[index])
	}
	var undelivered sync.WaitGroup
	for _, transport := range append(peers, member) {
		go runEventLoop(transport, func(event core.Event) {
			if _, isMessage := event.(core.MessageReceived); isMessage && !isProbe(event) {
				undelivered.Done()
			}
		})
	}
	chunk, initialCPUTime := buildChunk(b), getCPUTime()
	for b.Loop() {
		undelivered.Add(roundChunkCount)
		startedAt := time.Now()
		for index := range roundChunkCount {
			time.Sleep(time.Until(startedAt.Add(time.Duration(index) * interval)))
			sender, receiver := peers[index%len(peers)], member
			if isUpload {
				sender, receiver = receiver, sender
			}
			sender.Perform(core.SendChunk{Peer: receiver.nodeID, Chunk: chunk})
		}
		undelivered.Wait()
	}
	b.ReportMetric(float64((getCPUTime()-initialCPUTime).Microseconds())/1000/float64(b.N), "cpu-ms/op")
}

// BenchmarkConnection measures one end of a connection: the handshake's CPU time
// and bytes, and the memory and goroutines of the idle session.
func BenchmarkConnection(b *testing.B) {
	const transportCount = 32
	const endCount = transportCount * (transportCount - 1)
	transports := make([]*Transport, transportCount)
	for index := range transports {
		transports[index] = openTestTransport(b, index, Options{PacketConn: listenOnLink(b, 0, link.Profile{})})
	}
	initialBytes, initialGoroutineCount, initialCPUTime := getLiveBytes(), runtime.NumGoroutine(), getCPUTime()
	for index, dialer := range transports {
		for _, target := range transports[:index] {
			dialer.Perform(newDial(target))
		}
		time.Sleep(100 * time.Millisecond)
	}
	var linkBytes uint64
	for _, transport := range transports {
		for range transportCount - 1 {
			expectEvent[core.PeerConnected](b, transport)
		}
		linkBytes += transport.options.PacketConn.(*link.Conn).GetCounters().Uplink.Bytes
	}
	b.ReportMetric(float64((getCPUTime()-initialCPUTime).Microseconds())/1000/endCount, "cpu-ms/end")
	b.ReportMetric(float64(linkBytes)/endCount, "link-B/end")
	b.ReportMetric(float64(getLiveBytes()-initialBytes)/endCount, "memory-B/end")
	b.ReportMetric(float64(runtime.NumGoroutine()-initialGoroutineCount)/endCount, "goroutines/end")
}

func getLiveBytes() uint64 {
	var stats runtime.MemStats
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}

// BenchmarkColdStart has 1,500 members dial one full-custody node at the same
// moment, and dial again a second after each refusal.
func BenchmarkColdStart(b *testing.B) {
	const memberCount = 1500
	full := openTestTransport(b, 0, Options{Limits: GetFullCustodyLimits(), IsMember: acceptAllMembers})
	go runEventLoop(full, func(core.Event) {})
	members := make([]*Transport, memberCount)
	for index := range members {
		members[index] = openTestTransport(b, 1+index, Options{IsDialOnly: true})
	}
	b.ResetTimer()
	var failureCount atomic.Int64
	var dialers sync.WaitGroup
	for _, member := range members {
		dialers.Go(func() {
			for member.Perform(newDial(full)); waitForEvent(b, member) == (core.DialFailed{Peer: full.nodeID}); member.Perform(newDial(full)) {
				failureCount.Add(1)
				time.Sleep(time.Second)
			}
		})
	}
	dialers.Wait()
	b.ReportMetric(float64(failureCount.Load()), "failed-dials")
	b.ReportMetric(float64(full.GetStatus().RefusedCount), "refused-for-capacity")
}
