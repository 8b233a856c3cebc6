package netnstest

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// NAT is the kind of router in front of a host.
type NAT int

// The kinds of NAT.
const (
	// NoNAT gives the host a public address.
	NoNAT NAT = iota
	// PortRestrictedNAT keeps the source port and admits only replies, as most home routers do.
	PortRestrictedNAT
	// SymmetricNAT draws a new source port for each destination.
	SymmetricNAT
)

const (
	insideHostVariable = "COLONNADE_TEST_INSIDE_NAMESPACE"
	routerRules        = `
table ip router {
	chain translate { type nat hook postrouting priority srcnat; oifname "uplink" masquerade %s; }
	chain filter_input { type filter hook input priority filter; iifname "uplink" drop; }
	chain filter_forward { type filter hook forward priority filter; iifname "uplink" ct state new ct status ! dnat drop; }
	chain forward_ports { type nat hook prerouting priority dstnat; }
}`
	firewallRules = `
table ip firewall {
	chain filter_input { type filter hook input priority filter; iifname "uplink" ct state new drop; }
}`
	addressFilterRules = `
table ip firewall {
	set contacted { type ipv4_addr; flags dynamic,timeout; timeout 2m; }
	chain record_output { type filter hook output priority filter; oifname "uplink" update @contacted { ip daddr }; }
	chain filter_input { type filter hook input priority filter; iifname "uplink" ip saddr != @contacted drop; }
}`
	counterRules = `
table ip private {
	chain count_output { type filter hook output priority filter; ip daddr 192.168.0.0/16 counter; }
}`
)

var namespaceCount atomic.Int64

// Internet is a bridge for the documentation range 203.0.113.0/24.
type Internet struct {
	bridge    *Host
	hostCount byte
}

// Host is one network namespace. Its interface toward the Internet is "uplink".
type Host struct {
	// Address is the address of "uplink".
	Address netip.Addr
	// Router is nil for a public host.
	Router *Host

	t         testing.TB
	namespace string
	// bridgePort is the other end of "uplink", if that is on the bridge.
	bridgePort string
	// lastLANAddress is the highest address in use behind a router.
	lastLANAddress netip.Addr
}

// NewInternet creates an empty network, which is removed when the test ends.
func NewInternet(t testing.TB) *Internet {
	t.Helper()
	for _, tool := range []string{"ip", "nft", "tc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("network namespaces need %s: %v", tool, err)
		}
	}
	bridge := createNamespace(t)
	bridge.runCommand("", "ip link add bridge0 up type bridge")
	return &Internet{bridge: bridge}
}

func createNamespace(t testing.TB) *Host {
	t.Helper()
	host := &Host{t: t, namespace: fmt.Sprintf("colonnade-%d-%d", os.Getpid(), namespaceCount.Add(1))}
	if output, err := exec.Command("ip", "netns", "add", host.namespace).CombinedOutput(); err != nil {
		t.Skipf("cannot create a network namespace: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, exec.Command("ip", "netns", "delete", host.namespace).Run()) })
	host.runCommand("", "ip link set lo up")
	return host
}

// AddHost adds a host, behind its own router unless nat is NoNAT. Public
// addresses count from 203.0.113.1.
func (n *Internet) AddHost(nat NAT) *Host {
	n.hostCount++
	public := n.bridge.attachHost(fmt.Sprintf("port%d", n.hostCount), netip.AddrFrom4([4]byte{203, 0, 113, n.hostCount}))
	n.bridge.runCommand("", "ip link set %s master bridge0", public.bridgePort)
	if nat == NoNAT {
		return public
	}
	public.runCommand("", "ip link add lan up type bridge")
	public.runCommand("", "ip address add 192.168.%d.1/24 dev lan", n.hostCount)
	public.lastLANAddress = netip.AddrFrom4([4]byte{192, 168, n.hostCount, 1})
	public.runCommand("1", "tee /proc/sys/net/ipv4/ip_forward")
	public.runCommand(fmt.Sprintf(routerRules, map[NAT]string{SymmetricNAT: "fully-random"}[nat]), "nft -f -")
	return public.AddLANHost()
}

// AddLANHost adds a host behind h, which must be a router.
func (h *Host) AddLANHost() *Host {
	h.lastLANAddress = h.lastLANAddress.Next()
	octets := h.lastLANAddress.As4()
	private := h.attachHost(fmt.Sprintf("lan%d", octets[3]), h.lastLANAddress)
	private.Router = h
	h.runCommand("", "ip link set %s master lan", private.bridgePort)
	private.runCommand("", "ip route add default via 192.168.%d.1", octets[2])
	return private
}

// ChangeAddress gives a public host or a router the next public address. A router loses its mappings.
func (n *Internet) ChangeAddress(host *Host) {
	n.hostCount++
	host.DisableIPv4()
	host.Address = netip.AddrFrom4([4]byte{203, 0, 113, n.hostCount})
	host.runCommand("", "ip address add %s/24 dev uplink", host.Address)
}

// ForwardPort makes the router of h forward a UDP port from the Internet, but not from its LAN (no hairpinning).
func (h *Host) ForwardPort(externalPort, internalPort uint16) {
	h.Router.runCommand("", "nft add rule ip router forward_ports iifname uplink udp dport %d dnat to %s:%d", externalPort, h.Address, internalPort)
}

// ChangePort makes a router lose its mappings, and give port to all new ones.
func (h *Host) ChangePort(port uint16) {
	h.runCommand("", "nft insert rule ip router translate oifname uplink meta l4proto udp masquerade to :%d", port)
	h.DisableIPv4()
	h.runCommand("", "ip address add %s/24 dev uplink", h.Address)
}

// SetInterfaceMTU sets the MTU of "uplink" at both ends, as a VPN client does. h must be behind a router.
func (h *Host) SetInterfaceMTU(mtu int) {
	h.runCommand("", "ip link set uplink mtu %d", mtu)
	h.Router.runCommand("", "ip link set %s mtu %d", h.bridgePort, mtu)
}

// EnableFirewall makes a public host admit only replies.
func (h *Host) EnableFirewall() { h.runCommand(firewallRules, "nft -f -") }

// EnableAddressFilter makes a public host admit any port of the hosts that it has contacted, and no other host.
func (h *Host) EnableAddressFilter() { h.runCommand(addressFilterRules, "nft -f -") }

// AddSecondAddress gives a public host an address that the kernel does not choose as a source.
func (n *Internet) AddSecondAddress(host *Host) netip.Addr {
	n.hostCount++
	address := netip.AddrFrom4([4]byte{203, 0, 113, n.hostCount})
	host.runCommand("", "ip address add %s/32 dev uplink", address)
	return address
}

// EnableIPv6 gives a public host an address in the documentation range 3fff::/64, and returns it.
func (h *Host) EnableIPv6() netip.Addr {
	address := netip.AddrFrom16([16]byte{0x3f, 0xff, 15: h.Address.As4()[3]})
	h.runCommand("", "ip address add %s/64 dev uplink nodad", address)
	return address
}

// DisableIPv4 removes Address from a public host.
func (h *Host) DisableIPv4() { h.runCommand("", "ip address delete %s/24 dev uplink", h.Address) }

// SetPathMTU makes the bridge drop larger packets to and from a public host, without an ICMP message.
func (n *Internet) SetPathMTU(host *Host, mtu int) {
	// A veth passes a segmented write whole, whatever its MTU.
	host.runCommand("", "ip link set uplink gso_max_segs 1")
	n.bridge.runCommand("", "ip link set %s gso_max_segs 1 mtu %d", host.bridgePort, mtu)
}

// CountPrivatePackets gives a public host a default route, and returns a function
// that counts the packets that it has since sent to 192.168.0.0/16.
func (h *Host) CountPrivatePackets() (getCount func() int) {
	h.runCommand("", "ip route add default dev uplink")
	h.runCommand(counterRules, "nft -f -")
	return func() (count int) {
		_, counter, _ := strings.Cut(h.runCommand("", "nft list table ip private"), "counter packets")
		_, err := fmt.Sscan(counter, &count)
		require.NoError(h.t, err)
		return count
	}
}

func (h *Host) attachHost(port string, address netip.Addr) *Host {
	attached := createNamespace(h.t)
	attached.Address, attached.bridgePort = address, port
	h.runCommand("", "ip link add %s up type veth peer name uplink netns %s", port, attached.namespace)
	attached.runCommand("", "ip address add %s/24 dev uplink", address)
	attached.runCommand("", "ip link set uplink up")
	return attached
}

// ShapeLink limits a public host in each direction with tc tbf and a queue of 100 ms.
func (n *Internet) ShapeLink(host *Host, bitsPerSecond int64) {
	const command = "tc qdisc add dev %s root tbf rate %dbit burst %d latency 100ms"
	// The bucket holds 1 ms, which covers the latency of the kernel's timer.
	burstBytes := max(3000, bitsPerSecond/8000)
	host.runCommand("", command, "uplink", bitsPerSecond, burstBytes)
	n.bridge.runCommand("", command, host.bridgePort, bitsPerSecond, burstBytes)
}

// NewCommand returns a command that runs in the host.
func (h *Host) NewCommand(arguments ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", h.namespace}, arguments...)...)
}

func (h *Host) runCommand(input, format string, values ...any) string {
	h.t.Helper()
	command := h.NewCommand(strings.Fields(fmt.Sprintf(format, values...))...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(h.t, err, "%s: %s", command, output)
	return string(output)
}

// Enter calls function on a thread in the host. Sockets that it creates stay there.
func (h *Host) Enter(function func()) {
	runtime.LockOSThread()
	original, err := os.Open("/proc/thread-self/ns/net")
	require.NoError(h.t, err)
	defer original.Close()
	target, err := os.Open("/var/run/netns/" + h.namespace)
	require.NoError(h.t, err)
	defer target.Close()
	require.NoError(h.t, unix.Setns(int(target.Fd()), unix.CLONE_NEWNET))
	function()
	// After a failure the thread stays locked, and ends with the goroutine.
	require.NoError(h.t, unix.Setns(int(original.Fd()), unix.CLONE_NEWNET))
	runtime.UnlockOSThread()
}

// RunCurrentTest runs the current top-level test again, as a process in the host.
func (h *Host) RunCurrentTest() {
	command := h.NewCommand(os.Args[0], "-test.run=^"+h.t.Name()+"$")
	command.Env = append(os.Environ(), insideHostVariable+"=1")
	output, err := command.CombinedOutput()
	require.NoError(h.t, err, "%s", output)
}

// IsInsideHost reports whether RunCurrentTest started this process.
func IsInsideHost() bool { return os.Getenv(insideHostVariable) != "" }
