package reader_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	homeMbit       = 25
	datacenterMbit = 1000
	fullCount      = 2
	memberCount    = 64
	roundBytes     = network.DefaultMaxRows * round.RowPayloadBytes
	smallBytes     = 100_000
)

// shapedNetwork is real nodes in this process, each behind an emulated link of
// the reference network, that hold two full kzg rounds.
type shapedNetwork struct {
	file   *network.File
	random *rand.Rand
	// links and columns have the publisher, then the full-custody nodes, then the members.
	links     []*link.Conn
	columns   []round.ColumnSet
	reference round.Reference
}

func (n *shapedNetwork) listen(b *testing.B, address string, mbit int64) *link.Conn {
	resolved, err := net.ResolveUDPAddr("udp", address)
	require.NoError(b, err)
	conn, err := link.Listen(resolved, link.Profile{
		Position: link.Position{X: n.random.Float64(), Y: n.random.Float64()}, UplinkBitsPerSecond: mbit * 1e6, DownlinkBitsPerSecond: mbit * 1e6,
	}, n.random.Uint64())
	require.NoError(b, err)
	return conn
}

func startShapedNetwork(b *testing.B) *shapedNetwork {
	nodes := devnettest.CreateLayout(b, devnet.Layout{FullCount: fullCount, MemberCount: memberCount, Scheme: "kzg", Interval: network.DefaultInterval, MaxRows: network.DefaultMaxRows})
	n := &shapedNetwork{random: rand.New(rand.NewPCG(1, 1))}
	for index := range nodes.Nodes {
		options, mbit := nodes.GetOptions(index), int64(homeMbit)
		if index <= fullCount {
			mbit = datacenterMbit
		}
		n.links = append(n.links, n.listen(b, options.Config.ListenAddress, mbit))
		options.PacketConn, options.Config.UplinkMbit, options.Config.DownlinkMbit = n.links[index], float64(mbit), float64(mbit)
		nodes.StartNode(options)
	}
	_, publication := nodes.Publish(2 * roundBytes)
	var err error
	n.reference, err = round.ParseReference(publication.Reference)
	require.NoError(b, err)
	n.file, err = network.Load(nodes.NetworkFile)
	require.NoError(b, err)
	for _, described := range nodes.Nodes {
		verdict := devnettest.WaitForAcceptance(b, described, publication.Round+1)
		n.columns = append(n.columns, round.NewColumnSet(verdict.CustodyColumns...))
	}
	return n
}

func (n *shapedNetwork) openReader(b *testing.B, mbit int64) (*reader.Reader, *link.Conn) {
	conn := n.listen(b, "127.0.0.1:0", mbit)
	r, err := reader.Open(reader.Options{Network: n.file, PacketConn: conn})
	require.NoError(b, err)
	return r, conn
}

// measureFetch uses a new reader for each fetch, unless isWarm is set.
func (n *shapedNetwork) measureFetch(mbit int64, part round.Extent, isWarm bool) func(*testing.B) {
	return func(b *testing.B) {
		var slowest time.Duration
		var chunkBytes, linkBytes uint64
		for b.Loop() {
			b.StopTimer()
			r, conn := n.openReader(b, mbit)
			if isWarm {
				require.NoError(b, r.FetchRange(b.Context(), n.reference, int64(part.Offset), int64(part.Length), io.Discard))
			}
			chunkBytes, linkBytes = chunkBytes-r.GetTransportStatus().Traffic["Chunk"].ReceivedBytes, linkBytes-conn.GetCounters().Downlink.Bytes
			b.StartTimer()
			startedAt := time.Now()
			require.NoError(b, r.FetchRange(b.Context(), n.reference, int64(part.Offset), int64(part.Length), io.Discard))
			slowest = max(slowest, time.Since(startedAt))
			b.StopTimer()
			chunkBytes, linkBytes = chunkBytes+r.GetTransportStatus().Traffic["Chunk"].ReceivedBytes, linkBytes+conn.GetCounters().Downlink.Bytes
			b.ReportMetric(float64(r.GetTransportStatus().ConnectionCount), "connections")
			require.NoError(b, r.Close())
			b.StartTimer()
		}
		payloadBytes := float64(b.N) * float64(part.Length)
		b.ReportMetric(100*8*payloadBytes/b.Elapsed().Seconds()/float64(mbit*1e6), "payload-%-of-downlink")
		b.ReportMetric(float64(chunkBytes)/payloadBytes, "chunk-B/B")
		b.ReportMetric(float64(linkBytes)/payloadBytes, "link-B/B")
		b.ReportMetric(slowest.Seconds(), "slowest-s")
	}
}

// measureColumnRead reads whole columns from one member, with a new client for
// every tenth read, while otherCount clients read from it without pause.
func (n *shapedNetwork) measureColumnRead(otherCount int) func(*testing.B) {
	return func(b *testing.B) {
		r, _ := n.openReader(b, homeMbit)
		header, err := r.ReadHeader(b.Context(), n.reference.Round)
		require.NoError(b, err)
		directory, err := r.GetDirectory(b.Context())
		require.NoError(b, err)
		member := directory.ListCustodians(0)[0]
		readColumn := func(ctx context.Context, r *reader.Reader) (wire.ColumnStatus, error) {
			return r.ReadColumnFrom(ctx, member, header, 0, round.RowRange{Count: header.RowCount()})
		}
		ctx, cancel := context.WithCancel(b.Context())
		var group sync.WaitGroup
		for range otherCount {
			other, _ := n.openReader(b, homeMbit)
			group.Go(func() {
				defer other.Close()
				for ctx.Err() == nil {
					_, _ = readColumn(ctx, other) // This is only load.
				}
			})
		}
		var durations []time.Duration
		for range 100 {
			if len(durations)%10 == 0 {
				require.NoError(b, r.Close())
				r, _ = n.openReader(b, homeMbit)
				_, err := r.ReadHeadersFrom(ctx, member, header.Number, 1)
				require.NoError(b, err)
			}
			startedAt := time.Now()
			status, err := readColumn(ctx, r)
			durations = append(durations, time.Since(startedAt))
			require.NoError(b, err)
			require.Equal(b, wire.ColumnStatus_COLUMN_STATUS_SERVED, status)
		}
		cancel()
		group.Wait()
		require.NoError(b, r.Close())
		slices.Sort(durations)
		b.ReportMetric(durations[49].Seconds(), "p50-s")
		b.ReportMetric(durations[98].Seconds(), "p99-s")
		b.ReportMetric(durations[99].Seconds(), "slowest-s")
	}
}

func (n *shapedNetwork) silence(links []*link.Conn) {
	for _, conn := range links {
		conn.UpdateProfile(func(profile *link.Profile) { profile.IsSilent = true })
	}
}

// silenceCustodians silences members as long as every column keeps half of its custodians.
func (n *shapedNetwork) silenceCustodians() (silentCount int) {
	var balances [round.ColumnCount]int // Live minus silent custodians.
	for _, columns := range n.columns[1+fullCount:] {
		for column := range columns.All() {
			balances[column]++
		}
	}
	for index := 1 + fullCount; index < len(n.links); index++ {
		if slices.ContainsFunc(n.columns[index].List(), func(column int) bool { return balances[column] < 2 }) {
			continue
		}
		for column := range n.columns[index].All() {
			balances[column] -= 2
		}
		n.silence(n.links[index : index+1])
		silentCount++
	}
	return silentCount
}

// BenchmarkShapedReads takes several minutes with -benchtime 5x.
func BenchmarkShapedReads(b *testing.B) {
	n := startShapedNetwork(b)
	wholeRound, small := round.Extent{Length: roundBytes}, round.Extent{Offset: 1_000_000, Length: smallBytes}
	b.Run("round/cold", n.measureFetch(homeMbit, wholeRound, false))
	b.Run("round/warm", n.measureFetch(homeMbit, wholeRound, true))
	b.Run("round/cold/5Mbit", n.measureFetch(5, wholeRound, false))
	b.Run("round/cold/100Mbit", n.measureFetch(100, wholeRound, false))
	b.Run("two-rounds/cold", n.measureFetch(homeMbit, round.Extent{Length: 2 * roundBytes}, false))
	b.Run("100KB/cold", n.measureFetch(homeMbit, small, false))
	b.Run("100KB/warm", n.measureFetch(homeMbit, small, true))
	b.Run("column/idle", n.measureColumnRead(0))
	b.Run("column/4-other-readers", n.measureColumnRead(4))
	n.silence(n.links[:1+fullCount])
	b.Run("round/cold/members-only", n.measureFetch(homeMbit, wholeRound, false))
	b.Logf("%d of %d members are silent", n.silenceCustodians(), memberCount)
	b.Run("round/cold/half-of-custodians", n.measureFetch(homeMbit, wholeRound, false))
	b.Run("100KB/cold/half-of-custodians", n.measureFetch(homeMbit, small, false))
	n.silence(n.links[:1+fullCount+memberCount/2])
	// Some columns now have no custodian, so these reads decode.
	b.Run("round/cold/lost-columns", n.measureFetch(homeMbit, wholeRound, false))
	b.Run("100KB/cold/lost-columns", n.measureFetch(homeMbit, small, false))
}
