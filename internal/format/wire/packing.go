package wire

import (
	"fmt"
	"reflect"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// In the data columns, which are half of all, each field element starts with a zero byte. Such a Chunk is sent
// under packedChunkType, with its data lacking those bytes. That shortens a round's download by 1.5%. Only the
// encoding differs: a Chunk in memory always has its whole data.
const (
	packedChunkType = 14
	chunkDataField  = 7
	elementsPerCell = round.CellBytes / round.FieldElementBytes
	packedCellBytes = round.CellBytes - elementsPerCell
)

// CountOmittedBytes returns how many bytes of a chunk's data its encoding omits.
func CountOmittedBytes(data []byte, rowCount int) int {
	if rowCount <= 0 || len(data)%rowCount != 0 || len(data)/rowCount < round.CellBytes {
		return 0
	}
	for row := range slices.Chunk(data, len(data)/rowCount) {
		for offset := 0; offset < round.CellBytes; offset += round.FieldElementBytes {
			if row[offset] != 0 {
				return 0
			}
		}
	}
	return rowCount * elementsPerCell
}

// GetMeanOmittedBytes returns the mean of CountOmittedBytes over the columns.
func GetMeanOmittedBytes(rowCount int) int {
	return rowCount * elementsPerCell * round.DataColumnCount / round.ColumnCount
}

// splitChunk returns a packable message without its data, and the size of the packed data. Otherwise head is nil.
func splitChunk(message Message) (head *Chunk, packedBytes int) {
	m, isChunk := message.(*Chunk)
	if !isChunk {
		return nil, 0
	}
	omittedBytes := CountOmittedBytes(m.Data, int(m.RowCount))
	if omittedBytes == 0 {
		return nil, 0
	}
	head = &Chunk{RequestId: m.RequestId, Round: m.Round, HeaderHash: m.HeaderHash, Column: m.Column, FirstRow: m.FirstRow, RowCount: m.RowCount}
	return head, len(m.Data) - omittedBytes
}

// getBodyBytes returns the size of what appendBody appends.
func getBodyBytes(message Message) int {
	if head, packedBytes := splitChunk(message); head != nil {
		return 1 + proto.Size(head) + protowire.SizeTag(chunkDataField) + protowire.SizeBytes(packedBytes)
	}
	return 1 + proto.Size(message)
}

// appendBody appends a frame without its length: the type byte and the encoding.
func appendBody(buffer []byte, message Message) ([]byte, error) {
	head, packedBytes := splitChunk(message)
	if head == nil {
		return proto.MarshalOptions{}.MarshalAppend(append(buffer, typeBytes[reflect.TypeOf(message)]), message)
	}
	buffer, err := proto.MarshalOptions{}.MarshalAppend(append(buffer, packedChunkType), head)
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, chunkDataField, protowire.BytesType), uint64(packedBytes))
	data := message.(*Chunk).Data
	buffer = slices.Grow(buffer, packedBytes)
	for row := range slices.Chunk(data, len(data)/int(head.RowCount)) {
		for element := range slices.Chunk(row[:round.CellBytes], round.FieldElementBytes) {
			buffer = append(buffer, element[1:]...)
		}
		buffer = append(buffer, row[round.CellBytes:]...)
	}
	return buffer, err
}

// cutData splits body into its other fields and the value of its last one, if that is the data.
func cutData(body []byte) (head, data []byte) {
	for rest := body; len(rest) > 0; {
		number, wireType, fieldBytes := protowire.ConsumeField(rest)
		if fieldBytes < 0 {
			break
		}
		if fieldBytes == len(rest) && number == chunkDataField && wireType == protowire.BytesType {
			_, _, tagBytes := protowire.ConsumeTag(rest)
			data, _ = protowire.ConsumeBytes(rest[tagBytes:])
			return body[:len(body)-len(rest)], data
		}
		rest = rest[fieldBytes:]
	}
	return body, nil
}

// unmarshalPacked decodes the body of a frame of packedChunkType. It copies the data only once if that is the last field.
func (m *Chunk) unmarshalPacked(body []byte) error {
	head, packed := cutData(body)
	if err := unmarshalBody(head, m); err != nil {
		return err
	}
	if packed != nil {
		m.Data = packed
	}
	rowCount := int(m.RowCount)
	if rowCount <= 0 || len(m.Data)%rowCount != 0 || len(m.Data)/rowCount < packedCellBytes {
		return fmt.Errorf("%d bytes of packed data are not row_count %d rows", len(m.Data), m.RowCount)
	}
	data := make([]byte, 0, len(m.Data)+rowCount*elementsPerCell)
	for row := range slices.Chunk(m.Data, len(m.Data)/rowCount) {
		for element := range slices.Chunk(row[:packedCellBytes], round.FieldElementBytes-1) {
			data = append(append(data, 0), element...)
		}
		data = append(data, row[packedCellBytes:]...)
	}
	m.Data = data
	return nil
}
