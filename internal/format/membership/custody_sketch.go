package membership

import (
	"encoding/binary"
	"slices"
)

const (
	// CustodySketchBytes is the size of a result of GetCustodySketch. It shows up to about 60 differing entries.
	CustodySketchBytes = sketchTableCount * sketchTableCellCount * sketchCellBytes

	sketchTableCount, sketchTableCellCount, sketchCellBytes = 3, 28, 8 + 4
)

// CustodyEntry is the first 7 bytes of a member's node ID, big-endian, followed by its custody count for new rounds.
type CustodyEntry uint64

// GetPrefix returns the part of e that identifies the member.
func (e CustodyEntry) GetPrefix() uint64 { return uint64(e) &^ 0xff }

// computeHash returns output number index of SplitMix64 with the seed e.
func (e CustodyEntry) computeHash(index int) uint64 {
	value := uint64(e) + uint64(index+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

type sketchCell struct {
	entry    CustodyEntry
	checksum uint32
}

func (c sketchCell) hasOneEntry() bool {
	return c.entry != 0 && c.checksum == uint32(c.entry.computeHash(0))
}

// custodySketch is an invertible Bloom lookup table of a directory's entries.
type custodySketch struct {
	digest uint64
	cells  [sketchTableCount * sketchTableCellCount]sketchCell
}

// toggleEntry adds entry, or removes it if s has it.
func (s *custodySketch) toggleEntry(entry CustodyEntry) {
	hash := entry.computeHash(0)
	s.digest ^= hash
	for table := range sketchTableCount {
		cell := &s.cells[table*sketchTableCellCount+int(entry.computeHash(1+table)%sketchTableCellCount)]
		cell.entry, cell.checksum = cell.entry^entry, cell.checksum^uint32(hash)
	}
}

type custodySketchKey struct{}

func (d *Directory) deriveCustodySketch() *custodySketch {
	return Derive(d, custodySketchKey{}, func() *custodySketch {
		sketch := &custodySketch{}
		for index, record := range d.records {
			sketch.toggleEntry(CustodyEntry(CustodyEntry(d.prefixes[index]).GetPrefix() | uint64(record.Columns.Len())))
		}
		return sketch
	})
}

// GetCustodyDigest returns the XOR of the hashes of the CustodyEntry of each record. An entry's hash
// is the first output of SplitMix64 with the entry as its seed.
func (d *Directory) GetCustodyDigest() uint64 { return d.deriveCustodySketch().digest }

// GetCustodySketch returns three tables of 28 cells, from which ListUnknownCustody finds how two directories differ.
// The next three outputs of an entry's SplitMix64, modulo 28, select its cell in each table. A cell is the XOR
// of its entries (8 bytes, big-endian), and that of the low 4 bytes of their hashes.
func (d *Directory) GetCustodySketch() []byte {
	encoded := make([]byte, 0, CustodySketchBytes)
	for _, cell := range &d.deriveCustodySketch().cells {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, uint64(cell.entry)), cell.checksum)
	}
	return encoded
}

// ListUnknownCustody returns the entries of another directory for which CountUnknownColumns is positive. digest and
// sketch describe that directory. isComplete is false if the two differ, and sketch is empty or too small to show how.
func (d *Directory) ListUnknownCustody(digest uint64, sketch []byte) (unknown []CustodyEntry, isComplete bool) {
	difference := *d.deriveCustodySketch()
	if difference.digest ^= digest; difference.digest == 0 || len(sketch) != CustodySketchBytes {
		return nil, difference.digest == 0
	}
	for index := range difference.cells {
		cell, encoded := &difference.cells[index], sketch[index*sketchCellBytes:]
		cell.entry, cell.checksum = cell.entry^CustodyEntry(binary.BigEndian.Uint64(encoded)), cell.checksum^binary.BigEndian.Uint32(encoded[8:])
	}
	// Each entry of a valid sketch empties a cell for good. A forged one could repeat its entries forever.
	for range difference.cells {
		index := slices.IndexFunc(difference.cells[:], sketchCell.hasOneEntry)
		if index < 0 {
			break
		}
		entry := difference.cells[index].entry
		if difference.toggleEntry(entry); d.CountUnknownColumns(entry) > 0 {
			unknown = append(unknown, entry)
		}
	}
	if difference != (custodySketch{}) {
		return nil, false
	}
	return unknown, true
}

// CountUnknownColumns returns by how much the count of entry exceeds that of its member in d, which is 0 without a record.
func (d *Directory) CountUnknownColumns(entry CustodyEntry) int {
	count := int(entry & 0xff)
	if index, _ := slices.BinarySearch(d.prefixes, entry.GetPrefix()); index < len(d.prefixes) && CustodyEntry(d.prefixes[index]).GetPrefix() == entry.GetPrefix() {
		count -= d.records[index].Columns.Len()
	}
	return max(0, count)
}
