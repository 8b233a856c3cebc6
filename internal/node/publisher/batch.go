package publisher

import (
	"fmt"
	"hash"
	"io"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// EntrySource returns the next entry of a batch, or io.EOF after the last. Each is read to its end before the next call.
type EntrySource func() (io.Reader, error)

// batchReader reads the entries of a batch as one stream, and describes them.
type batchReader struct {
	nextEntry EntrySource
	// current is nil between two entries. Otherwise it is the last of entries, and digest hashes it.
	current io.Reader
	digest  hash.Hash
	entries []publishing.Entry
}

// countEntries returns the number of entries that have begun. It is 1 for a nil batch.
func (b *batchReader) countEntries() int {
	if b == nil {
		return 1
	}
	return len(b.entries)
}

func (b *batchReader) Read(buffer []byte) (readBytes int, err error) {
	if b.current == nil {
		if b.current, err = b.nextEntry(); err != nil {
			return 0, err
		}
		if len(b.entries) == MaxBatchEntryCount {
			return 0, fmt.Errorf("%w: the limit is %d entries", ErrTooLarge, MaxBatchEntryCount)
		}
		b.entries = append(b.entries, publishing.Entry{})
		b.digest.Reset()
	}
	last := &b.entries[len(b.entries)-1]
	readBytes, err = b.current.Read(buffer)
	b.digest.Write(buffer[:readBytes])
	if last.Length += int64(readBytes); err != io.EOF { //nolint:errorlint // A wrapped io.EOF reports a broken connection.
		return readBytes, err
	}
	if last.Length == 0 {
		return 0, fmt.Errorf("%w: entry %d has no bytes", ErrEmpty, len(b.entries))
	}
	b.current, last.Digest = nil, round.Hash(b.digest.Sum(nil))
	return readBytes, nil
}
