package publisher

import (
	"encoding/json"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/store"
)

// queuePositionKey is the state in which format version 1 kept the newest signed round.
const queuePositionKey = "publisher-checkpoint"

// queuePosition is the range of the queue that this round covered. The submissions
// before Start were answered. The others are published from their first byte.
type queuePosition struct {
	Start, End struct{ Sequence uint64 }
}

// readQueuePosition returns the zero value if there is no position or it is damaged.
func readQueuePosition(states store.Store) (decoded queuePosition, err error) {
	encoded, err := states.ReadState(queuePositionKey)
	if store.IsMissingOrDamaged(err) {
		return decoded, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	if err != nil {
		return decoded, fmt.Errorf("read %s: %w", queuePositionKey, err)
	}
	return decoded, nil
}
