package devnet

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without locks, 40 ranges of 100 ports overlap with a probability above 0.999999.
func TestDevnetsWhoseNodesHaveNotStartedGetDistinctAddresses(t *testing.T) {
	const devnetCount, nodeCount = 40, 100
	isTaken := map[netip.AddrPort]bool{}
	for range devnetCount {
		locks := PortLocks{}
		t.Cleanup(locks.Release)
		addresses, err := locks.lockFreeAddresses(nodeCount)
		require.NoError(t, err)
		for _, address := range addresses {
			isTaken[address] = true
		}
	}
	require.Len(t, isTaken, devnetCount*nodeCount)
}
