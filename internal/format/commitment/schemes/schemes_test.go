package schemes_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var publisherKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// fixture has two random rows, then a row of zeros (whose KZG commitment and
// proofs are the point at infinity) and a row of 0xFF.
type fixture struct {
	commitmenttest.Round
	codec   commitment.Codec
	payload []byte
}

func TestSchemes(t *testing.T) {
	for _, name := range []string{"kzg", "sha256"} {
		t.Run(name, func(t *testing.T) {
			codec, err := schemes.New(name)
			require.NoError(t, err)
			require.Equal(t, name, codec.Name())
			payload := slices.Concat(commitmenttest.GeneratePayload(1, 2*round.RowPayloadBytes),
				make([]byte, round.RowPayloadBytes), bytes.Repeat([]byte{0xff}, round.RowPayloadBytes))
			f := fixture{commitmenttest.BuildRound(t, codec, publisherKey, round.Hash{}, round.ID{}, payload), codec, payload}
			t.Run("RejectsMismatch", f.testRejectsMismatch)
			t.Run("TracesBadChunk", f.testTracesBadChunk)
			t.Run("RecoversFromAnyHalf", f.testRecoversFromAnyHalf)
			t.Run("RejectsInsufficientStripe", f.testRejectsInsufficientStripe)
			t.Run("AssembleRejectsOtherRows", f.testAssembleRejectsOtherRows)
		})
	}
}

func TestUnknownScheme(t *testing.T) {
	_, err := schemes.New("md5")
	require.ErrorContains(t, err, `"md5"`)
}

func (f fixture) copyChunk(column int, rows round.RowRange) round.Chunk {
	chunk := f.Columns[column].Slice(rows).Chunk()
	chunk.Data = slices.Clone(chunk.Data)
	return chunk
}

func (f fixture) testRejectsMismatch(t *testing.T) {
	entryBytes := round.CellBytes + f.codec.ProofBytes()
	for name, mutate := range map[string]func(*round.Chunk){
		"cell bit":            func(c *round.Chunk) { c.Data[31] ^= 1 },
		"unreduced element":   func(c *round.Chunk) { c.Data[0] = 0xff },
		"proof bit":           func(c *round.Chunk) { c.Data[len(c.Data)-1] ^= 1 },
		"proof sign":          func(c *round.Chunk) { c.Data[round.CellBytes] ^= 0x20 },
		"other column":        func(c *round.Chunk) { c.Column++ },
		"other rows":          func(c *round.Chunk) { c.Rows.First++ },
		"other round":         func(c *round.Chunk) { c.Round.Hash[0] ^= 1 },
		"column out of range": func(c *round.Chunk) { c.Column = round.ColumnCount },
		"rows out of range":   func(c *round.Chunk) { c.Rows.First = 3 },
		"truncated":           func(c *round.Chunk) { c.Data = c.Data[:entryBytes] },
		"swapped rows":        func(c *round.Chunk) { c.Data = slices.Concat(c.Data[entryBytes:], c.Data[:entryBytes]) },
		"cancelling errors": func(c *round.Chunk) {
			c.Data[31], c.Data[entryBytes+31] = c.Data[entryBytes+31], c.Data[31]
		},
	} {
		rows := round.RowRange{Count: 2}
		chunks := []round.Chunk{f.copyChunk(70, rows), f.copyChunk(5, rows), f.copyChunk(5, rows)}
		_, err := f.codec.Verify(f.Header, chunks)
		require.NoError(t, err)
		mutate(&chunks[1])
		_, err = f.codec.Verify(f.Header, chunks)
		require.ErrorIs(t, err, commitment.ErrMismatch, name)
	}
}

func (f fixture) testTracesBadChunk(t *testing.T) {
	var chunks []round.Chunk
	for column := range 7 {
		chunks = append(chunks, f.copyChunk(column, round.RowRange{First: column % 3, Count: 2}))
	}
	chunks[4].Data[100] ^= 1
	for index, verified := range f.codec.VerifyEach(f.Header, chunks) {
		require.Equal(t, index == 4, verified.IsZero(), "chunk %d", index)
	}
}

func (f fixture) testRecoversFromAnyHalf(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	all := round.AllColumns().List()
	for _, columns := range [][]int{all[:64], all[64:], all[1:], all, random.Perm(128)[:64], random.Perm(128)[:80], random.Perm(128)[:100]} {
		var known []commitment.VerifiedChunk
		for _, column := range columns {
			known = append(known, f.Columns[column])
		}
		missing := round.AllColumns().Subtract(round.NewColumnSet(columns...))
		if len(columns) > 80 {
			missing.Add(columns[0]) // Asking for a known column is allowed.
		}
		rebuilt, err := f.codec.Rebuild(f.Header, known, missing)
		require.NoError(t, err)
		for index, column := range missing.List() {
			require.Equal(t, f.Columns[column], rebuilt[index])
		}
		rows, err := f.codec.DecodeRows(known)
		require.NoError(t, err)
		require.Equal(t, f.payload, round.AppendPayload(nil, slices.Concat(rows...)))
	}
}

func (f fixture) testRejectsInsufficientStripe(t *testing.T) {
	_, err := f.codec.Rebuild(f.Header, f.Columns[:63], round.NewColumnSet(100))
	require.ErrorContains(t, err, "63 columns")
	_, err = f.codec.DecodeRows(append(slices.Clone(f.Columns[:63]), f.Columns[0]))
	require.ErrorContains(t, err, "distinct")
}

func (f fixture) testAssembleRejectsOtherRows(t *testing.T) {
	rows, err := f.codec.EncodeRows(round.PackRows([]byte{1}))
	require.NoError(t, err)
	_, err = f.codec.AssembleColumns(f.Header, rows)
	require.ErrorIs(t, err, commitment.ErrMismatch)
	_, err = f.codec.AssembleColumns(f.Header, slices.Repeat(rows, f.Header.RowCount()))
	require.ErrorIs(t, err, commitment.ErrMismatch)
	_, err = f.codec.EncodeRows([][]byte{{1}})
	require.ErrorContains(t, err, "row has 1 bytes")
}

// Whatever is written over a chunk, only the original bytes verify.
func FuzzVerify(f *testing.F) {
	var fixtures []fixture
	for _, name := range []string{"kzg", "sha256"} {
		codec, err := schemes.New(name)
		require.NoError(f, err)
		payload := commitmenttest.GeneratePayload(1, round.RowPayloadBytes)
		fixtures = append(fixtures, fixture{commitmenttest.BuildRound(f, codec, publisherKey, round.Hash{}, round.ID{}, payload), codec, payload})
	}
	f.Add(uint8(0), uint16(0), []byte{})
	f.Add(uint8(77), uint16(round.CellBytes), append([]byte{0xc0}, make([]byte, 47)...))
	f.Fuzz(func(t *testing.T, column uint8, offset uint16, patch []byte) {
		for _, fixture := range fixtures {
			chunk := fixture.copyChunk(int(column%round.ColumnCount), round.RowRange{Count: 1})
			copy(chunk.Data[int(offset)%len(chunk.Data):], patch)
			_, err := fixture.codec.Verify(fixture.Header, []round.Chunk{chunk})
			require.Equal(t, bytes.Equal(chunk.Data, fixture.Columns[chunk.Column].Chunk().Data), err == nil)
		}
	})
}

func BenchmarkSHA256(b *testing.B) {
	codec, err := schemes.New("sha256")
	require.NoError(b, err)
	payload := commitmenttest.GeneratePayload(1, 48*round.RowPayloadBytes)
	built, row := commitmenttest.BuildRound(b, codec, publisherKey, round.Hash{}, round.ID{}, payload), round.PackRows(payload)[0]
	b.Run("EncodeRow", func(b *testing.B) {
		for b.Loop() {
			_, err := codec.EncodeRow(row)
			require.NoError(b, err)
		}
	})
	b.Run("VerifyColumn", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, codec.VerifyBatch(built.Header, []round.Chunk{built.Columns[0].Chunk()}))
		}
	})
	b.Run("RebuildRound", func(b *testing.B) {
		for b.Loop() {
			_, err := codec.Rebuild(built.Header, built.Columns[round.DataColumnCount:], round.DataColumns())
			require.NoError(b, err)
		}
	})
}
