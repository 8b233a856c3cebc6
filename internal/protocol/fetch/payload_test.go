package fetch_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

func TestDecodePayloadReturnsThePartOrAnError(t *testing.T) {
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	data := commitmenttest.GeneratePayload(1, 3*round.RowPayloadBytes)
	built := commitmenttest.BuildRound(t, codec, bytes.Repeat([]byte{1}, 64), [32]byte{}, round.ID{}, data)
	newRequest := func(columns round.ColumnSet, rows round.RowRange) *fetch.Request {
		request := &fetch.Request{Header: built.Header, Columns: columns, Obtained: columns, Rows: rows, Mode: fetch.ModeDecode}
		for column := range columns.All() {
			request.Chunks[column] = []commitment.VerifiedChunk{built.Columns[column].Slice(rows)}
		}
		return request
	}
	part := round.Extent{Offset: 2*round.RowPayloadBytes - 5000, Length: 9000}

	for _, columns := range []round.ColumnSet{part.GetColumns(), round.DataColumns(), round.AllColumns().Subtract(round.DataColumns())} {
		payload, err := newRequest(columns, part.GetRows()).DecodePayload(codec, part)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[part.Offset:part.End()], payload), "the payload from columns %v differs", columns.List())
	}
	_, err = newRequest(round.NewColumnSet(0, 63), part.GetRows()).DecodePayload(codec, part)
	require.Error(t, err)
	_, err = newRequest(part.GetColumns(), round.RowRange{Count: 2}).DecodePayload(codec, part)
	require.Error(t, err)
}
