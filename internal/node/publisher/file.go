package publisher

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// blockBytes is the unit in which a queue file is written and verified.
const blockBytes = 32 << 10

// queueFile holds the bytes of one submission.
type queueFile struct {
	publishing.Submission
	path string
	// Publisher.mutex guards the fields of allocation, and isAcknowledged.
	allocation     *allocation
	isAcknowledged bool

	checksumMutex sync.Mutex
	// checksums has one entry per block. After a restart it is nil until the first read.
	checksums []uint64
}

// errMismatch reports a queue file that has changed since its upload.
var errMismatch = errors.New("the file does not match its digest")

// tokenIDBase keeps the longest file name within 255 bytes.
const tokenIDBase = 36

func getFileName(queued publishing.Submission) string {
	return fmt.Sprintf("%020d.%d.f.%s-%s-%s-%s",
		queued.Sequence, queued.AfterRound, strconv.FormatUint(uint64(queued.TokenID), tokenIDBase), queued.Digest, queued.Key, queued.Namespace)
}

// parseFileName is the inverse of getFileName. It also parses format versions 1 and 2.
func parseFileName(name string, length int64) (parsed publishing.Submission, ok bool) {
	fields := strings.SplitN(name, "-", 4)
	if len(fields) == 2 {
		fields = append(fields, round.Hash{}.String(), round.DefaultNamespace)
	}
	upload := strings.Split(fields[0], ".")
	if len(upload) == 1 {
		upload = append(upload, "0", "f")
	}
	if len(upload) == 3 {
		upload = append(upload, "0")
	}
	if len(fields) != 4 || len(upload) != 4 {
		return parsed, false
	}
	parsed = publishing.Submission{Namespace: fields[3], Length: length}
	var sequenceError, roundError, keyError error
	parsed.Sequence, sequenceError = strconv.ParseUint(upload[0], 10, 63)
	parsed.AfterRound, roundError = strconv.ParseUint(upload[1], 10, 64)
	_, keyError = strconv.ParseBool(upload[2])
	tokenID, tokenError := strconv.ParseUint(upload[3], tokenIDBase, 64)
	parsed.TokenID = tokens.ID(tokenID)
	err := errors.Join(sequenceError, roundError, keyError, tokenError, round.CheckNamespace(parsed.Namespace),
		parsed.Digest.UnmarshalText([]byte(fields[1])), parsed.Key.UnmarshalText([]byte(fields[2])))
	return parsed, err == nil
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

// readBlocks calls visit for each block of source. Only the last may be short.
func readBlocks(source io.Reader, visit func(block []byte) error) error {
	buffer := make([]byte, blockBytes)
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
func (f *queueFile) readVerified(fileSystem vfs.FS, offset int64, buffer []byte) error {
	file, err := fileSystem.OpenFile(f.path, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	checksums, err := f.loadChecksums(file)
	if err != nil {
		return err
	}
	for block := make([]byte, blockBytes); len(buffer) > 0; {
		start := offset / blockBytes * blockBytes
		block = block[:min(blockBytes, f.Length-start)]
		if _, err := file.ReadAt(block, start); err != nil {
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

func (f *queueFile) loadChecksums(file vfs.File) ([]uint64, error) {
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
