package publisher

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const checkpointKey = "publisher-checkpoint"

// cursor is a position in the queue: the byte at Offset of the first
// submission whose sequence number is Sequence or higher.
type cursor struct {
	Sequence uint64 `json:"sequence"`
	Offset   int64  `json:"offset"`
	// FirstRound and FirstOffset locate the submission's first byte, if Offset
	// is not 0. FirstRound is zero while that round is not signed.
	FirstRound  round.ID `json:"first_round"`
	FirstOffset int      `json:"first_offset"`
}

// checkpoint is the newest signed round. Its payload is the queue from Start to End.
type checkpoint struct {
	EncodedHeader []byte `json:"header"`
	Start         cursor `json:"start"`
	End           cursor `json:"end"`
	// References holds, by sequence number, the submissions that end in the round.
	References map[uint64]round.Reference `json:"references"`

	header *round.Header
}

func decodeCheckpoint(encoded []byte, parameters round.Parameters) (*checkpoint, error) {
	var decoded checkpoint
	err := json.Unmarshal(encoded, &decoded)
	if err == nil {
		decoded.header, err = parameters.VerifyHeader(decoded.EncodedHeader)
	}
	if err == nil && (decoded.Start.Offset < 0 || decoded.End.Offset < 0 || decoded.Start.Sequence > decoded.End.Sequence) {
		err = fmt.Errorf("queue range %+v to %+v is invalid", decoded.Start, decoded.End)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", checkpointKey, err)
	}
	return &decoded, nil
}

// readCheckpoint returns nil if there is no checkpoint or it is damaged. The
// store and the network then still know every header that was sent.
func (p *Publisher) readCheckpoint() (*checkpoint, error) {
	encoded, err := p.options.Store.ReadState(checkpointKey)
	switch {
	case err == nil:
		return decodeCheckpoint(encoded, p.options.Parameters)
	case errors.Is(err, store.ErrDamaged):
		p.options.Logger.Warn("publisher checkpoint is damaged; queued submissions start again", "error", err)
	case !errors.Is(err, store.ErrNotFound):
		return nil, err
	}
	return nil, nil
}

func (p *Publisher) writeCheckpoint(signed *checkpoint) error {
	encoded, err := json.Marshal(signed)
	if err != nil {
		return err
	}
	return p.options.Store.WriteState(checkpointKey, encoded)
}
