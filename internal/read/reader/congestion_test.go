package reader_test

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// bottleneck is a link with a queue of 60 kB.
type bottleneck struct {
	mutex        sync.Mutex
	byteDuration time.Duration
	idleAt       time.Time
}

// bottleneckSocket sends through link.
type bottleneckSocket struct {
	net.PacketConn
	link *bottleneck
}

func (s bottleneckSocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	s.link.mutex.Lock()
	defer s.link.mutex.Unlock()
	delay := max(0, time.Until(s.link.idleAt)) + time.Duration(len(payload))*s.link.byteDuration
	if packet := bytes.Clone(payload); delay <= 60_000*s.link.byteDuration {
		s.link.idleAt = time.Now().Add(delay)
		time.AfterFunc(delay, func() { _, _ = s.PacketConn.WriteTo(packet, address) }) // A memorySocket never fails.
	}
	return len(payload), nil
}

// listBehindBottleneck lists 40 rounds, of which round 30 is lost, and returns those that the list names as lost.
// Seven current nodes share a link of bytesPerSecond to the client. Three others answer at once, but have only two rounds.
func listBehindBottleneck(t *testing.T, bytesPerSecond int, replyDelays ...time.Duration) (lostRounds []round.Number, err error) {
	const currentCount, nodeCount = 7, 10
	runSynctest(t, func(t *testing.T) {
		n, link := &virtualNetwork{t: t, sockets: &memoryNetwork{}}, &bottleneck{byteDuration: time.Second / time.Duration(bytesPerSecond)}
		n.Network = readertest.StartNetworkWithSockets(t, func() net.PacketConn {
			if n.sockets.lastPort >= currentCount {
				return n.sockets.openSocket()
			}
			return bottleneckSocket{n.sockets.openSocket(), link}
		}, settings, slices.Repeat([]int{round.ColumnCount}, nodeCount)...)
		for range 40 {
			header := n.commitEntry(n.GetNewestRound(), time.Now())
			n.StoreCertificate(header)
			encoded, _ := n.Mocks[0].Certificates.Load(header.Hash)
			for index, node := range n.Mocks {
				if header.Number == 30 || index >= currentCount && header.Number > 2 {
					n.hideRound(header, index)
				} else {
					node.Certificates.Store(header.Hash, encoded)
				}
			}
		}
		for index, delay := range replyDelays {
			n.Mocks[index].ReplyDelay.Store(int64(delay))
		}
		var listed []round.Number
		lister := n.newLister(listing.ReaderSource{Reader: n.openReader(nodeCount)}, &listed)
		lister.OnLost = func(lost *listing.LostRoundError) {
			t.Log(lost)
			lostRounds = append(lostRounds, lost.Round)
		}
		if err = lister.ListRounds(t.Context()); err == nil {
			require.Len(t, listed, 40-len(lostRounds))
		}
	})
	return lostRounds, err
}

// requireCongestionError requires a list that has named no intact round as lost, and has ended with a retryable error.
func requireCongestionError(t *testing.T, lostRounds []round.Number, err error) {
	t.Helper()
	require.Subset(t, []round.Number{30}, lostRounds)
	require.ErrorIs(t, err, reader.ErrUnavailable)
	require.NotErrorIs(t, err, reader.ErrAbsent)
	require.Regexp(t, "too congested|did not supply it in time", err.Error())
}

func TestSlowNodesBesideStaleOnesLoseNoHeaderOfAList(t *testing.T) {
	lostRounds, err := listBehindBottleneck(t, 100_000_000, slices.Repeat([]time.Duration{2500 * time.Millisecond}, 7)...)
	requireCongestionError(t, lostRounds, err)
}

func TestCongestedLinkLosesNoIndexOfAList(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	lostRounds, err := listBehindBottleneck(t, 6000)
	requireCongestionError(t, lostRounds, err)
}

func TestListSkipsALostRoundDespiteOneSlowAndTwoSilentNodes(t *testing.T) {
	lostRounds, err := listBehindBottleneck(t, 100_000_000, 2500*time.Millisecond, time.Hour, time.Hour)
	require.NoError(t, err)
	require.Equal(t, []round.Number{30}, lostRounds)
}
