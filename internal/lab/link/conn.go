package link

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/net/udp"
)

const (
	socketBufferBytes = 8 << 20
	// largeBufferBytes holds 10 ms at 1 Gbit/s, with the kernel's overhead.
	largeBufferBytes = 4 << 20
	// udpSegmentOption is Linux's UDP_SEGMENT.
	udpSegmentOption = 103
	// maxShapingLag is the time allowed for the reader to pass an arrived packet into the downlink.
	maxShapingLag = 100 * time.Millisecond
)

// Conn is a UDP socket behind an emulated link. It is safe for concurrent use.
// It implements the optional interfaces by which quic-go writes and reads bursts.
type Conn struct {
	udp.LagMeter
	socket *udp.Socket
	epoch  time.Time
	// hasLargeBuffer is set if the socket can stay unread for one propagation delay.
	hasLargeBuffer      bool
	hasVirtualAddresses bool
	localAddress        netip.AddrPort

	// mutex guards the fields below. It is never held while waiting.
	mutex   sync.Mutex
	profile Profile
	// accessProfile is derived from profile, and model reads it.
	accessProfile    access.Profile
	model            access.Link
	uplink, downlink shaper
	router           router
	sendErrorCount   uint64

	receiver receiver
}

var _ quic.OOBCapablePacketConn = (*Conn)(nil)

// Listen binds a socket to address. seed seeds loss and jitter.
func Listen(address *net.UDPAddr, profile Profile, seed uint64) (*Conn, error) {
	socket, err := udp.Listen(address)
	if err != nil {
		return nil, err
	}
	c := &Conn{socket: socket, epoch: time.Now(), profile: profile, accessProfile: profile.getAccessProfile()}
	c.assignAddress(socket.LocalAddr().(*net.UDPAddr).AddrPort())
	c.receiver.datagrams = newDatagramBuffers()
	c.model = access.NewLink(&c.accessProfile, rand.New(rand.NewPCG(seed, 1)))
	c.uplink.Direction, c.downlink.Direction = &c.model.Uplink, &c.model.Downlink
	if err := c.configureSocket(); err != nil {
		return nil, errors.Join(fmt.Errorf("configure socket %s: %w", address, err), socket.Close())
	}
	return c, nil
}

func (c *Conn) assignAddress(socket netip.AddrPort) {
	c.hasVirtualAddresses = c.profile.HasVirtualAddresses
	c.router = router{kind: c.profile.NAT, socketPort: socket.Port(), mappings: map[netip.AddrPort]mapping{}}
	switch {
	case !c.hasVirtualAddresses:
		c.localAddress = socket
	case c.profile.NAT == access.NATNone:
		c.localAddress = GetVirtualAddress(socket)
	default:
		c.localAddress = netip.AddrPortFrom(embedSocket(privatePrefix, socket), socket.Port())
	}
}

func (c *Conn) configureSocket() error {
	if err := errors.Join(c.SetReadBuffer(socketBufferBytes), c.SetWriteBuffer(socketBufferBytes)); err != nil {
		return err
	}
	bufferBytes, err := c.socket.GetOption(unix.SO_RCVBUF)
	c.hasLargeBuffer = bufferBytes >= largeBufferBytes
	return err
}

// UpdateProfile changes the link. update must not call the Conn.
func (c *Conn) UpdateProfile(update func(*Profile)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.profile)
	c.accessProfile = c.profile.getAccessProfile()
}

// StartSchedule begins Profile.Schedule, whose time 0 is origin.
func (c *Conn) StartSchedule(origin time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.model.Start(origin.Sub(c.epoch), time.Since(c.epoch))
}

// TakePings returns the household's pings since the previous call.
func (c *Conn) TakePings() access.Pings {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.model.TakePings(time.Since(c.epoch) - maxShapingLag)
}

// GetCounters returns the link's counters.
func (c *Conn) GetCounters() Counters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Counters{Uplink: c.uplink.counters, Downlink: c.downlink.counters, SendErrorCount: c.sendErrorCount}
}

// WriteTo implements net.PacketConn. Like a router, it reports no drop.
func (c *Conn) WriteTo(payload []byte, address net.Addr) (int, error) {
	udpAddress, isUDP := address.(*net.UDPAddr)
	if !isUDP {
		return 0, fmt.Errorf("address %s is a %T, expected *net.UDPAddr", address, address)
	}
	writtenBytes, _, err := c.WriteMsgUDP(payload, nil, udpAddress)
	return writtenBytes, err
}

// WriteMsgUDP sends one packet, or several if control holds a UDP_SEGMENT size.
func (c *Conn) WriteMsgUDP(payload, control []byte, address *net.UDPAddr) (payloadBytes, controlBytes int, err error) {
	segmentBytes := max(1, len(payload))
	if data := findControlMessage(control, unix.IPPROTO_UDP, udpSegmentOption); len(data) >= 2 {
		segmentBytes = max(1, int(binary.NativeEndian.Uint16(data)))
	}
	buffer := pool.Get(headerBytes + len(payload) + packetPrefixBytes*(len(payload)/segmentBytes+1))
	defer pool.Put(buffer)
	datagram := c.shapeUplink(buffer[:0], payload, segmentBytes, address.AddrPort())
	if len(datagram) > headerBytes {
		if c.hasVirtualAddresses {
			address = net.UDPAddrFromAddrPort(extractSocket(address.AddrPort().Addr()))
		}
		if err = c.writeDatagram(datagram, address); errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, 0, err
		} else if err != nil {
			c.mutex.Lock()
			c.sendErrorCount++
			c.mutex.Unlock()
		}
	}
	return len(payload), len(control), nil
}

// writeDatagram sends a burst. QUIC forbids fragmentation on its socket, but a
// burst can exceed the MTU of the real path, so that is allowed when needed.
func (c *Conn) writeDatagram(datagram []byte, address *net.UDPAddr) error {
	_, _, err := c.socket.WriteMsgUDP(datagram, nil, address)
	if !errors.Is(err, unix.EMSGSIZE) {
		return err
	}
	rawConn, err := c.socket.SyscallConn()
	if err != nil {
		return err
	}
	level, option := unix.IPPROTO_IP, unix.IP_MTU_DISCOVER
	if address.IP.To4() == nil {
		level, option = unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER
	}
	var optionError error
	err = rawConn.Control(func(fd uintptr) { optionError = unix.SetsockoptInt(int(fd), level, option, unix.IP_PMTUDISC_DONT) })
	if err = errors.Join(err, optionError); err != nil {
		return err
	}
	_, _, err = c.socket.WriteMsgUDP(datagram, nil, address)
	return err
}

func (c *Conn) shapeUplink(datagram, payload []byte, segmentBytes int, destination netip.AddrPort) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hasVirtualAddresses && !publicPrefix.Contains(destination.Addr()) {
		c.uplink.counters.BlockedCount++
		return nil
	}
	now := time.Since(c.epoch)
	datagram = appendHeader(datagram, datagramHeader{
		position: c.profile.Position, partition: c.profile.Partition, sourcePort: c.router.mapOutbound(now, destination), destinationPort: destination.Port(),
	})
	for segment := range slices.Chunk(payload, segmentBytes) {
		exitAt, isAdmitted := c.uplink.shapePacket(&c.profile, now, len(segment))
		if isAdmitted {
			datagram = appendPacket(datagram, exitAt-now, segment)
		}
	}
	return datagram
}

func findControlMessage(control []byte, level, messageType int32) []byte {
	for len(control) >= unix.CmsgLen(0) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		if header.Level == level && header.Type == messageType {
			return data
		}
		control = rest
	}
	return nil
}

// SetReadDeadline implements net.PacketConn.
func (c *Conn) SetReadDeadline(deadline time.Time) error { return c.socket.SetReadDeadline(deadline) }

// SetWriteDeadline implements net.PacketConn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error { return c.socket.SetWriteDeadline(deadline) }

// SetDeadline implements net.PacketConn.
func (c *Conn) SetDeadline(deadline time.Time) error { return c.socket.SetDeadline(deadline) }

// LocalAddr implements net.PacketConn.
func (c *Conn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.localAddress) }

// Close implements net.PacketConn.
func (c *Conn) Close() error { return c.socket.Close() }

// SetReadBuffer sets the receive buffer of the host's socket.
func (c *Conn) SetReadBuffer(bytes int) error { return c.socket.SetReadBuffer(bytes) }

// SetWriteBuffer sets the send buffer of the host's socket.
func (c *Conn) SetWriteBuffer(bytes int) error { return c.socket.SetWriteBuffer(bytes) }

// SyscallConn returns the host's socket, for setting options.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.socket.SyscallConn() }
