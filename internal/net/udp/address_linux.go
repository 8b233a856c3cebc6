package udp

import (
	"encoding/binary"
	"net"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketAddress is a sockaddr_in or a sockaddr_in6.
type socketAddress struct{ unix.RawSockaddrInet6 }

func (a *socketAddress) getIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
}

func (a *socketAddress) getPortBytes() []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

// encode stores address and returns the length. Linux accepts a sockaddr_in on a
// dual-stack socket, and refuses a sockaddr_in6 on an IPv4 socket.
func (a *socketAddress) encode(address *net.UDPAddr) uint32 {
	binary.BigEndian.PutUint16(a.getPortBytes(), uint16(address.Port))
	if ip := address.IP.To4(); ip != nil {
		a.Family, a.getIPv4().Addr = unix.AF_INET, [4]byte(ip)
		return unix.SizeofSockaddrInet4
	}
	a.Family, a.Scope_id = unix.AF_INET6, getInterfaceIndex(address.Zone)
	copy(a.Addr[:], address.IP)
	return unix.SizeofSockaddrInet6
}

func (a *socketAddress) decode() *net.UDPAddr {
	decoded := &struct { // One allocation holds the address and its IP.
		net.UDPAddr
		storage [net.IPv6len]byte
	}{}
	decoded.Port = int(binary.BigEndian.Uint16(a.getPortBytes()))
	if a.Family == unix.AF_INET {
		decoded.IP = append(decoded.storage[:0], a.getIPv4().Addr[:]...)
		return &decoded.UDPAddr
	}
	decoded.IP = append(decoded.storage[:0], a.Addr[:]...)
	if a.Scope_id != 0 {
		decoded.Zone = strconv.FormatUint(uint64(a.Scope_id), 10)
	}
	return &decoded.UDPAddr
}

// getInterfaceIndex resolves an IPv6 zone, and returns 0 for an empty or unknown one.
func getInterfaceIndex(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if index, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(index)
	}
	if named, err := net.InterfaceByName(zone); err == nil {
		return uint32(named.Index)
	}
	return 0
}
