package reader

import (
	"context"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// maxPartRows bounds the memory of one part to 6.4 MB of cells.
const maxPartRows = 48

// cutPart returns the start of extent that one request reads: up to rowCount whole
// rows, or a part of one row. Beside many rows, a partial one is read whole.
func cutPart(extent round.Extent, rowCount int) round.Extent {
	rows, skippedBytes := extent.GetRows(), extent.Offset%round.RowPayloadBytes
	switch {
	case min(rows.Count, rowCount) > maxPartRows/2:
	case skippedBytes > 0 || rows.Count == 1:
		rowCount = 1
	default:
		rowCount = min(rowCount, extent.Length/round.RowPayloadBytes)
	}
	return round.Extent{Offset: extent.Offset, Length: min(extent.Length, rowCount*round.RowPayloadBytes-skippedBytes)}
}

// readPart returns the bytes of a part, from the data cells that hold them
// or else from any 64 columns of the same rows.
func (r *Reader) readPart(ctx context.Context, request *fetch.Request, part round.Extent) ([]byte, error) {
	request.Columns, request.Rows = part.GetColumns(), part.GetRows()
	if err := r.readOrDecode(ctx, request); err != nil {
		return nil, err
	}
	return request.DecodePayload(r.host.Codec, part)
}

// readOrDecode obtains request.Columns or else any 64 columns, or fails with ErrUnavailable.
func (r *Reader) readOrDecode(ctx context.Context, request *fetch.Request) error {
	request.Mode = fetch.ModeDecode
	if err := r.completeRequest(ctx, request); err != nil || request.IsComplete() {
		return err
	}
	return fmt.Errorf("%w: round %d: no custodian supplied columns %v for %s, and only %d of the %d columns needed to decode them arrived",
		ErrUnavailable, request.Header.Number, request.Columns.Subtract(request.Obtained).List(), r.timeout,
		request.Obtained.Len(), round.DataColumnCount)
}
