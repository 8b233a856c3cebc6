package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/dissemination"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// scarceFailureCount is the number of failed attempts after which a column counts as scarce.
const scarceFailureCount = 4

// plannedLoadDivisor discounts a peer's planned columns, of which the request
// window admits only a few at a time. It saves a third of the connections.
const plannedLoadDivisor = 4

// ColumnReply is one peer's answer for one column.
type ColumnReply struct {
	Status wire.ColumnStatus
	// Chunk holds the rows as the peer sent them, not verified. It has no rows if
	// the peer sent none.
	Chunk round.Chunk
}

// RequestColumnFrom asks peer for rows of a column, and checks only that the
// chunks of the reply are consecutive rows of that column. A zero id.Hash selects
// the peer's default variant, and a zero rows.Count all rows from rows.First on.
func (r *Reader) RequestColumnFrom(ctx context.Context, peer *membership.Record, id round.ID, column int, rows round.RowRange) (ColumnReply, error) {
	if id.Number == 0 || uint(column) >= round.ColumnCount || rows.First < 0 || rows.Count < 0 || rows.First >= round.RowCountLimit || rows.End() > round.RowCountLimit {
		return ColumnReply{}, fmt.Errorf("round %d, column %d or rows %d+%d is out of range", id.Number, column, rows.First, rows.Count)
	}
	return askPeer(ctx, r.pool, peer, request[ColumnReply]{run: func(ctx context.Context, e *exchange) (ColumnReply, error) {
		return r.exchangeColumn(ctx, e, id, column, rows)
	}})
}

// ReadColumnFrom is RequestColumnFrom with verification. The chunk is valid if
// the status is served and the error nil. A served reply that is incomplete or
// does not match header gives ErrInvalidReply. rows must be non-empty rows of header.
func (r *Reader) ReadColumnFrom(ctx context.Context, peer *membership.Record, header *round.Header, column int, rows round.RowRange) (wire.ColumnStatus, commitment.VerifiedChunk, error) {
	reply, err := r.RequestColumnFrom(ctx, peer, header.ID, column, rows)
	if err != nil || reply.Status != wire.ColumnStatus_COLUMN_STATUS_SERVED {
		return reply.Status, commitment.VerifiedChunk{}, err
	}
	verified, err := r.verifyReply(header, rows, reply)
	return reply.Status, verified, err
}

// ListCustodians returns the nodes that advertise column for a round.
func ListCustodians(directory *membership.Directory, number round.Number, column int) []*membership.Record {
	var custodians []*membership.Record
	for _, record := range directory.ListRecords() {
		if record.GetColumns(number).Has(column) {
			custodians = append(custodians, record)
		}
	}
	return custodians
}

func (r *Reader) exchangeColumn(ctx context.Context, e *exchange, id round.ID, column int, rows round.RowRange) (ColumnReply, error) {
	message := &wire.ColumnsRequest{
		RequestId: e.requestID, FirstRound: id.Number, RoundCount: 1,
		Columns: round.NewColumnSet(column).Encode(), FirstRow: uint32(rows.First), RowCount: uint32(rows.Count),
	}
	if id.Hash != (round.Hash{}) {
		message.HeaderHash = id.Hash[:]
	}
	reply := ColumnReply{Chunk: round.Chunk{Round: id, Column: column, Rows: round.RowRange{First: rows.First}}}
	err := e.Send(ctx, message)
	for err == nil {
		var received wire.Message
		if received, err = e.Receive(ctx); err != nil {
			break
		}
		switch received := received.(type) {
		case *wire.ColumnResult:
			e.markAnswered()
			if reply.Status = received.Status; received.Round != id.Number || int(received.Column) != column {
				return reply, fmt.Errorf("%w: result for round %d, column %d", ErrInvalidReply, received.Round, received.Column)
			}
			return reply, nil
		case *wire.Chunk:
			err = r.appendChunk(&reply.Chunk, received.ToChunk(), rows.Count)
		default:
			err = fmt.Errorf("%w: %s in answer to ColumnsRequest", ErrInvalidReply, wire.GetTypeName(received))
		}
	}
	_ = e.Send(ctx, &wire.ColumnsCancel{RequestId: e.requestID}) // A closed connection has nothing to cancel.
	return reply, err
}

// appendChunk extends joined by next. rowCount is the requested count, or 0.
func (r *Reader) appendChunk(joined *round.Chunk, next round.Chunk, rowCount int) error {
	entryBytes := round.CellBytes + r.verifier.codec.ProofBytes()
	if joined.Data == nil {
		joined.Data = make([]byte, 0, rowCount*entryBytes)
		if joined.Round.Hash == (round.Hash{}) {
			joined.Round.Hash = next.Round.Hash
		}
	}
	if next.Round != joined.Round || next.Column != joined.Column || next.Rows.First != joined.Rows.End() ||
		len(next.Data) != next.Rows.Count*entryBytes || rowCount > 0 && joined.Rows.Count+next.Rows.Count > rowCount {
		return fmt.Errorf("%w: unexpected chunk of round %d, column %d, rows %d+%d with %d bytes",
			ErrInvalidReply, next.Round.Number, next.Column, next.Rows.First, next.Rows.Count, len(next.Data))
	}
	joined.Data = append(joined.Data, next.Data...)
	joined.Rows.Count += next.Rows.Count
	return nil
}

func (r *Reader) verifyReply(header *round.Header, rows round.RowRange, reply ColumnReply) (verified commitment.VerifiedChunk, err error) {
	if reply.Chunk.Rows != rows {
		return verified, fmt.Errorf("%w: served %d rows, expected %d", ErrInvalidReply, reply.Chunk.Rows.Count, rows.Count)
	}
	if verified = r.verifier.verifyChunk(header, reply.Chunk); verified.IsZero() {
		return verified, fmt.Errorf("%w: column %d of round %d: %w", ErrInvalidReply, reply.Chunk.Column, header.Number, commitment.ErrMismatch)
	}
	return verified, nil
}

// listColumnSources returns the known custodians: those of the directory or,
// until it is downloaded, those of the hints.
func (r *Reader) listColumnSources(number round.Number, column int) []*membership.Record {
	return ListCustodians(cmp.Or(r.getCachedDirectory(), r.hints.directory.Load()), number, column)
}

// dialCustodians starts the connections that reading columns will use, so that
// handshakes do not occupy the request window. It returns the columns, with those
// of connected custodians first.
func (r *Reader) dialCustodians(number round.Number, columns round.ColumnSet, columnBytes int) []int {
	var connected, dialing []int
	for column := range columns.All() {
		candidates := slices.DeleteFunc(r.listColumnSources(number, column), hasNoAddress)
		if len(candidates) > 0 {
			// The exchange sends nothing. While it is open, it counts toward its peer's load.
			e := r.pool.openExchange(candidates, 0, columnBytes/plannedLoadDivisor)
			defer e.close()
			if e.isReused {
				connected = append(connected, column)
				continue
			}
		}
		dialing = append(dialing, column)
	}
	return append(connected, dialing...)
}

// readColumn asks custodians for rows of a column until one supplies them or ctx
// ends. It calls onFailure after each failed or stalled attempt; isScarce is set
// once several or all custodians have failed. From then on it also asks the
// members that store the column while it is thin.
func (r *Reader) readColumn(ctx context.Context, header *round.Header, column int, rows round.RowRange, onFailure func(isScarce bool)) (commitment.VerifiedChunk, error) {
	isScarce := false
	return runHedged(ctx, r.pool, hedgedRequest[commitment.VerifiedChunk]{
		listPeers: func() []*membership.Record {
			peers := r.listColumnSources(header.Number, column)
			if directory := r.getCachedDirectory(); isScarce && directory != nil {
				peers = append(peers, dissemination.ListCoverMembers(directory, column)...)
			}
			return peers
		},
		onFailure: func(failureCount int, isExhausted bool) bool {
			isScarce = isScarce || isExhausted || failureCount >= scarceFailureCount
			onFailure(isScarce)
			if isExhausted {
				r.startDirectoryDownload(failingDirectoryLifetime)
			} else if isScarce {
				r.startDirectoryDownload(directoryLifetime)
			}
			return false
		},
		request: request[commitment.VerifiedChunk]{replyBytes: rows.Count * round.CellBytes, run: func(ctx context.Context, e *exchange) (commitment.VerifiedChunk, error) {
			reply, err := r.exchangeColumn(ctx, e, header.ID, column, rows)
			if err == nil && reply.Status != wire.ColumnStatus_COLUMN_STATUS_SERVED {
				err = fmt.Errorf("%w: %s", errRefused, reply.Status)
			}
			if err != nil {
				return commitment.VerifiedChunk{}, err
			}
			return r.verifyReply(header, rows, reply)
		}},
	})
}
