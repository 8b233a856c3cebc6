package transport

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/p2p/net/nat"
)

const (
	routerTimeout       = 20 * time.Second
	routerRetryInterval = 5 * time.Minute
)

// portMapper keeps a UPnP or NAT-PMP mapping of the socket's port.
type portMapper struct {
	transport *Transport
	router    atomic.Pointer[nat.NAT]
}

// maintainMapping runs until Close. libp2p renews the mapping.
func (m *portMapper) maintainMapping() {
	t := m.transport
	for t.context.Err() == nil && m.router.Load() == nil {
		if err := m.requestMapping(); err != nil && t.context.Err() == nil {
			t.options.Logger.Warn("router did not map the port", "error", err)
			select {
			case <-t.context.Done():
			case <-time.After(routerRetryInterval):
			}
		}
	}
	sendSignal(t.addressInputChanged)
	<-t.context.Done()
	if router := m.router.Load(); router != nil {
		_ = router.Close() // It removes the mapping and returns nil.
	}
}

func (m *portMapper) requestMapping() error {
	discoveryContext, cancelDiscovery := context.WithTimeout(m.transport.context, routerTimeout)
	defer cancelDiscovery()
	router, err := nat.DiscoverNAT(discoveryContext)
	if err != nil {
		return err
	}
	m.router.Store(router)
	mappingContext, cancelMapping := context.WithTimeout(m.transport.context, routerTimeout)
	defer cancelMapping()
	return router.AddMapping(mappingContext, "udp", m.getPort())
}

func (m *portMapper) getPort() int { return int(m.transport.endpoint.localAddress.Port()) }

// getAddress returns the zero value without a mapping on a public address.
func (m *portMapper) getAddress() netip.AddrPort {
	if router := m.router.Load(); router != nil {
		mapped, isFound := router.GetMapping("udp", m.getPort())
		if address := mapped.Addr().Unmap(); isFound && isPublicAddress(address) {
			return netip.AddrPortFrom(address, mapped.Port())
		}
	}
	return netip.AddrPort{}
}
