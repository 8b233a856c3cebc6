package daemon

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestComputeGCPercent(t *testing.T) {
	for _, test := range []struct {
		name                              string
		liveBytes, stackBytes, limitBytes uint64
		expectedPercent                   int
	}{
		{"empty heap", 0, 0, memberHeapBytes, 400},
		{"typical member", 12 << 20, 3 << 20, memberHeapBytes, 300},
		{"member with many connections", 30 << 20, 12 << 20, memberHeapBytes, 60},
		{"member above its limit", 200 << 20, 3 << 20, memberHeapBytes, 25},
		{"full-custody node", 240 << 20, 50 << 20, math.MaxUint64, 110},
	} {
		assert.Equal(t, test.expectedPercent, computeGCPercent(test.liveBytes, test.stackBytes, test.limitBytes), test.name)
	}
}
