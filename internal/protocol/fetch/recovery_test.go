package fetch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestRequestForOneRowKeepsNoOtherStoredRows(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, 48)
	network.Run(time.Second)
	member := network.Members[0]
	column := member.Record.Columns.List()[0]
	request := &fetch.Request{Header: network.Headers[0], Columns: round.NewColumnSet(column), Rows: round.RowRange{Count: 1}, Mode: fetch.ModeDecode}
	member.Inject(fetch.Call{Function: func(engine *fetch.Engine) { engine.Start(request) }})
	network.Run(time.Second)
	data := request.Chunks[column][0].Chunk().Data
	require.Less(t, cap(data), 2*len(data))
}
