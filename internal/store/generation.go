package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

const (
	generationSuffix    = ".generation"
	generationSeparator = "#"
)

// generation counts the writes of one key with WriteStateWithID. It reveals an old file that was
// linked back into its directory, whose file IDs still match.
//
// The state ID includes the generation. So does a marker file, which is overwritten in place, so
// that a backup of hard links shares its newest contents. The marker is written after the value is
// durable, and is never synced. It can thus lag or be invalid, and only one that is ahead proves a restore.
type generation struct {
	// firstFileID is getFileID of write 1. The count restarts if the marker is unreadable,
	// and a power loss may bring that marker back, so only counts with equal firstFileID compare.
	firstFileID string
	// writeCount is 0 if the generation is unknown.
	writeCount uint64
}

// encode returns the suffix of a state ID, which is empty for an unknown generation.
func (g generation) encode() string {
	if g.writeCount == 0 {
		return ""
	}
	return fmt.Sprint(generationSeparator, g.firstFileID, generationSeparator, g.writeCount)
}

func parseStateID(stateID string) (fileID string, parsed generation) {
	fileID, suffix, _ := strings.Cut(stateID, generationSeparator)
	firstFileID, encodedCount, _ := strings.Cut(suffix, generationSeparator)
	if writeCount, err := strconv.ParseUint(encodedCount, 10, 64); err == nil {
		parsed = generation{firstFileID, writeCount}
	}
	return fileID, parsed
}

// isAheadOf reports whether a marker with g proves that a value with written was replaced.
// A value without a generation is from an earlier release, and so precedes every marker.
func (g generation) isAheadOf(written generation) bool {
	return g.writeCount > written.writeCount && (g.firstFileID == written.firstFileID || written.writeCount == 0)
}

// computeNext returns the generation of a write to the file with fileID. The count
// restarts in another directory, because a copy of hard links shares the original's marker.
func (g generation) computeNext(fileID string) generation {
	if fileID == "" {
		return generation{}
	}
	firstDirectoryID, _, _ := strings.Cut(g.firstFileID, "/")
	directoryID, _, _ := strings.Cut(fileID, "/")
	if g.writeCount == 0 || !vfs.IsSameFile(firstDirectoryID, directoryID) {
		return generation{fileID, 1}
	}
	return generation{g.firstFileID, g.writeCount + 1}
}

// readGeneration returns the zero generation if the marker of key is missing, unreadable or invalid.
func (v *valueDirectory) readGeneration(key string) (marked generation) {
	encoded, err := vfs.ReadFile(v.fileSystem, filepath.Join(v.path, key+generationSuffix))
	if value, isValid := splitChecksum(encoded, computeSeed([]byte(key))); err == nil && isValid {
		_, marked = parseStateID(string(value))
	}
	return marked
}

func (v *valueDirectory) writeGeneration(key string, written generation) error {
	file, err := v.fileSystem.OpenFile(filepath.Join(v.path, key+generationSuffix), os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	encoded := appendChecksum([]byte(written.encode()), 0, computeSeed([]byte(key)))
	_, err = file.WriteAt(encoded, 0)
	return errors.Join(err, file.Truncate(int64(len(encoded))), file.Close())
}
