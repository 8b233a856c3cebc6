package engine

import (
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// Round is a signed header with its round.ColumnCount whole columns. A round
// without rows has no columns.
type Round struct {
	Header  *round.Header
	Columns []commitment.VerifiedChunk
}

// GetNewestID returns the ID of the last round in Headers, or the zero ID.
func (e *Engine) GetNewestID() round.ID {
	if len(e.Headers) == 0 {
		return round.ID{}
	}
	return e.Headers[len(e.Headers)-1].ID
}

// BuildRound signs a new round after parent. It does not change Headers, so two
// calls with one parent give an equivocation. A new number gets a term that is
// sealed as a publisher's is, but was never elected and so has no certificates.
func (e *Engine) BuildRound(parent round.ID, rowCount int, releasedAt time.Time) (Round, error) {
	fields := round.HeaderFields{
		NetworkID: e.options.Parameters.NetworkID, Parent: parent, ReleasedAt: releasedAt,
		Term:      round.Term{Nonce: round.NewSealingNonce(0)},
		DataBytes: rowCount * round.RowPayloadBytes, Commitments: e.drawCommitments(rowCount),
	}
	if publisher := e.GetPublisher(); publisher != nil {
		fields.Term.Publisher = round.Hash(publisher.ID)
	}
	if committee := e.Registry.GetCommittee(); committee != nil {
		fields.Term.Committee = committee.Hash
	}
	if parent.Number < uint64(len(e.Headers)) {
		fields.Term = e.Headers[parent.Number].Term
	}
	header, err := fields.Sign(e.publisherKey)
	if err != nil {
		return Round{}, err
	}
	return e.GetRound(header), nil
}

func (e *Engine) drawCommitments(rowCount int) [][]byte {
	commitments := make([][]byte, rowCount)
	for row := range commitments {
		seed := e.drawSeed()
		commitments[row] = make([]byte, e.options.Costs.CommitmentBytes)
		copy(commitments[row], seed[:])
	}
	return commitments
}

// GetRound returns the columns of any header. It may be called during a run.
func (e *Engine) GetRound(header *round.Header) Round {
	return Round{Header: header, Columns: e.newScheme(&e.options.Costs, &meter{}).buildColumns(header)}
}

// NewCodec returns a codec for a client. Its work takes no virtual time.
func (e *Engine) NewCodec() commitment.Codec {
	return commitment.Codec{Scheme: e.newScheme(&e.options.Costs, &meter{})}
}

// IsReleasedData reports whether chunk holds the bytes of its round, column and rows.
func (e *Engine) IsReleasedData(chunk round.Chunk) bool {
	return chunk.Rows.End() <= round.RowCountLimit && e.newScheme(&e.options.Costs, nil).isValid(chunk)
}

// GetPublisher returns the first node with IsPublisher, or nil.
func (e *Engine) GetPublisher() *Node {
	for _, node := range e.Nodes {
		if node.IsPublisher {
			return node
		}
	}
	return nil
}

// Release has the publisher release the next round now, with rowCount rows.
func (e *Engine) Release(rowCount int) (*round.Header, error) {
	built, err := e.BuildRound(e.GetNewestID(), rowCount, StartTime.Add(e.Now()))
	if err == nil {
		err = e.ReleaseRound(built)
	}
	return built.Header, err
}

// ReleaseRound commits built to the publisher's store and gives it to the
// publisher's machine. If its number is new, its header is appended to Headers.
func (e *Engine) ReleaseRound(built Round) error {
	publisher := e.GetPublisher()
	if publisher == nil || !publisher.IsRunning() {
		return errors.New("no publisher is running")
	}
	if err := publisher.Store.Commit(built.GetBatch(round.AllColumns())); err != nil {
		return fmt.Errorf("commit round %d at the publisher: %w", built.Header.Number, err)
	}
	if built.Header.Number > e.GetNewestID().Number {
		e.Headers = append(e.Headers, built.Header)
	}
	publisher.Inject(core.RoundReleased{Header: built.Header, Columns: built.Columns})
	return nil
}

// GetBatch returns the batch that stores the header and the given columns, with
// their number as the pinned custody count.
func (r Round) GetBatch(columns round.ColumnSet) store.Batch {
	batch := store.Batch{Header: r.Header, PinnedGroupCount: columns.Len()}
	for column := range r.Columns {
		if columns.Has(column) {
			batch.Columns = append(batch.Columns, r.Columns[column:column+1])
		}
	}
	return batch
}

// Preload appends roundCount past rounds of term 0 to Headers, and stores them as accepted
// on the given nodes, which must not be running.
func (e *Engine) Preload(roundCount, rowCount int, nodes []*Node) error {
	for remaining := roundCount; remaining > 0; remaining-- {
		releasedAt := StartTime.Add(e.Now() - time.Duration(remaining)*e.options.Parameters.Interval)
		commitments := e.drawCommitments(rowCount)
		header, err := round.SignHeader(e.publisherKey, e.file.NetworkID, e.GetNewestID(), releasedAt, commitments)
		if err != nil {
			return err
		}
		built := e.GetRound(header)
		e.Headers = append(e.Headers, built.Header)
		for _, node := range nodes {
			columns := custody.GetColumns(node.ID, node.GetRequiredGroupCount())
			batch := built.GetBatch(columns)
			batch.Verdict = &store.Verdict{
				AcceptedAt: releasedAt.Add(time.Second), CustodyColumns: columns,
				SampledColumns: sampling.DrawColumns(node.Key, built.Header.Hash, columns),
			}
			if err := node.Store.Commit(batch); err != nil {
				return fmt.Errorf("preload round %d on node %d: %w", built.Header.Number, node.Index, err)
			}
		}
	}
	return nil
}
