package wire

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// newDataChunk returns a chunk of a data column with random elements and proofs.
func newDataChunk(random *rand.ChaCha8, rowCount, proofBytes int) *Chunk {
	rowBytes := round.CellBytes + proofBytes
	data := make([]byte, rowCount*rowBytes)
	_, _ = random.Read(data)
	for offset := range data {
		if index := offset % rowBytes; index < round.CellBytes && index%round.FieldElementBytes == 0 {
			data[offset] = 0
		}
	}
	return &Chunk{RequestId: 3, Round: 7, HeaderHash: make([]byte, hashBytes), Column: 5, FirstRow: 2, RowCount: uint32(rowCount), Data: data}
}

// requireRoundTrip returns the size of message's frame without its length.
func requireRoundTrip(t *testing.T, message *Chunk) int {
	t.Helper()
	frame, err := AppendFrame(nil, message)
	require.NoError(t, err)
	require.Len(t, frame, GetFrameBytes(message))
	body, _ := protowire.ConsumeBytes(frame)
	decoded, err := Decode(body)
	require.NoError(t, err)
	require.True(t, proto.Equal(message, decoded))
	return len(body)
}

func TestChunkOfADataColumnIsEncodedWithoutItsZeroBytes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for _, proofBytes := range []int{0, 48, 224} {
		for _, rowCount := range []int{1, 3, 8, round.RowCountLimit} {
			message := newDataChunk(random, rowCount, proofBytes)
			require.LessOrEqual(t, requireRoundTrip(t, message), 1+proto.Size(message)-rowCount*elementsPerCell)
		}
	}
}

func TestOtherChunksAreEncodedWhole(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for _, change := range []func(*Chunk){
		func(m *Chunk) { m.Data[0] = 1 },
		func(m *Chunk) { m.Data[len(m.Data)-48-round.FieldElementBytes] = 1 },
		func(m *Chunk) { m.Data = m.Data[:len(m.Data)-1] },
		func(m *Chunk) { m.Data = make([]byte, 3*100) },
		func(m *Chunk) { m.Data = nil },
	} {
		message := newDataChunk(random, 3, 48)
		change(message)
		require.Equal(t, 1+proto.Size(message), requireRoundTrip(t, message))
	}
}

func TestPackedChunkMayHaveItsFieldsInAnyOrder(t *testing.T) {
	message := newDataChunk(rand.NewChaCha8([32]byte{3}), 2, 48)
	body, err := AppendMessage(nil, message)
	require.NoError(t, err)
	head, packed := cutData(body[1:])
	require.Len(t, packed, len(message.Data)-2*elementsPerCell)
	dataField, replacedField := body[1+len(head):], []byte{chunkDataField<<3 | byte(protowire.BytesType), 1, 9}
	for _, fields := range [][]byte{slices.Concat(dataField, head), slices.Concat(replacedField, head, dataField)} {
		frame := append([]byte{packedChunkType}, fields...)
		decoded, err := Decode(frame)
		require.NoError(t, err)
		clear(frame)
		require.True(t, proto.Equal(message, decoded))
	}
}

func TestPackedChunkNeedsWholeRows(t *testing.T) {
	for rowCount, dataBytes := range map[uint32]int{0: packedCellBytes, 1: packedCellBytes - 1, 2: 2*packedCellBytes + 1, 1 << 31: 0} {
		encoded, err := proto.Marshal(&Chunk{Round: 7, HeaderHash: make([]byte, hashBytes), RowCount: rowCount, Data: make([]byte, dataBytes)})
		require.NoError(t, err)
		_, err = Decode(append([]byte{packedChunkType}, encoded...))
		require.ErrorIs(t, err, ErrMalformed)
	}
}
