package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
	"github.com/libp2p/go-libp2p/p2p/net/nat"
	"github.com/libp2p/go-netroute"
)

const (
	natPMPTimeout = 2 * time.Second
	upnpTimeout   = 20 * time.Second
	// mappingInterval is the period of renewals and retries. A mapping lasts three times as long.
	mappingInterval = 5 * time.Minute
)

// portMapper keeps a NAT-PMP or UPnP mapping of the socket's port. UPnP is
// libp2p's. Its NAT-PMP finds no gateway on Linux and ignores the granted port.
type portMapper struct {
	transport     *Transport
	natPMPAddress atomic.Pointer[netip.AddrPort]
	// upnpRouter renews its mapping itself.
	upnpRouter atomic.Pointer[nat.NAT]
	// renewalRequested has a value after a change of address.
	renewalRequested chan struct{}
}

func newPortMapper(t *Transport) *portMapper {
	return &portMapper{transport: t, renewalRequested: make(chan struct{}, 1)}
}

// maintainMapping runs until Close. A NAT-PMP mapping then expires at the router.
func (m *portMapper) maintainMapping() {
	t := m.transport
	for t.context.Err() == nil {
		if err := m.requestMapping(); err != nil && t.context.Err() == nil {
			t.options.Logger.Warn("router did not map the port", "error", err)
		}
		sendSignal(t.addressInputChanged)
		select {
		case <-t.context.Done():
		case <-time.After(mappingInterval):
		case <-m.renewalRequested:
			m.closeUPnPRouter() // It caches the external address.
		}
	}
	m.closeUPnPRouter()
}

func (m *portMapper) closeUPnPRouter() {
	router := m.upnpRouter.Swap(nil)
	if router != nil {
		_ = router.Close() // It removes the mapping and returns nil.
	}
}

func (m *portMapper) requestMapping() error {
	if m.upnpRouter.Load() != nil {
		return nil
	}
	address, natPMPError := m.requestByNATPMP()
	m.natPMPAddress.Store(&address)
	if natPMPError == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(m.transport.context, upnpTimeout)
	defer cancel()
	router, err := nat.DiscoverNAT(ctx)
	if err != nil {
		return errors.Join(natPMPError, err)
	}
	if err := requestByUPnP(ctx, router, m.getPort()); err != nil {
		return errors.Join(natPMPError, err, router.Close())
	}
	m.upnpRouter.Store(router)
	return nil
}

type upnpMapper interface {
	AddMapping(ctx context.Context, protocol string, port int) error
	GetMapping(protocol string, port int) (netip.AddrPort, bool)
}

// requestByUPnP reads the mapping back, because AddMapping also returns nil for a refusal.
func requestByUPnP(ctx context.Context, router upnpMapper, port int) error {
	if err := router.AddMapping(ctx, "udp", port); err != nil {
		return err
	}
	if _, isMapped := router.GetMapping("udp", port); !isMapped {
		return fmt.Errorf("UPnP mapping of port %d was refused", port)
	}
	return nil
}

func (m *portMapper) requestByNATPMP() (netip.AddrPort, error) {
	routes, err := netroute.New()
	if err != nil {
		return netip.AddrPort{}, err
	}
	// A documentation address selects the default route. Nothing is sent to it.
	_, gateway, _, err := routes.Route(net.IPv4(192, 0, 2, 1))
	if err != nil || gateway == nil {
		return netip.AddrPort{}, errors.Join(errors.New("no default gateway"), err)
	}
	client := natpmp.NewClientWithTimeout(gateway, natPMPTimeout)
	external, err := client.GetExternalAddress()
	if err != nil {
		return netip.AddrPort{}, err
	}
	mapping, err := client.AddPortMapping("udp", m.getPort(), m.getPort(), int(3*mappingInterval/time.Second))
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(netip.AddrFrom4(external.ExternalIPAddress), mapping.MappedExternalPort), nil
}

func (m *portMapper) getPort() int { return int(m.transport.endpoint.localAddress.Port()) }

// getAddress returns the mapped address, and false unless that is public.
func (m *portMapper) getAddress() (netip.AddrPort, bool) {
	var mapped netip.AddrPort
	if router := m.upnpRouter.Load(); router != nil {
		mapped, _ = router.GetMapping("udp", m.getPort())
	} else if address := m.natPMPAddress.Load(); address != nil {
		mapped = *address
	}
	mapped = netip.AddrPortFrom(mapped.Addr().Unmap(), mapped.Port())
	return mapped, isPublicAddress(mapped.Addr())
}
