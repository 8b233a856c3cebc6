package udp

import (
	"encoding/binary"
	"net"
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const testTimeout = 20 * time.Second

var loopback = net.IPv4(127, 0, 0, 1)

func openSocket(t *testing.T, ip net.IP) *Socket {
	socket, err := Listen(&net.UDPAddr{IP: ip})
	if err != nil && ip.Equal(net.IPv6loopback) {
		t.Skipf("no IPv6 loopback: %v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return socket
}

func getAddress(socket *Socket) *net.UDPAddr { return socket.LocalAddr().(*net.UDPAddr) }

func sendText(t *testing.T, socket *Socket, text string, address net.Addr) {
	_, err := socket.WriteTo([]byte(text), address)
	require.NoError(t, err)
}

func receiveText(t *testing.T, socket *Socket) (string, net.Addr) {
	payload := make([]byte, 64)
	payloadBytes, source, err := socket.ReadFrom(payload)
	require.NoError(t, err)
	return string(payload[:payloadBytes]), source
}

func TestReplyReachesSource(t *testing.T) {
	for name, test := range map[string]struct{ serverIP, clientIP net.IP }{
		"IPv4": {loopback, loopback}, "IPv6": {net.IPv6loopback, net.IPv6loopback},
		"dual-stack and IPv4": {nil, loopback}, "dual-stack and IPv6": {nil, net.IPv6loopback},
	} {
		t.Run(name, func(t *testing.T) {
			server, client := openSocket(t, test.serverIP), openSocket(t, test.clientIP)
			sendText(t, client, "request", &net.UDPAddr{IP: test.clientIP, Port: getAddress(server).Port})
			text, source := receiveText(t, server)
			require.Equal(t, "request", text)
			require.Equal(t, client.LocalAddr().String(), source.String())
			sendText(t, server, "", source)
			text, _ = receiveText(t, client)
			require.Empty(t, text)
		})
	}
}

// A lost wake-up stops the exchange, since neither side sends again. The pauses
// alternate the sockets between periodic reads and reads on arrival.
func TestNoWakeUpIsLost(t *testing.T) {
	server, client := openSocket(t, loopback), openSocket(t, loopback)
	go func() {
		payload := make([]byte, 1)
		for _, source, err := server.ReadFrom(payload); err == nil; _, source, err = server.ReadFrom(payload) {
			_, _ = server.WriteTo(payload, source) // A failure makes the client time out.
		}
	}()
	messages := newMessages()
	for index := range 300 {
		time.Sleep(time.Duration(index%5) * MaxReadInterval / 2)
		sendText(t, client, string([]byte{byte(index)}), server.LocalAddr())
		messageCount, err := client.ReadBatch(messages, 0)
		require.NoError(t, err)
		require.Equal(t, 1, messageCount)
		require.Equal(t, []byte{byte(index)}, messages[0].Buffers[0][:messages[0].N])
	}
}

func newMessages() []ipv4.Message {
	messages := make([]ipv4.Message, 2*BatchLength)
	for index := range messages {
		messages[index] = ipv4.Message{Buffers: [][]byte{make([]byte, 64)}, OOB: make([]byte, 64)}
	}
	return messages
}

func TestControlMessagesPassBothWays(t *testing.T) {
	const segmentCount = BatchLength + 3
	server, client := openSocket(t, loopback), openSocket(t, loopback)
	require.NoError(t, unix.SetsockoptInt(int(server.fd), unix.IPPROTO_IP, unix.IP_PKTINFO, 1))
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], 2)
	_, _, err := client.WriteMsgUDP(slices.Repeat([]byte("ab"), segmentCount), control, getAddress(server))
	require.NoError(t, err)
	for messages, receivedCount := newMessages(), 0; receivedCount < segmentCount; {
		messageCount, err := server.ReadBatch(messages, 0)
		require.NoError(t, err)
		for _, message := range messages[:messageCount] {
			require.Equal(t, "ab", string(message.Buffers[0][:message.N]))
			controls, err := unix.ParseSocketControlMessage(message.OOB[:message.NN])
			require.NoError(t, err)
			require.Len(t, controls, 1)
			require.EqualValues(t, unix.IP_PKTINFO, controls[0].Header.Type)
		}
		receivedCount += messageCount
	}
}

func TestWaitIgnoresDatagramsUnlessWatching(t *testing.T) {
	socket := openSocket(t, loopback)
	sendText(t, socket, "pending", socket.LocalAddr())
	until := time.Now().Add(20 * time.Millisecond)
	require.NoError(t, socket.Wait(until, false))
	require.False(t, time.Now().Before(until))
	require.NoError(t, socket.Wait(time.Time{}, true))
}

func TestDeadlineAndCloseEndRead(t *testing.T) {
	socket := openSocket(t, loopback)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, _, err := socket.ReadFrom(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	time.AfterFunc(10*time.Millisecond, func() { _ = socket.Close() })
	_, _, err = socket.ReadFrom(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestCloseReleasesPort(t *testing.T) {
	socket := openSocket(t, loopback)
	require.NoError(t, socket.Close())
	require.ErrorIs(t, socket.Close(), net.ErrClosed)
	_, err := socket.WriteTo(nil, socket.LocalAddr())
	require.ErrorIs(t, err, net.ErrClosed)
	reopened, err := Listen(getAddress(socket))
	require.NoError(t, err)
	require.NoError(t, reopened.Close())
}

func TestWriteReportsErrno(t *testing.T) {
	socket := openSocket(t, loopback)
	_, err := socket.WriteTo(make([]byte, 1<<16), socket.LocalAddr())
	require.ErrorIs(t, err, unix.EMSGSIZE)
}

func TestLagIsTheWaitOfTheOldestPacket(t *testing.T) {
	const delay = backlogLag + time.Millisecond
	server, client := openSocket(t, loopback), openSocket(t, loopback)
	// The kernel starts to take timestamps shortly after the first socket has asked for them.
	require.Eventually(t, func() bool {
		sendText(t, client, "old", server.LocalAddr())
		time.Sleep(delay)
		sendText(t, client, "new", server.LocalAddr())
		_, err := server.ReadBatch(newMessages(), 0)
		return err == nil && server.TakeLag() >= delay && server.IsBacklogged()
	}, testTimeout, time.Millisecond)
	require.Zero(t, server.TakeLag())
}
