package transport

import (
	"net"
	"sync"
	"testing"

	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const datacenterBitsPerSecond = 1e9

// BenchmarkFanOut has a full-custody node send one column to each of 1,200
// members. The CPU time covers both ends.
func BenchmarkFanOut(b *testing.B) {
	b.Run("loopback", func(b *testing.B) {
		measureFanOut(b, func(int64) net.PacketConn { return nil })
	})
	b.Run("emulator", func(b *testing.B) {
		measureFanOut(b, func(bitsPerSecond int64) net.PacketConn {
			return listenOnLink(b, 0, link.Profile{UplinkBitsPerSecond: bitsPerSecond, DownlinkBitsPerSecond: bitsPerSecond})
		})
	})
}

func measureFanOut(b *testing.B, openSocket func(bitsPerSecond int64) net.PacketConn) {
	const (
		memberCount, columnChunkCount = 1200, 6
		// maxUndeliveredCount is 60 ms at 1 Gbit/s, which fits in the link's queue.
		maxUndeliveredCount = 450
	)
	full := openTestTransport(b, 0, Options{PacketConn: openSocket(datacenterBitsPerSecond), EnableDatagrams: IsDatagramPathEnabled(), Limits: GetFullCustodyLimits()})
	members := make([]*Transport, memberCount)
	for index := range members {
		members[index] = openTestTransport(b, 1+index, Options{PacketConn: openSocket(homeBitsPerSecond), EnableDatagrams: IsDatagramPathEnabled()})
		full.Perform(newDial(members[index]))
	}
	for range members {
		expectEvent[core.PeerConnected](b, full)
	}
	var undelivered sync.WaitGroup
	window := make(chan struct{}, maxUndeliveredCount)
	for _, transport := range append(members, full) {
		go runEventLoop(transport, func(event core.Event) {
			if _, isMessage := event.(core.MessageReceived); isMessage && !isProbe(event) {
				<-window
				undelivered.Done()
			}
		})
	}
	chunk, initialCPUTime := buildChunk(b), getCPUTime()
	for b.Loop() {
		undelivered.Add(memberCount * columnChunkCount)
		for index := range memberCount * columnChunkCount {
			window <- struct{}{}
			full.Perform(core.SendChunk{Peer: members[index%memberCount].nodeID, Chunk: chunk})
		}
		undelivered.Wait()
	}
	sentBits := float64(b.N * memberCount * columnChunkCount * len(chunk.Chunk().Data) * 8)
	b.ReportMetric(sentBits/1e6/b.Elapsed().Seconds(), "payload-Mbit/s")
	b.ReportMetric(float64((getCPUTime()-initialCPUTime).Milliseconds())/float64(b.N), "cpu-ms/op")
}
