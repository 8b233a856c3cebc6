package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestProbesThatWaitedInTheSocketLowerNoEstimate(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	member, rates := network.Members[0], core.LinkRates{Uplink: 5e6, Downlink: 5e6}
	socketLag := 40 * time.Millisecond
	protocoltest.SetSocketLag(member, &socketLag)
	setRates(member, rates)
	network.Run(30 * time.Second)
	require.GreaterOrEqual(t, member.Machine.Link.GetDownlink(), int64(core.InitialLinkRate))
	socketLag = 0
	network.Run(3 * time.Minute)
	assertMeasuredRates(t, member, rates)
}
