// Package memnet runs tests of whole nodes in the virtual time of testing/synctest.
//
// A goroutine that waits for a socket stops that clock, so a Network replaces UDP and TCP with queues in memory.
// Computation and file operations take no virtual time, and so no load on the host can cause a timeout.
// The test cannot start subtests, and hangs if a goroutine waits for a sync.Mutex whose holder waits for the clock.
//
// http.DefaultTransport reaches a Network's listeners. Any other client needs its DialContext.
package memnet

import (
	"bytes"
	"context"
	"flag"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	// Free ports lie below those of local networks and of the kernel, so that no real server of the process has one.
	firstFreePort, freePortCount = 1024, 8000
	// drainDuration lets the timers of closed connections expire. The clock stops when the test has ended.
	drainDuration = time.Hour
)

// StartTime is the virtual time at the start of each test.
var StartTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

var (
	// networksByTest maps a *testing.T, and networksByAddress a reserved "IP:PORT", to its *Network.
	networksByTest, networksByAddress sync.Map
	allocatedPortCount                atomic.Uint32

	routeDefaultTransport = sync.OnceFunc(func() { http.DefaultTransport.(*http.Transport).RegisterProtocol("http", router{}) })
)

// router passes a request for a reserved address to the transport of its Network, which shares no connection with other tests.
type router struct{}

func (router) RoundTrip(request *http.Request) (*http.Response, error) {
	if network, isReserved := networksByAddress.Load(request.URL.Host); isReserved {
		return network.(*Network).transport.RoundTrip(request)
	}
	return nil, http.ErrSkipAltProtocol
}

// Network is one host's loopback interface. Its methods are safe for concurrent use within its test.
type Network struct {
	t         *testing.T
	transport *http.Transport

	mutex     sync.Mutex
	sockets   map[netip.AddrPort]*packetConn
	listeners map[netip.AddrPort]*listener
}

// Test calls test in virtual time, with a new Network that Get returns. Under the race detector,
// it runs t again in another process, so a test calls Test once and prepares nothing before.
func Test(t *testing.T, test func(*testing.T)) {
	if isRaceDetectorEnabled() && os.Getenv("GOMAXPROCS") != "1" {
		runOnOneProcessor(t)
		return
	}
	routeDefaultTransport()
	synctest.Test(t, func(t *testing.T) {
		n := &Network{t: t, sockets: map[netip.AddrPort]*packetConn{}, listeners: map[netip.AddrPort]*listener{}}
		n.transport = &http.Transport{DialContext: n.DialContext, ExpectContinueTimeout: time.Second}
		networksByTest.Store(t, n)
		t.Cleanup(func() {
			n.transport.CloseIdleConnections()
			time.Sleep(drainDuration)
			networksByTest.Delete(t)
			networksByAddress.Range(func(address, _ any) bool {
				networksByAddress.CompareAndDelete(address, n)
				return true
			})
		})
		test(t)
	})
}

func isRaceDetectorEnabled() bool {
	info, _ := debug.ReadBuildInfo()
	return info != nil && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// runOnOneProcessor repeats t in a new process with GOMAXPROCS=1. The timers of a synctest bubble share one
// race context, so the race detector aborts if two threads run them at once (https://go.dev/issue/78156).
func runOnOneProcessor(t *testing.T) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run="+pattern, "-test.timeout="+flag.Lookup("test.timeout").Value.String())
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	if output, err := command.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name()+" ")) {
		t.Fatalf("the test's own process did not pass (%v):\n%s", err, output)
	}
}

// Get returns the Network of t, or nil if Test did not create t.
func Get(t any) *Network {
	value, _ := networksByTest.Load(t)
	network, _ := value.(*Network)
	return network
}

// GetDialer returns the dial function for t: that of its Network, or else the operating system's.
func GetDialer(t testing.TB) func(ctx context.Context, network, address string) (net.Conn, error) {
	if n := Get(t); n != nil {
		return n.DialContext
	}
	return new(net.Dialer).DialContext
}

// ReserveAddress routes the requests of http.DefaultTransport for address, an "IP:PORT", to n until the test
// ends. ListenTCP does that too. No other test of the process may use address meanwhile.
func (n *Network) ReserveAddress(address string) {
	if owner, _ := networksByAddress.LoadOrStore(address, n); owner != n {
		n.t.Errorf("another test has reserved %s", address)
	}
}

func allocateAddress() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(firstFreePort+allocatedPortCount.Add(1)%freePortCount))
}

// bindAddress stores create's result in bound. Port 0 in address, an "IP:PORT", selects a free port of 127.0.0.1.
func bindAddress[T any](n *Network, bound map[netip.AddrPort]*T, address string, create func(netip.AddrPort) *T) (*T, error) {
	local, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for isFree := local.Port() == 0; isFree; isFree = bound[local] != nil {
		local = allocateAddress()
	}
	if bound[local] != nil {
		return nil, &net.OpError{Op: "listen", Net: "memnet", Addr: net.UDPAddrFromAddrPort(local), Err: syscall.EADDRINUSE}
	}
	bound[local] = create(local)
	return bound[local], nil
}

// waiter lets goroutines wait for a change of the state that its mutex guards.
type waiter struct {
	sync.Mutex
	changed sync.Cond
}

// waitForChange needs the mutex. It returns after a broadcast, or at deadline unless that is zero.
func (w *waiter) waitForChange(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { w.update(func() {}) }).Stop()
	}
	w.changed.L = &w.Mutex
	w.changed.Wait()
}

// update calls change with the mutex, and wakes all waiting goroutines.
func (w *waiter) update(change func()) {
	w.Lock()
	defer w.Unlock()
	change()
	w.changed.Broadcast()
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }
