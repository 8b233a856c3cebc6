package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// A node queues 1,024 of these requests for each client, so each must be small.
func TestCheckpointRequestWithAnOversizedTermIsMalformed(t *testing.T) {
	for length, expected := range map[int]error{0: nil, round.TermBytes: nil, round.TermBytes + 1: ErrMalformed} {
		frame, err := AppendMessage(nil, &CheckpointRequest{KnownTerm: make([]byte, length)})
		require.NoError(t, err)
		_, err = Decode(frame)
		require.ErrorIs(t, err, expected, "known_term has %d bytes", length)
	}
}
