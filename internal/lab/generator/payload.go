package generator

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// BusyNamespace has one entry in every round with rows, which nearly fills the round.
	BusyNamespace = "busy"
	// SparseNamespace has entries of sparseEntryBytes, as Options.SparsePeriod says.
	SparseNamespace = "sparse"

	sparseEntryBytes = 1000
	// unusedBytes of a payload are left for the index.
	unusedBytes = 20_000
)

// payload is the content of a round. The zero value has no rows.
type payload struct {
	rows      []commitment.EncodedRow
	dataBytes int
	// summary, which may be nil, is the start of the data.
	summary, index []byte
}

// payloadKey determines a payload.
type payloadKey struct {
	seed           uint64
	hasSparseEntry bool
}

// getPayloadKey returns the key of a round's payload, unless the round has no rows.
func (c *chain) getPayloadKey(number round.Number) (key payloadKey, hasRows bool) {
	ordinal := (number + c.DataPeriod - 1) / c.DataPeriod
	key = payloadKey{seed: ordinal, hasSparseEntry: ordinal%c.SparsePeriod == c.SparsePeriod/5}
	if c.PayloadCount > 0 {
		key.seed %= c.PayloadCount
	}
	return key, number%c.DataPeriod == 0 || number == c.newest
}

// generateData returns the bytes of a payload's entries after summary, and their index.
func generateData(key payloadKey, rowCount int, summary []byte) (data, index []byte) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], key.seed)
	data = make([]byte, rowCount*round.RowPayloadBytes-unusedBytes)
	_, _ = rand.NewChaCha8(seed).Read(data) // It never fails.
	var entries []round.IndexEntry
	addEntry := func(namespace string, offset, end int) {
		reference := round.Reference{Offset: offset, Length: int64(end - offset), Digest: sha256.Sum256(data[offset:end])}
		entries = append(entries, round.IndexEntry{Namespace: namespace, Reference: reference})
	}
	busyBytes := len(data) - sparseEntryBytes
	if addEntry(BusyNamespace, copy(data, summary), busyBytes); key.hasSparseEntry {
		addEntry(SparseNamespace, busyBytes, len(data))
	} else {
		data = data[:busyBytes]
	}
	// The index of entries that start in their own round does not depend on that round's number.
	return data, round.EncodeIndex(0, entries, 0)
}

// addSummary returns the payload with key, or one without entries unless hasRows is set, that starts with summary.
func (c *chain) addSummary(key payloadKey, hasRows bool, summary []byte) (payload, error) {
	data, result := summary, payload{summary: summary, rows: make([]commitment.EncodedRow, 1)}
	if hasRows {
		result.rows = slices.Clone(c.payloads[key].rows)
		data, result.index = generateData(key, c.RowCount, summary)
	}
	result.dataBytes = len(data)
	rows := round.PackRows(slices.Concat(data, result.index))
	encoded, err := c.codec.EncodeBatch(slices.Concat(rows[:1], rows[max(1, len(rows)-1):])) // The others are unchanged.
	if err == nil {
		result.rows[0], result.rows[len(rows)-1] = encoded[0], encoded[len(encoded)-1]
	}
	return result, err
}

// encodePayloads adds to c.payloads those that the next roundCount rounds need.
func (c *chain) encodePayloads(roundCount int) error {
	if c.PayloadCount == 0 {
		clear(c.payloads)
	}
	type pendingRow struct {
		row    []byte
		target *commitment.EncodedRow
	}
	var pending []pendingRow
	for offset := range round.Number(roundCount) {
		key, hasRows := c.getPayloadKey(c.last.Number + 1 + offset)
		if _, isEncoded := c.payloads[key]; !hasRows || isEncoded {
			continue
		}
		data, index := generateData(key, c.RowCount, nil)
		added := payload{rows: make([]commitment.EncodedRow, c.RowCount), dataBytes: len(data), index: index}
		for rowIndex, row := range round.PackRows(slices.Concat(data, index)) {
			pending = append(pending, pendingRow{row, &added.rows[rowIndex]})
		}
		c.payloads[key] = added
	}
	return runParallel(len(pending), func(index int) error {
		encoded, err := c.codec.EncodeBatch([][]byte{pending[index].row})
		if err == nil {
			*pending[index].target = encoded[0]
		}
		return err
	})
}
