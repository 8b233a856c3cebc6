package tcp

import (
	"net"
	"net/netip"

	"github.com/prometheus/procfs"
)

// maxScanCount allows for the kernel's table omitting a socket while others open and close.
const maxScanCount = 3

// FindOwner returns the user ID of this host's open socket with the given addresses.
func FindOwner(local, remote netip.AddrPort) (userID int, isFound bool) {
	files, err := procfs.NewFS("/proc/self")
	for count := 0; err == nil && count < maxScanCount; count++ {
		// An unreadable table has no sockets.
		version4, _ := files.NetTCP()  //nolint:staticcheck // It is deprecated for its speed, and runs once per input.
		version6, _ := files.NetTCP6() //nolint:staticcheck // It is deprecated for its speed, and runs once per input.
		for _, socket := range append(version4, version6...) {
			// A closed socket has no inode, and is listed as root's.
			if socket.Inode != 0 && isAddress(socket.LocalAddr, socket.LocalPort, local) && isAddress(socket.RemAddr, socket.RemPort, remote) {
				return int(socket.UID), true
			}
		}
	}
	return 0, false
}

func isAddress(ip net.IP, port uint64, expected netip.AddrPort) bool {
	return port == uint64(expected.Port()) && ip.Equal(expected.Addr().AsSlice())
}
