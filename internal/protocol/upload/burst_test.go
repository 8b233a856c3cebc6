package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestOverloadedNodeSendsMoreInOneStep(t *testing.T) {
	for lag, expectedCount := range map[time.Duration]int{0: 1, time.Second: 3} {
		h := newHarness(t)
		for peer := range byte(4) {
			h.enqueue(peer+1, ClassSample, 0)
		}
		require.Len(t, h.Step(core.Clock{Now: time.Minute, SocketLag: lag}, core.TimerExpired{}), expectedCount)
	}
}
