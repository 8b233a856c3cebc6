package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
)

// A node queues 1,024 of these requests for each client, so each must be small.
func TestCheckpointRequestWithAnOversizedPositionIsMalformed(t *testing.T) {
	for length, expected := range map[int]error{0: nil, checkpoint.PositionBytes: nil, checkpoint.PositionBytes + 1: ErrMalformed} {
		frame, err := AppendMessage(nil, &CheckpointRequest{KnownPosition: make([]byte, length)})
		require.NoError(t, err)
		_, err = Decode(frame)
		require.ErrorIs(t, err, expected, "known_position has %d bytes", length)
	}
}
