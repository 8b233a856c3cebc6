package membership

import (
	"encoding/binary"
	"slices"
)

// SketchSize is the number of cells in each table of a custody sketch.
type SketchSize uint32

const (
	// SmallSketch has 1,008 bytes, and shows up to about 60 differing entries.
	SmallSketch SketchSize = 28
	// LargeSketch has 12 KiB, and shows about 800.
	LargeSketch SketchSize = 341

	sketchTableCount, sketchCellBytes = 3, 8 + 4
)

// GetBytes returns the length of a sketch of size s.
func (s SketchSize) GetBytes() int { return sketchTableCount * int(s) * sketchCellBytes }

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
	cells  []sketchCell
}

// toggleEntry adds entry, or removes it if s has it.
func (s *custodySketch) toggleEntry(entry CustodyEntry) {
	hash, size := entry.computeHash(0), len(s.cells)/sketchTableCount
	s.digest ^= hash
	for table := range sketchTableCount {
		cell := &s.cells[table*size+int(entry.computeHash(1+table)%uint64(size))]
		cell.entry, cell.checksum = cell.entry^entry, cell.checksum^uint32(hash)
	}
}

// extractEntries removes and returns the entries of s. isComplete is false if some remain.
func (s *custodySketch) extractEntries() (entries []CustodyEntry, isComplete bool) {
	// Each entry of a valid sketch empties a cell for good. A forged one could repeat its entries forever.
	for earlierCount := -1; earlierCount < len(entries) && len(entries) < len(s.cells); {
		earlierCount = len(entries)
		for index := range s.cells {
			if cell := s.cells[index]; cell.hasOneEntry() {
				entries = append(entries, cell.entry)
				s.toggleEntry(cell.entry)
			}
		}
	}
	return entries, s.digest == 0 && !slices.ContainsFunc(s.cells, func(cell sketchCell) bool { return cell != sketchCell{} })
}

func (d *Directory) deriveCustodySketch(size SketchSize) *custodySketch {
	return Derive(d, size, func() *custodySketch {
		sketch := &custodySketch{cells: make([]sketchCell, sketchTableCount*size)}
		for index, record := range d.records {
			sketch.toggleEntry(CustodyEntry(CustodyEntry(d.prefixes[index]).GetPrefix() | uint64(record.Columns.Len())))
		}
		return sketch
	})
}

// GetCustodyDigest returns the XOR of the hashes of the CustodyEntry of each record. An entry's hash
// is the first output of SplitMix64 with the entry as its seed.
func (d *Directory) GetCustodyDigest() uint64 { return d.deriveCustodySketch(SmallSketch).digest }

// GetCustodySketch returns three tables, from which ListUnknownCustody finds how two directories differ.
// The next three outputs of an entry's SplitMix64, modulo size, select its cell in each table. A cell is the XOR
// of its entries (8 bytes, big-endian), and that of the low 4 bytes of their hashes.
func (d *Directory) GetCustodySketch(size SketchSize) []byte {
	encoded := make([]byte, 0, size.GetBytes())
	for _, cell := range d.deriveCustodySketch(size).cells {
		encoded = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(encoded, uint64(cell.entry)), cell.checksum)
	}
	return encoded
}

// ListUnknownCustody returns the entries of another directory for which CountUnknownColumns is positive. digest and
// sketch describe that directory. isComplete is false if the two differ, and sketch is empty or too small to show how.
func (d *Directory) ListUnknownCustody(digest uint64, sketch []byte) (unknown []CustodyEntry, isComplete bool) {
	size := SmallSketch
	if len(sketch) > size.GetBytes() {
		size = LargeSketch
	}
	if digest ^= d.GetCustodyDigest(); digest == 0 || len(sketch) != size.GetBytes() {
		return nil, digest == 0
	}
	difference := custodySketch{digest: digest, cells: slices.Clone(d.deriveCustodySketch(size).cells)}
	for index := range difference.cells {
		cell, encoded := &difference.cells[index], sketch[index*sketchCellBytes:]
		cell.entry, cell.checksum = cell.entry^CustodyEntry(binary.BigEndian.Uint64(encoded)), cell.checksum^binary.BigEndian.Uint32(encoded[8:])
	}
	entries, isComplete := difference.extractEntries()
	if !isComplete {
		return nil, false
	}
	return d.SelectUnknownCustody(entries), true
}

// SelectUnknownCustody deletes the entries for which CountUnknownColumns is 0, and returns the others.
func (d *Directory) SelectUnknownCustody(entries []CustodyEntry) []CustodyEntry {
	return slices.DeleteFunc(entries, func(entry CustodyEntry) bool { return d.CountUnknownColumns(entry) == 0 })
}

// CountUnknownColumns returns by how much the count of entry exceeds that of its member in d, which is 0 without a record.
func (d *Directory) CountUnknownColumns(entry CustodyEntry) int {
	count := int(entry & 0xff)
	if index, _ := slices.BinarySearch(d.prefixes, entry.GetPrefix()); index < len(d.prefixes) && CustodyEntry(d.prefixes[index]).GetPrefix() == entry.GetPrefix() {
		count -= d.records[index].Columns.Len()
	}
	return max(0, count)
}
