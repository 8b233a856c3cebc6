package memnet

import (
	"net"
	"net/netip"
	"os"
	"slices"
	"time"
)

const (
	// packetDelay is the one-way delay. It is not 0, so that round trips are measurable and an endless exchange advances the clock.
	packetDelay = 200 * time.Microsecond
	// maxQueuedPacketCount bounds a socket's receive queue. Further packets are lost.
	maxQueuedPacketCount = 1 << 14
)

type packet struct {
	payload   []byte
	source    netip.AddrPort
	arrivesAt time.Time
}

// packetConn is a UDP socket. Its writes never block.
type packetConn struct {
	network *Network
	local   netip.AddrPort

	waiter
	queue        []packet
	readDeadline time.Time
	isClosed     bool
}

// ListenUDP binds a socket to address, an "IP:PORT". Packets to an unbound address are lost.
func (n *Network) ListenUDP(address string) (net.PacketConn, error) {
	socket, err := bindAddress(n, n.sockets, address, func(local netip.AddrPort) *packetConn { return &packetConn{network: n, local: local} })
	if err != nil {
		return nil, err
	}
	return socket, nil
}

func (c *packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	c.Lock()
	defer c.Unlock()
	for {
		wakeAt := c.readDeadline
		switch {
		case c.isClosed:
			return 0, nil, net.ErrClosed
		case hasPassed(c.readDeadline):
			return 0, nil, os.ErrDeadlineExceeded
		case len(c.queue) == 0:
		case hasPassed(c.queue[0].arrivesAt):
			first := c.queue[0]
			c.queue = c.queue[1:]
			return copy(buffer, first.payload), net.UDPAddrFromAddrPort(first.source), nil
		case wakeAt.IsZero() || c.queue[0].arrivesAt.Before(wakeAt):
			wakeAt = c.queue[0].arrivesAt
		}
		c.waitForChange(wakeAt)
	}
}

func (c *packetConn) WriteTo(payload []byte, address net.Addr) (int, error) {
	destination := address.(*net.UDPAddr).AddrPort()
	c.network.mutex.Lock()
	isClosed, receiver := c.network.sockets[c.local] != c, c.network.sockets[netip.AddrPortFrom(destination.Addr().Unmap(), destination.Port())]
	c.network.mutex.Unlock()
	if isClosed {
		return 0, net.ErrClosed
	}
	if receiver != nil {
		receiver.enqueuePacket(packet{slices.Clone(payload), c.local, time.Now().Add(packetDelay)})
	}
	return len(payload), nil
}

func (c *packetConn) enqueuePacket(sent packet) {
	c.Lock()
	defer c.Unlock()
	if len(c.queue) == 0 {
		c.changed.Broadcast()
	}
	if len(c.queue) < maxQueuedPacketCount {
		c.queue = append(c.queue, sent)
	}
}

func (c *packetConn) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.network.sockets[c.local] != c {
		return net.ErrClosed
	}
	delete(c.network.sockets, c.local)
	c.update(func() { c.isClosed = true })
	return nil
}

func (c *packetConn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline = deadline })
	return nil
}

func (c *packetConn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *packetConn) SetWriteDeadline(time.Time) error     { return nil }
func (c *packetConn) SetReadBuffer(int) error              { return nil }
func (c *packetConn) SetWriteBuffer(int) error             { return nil }
func (c *packetConn) LocalAddr() net.Addr                  { return net.UDPAddrFromAddrPort(c.local) }
