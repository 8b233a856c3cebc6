package publisher

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// resumeRound commits and releases the checkpoint's round again, because the
// previous process may have died at any step after signing it.
func (r *producer) resumeRound(ctx context.Context, recovered *checkpoint) error {
	header := recovered.header
	// If the round is not released, its queued submissions start again.
	r.next = cursor{Sequence: recovered.Start.Sequence}
	if _, newest := r.options.Store.GetBounds(); newest > header.Number || r.isSuperseded(header) {
		return nil
	}
	signed := &signedRound{checkpoint: recovered}
	var err error
	if signed.columns, err = r.readColumns(header); err != nil {
		signed.columns, err = r.encodeAgain(recovered)
	}
	// Without columns the header is still committed: its number is used.
	if err := r.commitRound(ctx, signed); err != nil {
		return err
	}
	if err != nil {
		r.options.Logger.Error("the last signed round is neither in the store nor in the queue", "round", header.Number, "error", err)
		return nil
	}
	return r.releaseRound(ctx, signed)
}

func (r *producer) readColumns(header *round.Header) ([]commitment.VerifiedChunk, error) {
	if header.RowCount() == 0 {
		return nil, nil
	}
	columns := make([]commitment.VerifiedChunk, round.ColumnCount)
	for column := range columns {
		var err error
		if columns[column], err = r.options.Store.ReadColumn(header.ID, column); err != nil {
			return nil, err
		}
	}
	return columns, nil
}

// encodeAgain packs the checkpoint's part of the queue as before, and verifies
// the result against the signed header.
func (r *producer) encodeAgain(recovered *checkpoint) ([]commitment.VerifiedChunk, error) {
	built := r.newDraft(recovered.Start)
	if built.limit = recovered.End.Sequence; recovered.End.Offset > 0 {
		built.limit++
	}
	for isRowFull := true; isRowFull && len(built.rows) < recovered.header.RowCount(); {
		isRowFull = built.packRow()
	}
	if err := built.finishEncoding(); err != nil {
		return nil, err
	}
	return r.options.Codec.AssembleColumns(recovered.header, built.rows)
}
