package memnet

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
)

// streamBufferBytes is how much a writer can be ahead of its reader.
const streamBufferBytes = 256 << 10

type listener struct {
	network *Network
	local   netip.AddrPort

	waiter
	backlog  []*streamConn
	isClosed bool
}

// ListenTCP binds a listener to address, an "IP:PORT", and reserves that address.
func (n *Network) ListenTCP(address string) (net.Listener, error) {
	bound, err := bindAddress(n, n.listeners, address, func(local netip.AddrPort) *listener { return &listener{network: n, local: local} })
	if err != nil {
		return nil, err
	}
	n.ReserveAddress(bound.local.String())
	return bound, nil
}

// DialContext connects to the listener at address, an "IP:PORT", without delay.
func (n *Network) DialContext(_ context.Context, _, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.listeners[remote]
	if target == nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(remote), Err: syscall.ECONNREFUSED}
	}
	local, requests, replies := allocateAddress(), &pipe{}, &pipe{}
	target.update(func() { target.backlog = append(target.backlog, &streamConn{remote, local, requests, replies}) })
	return &streamConn{local, remote, replies, requests}, nil
}

func (l *listener) Accept() (net.Conn, error) {
	l.Lock()
	defer l.Unlock()
	for ; len(l.backlog) == 0; l.waitForChange(time.Time{}) {
		if l.isClosed {
			return nil, net.ErrClosed
		}
	}
	first := l.backlog[0]
	l.backlog = l.backlog[1:]
	return first, nil
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if l.network.listeners[l.local] != l {
		return net.ErrClosed
	}
	delete(l.network.listeners, l.local)
	l.update(func() {
		for _, unaccepted := range l.backlog {
			_ = unaccepted.Close() // It never fails.
		}
		l.backlog, l.isClosed = nil, true
	})
	return nil
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.local) }

// pipe is one direction of a connection.
type pipe struct {
	waiter
	buffer                         bytes.Buffer
	readDeadline, writeDeadline    time.Time
	isReaderClosed, isWriterClosed bool
}

// streamConn is one end of a TCP connection. A write fails once the peer has closed its end.
type streamConn struct {
	local, remote      netip.AddrPort
	incoming, outgoing *pipe
}

func (c *streamConn) Read(buffer []byte) (int, error) {
	p := c.incoming
	p.Lock()
	defer p.Unlock()
	for ; ; p.waitForChange(p.readDeadline) {
		switch {
		case p.isReaderClosed:
			return 0, c.wrapError("read", net.ErrClosed)
		case hasPassed(p.readDeadline):
			return 0, c.wrapError("read", os.ErrDeadlineExceeded)
		case p.buffer.Len() > 0:
			p.changed.Broadcast()
			return p.buffer.Read(buffer)
		case p.isWriterClosed:
			return 0, io.EOF
		}
	}
}

func (c *streamConn) Write(data []byte) (writtenBytes int, _ error) {
	p := c.outgoing
	p.Lock()
	defer p.Unlock()
	for ; ; p.waitForChange(p.writeDeadline) {
		switch {
		case p.isWriterClosed:
			return writtenBytes, c.wrapError("write", net.ErrClosed)
		case hasPassed(p.writeDeadline):
			return writtenBytes, c.wrapError("write", os.ErrDeadlineExceeded)
		case p.isReaderClosed:
			return writtenBytes, c.wrapError("write", syscall.ECONNRESET)
		}
		if length := min(len(data)-writtenBytes, streamBufferBytes-p.buffer.Len()); length > 0 {
			p.buffer.Write(data[writtenBytes : writtenBytes+length])
			p.changed.Broadcast()
			writtenBytes += length
		}
		if writtenBytes == len(data) {
			return writtenBytes, nil
		}
	}
}

func (c *streamConn) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// CloseWrite ends the outgoing direction.
func (c *streamConn) CloseWrite() error {
	c.outgoing.update(func() { c.outgoing.isWriterClosed = true })
	return nil
}

func (c *streamConn) Close() error {
	c.incoming.update(func() { c.incoming.isReaderClosed = true })
	return c.CloseWrite()
}

func (c *streamConn) SetReadDeadline(deadline time.Time) error {
	c.incoming.update(func() { c.incoming.readDeadline = deadline })
	return nil
}

func (c *streamConn) SetWriteDeadline(deadline time.Time) error {
	c.outgoing.update(func() { c.outgoing.writeDeadline = deadline })
	return nil
}

func (c *streamConn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It never fails.
	return c.SetWriteDeadline(deadline)
}

func (c *streamConn) LocalAddr() net.Addr  { return net.TCPAddrFromAddrPort(c.local) }
func (c *streamConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }
