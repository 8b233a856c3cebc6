package daemon

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestComputeGCPercent(t *testing.T) {
	for _, test := range []struct {
		name                  string
		liveBytes, stackBytes uint64
		policy                heapPolicy
		expectedPercent       int
	}{
		{"empty heap", 0, 0, memberHeapPolicy, 400},
		{"typical member", 12 << 20, 3 << 20, memberHeapPolicy, 300},
		{"member with many connections", 30 << 20, 12 << 20, memberHeapPolicy, 60},
		{"member above its limit", 200 << 20, 3 << 20, memberHeapPolicy, 25},
		{"full-custody node", 64 << 20, 50 << 20, fullCustodyHeapPolicy, 500},
	} {
		assert.Equal(t, test.expectedPercent, test.policy.computeGCPercent(test.liveBytes, test.stackBytes), test.name)
	}
}
