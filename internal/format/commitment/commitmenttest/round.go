// Package commitmenttest builds encoded rounds for tests.
package commitmenttest

import (
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Round is a signed round with all its columns.
type Round struct {
	Header *round.Header
	// Columns holds whole columns, indexed by column. It is nil if the round has no rows.
	Columns []commitment.VerifiedChunk
}

// GeneratePayload returns byteCount pseudorandom bytes that depend only on seed.
func GeneratePayload(seed byte, byteCount int) []byte {
	payload := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(payload) // ChaCha8.Read never fails.
	return payload
}

// BuildRound encodes payload as the round after parent and signs it with key.
func BuildRound(t require.TestingT, codec commitment.Codec, key ed25519.PrivateKey, networkID round.Hash, parent round.ID, payload []byte) Round {
	rows, err := codec.EncodeRows(round.PackRows(payload))
	require.NoError(t, err)
	header, err := round.SignHeader(key, networkID, parent, time.Unix(int64(parent.Number), 0), commitment.ListCommitments(rows))
	require.NoError(t, err)
	columns, err := codec.AssembleColumns(header, rows)
	require.NoError(t, err)
	return Round{Header: header, Columns: columns}
}
