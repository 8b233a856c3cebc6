package confirmation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestSlowLeafWaitsOnlyForTheChunksThatItsUplinkRelays(t *testing.T) {
	const slowDownlink, typicalUplink = 14e6, 25e6
	newRecord := func(index int, uplink, downlink int64) *membership.Record {
		record := &membership.Record{NodeID: identity.NodeID{byte(index)}, UplinkBitsPerSecond: uplink, DownlinkBitsPerSecond: downlink}
		for column := range 8 {
			record.Columns.Add((8*index + column) % round.ColumnCount)
		}
		return record
	}
	records := []*membership.Record{newRecord(0, typicalUplink, slowDownlink), newRecord(16, 1e6, slowDownlink)}
	for index := 17; index < 200; index++ {
		records = append(records, newRecord(index, typicalUplink, 100e6))
	}
	relay, leaf := records[0], records[1]
	state := &roundState{plan: assignment.NewForest(membership.NewDirectory(records), nil), stripeCount: 6, chunkBytes: 17000, hopTime: 50 * time.Millisecond}
	first := &chunkState{}
	require.Greater(t, state.estimateLeafSlot(relay, first), 3*state.hopTime)
	require.Less(t, state.estimateLeafSlot(leaf, first), state.getHopTime(firstLeafHops+0.5))
}
