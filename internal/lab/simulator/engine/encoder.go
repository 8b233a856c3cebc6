package engine

import (
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Encoder is the publishing.Encoder of simulated publishers. It charges the time
// of the work. The data columns hold the payload, and the others depend only on the header hash.
type Encoder struct{}

// EncodeRows implements publishing.Encoder.
func (Encoder) EncodeRows(resources core.Resources, payload []byte) (rows []commitment.EncodedRow, err error) {
	packed := round.PackRows(payload)
	rows = make([]commitment.EncodedRow, len(packed))
	for index := 0; index < len(rows) && err == nil; index++ {
		rows[index], err = resources.Codec.EncodeRow(packed[index])
	}
	return rows, err
}

// AssembleColumns implements publishing.Encoder.
func (Encoder) AssembleColumns(resources core.Resources, header *round.Header, rows []commitment.EncodedRow) ([]commitment.VerifiedChunk, error) {
	scheme := resources.Codec.Scheme.(modelScheme)
	scheme.addPayload(header.ID, rows)
	columns := scheme.buildColumns(header)
	// The job is free: Costs.EncodeRow includes the verification, and an equivocator prepares its rows ahead.
	*scheme.meter = meter{}
	return columns, nil
}
