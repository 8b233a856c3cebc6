package reader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/reader"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// The update was signed at round 1, but the nodes pruned by the earlier window until round 150.
func TestRoundsPrunedBeforeADelayedUpdateExpireByTheirReleaseTime(t *testing.T) {
	checkExpiryAfterDelayedUpdate(t, 0)
}

func TestRoundsBelowAPrunedBoundWithoutAHeaderExpire(t *testing.T) {
	checkExpiryAfterDelayedUpdate(t, 1)
}

func TestRoundsBelowALongRangeWithoutHeadersExpire(t *testing.T) {
	checkExpiryAfterDelayedUpdate(t, wire.MaxRoundsPerRequest)
}

func checkExpiryAfterDelayedUpdate(t *testing.T, missingHeaderCount uint64) {
	for age, expected := range map[time.Duration]error{time.Hour: reader.ErrExpired, 0: reader.ErrUnavailable} {
		runInVirtualTime(t, 6, func(t *testing.T, n *virtualNetwork) {
			first := n.commitEntry(round.ID{}, time.Now().Add(-age))
			n.hideRound(first, 0, 1, 2, 3, 4, 5)
			for range 148 {
				header := n.commitEntry(n.GetNewestRound(), time.Now().Add(-age))
				if bound := 151 - n.File.RetentionRounds; header.Number >= bound && header.Number < bound+missingHeaderCount {
					n.hideRound(header, 0, 1, 2, 3, 4, 5)
				}
			}
			n.commitEntry(n.GetNewestRound(), time.Now())
			updated, err := n.File.SignUpdate(n.RegistryKey, network.Change{NewestRound: 1, Interval: settings.Interval / 4})
			require.NoError(t, err)
			r, err := reader.Open(reader.Options{Network: updated, PacketConn: n.sockets.openSocket()})
			require.NoError(t, err)
			defer r.Close()
			_, err = r.ReadHeader(t.Context(), first.ID)
			require.ErrorIs(t, err, expected)
		})
	}
}
