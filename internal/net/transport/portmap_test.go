package transport

import (
	"context"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

// mockRouter behaves as libp2p's nat.NAT does, whose AddMapping hides the router's answer.
type mockRouter struct{ grantsMapping bool }

func (mockRouter) AddMapping(context.Context, string, int) error { return nil }

func (r mockRouter) GetMapping(string, int) (netip.AddrPort, bool) {
	return netip.AddrPort{}, r.grantsMapping
}

func TestRefusedUPnPMappingIsAnError(t *testing.T) {
	require.NoError(t, requestByUPnP(t.Context(), mockRouter{grantsMapping: true}, 7000))
	require.ErrorContains(t, requestByUPnP(t.Context(), mockRouter{}, 7000), "port 7000 was refused")
}
