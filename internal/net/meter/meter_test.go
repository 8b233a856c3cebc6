package meter

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDatagramsAreCountedWithTheirHeaders(t *testing.T) {
	var m Meter
	m.CountReceived(100, &net.UDPAddr{IP: net.ParseIP("::ffff:192.0.2.1")})
	m.CountSent(2500, 1200, &net.UDPAddr{IP: net.ParseIP("2001:db8::1")})
	m.CountSent(0, 1200, &net.UDPAddr{})
	receivedBytes, sentBytes := m.GetTotals()
	require.Equal(t, []int64{128, 2500 + 3*48}, []int64{receivedBytes, sentBytes})
}

// aliasedListener gives its connections the remote address alias.
type aliasedListener struct {
	net.Listener
	alias net.IP
}

type aliasedConn struct {
	*net.TCPConn
	alias net.IP
}

func (l aliasedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	socket, _ := conn.(*net.TCPConn)
	return aliasedConn{socket, l.alias}, err
}

func (c aliasedConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.alias} }

func TestStreamsAreCountedUnlessTheyAreLocal(t *testing.T) {
	for alias, expected := range map[string][]int64{"127.0.0.1": {0, 0}, "192.0.2.1": {1 + 52 + 2*52, 4000 + 3*52 + 52}} {
		var m Meter
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		server, err := m.WrapListener(aliasedListener{listener, net.ParseIP(alias)}).Accept()
		require.NoError(t, err)
		_, err = client.Write([]byte{1})
		require.NoError(t, err)
		_, err = io.ReadFull(server, make([]byte, 1))
		require.NoError(t, err)
		_, err = server.Write(make([]byte, 4000))
		require.NoError(t, err)
		receivedBytes, sentBytes := m.GetTotals()
		require.Equal(t, expected, []int64{receivedBytes, sentBytes}, alias)
		for _, closer := range []io.Closer{client, server, listener} {
			require.NoError(t, closer.Close())
		}
	}
}
