package publisher

import (
	"encoding/json"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/store"
)

// checkpointKey is the state in which format version 1 kept the newest signed round.
const checkpointKey = "publisher-checkpoint"

// checkpoint is the range of the queue that this round covered. The submissions
// before Start were answered. The others are published from their first byte.
type checkpoint struct {
	Start, End struct{ Sequence uint64 }
}

// readCheckpoint returns the zero value if there is no checkpoint or it is damaged.
func readCheckpoint(states store.Store) (decoded checkpoint, err error) {
	encoded, err := states.ReadState(checkpointKey)
	if store.IsMissingOrDamaged(err) {
		return decoded, nil
	}
	if err == nil {
		err = json.Unmarshal(encoded, &decoded)
	}
	if err != nil {
		return decoded, fmt.Errorf("read %s: %w", checkpointKey, err)
	}
	return decoded, nil
}
