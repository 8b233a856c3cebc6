package udp

import (
	"bytes"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstArrivesAsSeparateDatagrams(t *testing.T) {
	socket, err := Listen(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(30*time.Second)))
	for _, conn := range []net.PacketConn{socket, struct{ net.PacketConn }{socket}} {
		NewBurstWriter(conn).WriteBurst(Burst{Payload: []byte("aaabbbc"), SegmentBytes: 3, Address: socket.LocalAddr().(*net.UDPAddr)})
		for _, expected := range []string{"aaa", "bbb", "c"} {
			payload := make([]byte, 100)
			payloadBytes, _, err := socket.ReadFrom(payload)
			require.NoError(t, err)
			require.Equal(t, expected, string(payload[:payloadBytes]))
		}
	}
}

// fullSocket has a full send buffer. Each blocking write waits until the test takes it.
type fullSocket struct {
	net.PacketConn
	written chan []byte
}

func (fullSocket) send(_, _ []byte, _ *net.UDPAddr) error { return syscall.EAGAIN }

func (s fullSocket) WriteMsgUDP(payload, _ []byte, _ *net.UDPAddr) (int, int, error) {
	s.written <- payload
	return len(payload), 0, nil
}

func TestFullSendBufferQueuesABoundedBacklog(t *testing.T) {
	const burstBytes = 1 << 10
	socket := fullSocket{written: make(chan []byte)}
	writer, payload := NewBurstWriter(socket), make([]byte, burstBytes)
	for index := range 2 * maxBacklogBytes / burstBytes {
		payload[0] = byte(index)
		writer.WriteBurst(Burst{Payload: payload, SegmentBytes: burstBytes})
	}
	for index := range maxBacklogBytes / burstBytes {
		require.Equal(t, byte(index), (<-socket.written)[0])
	}
	writer.WriteBurst(Burst{Payload: []byte("last"), SegmentBytes: burstBytes})
	require.True(t, bytes.Equal([]byte("last"), <-socket.written), "the bursts beyond the bound are dropped")
}
