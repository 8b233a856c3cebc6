package objectstest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// A server's ports lie above the TCP ports of devnets and below the kernel's ephemeral range. SeaweedFS binds them seconds
// after its start, and a Mock of another test could meanwhile get an ephemeral one, and answer in its place.
const lowestPort, portRangeSize = 21000, 5500

// reservePort returns a free TCP port. Until the test ends, a listener on port+portRangeSize excludes other callers in all processes.
func reservePort(t testing.TB) int {
	firstIndex := rand.IntN(portRangeSize)
	for index := range portRangeSize {
		port := lowestPort + (firstIndex+index)%portRangeSize
		lock, err := net.Listen("tcp", formatAddress(port+portRangeSize))
		if err != nil {
			continue
		}
		t.Cleanup(func() { require.NoError(t, lock.Close()) })
		if probe, err := net.Listen("tcp", formatAddress(port)); err == nil {
			require.NoError(t, probe.Close())
			return port
		}
	}
	t.Fatalf("none of the %d ports from %d on is free", portRangeSize, lowestPort)
	return 0
}

func formatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }
