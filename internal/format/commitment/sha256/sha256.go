// Package sha256 is the commitment scheme for a trusted publisher: a row's
// commitment is the Merkle root of its 128 Reed-Solomon cells, and a cell's
// proof is its Merkle path.
//
// Cells 0 to 63 are the row, and cells 64 to 127 are its Leopard GF(2^8) parity
// shards. A leaf is SHA-256(0x00, cell) and an inner node is SHA-256(0x01, left,
// right). A proof lists the 7 siblings from the leaf up.
//
// A proof does not show that the cells are a codeword. If they are not, cells
// that are recovered from others fail verification.
package sha256

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/klauspost/reedsolomon"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Name is the scheme's name in the network file.
const Name = "sha256"

const (
	treeDepth  = 7
	proofBytes = treeDepth * sha256.Size
	entryBytes = round.CellBytes + proofBytes
	leafPrefix = 0
	nodePrefix = 1
)

// Scheme implements commitment.Scheme.
type Scheme struct{ encoder reedsolomon.Encoder }

// New returns the scheme.
func New() (*Scheme, error) {
	// The inversion cache is unbounded, and peers choose the erasure patterns.
	encoder, err := reedsolomon.New(round.DataColumnCount, round.ColumnCount-round.DataColumnCount,
		reedsolomon.WithWorkAllocator(newWorkspaces()),
		reedsolomon.WithLeopardGF(true), reedsolomon.WithInversionCache(false))
	if err != nil {
		return nil, fmt.Errorf("create Reed-Solomon encoder: %w", err)
	}
	return &Scheme{encoder}, nil
}

// Name implements commitment.Scheme.
func (*Scheme) Name() string { return Name }

// ProofBytes implements commitment.Scheme.
func (*Scheme) ProofBytes() int { return proofBytes }

// EncodeRow implements commitment.Scheme.
func (s *Scheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	var encoded commitment.EncodedRow
	if len(row) != round.RowBytes {
		return encoded, fmt.Errorf("row has %d bytes, expected %d", len(row), round.RowBytes)
	}
	buffer := make([]byte, round.ColumnCount*entryBytes)
	cells := make([][]byte, round.ColumnCount)
	for column := range cells {
		cells[column] = buffer[column*entryBytes:][:round.CellBytes:entryBytes]
		row = row[copy(cells[column], row):]
	}
	if err := s.encoder.Encode(cells); err != nil {
		return encoded, fmt.Errorf("extend row: %w", err)
	}
	tree := buildTree(cells)
	for column, cell := range cells {
		encoded.Cells[column] = tree.appendProof(cell, column)
	}
	encoded.Commitment = slices.Clone(tree[1][:])
	return encoded, nil
}

// VerifyBatch implements commitment.Scheme.
func (*Scheme) VerifyBatch(header *round.Header, chunks []round.Chunk) error {
	for _, chunk := range chunks {
		for index := range chunk.Rows.Count {
			cell, proof := chunk.GetCell(index)
			row := chunk.Rows.First + index
			if root := computeRoot(cell, proof, chunk.Column); !bytes.Equal(root[:], header.Commitments[row]) {
				return fmt.Errorf("invalid Merkle proof for row %d, column %d", row, chunk.Column)
			}
		}
	}
	return nil
}

// RecoverStripe implements commitment.Scheme.
func (s *Scheme) RecoverStripe(known []round.Chunk, missing round.ColumnSet) ([][]byte, error) {
	columns := missing.List()
	recovered := make([][]byte, len(columns))
	for index := range recovered {
		recovered[index] = make([]byte, 0, len(known[0].Data))
	}
	for rowIndex := range known[0].Rows.Count {
		cells := gatherCells(known, rowIndex)
		if err := s.encoder.Reconstruct(cells); err != nil {
			return nil, fmt.Errorf("reconstruct row %d: %w", known[0].Rows.First+rowIndex, err)
		}
		tree := buildTree(cells)
		for index, column := range columns {
			recovered[index] = tree.appendProof(append(recovered[index], cells[column]...), column)
		}
	}
	return recovered, nil
}

// RecoverRows implements commitment.Scheme.
func (s *Scheme) RecoverRows(known []round.Chunk) ([][]byte, error) {
	rows := make([][]byte, known[0].Rows.Count)
	for rowIndex := range rows {
		cells := gatherCells(known, rowIndex)
		if err := s.encoder.ReconstructData(cells); err != nil {
			return nil, fmt.Errorf("reconstruct row %d: %w", known[0].Rows.First+rowIndex, err)
		}
		rows[rowIndex] = slices.Concat(cells[:round.DataColumnCount]...)
	}
	return rows, nil
}

// gatherCells returns one row's cells by column, with nil for an unknown one.
func gatherCells(known []round.Chunk, rowIndex int) [][]byte {
	cells := make([][]byte, round.ColumnCount)
	for _, chunk := range known {
		cells[chunk.Column], _ = chunk.GetCell(rowIndex)
	}
	return cells
}

// merkleTree has the root at index 1 and the children of node i at 2i and 2i+1.
type merkleTree [2 * round.ColumnCount]round.Hash

func buildTree(cells [][]byte) *merkleTree {
	tree := new(merkleTree)
	for column, cell := range cells {
		tree[round.ColumnCount+column] = hashLeaf(cell)
	}
	for node := round.ColumnCount - 1; node > 0; node-- {
		tree[node] = hashNode(tree[2*node], tree[2*node+1])
	}
	return tree
}

func (t *merkleTree) appendProof(buffer []byte, column int) []byte {
	for node := round.ColumnCount + column; node > 1; node /= 2 {
		buffer = append(buffer, t[node^1][:]...)
	}
	return buffer
}

func computeRoot(cell, proof []byte, column int) round.Hash {
	hash := hashLeaf(cell)
	for level := range treeDepth {
		if sibling := round.Hash(proof[level*sha256.Size:]); column>>level&1 == 0 {
			hash = hashNode(hash, sibling)
		} else {
			hash = hashNode(sibling, hash)
		}
	}
	return hash
}

func hashLeaf(cell []byte) round.Hash {
	input := [1 + round.CellBytes]byte{leafPrefix}
	copy(input[1:], cell)
	return sha256.Sum256(input[:])
}

func hashNode(left, right round.Hash) round.Hash {
	input := [1 + 2*sha256.Size]byte{nodePrefix}
	copy(input[1:], left[:])
	copy(input[1+sha256.Size:], right[:])
	return sha256.Sum256(input[:])
}
