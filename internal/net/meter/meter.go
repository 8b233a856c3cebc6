// Package meter counts a node's traffic as a provider does: whole IP packets, with
// their headers, acknowledgments and the packets that nobody requested.
package meter

import (
	"net"
	"sync/atomic"
	"syscall"
)

const (
	ipv4HeaderBytes, ipv6HeaderBytes = 20, 40
	udpHeaderBytes                   = 8
	// tcpHeaderBytes includes the timestamp option.
	tcpHeaderBytes = 32
	// assumedMTU and segmentsPerAcknowledgment estimate the TCP packets, which only the kernel sees.
	assumedMTU                = 1500
	segmentsPerAcknowledgment = 2
)

// Meter is safe for concurrent use. The zero value has counted nothing.
type Meter struct{ receivedBytes, sentBytes atomic.Int64 }

// GetTotals returns the bytes counted so far.
func (m *Meter) GetTotals() (receivedBytes, sentBytes int64) {
	return m.receivedBytes.Load(), m.sentBytes.Load()
}

// CountReceived counts one UDP datagram from source.
func (m *Meter) CountReceived(payloadBytes int, source net.Addr) {
	m.receivedBytes.Add(int64(payloadBytes + udpHeaderBytes + getIPHeaderBytes(source)))
}

// CountSent counts payloadBytes that are sent to destination in UDP datagrams of up to segmentBytes.
func (m *Meter) CountSent(payloadBytes, segmentBytes int, destination net.Addr) {
	m.sentBytes.Add(int64(payloadBytes + countSegments(payloadBytes, segmentBytes)*(udpHeaderBytes+getIPHeaderBytes(destination))))
}

func countSegments(payloadBytes, segmentBytes int) int {
	return (payloadBytes + segmentBytes - 1) / max(1, segmentBytes)
}

func getIP(address net.Addr) net.IP {
	switch address := address.(type) {
	case *net.UDPAddr:
		if address != nil {
			return address.IP
		}
	case *net.TCPAddr:
		return address.IP
	}
	return nil
}

func getIPHeaderBytes(address net.Addr) int {
	if getIP(address).To4() != nil {
		return ipv4HeaderBytes
	}
	return ipv6HeaderBytes
}

// WrapListener returns a listener whose TCP connections are counted, except those from a loopback address.
func (m *Meter) WrapListener(listener net.Listener) net.Listener { return countedListener{listener, m} }

type countedListener struct {
	net.Listener
	meter *Meter
}

func (l countedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if socket, isTCP := conn.(tcpSocket); isTCP && !getIP(conn.RemoteAddr()).IsLoopback() {
		return &countedConn{socket, l.meter, tcpHeaderBytes + getIPHeaderBytes(conn.RemoteAddr())}, err
	}
	return conn, err
}

// tcpSocket omits ReadFrom and WriteTo of net.TCPConn, which would bypass the count.
type tcpSocket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

type countedConn struct {
	tcpSocket
	meter       *Meter
	headerBytes int
}

func (c *countedConn) Read(buffer []byte) (int, error) {
	readBytes, err := c.tcpSocket.Read(buffer)
	c.countStream(readBytes, &c.meter.receivedBytes, &c.meter.sentBytes)
	return readBytes, err
}

func (c *countedConn) Write(buffer []byte) (int, error) {
	writtenBytes, err := c.tcpSocket.Write(buffer)
	c.countStream(writtenBytes, &c.meter.sentBytes, &c.meter.receivedBytes)
	return writtenBytes, err
}

func (c *countedConn) countStream(payloadBytes int, forward, reverse *atomic.Int64) {
	segmentCount := countSegments(payloadBytes, assumedMTU-c.headerBytes)
	forward.Add(int64(payloadBytes + segmentCount*c.headerBytes))
	reverse.Add(int64(countSegments(segmentCount, segmentsPerAcknowledgment) * c.headerBytes))
}
