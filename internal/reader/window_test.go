package reader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func isGranted(r *reservation) bool {
	select {
	case <-r.granted:
		return true
	default:
		return false
	}
}

func TestWindowGrantsInOrderAndFollowsDeliveries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window requestWindow
		var reservations []*reservation
		for range 5 {
			reservations = append(reservations, window.reserve(minWindowBytes))
		}
		require.True(t, isGranted(reservations[0]))
		require.False(t, isGranted(reservations[1]))

		reservations[1].release() // It leaves the queue and frees nothing.
		require.False(t, isGranted(reservations[2]))
		window.recordDelivery(2 * minWindowBytes)
		require.True(t, isGranted(reservations[2]))

		time.Sleep(2 * windowPeriod)
		reservations[0].release()
		reservations[0].release()
		require.False(t, isGranted(reservations[3]))
		reservations[2].release()
		require.True(t, isGranted(reservations[3]))
		require.False(t, isGranted(reservations[4]))
	})
}
