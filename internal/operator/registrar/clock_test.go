package registrar

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// chooseVersionWithOffset signs with a clock that is offset ahead of those of the nodes.
func chooseVersionWithOffset(t *testing.T, offset time.Duration, isRecovery bool) uint64 {
	signer := &Registrar{
		Progress: t.Output(), Clock: func() time.Time { return time.Now().AddDate(30, 0, 0).Add(offset) },
		clockOffsets: []time.Duration{-offset, -offset, time.Hour},
	}
	version, err := signer.chooseVersion(t.Context(), 0, isRecovery)
	require.NoError(t, err)
	return version
}

func TestRecoveryOutranksEarlierUpdatesDespiteToleratedClockErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		offsets := []time.Duration{-maxClockOffset, 0, maxClockOffset}
		for _, isLostRecovery := range []bool{false, true} {
			for _, lostOffset := range offsets {
				for _, offset := range offsets {
					lost := chooseVersionWithOffset(t, lostOffset, isLostRecovery)
					time.Sleep(time.Second)
					require.Greater(t, chooseVersionWithOffset(t, offset, true), lost)
				}
			}
		}
	})
}
