//go:build !linux

package udp

import "net"

// Socket is an ordinary UDP socket on this operating system.
type Socket = net.UDPConn

// Listen binds a socket to address.
func Listen(address *net.UDPAddr) (*Socket, error) { return net.ListenUDP("udp", address) }

const isSegmentationSupported = false

func appendSegmentSize(control []byte, _ int) []byte { return control }
