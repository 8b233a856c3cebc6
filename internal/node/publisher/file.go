package publisher

import (
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

const (
	// blockBytes is the unit in which a submission is written and verified. One of up to
	// that size is in its frame of the log, and a larger one in a data file of its own.
	blockBytes     = 32 << 10
	dataNamePrefix = "data-"
)

// storedSubmission locates the bytes of one submission.
type storedSubmission struct {
	publishing.Submission
	// The bytes are at offset of path, which is a data file if hasFile is set, and otherwise a segment.
	path    string
	offset  int64
	hasFile bool
	// Publisher.mutex guards the fields of allocation.
	allocation *allocation

	checksumMutex sync.Mutex
	// checksums has one entry per block. After a restart it is nil until the first read of a data file.
	checksums []uint64
}

// errMismatch reports queued bytes that have changed since their upload.
var errMismatch = errors.New("the file does not match its digest")

// getDataPath takes a result of allocateSequence.
func (p *Publisher) getDataPath(number uint64) string {
	return filepath.Join(p.options.Directory, dataNamePrefix+strconv.FormatUint(number, 10))
}

func parseDataName(name string) (number uint64, ok bool) {
	digits, hasPrefix := strings.CutPrefix(name, dataNamePrefix)
	if number, err := strconv.ParseUint(digits, 10, 63); hasPrefix && err == nil {
		return number, true
	}
	return 0, false
}

func isDataFile(name string) bool {
	_, ok := parseDataName(name)
	return ok
}

// blockHasher computes a file's digest and checksums from its blocks.
type blockHasher struct {
	digest    hash.Hash
	checksums []uint64
}

func newBlockHasher() *blockHasher { return &blockHasher{digest: sha256.New()} }

func (h *blockHasher) addBlock(block []byte) {
	h.digest.Write(block)
	h.checksums = append(h.checksums, xxhash.Sum64(block))
}

func (h *blockHasher) getDigest() round.Hash { return round.Hash(h.digest.Sum(nil)) }

var blockPool = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// readBlocks calls visit, which must not retain it, for each block of source. Only the last may be short.
func readBlocks(source io.Reader, visit func(block []byte) error) error {
	buffer := blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(buffer)
	for filledBytes := 0; ; {
		// io.ReadFull would hide the io.ErrUnexpectedEOF of a truncated upload.
		readBytes, err := source.Read(buffer[filledBytes:])
		filledBytes += readBytes
		isFinished := err == io.EOF //nolint:errorlint // A wrapped io.EOF reports a broken connection.
		if err != nil && !isFinished {
			return err
		}
		if filledBytes == blockBytes || isFinished && filledBytes > 0 {
			if err := visit(buffer[:filledBytes]); err != nil {
				return err
			}
			filledBytes = 0
		}
		if isFinished {
			return nil
		}
	}
}

// readVerified fills buffer from offset on with bytes that match the digest.
func (f *storedSubmission) readVerified(fileSystem vfs.FS, offset int64, buffer []byte) error {
	file, err := fileSystem.OpenFile(f.path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	checksums, err := f.loadChecksums(file)
	if err != nil {
		return err
	}
	for block := make([]byte, min(blockBytes, f.Length)); len(buffer) > 0; {
		start := offset / blockBytes * blockBytes
		block = block[:min(blockBytes, f.Length-start)]
		if _, err := file.ReadAt(block, f.offset+start); err != nil {
			return err
		}
		if xxhash.Sum64(block) != checksums[start/blockBytes] {
			return errMismatch
		}
		copiedBytes := copy(buffer, block[offset-start:])
		buffer, offset = buffer[copiedBytes:], offset+int64(copiedBytes)
	}
	return nil
}

func (f *storedSubmission) loadChecksums(file vfs.File) ([]uint64, error) {
	f.checksumMutex.Lock()
	defer f.checksumMutex.Unlock()
	if f.checksums != nil {
		return f.checksums, nil
	}
	hasher := newBlockHasher()
	err := readBlocks(io.NewSectionReader(file, 0, f.Length), func(block []byte) error {
		hasher.addBlock(block)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if hasher.getDigest() != f.Digest {
		return nil, errMismatch
	}
	f.checksums = hasher.checksums
	return f.checksums, nil
}
