package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

func TestDispersionGivesTheRateOfADisturbedBurst(t *testing.T) {
	const rate, packetCount = 25e6, 120
	spacing := time.Duration((packetSegmentBytes + headerBytes) * 8 / rate * float64(time.Second))
	for name, getArrivalTime := range map[string]func(index time.Duration) time.Duration{
		"undisturbed":         func(index time.Duration) time.Duration { return index * spacing },
		"read every 2 ms":     func(index time.Duration) time.Duration { return (index * spacing).Truncate(2 * time.Millisecond) },
		"token bucket":        func(index time.Duration) time.Duration { return max(0, index-40) * spacing },
		"tail retransmitted":  func(index time.Duration) time.Duration { return index*spacing + index/80*200*time.Millisecond },
		"one peer far sooner": func(index time.Duration) time.Duration { return index*spacing + min(1, index/10)*time.Second },
	} {
		arrivals := make([]arrival, packetCount)
		for index := range arrivals {
			arrivals[index] = arrival{getArrivalTime(time.Duration(index)), packetSegmentBytes, 1}
		}
		measured := measureDispersion(arrivals).rate
		assert.InEpsilon(t, rate, measured, 0.05, name)
	}
}

func TestDispersionTimesSegmentsThatSharePackets(t *testing.T) {
	const rate, segmentBytes, segmentsPerPacket = 5e5, 400, 3
	packetTime := time.Duration(segmentsPerPacket * (segmentBytes + headerBytes) * 8 / rate * float64(time.Second))
	arrivals := make([]arrival, 30)
	for index := range arrivals {
		arrivals[index] = arrival{time.Duration(index/segmentsPerPacket) * packetTime, segmentBytes, 1}
	}
	assert.InEpsilon(t, rate, measureDispersion(arrivals).rate, 0.15)
}

func TestTwoSlowPeersLowerNoResult(t *testing.T) {
	const rate, peerCount, fastCount, slowCount = 1e9, 6, 600, 200
	spacing := time.Duration((wire.MaxProbeSegmentBytes + 3*headerBytes) * 8 / rate * float64(time.Second))
	for _, slowStart := range []time.Duration{0, -100 * time.Millisecond, -200 * time.Millisecond} {
		var arrivals []arrival
		for index := range fastCount {
			arrivals = append(arrivals, arrival{time.Duration(index) * spacing, wire.MaxProbeSegmentBytes, 3 + index%(peerCount-2)})
		}
		for index := range slowCount {
			arrivals = append(arrivals, arrival{slowStart + time.Duration(index)*time.Millisecond, wire.MaxProbeSegmentBytes, 1 + index%2})
		}
		assert.InEpsilon(t, rate, measureDispersion(arrivals).rate, 0.1, "slow peers start at %v", slowStart)
	}
}
