package runner

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	// DefaultBasePort is the first UDP port of a host. A host uses it and the
	// next two for each of its nodes.
	DefaultBasePort = 9000
	maxPort         = 65535
)

// Options say where and how a plan runs.
type Options struct {
	// WorkerCommand is the argv of a process that calls worker.Run.
	WorkerCommand []string
	// Directory holds the nodes' data directories and logs. It is empty, or holds
	// the state of an interrupted run with the same Cluster, which Run resumes.
	Directory string
	// ShareDirectory receives this host's share of the history. Empty means Directory.
	ShareDirectory string
	// CacheDirectory holds encoded rows across runs. Empty disables the cache.
	CacheDirectory string
	LogLevel       string
	// MemberProcessorCount, if not 0, is the members' GOMAXPROCS. 1 saves CPU
	// time, but is off by default because verification then delays the network
	// code. Turn it on for dense runs. See journal/decisions/lab.md.
	MemberProcessorCount int
	// IsDirectoryPreloaded gives every node all records before it starts. It saves
	// CPU time at the start, but is off by default because it skips discovery. Turn
	// it on for dense runs. See journal/decisions/lab.md.
	IsDirectoryPreloaded bool
	// LaunchRate, if positive, is how many nodes per second this host launches once
	// it has burstPerCore for each core. A node's handshakes cost over a
	// core-second, and time out if too many nodes share a core at once.
	LaunchRate float64
	// ProfiledNode names a node whose CPU profile is written to Directory.
	ProfiledNode string
	// Progress receives one line per step and round.
	Progress io.Writer
	// Cluster is nil for a run on this host alone.
	Cluster *Cluster
}

// Cluster spreads a run over hosts. All hosts must be given the same values, apart from HostIndex.
type Cluster struct {
	// Hosts has each host's address and base port.
	Hosts     []netip.AddrPort
	HostIndex int
	// Each of the first DedicatedCount nodes has the host with its index to itself.
	// The other nodes are dealt to the other hosts in turn.
	DedicatedCount int
	// StartAt is when all hosts launch their nodes. The first release follows
	// after StartupTime and the plan's warm-up.
	StartAt     time.Time
	StartupTime time.Duration
	// LingerTime is how long nodes stay up after the plan's end for host 0's final recoveries.
	LingerTime time.Duration
}

// ResolveHost parses "HOST" or "HOST:BASE_PORT", where HOST is a name or an IPv4 address.
func ResolveHost(text string) (netip.AddrPort, error) {
	if _, _, err := net.SplitHostPort(text); err != nil {
		text = net.JoinHostPort(text, strconv.Itoa(DefaultBasePort))
	}
	address, err := net.ResolveUDPAddr("udp4", text)
	if err == nil && (address.IP == nil || address.Port == 0) {
		err = errors.New("expected HOST or HOST:BASE_PORT")
	}
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("host %q: %w", text, err)
	}
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), uint16(address.Port)), nil
}

var loopbackCount atomic.Uint32

// NewLoopbackHost returns a loopback address that no other run on this machine
// uses, so that fixed ports never collide. All of 127.0.0.0/8 is local on Linux.
func NewLoopbackHost() netip.AddrPort {
	processID := os.Getpid()
	last := byte(1 + (uint32(processID>>16)+4*loopbackCount.Add(1))%254)
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(processID >> 8), byte(processID), last}), DefaultBasePort)
}

// getNodeAddress returns a node's address after changeCount address changes.
func (c *Cluster) getNodeAddress(node, changeCount int) netip.AddrPort {
	hostIndex, slot := c.locateNode(node)
	host := c.Hosts[hostIndex]
	return netip.AddrPortFrom(host.Addr(), host.Port()+uint16(1+2*slot+changeCount%2))
}

// getBindAddress returns the address to bind on this host for a port.
func (c *Cluster) getBindAddress(port uint16) netip.AddrPort {
	if address := c.Hosts[c.HostIndex].Addr(); address.IsLoopback() {
		return netip.AddrPortFrom(address, port)
	}
	return netip.AddrPortFrom(netip.IPv4Unspecified(), port)
}

// locateNode returns a node's host, and its position among that host's nodes.
func (c *Cluster) locateNode(node int) (hostIndex, slot int) {
	return scenario.LocateNode(node, len(c.Hosts), c.DedicatedCount)
}

func (c *Cluster) isLocal(node int) bool {
	hostIndex, _ := c.locateNode(node)
	return hostIndex == c.HostIndex
}

func (c *Cluster) validate(nodeCount int) error {
	if c.HostIndex < 0 || c.HostIndex >= len(c.Hosts) {
		return fmt.Errorf("host index is %d, expected 0 to %d", c.HostIndex, len(c.Hosts)-1)
	}
	if c.DedicatedCount < 0 || c.DedicatedCount >= len(c.Hosts) {
		return fmt.Errorf("dedicated host count is %d, expected 0 to %d", c.DedicatedCount, len(c.Hosts)-1)
	}
	_, lastSlot := c.locateNode(nodeCount - 1)
	portCount := 1 + 2*(lastSlot+1)
	for _, host := range c.Hosts {
		if int(host.Port())+portCount > maxPort {
			return fmt.Errorf("host %s needs %d ports from its base port, which exceeds %d", host, portCount, maxPort)
		}
	}
	return nil
}
