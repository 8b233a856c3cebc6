package reader_test

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

// In virtual time, a busy host cannot stall a source, which would be such a failure.
func TestDirectoryIsDownloadedOnlyAfterAFailure(t *testing.T) {
	runSynctest(t, func(t *testing.T) {
		sockets := &memoryNetwork{}
		n := readertest.StartNetworkWithSockets(t, sockets.openSocket, settings, 128, 8, 8)
		reference, data := publishRandom(n, 0, 100_000)
		r, err := reader.Open(reader.Options{Network: n.File, Timeout: failureTimeout, PacketConn: sockets.openSocket()})
		require.NoError(t, err)
		defer r.Close()
		requireFetch(t, r, reference, data)
		synctest.Wait()
		require.Zero(t, n.RegistryRequestCount.Load())

		reference.Round.Number += 5
		require.ErrorIs(t, r.Fetch(t.Context(), reference, io.Discard), reader.ErrUnavailable)
		require.Positive(t, n.RegistryRequestCount.Load())
	})
}

// runSynctest is synctest.Test with GOMAXPROCS 1. The timers of a bubble share one race context,
// so the race detector aborts if two threads run them at once (https://go.dev/issue/78156).
func runSynctest(t *testing.T, run func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, run)
}

// memoryNetwork delivers packets between its sockets by port, without a delay.
type memoryNetwork struct {
	lastPort int
	sockets  sync.Map
	isDown   atomic.Bool
	// onPacket, if not nil, is called with each packet's port before the delivery.
	onPacket func(port int)
}

type memoryPacket struct {
	source  net.Addr
	payload []byte
}

type memorySocket struct {
	network   *memoryNetwork
	address   *net.UDPAddr
	received  chan memoryPacket
	closed    chan struct{}
	closeOnce sync.Once
}

func (n *memoryNetwork) openSocket() net.PacketConn {
	n.lastPort++
	return n.openSocketAt(n.lastPort)
}

func (n *memoryNetwork) openSocketAt(port int) net.PacketConn {
	socket := &memorySocket{
		network: n, address: &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}, received: make(chan memoryPacket, 1024), closed: make(chan struct{}),
	}
	n.sockets.Store(port, socket)
	return socket
}

func (s *memorySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-s.received:
		return copy(buffer, packet.payload), packet.source, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *memorySocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	if s.network.onPacket != nil {
		s.network.onPacket(address.(*net.UDPAddr).Port)
	}
	if destination, isOpen := s.network.sockets.Load(address.(*net.UDPAddr).Port); isOpen && !s.network.isDown.Load() {
		select {
		case destination.(*memorySocket).received <- memoryPacket{s.address, bytes.Clone(payload)}:
		default:
		}
	}
	return len(payload), nil
}

func (s *memorySocket) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return nil
}

// quic-go sets a read deadline only to end a read at its Close.
func (s *memorySocket) SetReadDeadline(time.Time) error { return s.Close() }

func (s *memorySocket) LocalAddr() net.Addr            { return s.address }
func (*memorySocket) SetDeadline(time.Time) error      { return nil }
func (*memorySocket) SetWriteDeadline(time.Time) error { return nil }
func (*memorySocket) SetReadBuffer(int) error          { return nil }
func (*memorySocket) SetWriteBuffer(int) error         { return nil }
