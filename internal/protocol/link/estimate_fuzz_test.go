package link

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// FuzzProbeArrivals checks that no timing, which peers control by their reports, puts
// a rate out of range. Bursts are separated by 0xff. An arrival is a delay's
// mantissa and exponent, and a size.
func FuzzProbeArrivals(f *testing.F) {
	for _, encoded := range [][]byte{{0, 0, 0}, {1, 0, 254}, {100, 12, 80}, {254, 23, 0, 0, 0, 81}} {
		f.Add(bytes.Repeat(append(bytes.Repeat(encoded, 60), 0xff), 8))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		current := newEstimate(0)
		for encoded := range bytes.SplitSeq(script, []byte{0xff}) {
			var arrivals []arrival
			now, arrivedBytes := time.Duration(0), 0
			for fields := range slices.Chunk(encoded[:len(encoded)/3*3], 3) {
				now += time.Duration(fields[0]) << (fields[1] % 24)
				arrived := arrival{at: now, bytes: 1 + 16*int(fields[2]), peer: int(fields[2] % 8)}
				arrivals, arrivedBytes = append(arrivals, arrived), arrivedBytes+arrived.bytes
			}
			burst := measureDispersion(arrivals)
			require.GreaterOrEqual(t, min(burst.rate, int64(burst.duration), int64(burst.span)), int64(0))
			current.addProbe(0, probeResult{dispersion: burst, arrivedBytes: arrivedBytes})
			switch len(encoded) % 3 {
			case 1:
				current.addDelivery(0, burst.rate, time.Second)
			case 2:
				current.addOverflow(0, burst.rate, time.Second)
			}
			rate := current.getRate(0)
			require.True(t, rate == 0 || minRate <= rate && rate <= maxRate, "estimated rate %d", rate)
			require.Equal(t, clampProbeBytes(current.probeBytes), current.probeBytes)
		}
	})
}
