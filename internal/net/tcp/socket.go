package tcp

import (
	"crypto/tls"
	"net"
	"syscall"
)

// GetSocket returns the TCP socket of conn, or nil.
func GetSocket(conn net.Conn) *net.TCPConn {
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn()
	}
	socket, _ := conn.(*net.TCPConn)
	return socket
}

// GetRawConn returns nil if socket is nil or has no descriptor.
func GetRawConn(socket *net.TCPConn) (raw syscall.RawConn) {
	if socket != nil {
		raw, _ = socket.SyscallConn()
	}
	return raw
}
