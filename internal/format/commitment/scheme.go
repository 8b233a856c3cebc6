// Package commitment encodes, verifies and recovers rounds under a commitment
// scheme, and defines the type that marks data as verified.
package commitment

import "github.com/cobalt-relay/colonnade/internal/format/round"

// Scheme is a commitment scheme. Implementations are safe for concurrent use.
// Callers outside this package use it through a Codec, which validates sizes
// and indexes before it calls these methods.
type Scheme interface {
	// Name is the scheme's name in the network file.
	Name() string
	// ProofBytes is the size of one cell's proof.
	ProofBytes() int
	// EncodeRow commits to a row of round.RowBytes and extends it.
	EncodeRow(row []byte) (EncodedRow, error)
	// VerifyBatch returns nil only if every chunk matches header's commitments.
	VerifyBatch(header *round.Header, chunks []round.Chunk) error
	// RecoverStripe returns the Data of each missing column, in ascending column
	// order. known holds round.DataColumnCount or more distinct columns that all
	// cover the same rows.
	RecoverStripe(known []round.Chunk, missing round.ColumnSet) ([][]byte, error)
	// RecoverRows returns the rows that known covers, without computing proofs.
	// known is as in RecoverStripe.
	RecoverRows(known []round.Chunk) ([][]byte, error)
}

// EncodedRow is one extended row.
type EncodedRow struct {
	Commitment []byte
	// Cells holds, for each column, the cell followed by its proof.
	Cells [round.ColumnCount][]byte

	// isVerified is set by Codec.EncodeBatch. The row must not be modified then.
	isVerified bool
}
