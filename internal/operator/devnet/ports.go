package devnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// Ports lie below the kernel's ephemeral range, so that no outgoing connection
// takes the port of a node that is down. Their locks are the next portRangeSize.
const lowestPort, portRangeSize = 10000, 11000

// PortLocks keeps other devnets on the host from choosing a node's port while the
// node is not running. The lock of a port is a UDP socket on port+portRangeSize, so
// it is exclusive among all processes and users, and ends with its process.
type PortLocks map[int]net.PacketConn

// Release gives up all locks.
func (l PortLocks) Release() {
	for port := range l {
		l.unlockPort(port)
	}
}

func (l PortLocks) lockPort(port int) error {
	socket, err := net.ListenPacket("udp", getLoopbackAddress(port+portRangeSize).String())
	if err == nil {
		l[port] = socket
	}
	return err
}

func (l PortLocks) unlockPort(port int) {
	l[port].Close()
	delete(l, port)
}

// lockConfiguredAddress locks the port of an existing node if it can. If another
// devnet uses that port, the node reports it when it starts.
func (l PortLocks) lockConfiguredAddress(address string) {
	parsed, _ := netip.ParseAddrPort(address) // The port is 0 after an error.
	if port := int(parsed.Port()); port >= lowestPort && port < lowestPort+portRangeSize {
		_ = l.lockPort(port)
	}
}

// lockFreeAddresses returns count loopback addresses that are free for both UDP and TCP.
func (l PortLocks) lockFreeAddresses(count int) (addresses []netip.AddrPort, err error) {
	firstIndex := rand.IntN(portRangeSize)
	for index := 0; len(addresses) < count; index++ {
		if index == portRangeSize {
			return nil, fmt.Errorf("found %d of %d free loopback ports: %w", len(addresses), count, err)
		}
		port := lowestPort + (firstIndex+index)%portRangeSize
		if err = l.lockPort(port); err != nil {
			continue
		}
		address := getLoopbackAddress(port)
		if err = checkAddressIsFree(address.String()); err != nil {
			l.unlockPort(port)
			continue
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func checkAddressIsFree(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err == nil {
		err = listener.Close()
	}
	return errors.Join(err, socket.Close())
}

func getLoopbackAddress(port int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(port))
}
