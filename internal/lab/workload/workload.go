// Package workload produces the submissions of a lab run from its seed, and
// describes the rounds that a publisher makes of them. It caches
// KZG encodings on disk, so that proving never loads a host during a run.
package workload

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// Settings determine the bytes and the encoding of every round.
type Settings struct {
	Seed   uint64
	Scheme string
	// CacheDirectory holds one file per KZG-encoded row. Empty disables the cache.
	CacheDirectory string
}

// Source encodes rounds. It is safe for concurrent use.
type Source struct {
	Settings
	Codec commitment.Codec
}

// NewSource returns the source for settings.
func NewSource(settings Settings) (*Source, error) {
	codec, err := schemes.New(settings.Scheme)
	if err != nil {
		return nil, err
	}
	if settings.Scheme == "kzg" && settings.CacheDirectory != "" {
		if err := os.MkdirAll(settings.CacheDirectory, 0o755); err != nil {
			return nil, fmt.Errorf("create encoding cache: %w", err)
		}
		codec.Scheme = cachingScheme{codec.Scheme, settings.CacheDirectory}
	}
	return &Source{Settings: settings, Codec: codec}, nil
}

// EncodePayload returns the encoded rows of payload.
func (s *Source) EncodePayload(payload []byte) ([]commitment.EncodedRow, error) {
	return s.Codec.EncodeRows(round.PackRows(payload))
}

// PredictPayload returns the payload that a variant of a round has if no fault
// delays the submission for it. It leaves out the last row, which has the index.
func (s *Source) PredictPayload(planned scenario.Round, variant int) []byte {
	if variant > 0 || planned.RowCount == 0 {
		return history.GeneratePayload(s.Seed, planned.Number, variant, planned.RowCount)
	}
	return history.GenerateSubmission(s.Seed, planned.Number, (planned.RowCount-1)*round.RowPayloadBytes)
}

// NewReference returns the reference to data at the start of a round.
func NewReference(id round.ID, data []byte) round.Reference {
	return round.Reference{Round: id, Length: int64(len(data)), Digest: sha256.Sum256(data)}
}

// GetRoundReference returns a reference to the data of a round. It skips any first
// bytes at which a longer submission starts, since the header would contradict it.
func GetRoundReference(run *history.Run, release *history.Release) round.Reference {
	offset := 0
	for slices.Contains(release.Fragments, history.Fragment{FirstRound: release.Round, FirstOffset: offset}) {
		offset++
	}
	data := run.GenerateData(release)
	reference := NewReference(release.GetID(), data[min(offset, len(data)):])
	reference.Offset = offset
	return reference
}

// cachingScheme stores each encoded row in a file named after the row's hash:
// the SHA-256 of the rest of the file, the cells with their proofs, and the commitment.
type cachingScheme struct {
	commitment.Scheme
	directory string
}

func (s cachingScheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	digest := sha256.Sum256(row)
	path := filepath.Join(s.directory, hex.EncodeToString(digest[:]))
	if encoded, ok := s.readRow(path); ok {
		return encoded, nil
	}
	encoded, err := s.Scheme.EncodeRow(row)
	if err != nil {
		return encoded, err
	}
	return encoded, s.writeRow(path, encoded)
}

// readRow treats a missing or damaged file as a cache miss.
func (s cachingScheme) readRow(path string) (encoded commitment.EncodedRow, ok bool) {
	content, err := os.ReadFile(path)
	cellBytes := round.CellBytes + s.ProofBytes()
	if err != nil || len(content) <= sha256.Size+round.ColumnCount*cellBytes || sha256.Sum256(content[sha256.Size:]) != [sha256.Size]byte(content) {
		return encoded, false
	}
	content = content[sha256.Size:]
	for column := range encoded.Cells {
		encoded.Cells[column], content = content[:cellBytes:cellBytes], content[cellBytes:]
	}
	encoded.Commitment = content
	return encoded, true
}

func (s cachingScheme) writeRow(path string, encoded commitment.EncodedRow) error {
	content := append(slices.Concat(encoded.Cells[:]...), encoded.Commitment...)
	digest := sha256.Sum256(content)
	file, err := os.CreateTemp(s.directory, "partial-")
	if err != nil {
		return fmt.Errorf("write encoding cache: %w", err)
	}
	_, err = file.Write(append(digest[:], content...))
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(fmt.Errorf("write encoding cache: %w", err), os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}
