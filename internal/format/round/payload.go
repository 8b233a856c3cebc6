package round

// A round's payload is a byte string of RowCount*RowPayloadBytes. Each 31 bytes
// of it become one big-endian field element whose first byte is zero, so any
// payload is a valid EIP-7594 blob.
const (
	// FieldElementBytes is the size of one field element.
	FieldElementBytes = 32
	// FieldElementPayloadBytes is the payload that one field element carries.
	FieldElementPayloadBytes = FieldElementBytes - 1
	// CellPayloadBytes is the payload that one data cell carries.
	CellPayloadBytes = CellBytes / FieldElementBytes * FieldElementPayloadBytes
	// RowPayloadBytes is the payload that one row carries.
	RowPayloadBytes = DataColumnCount * CellPayloadBytes
)

// CountRows returns the number of rows that payloadBytes of payload need.
func CountRows(payloadBytes int) int { return (payloadBytes + RowPayloadBytes - 1) / RowPayloadBytes }

// PayloadBytes returns the size of the round's payload, padding included.
func (h *Header) PayloadBytes() int { return h.RowCount() * RowPayloadBytes }

// PackRows returns the rows, each of RowBytes, that carry payload. The last row
// is padded with zeros.
func PackRows(payload []byte) [][]byte {
	rows := make([][]byte, CountRows(len(payload)))
	for index := range rows {
		rows[index] = make([]byte, RowBytes)
		for offset := 0; offset < RowBytes && len(payload) > 0; offset += FieldElementBytes {
			payload = payload[copy(rows[index][offset+1:offset+FieldElementBytes], payload):]
		}
	}
	return rows
}

// AppendPayload appends the payload of packed, which is a row or a data cell,
// to payload. It is the inverse of PackRows.
func AppendPayload(payload, packed []byte) []byte {
	for ; len(packed) >= FieldElementBytes; packed = packed[FieldElementBytes:] {
		payload = append(payload, packed[1:FieldElementBytes]...)
	}
	return payload
}

// Extent is a non-empty byte range of one round's payload.
type Extent struct{ Offset, Length int }

// End returns the offset after the last byte.
func (e Extent) End() int { return e.Offset + e.Length }

// GetRows returns the rows that overlap e.
func (e Extent) GetRows() RowRange {
	first := e.Offset / RowPayloadBytes
	return RowRange{First: first, Count: CountRows(e.End()) - first}
}

// GetColumns returns the data columns that have a cell which overlaps e.
func (e Extent) GetColumns() ColumnSet {
	var columns ColumnSet
	firstCell := e.Offset / CellPayloadBytes
	for cell := firstCell; cell*CellPayloadBytes < e.End() && cell < firstCell+DataColumnCount; cell++ {
		columns.Add(cell % DataColumnCount)
	}
	return columns
}
