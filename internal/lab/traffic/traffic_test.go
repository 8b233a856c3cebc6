package traffic

import (
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

func serveReply(t *testing.T, statusCode int, body string) (API, *httptest.Server) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, body)
	}))
	t.Cleanup(server.Close)
	return API{Node: 3, URL: server.URL}, server
}

func TestReadRecordsWhatTheNodeAnswered(t *testing.T) {
	for _, test := range []struct {
		statusCode     int
		body, expected string
	}{
		{503, `{"error": "backfilling"}`, "backfilling"},
		{410, `{"error": "expired"}`, "expired"},
		{404, `{"error": "backfilling"}`, history.OutcomeError},
		{503, "busy", history.OutcomeError},
	} {
		api, _ := serveReply(t, test.statusCode, test.body)
		require.Equal(t, test.expected, api.ReadColumn(t.Context(), round.ID{Number: 1}, 2).Outcome)
	}
	api, server := serveReply(t, 200, "cells")
	read := api.ReadColumn(t.Context(), round.ID{Number: 1}, 2)
	require.Equal(t, history.Read{Request: read.Request, Protocol: "http", Node: 3, Round: 1, Column: 2, ByteCount: 5, SHA256: sha256.Sum256([]byte("cells"))}, read)
	server.Close()
	require.Equal(t, history.OutcomeUnreachable, api.ReadColumn(t.Context(), round.ID{Number: 1}, 2).Outcome)
}

func TestVerdictKeepsThePublicFields(t *testing.T) {
	api, _ := serveReply(t, 200, `{"round": 9, "status": "accepted", "accepted_at": "1970-01-01T00:00:01.5Z", "sampled_columns": [1, 2]}`)
	verdict := api.GetVerdict(t.Context(), 9)
	require.Equal(t, history.Verdict{Request: verdict.Request, Node: 3, Round: 9, Status: "accepted", AcceptedAt: 1_500_000, SampledColumns: []int{1, 2}}, verdict)
}

func TestChunksOfTwoVariantsAreNotJoined(t *testing.T) {
	newChunk := func(firstRow uint32, hash round.Hash) *wire.Chunk {
		return &wire.Chunk{Round: 1, HeaderHash: hash[:], Column: 2, FirstRow: firstRow, RowCount: 1, Data: []byte{byte(firstRow)}}
	}
	data, err := joinChunks([]*wire.Chunk{newChunk(1, round.Hash{1}), newChunk(0, round.Hash{1})}, round.ID{Number: 1}, 2)
	require.NoError(t, err)
	require.Equal(t, []byte{0, 1}, data)
	_, err = joinChunks([]*wire.Chunk{newChunk(0, round.Hash{1}), newChunk(1, round.Hash{2})}, round.ID{Number: 1}, 2)
	require.Error(t, err)
}

func TestDrawRankFollowsTheSkew(t *testing.T) {
	// The shares of rank 0 among 100 ranks: 1/100, ln 2 / ln 101 and (1 - 1/2) / (1 - 1/101).
	for skew, expectedShare := range map[float64]float64{0: 0.01, 1: 0.150, 2: 0.505} {
		random, counts := rand.New(rand.NewPCG(1, 1)), make([]int, 100)
		for range 100_000 {
			counts[DrawRank(random, len(counts), skew)]++
		}
		require.InEpsilon(t, expectedShare, float64(counts[0])/100_000, 0.1)
		require.Positive(t, counts[99])
	}
}
