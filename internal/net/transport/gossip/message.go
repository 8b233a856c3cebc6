package gossip

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	pb "github.com/libp2p/go-libp2p-pubsub/pb"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// messageIDBytes is the length of Ethereum's message IDs.
const messageIDBytes = 20

var errTruncated = errors.New("message is shorter than its header")

// getMessageID hashes the topic and the content. The columns of a round can have equal bytes.
func getMessageID(message *pb.Message) string {
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint32(nil, uint32(len(message.GetTopic()))))
	hash.Write([]byte(message.GetTopic()))
	hash.Write(message.Data)
	return string(hash.Sum(nil)[:messageIDBytes])
}

// encodeMessage returns the header's length (4 bytes, big-endian), the header
// and the column's data. The topic names the column.
func encodeMessage(action core.GossipColumn) ([]byte, error) {
	header := action.Header.Encode()
	dataBytes, nextRow := 0, 0
	for index, verified := range action.Chunks {
		chunk := verified.Chunk()
		if chunk.Round != action.Header.ID || chunk.Column != action.Chunks[0].Chunk().Column || chunk.Rows.First != nextRow {
			return nil, fmt.Errorf("chunk %d does not continue one column of round %d at row %d", index, action.Header.Number, nextRow)
		}
		dataBytes, nextRow = dataBytes+len(chunk.Data), chunk.Rows.End()
	}
	if nextRow == 0 || nextRow != action.Header.RowCount() {
		return nil, fmt.Errorf("chunks cover %d rows of round %d, expected %d and at least 1", nextRow, action.Header.Number, action.Header.RowCount())
	}
	encoded := binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(header)+dataBytes), uint32(len(header)))
	encoded = append(encoded, header...)
	for _, verified := range action.Chunks {
		encoded = append(encoded, verified.Chunk().Data...)
	}
	return encoded, nil
}

func splitMessage(encoded []byte) (header, data []byte, err error) {
	if len(encoded) < 4 || uint64(binary.BigEndian.Uint32(encoded)) > uint64(len(encoded)-4) {
		return nil, nil, errTruncated
	}
	end := 4 + int(binary.BigEndian.Uint32(encoded))
	return encoded[4:end], encoded[end:], nil
}

func newColumnChunk(header *round.Header, column int, data []byte) round.Chunk {
	return round.Chunk{Round: header.ID, Column: column, Rows: round.RowRange{Count: header.RowCount()}, Data: data}
}
