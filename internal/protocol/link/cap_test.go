package link_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestProbesKeepToTheDownlinkCap(t *testing.T) {
	const cappedBitsPerSecond = 2_000_000
	network := protocoltest.NewNetwork(t, 8, 1)
	member, bitsBySecond := network.Members[0], map[time.Duration]int{0: 0}
	member.Kill()
	member.Link.DownlinkBitsPerSecond, member.Host.Link.DownlinkBitsPerSecond = cappedBitsPerSecond, 100e6
	member.Start()
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if probe, isProbe := received.Message.(*wire.Probe); isProbe {
			bitsBySecond[member.Machine.Now.Truncate(time.Second)] += 8 * wire.GetFrameBytes(probe)
		}
	}
	network.Run(time.Minute)
	require.EqualValues(t, cappedBitsPerSecond, member.Machine.Link.GetDownlink())
	peakBitsPerSecond := slices.Max(slices.Collect(maps.Values(bitsBySecond)))
	knownbug.ExpectFailure(t, "P47", func(t testing.TB) { require.Less(t, peakBitsPerSecond, 5*cappedBitsPerSecond/4) })
}
