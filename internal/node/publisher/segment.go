package publisher

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
)

// A segment is a file of frames. Each has, with big-endian integers, the CRC-32C of its other
// bytes (4), the lengths of its text (4) and of its data (4), a JSON text, and the data.
const frameHeaderBytes = 12

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// appendFrame appends a frame whose text is the JSON of record. The data is its end.
func appendFrame(frames []byte, record any, data ...[]byte) []byte {
	text, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", record, err))
	}
	start := len(frames)
	frames = append(append(frames, make([]byte, frameHeaderBytes)...), text...)
	for _, part := range data {
		frames = append(frames, part...)
	}
	frame := frames[start:]
	binary.BigEndian.PutUint32(frame[4:], uint32(len(text)))
	binary.BigEndian.PutUint32(frame[8:], uint32(len(frame)-frameHeaderBytes-len(text)))
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[4:], castagnoliTable))
	return frames
}

// frameData is the data of a frame, and the offset of its end in the segment.
type frameData struct {
	bytes []byte
	end   int64
}

// decodeFrames returns the frames of a segment, up to the first that is torn or damaged.
func decodeFrames[Record any](content []byte) iter.Seq2[Record, frameData] {
	return func(yield func(Record, frameData) bool) {
		for rest := content; len(rest) >= frameHeaderBytes; {
			textEnd := frameHeaderBytes + int64(binary.BigEndian.Uint32(rest[4:]))
			end := textEnd + int64(binary.BigEndian.Uint32(rest[8:]))
			var record Record
			if end > int64(len(rest)) || crc32.Checksum(rest[4:end], castagnoliTable) != binary.BigEndian.Uint32(rest) ||
				json.Unmarshal(rest[frameHeaderBytes:textEnd], &record) != nil ||
				!yield(record, frameData{rest[textEnd:end], int64(len(content)-len(rest)) + end}) {
				return
			}
			rest = rest[end:]
		}
	}
}

// segmentWriter appends to the newest of a series of segments. It never appends to one after a
// restart or an error, so a torn frame is the last of its segment. It is not safe for concurrent use.
type segmentWriter struct {
	options Options
	// nameFormat has one verb, for the number.
	nameFormat string
	// number and writtenBytes are those of the newest segment. If writtenBytes is 0, the next write creates it.
	number       uint64
	writtenBytes int64
}

func (w *segmentWriter) getPath(number uint64) string {
	return filepath.Join(w.options.Directory, fmt.Sprintf(w.nameFormat, number))
}

// listSegments returns the numbers of the segments among entries, in order, and makes the next write start a later one.
func (w *segmentWriter) listSegments(entries []fs.FileInfo) (numbers []uint64) {
	for _, entry := range entries {
		var number uint64
		if _, err := fmt.Sscanf(entry.Name(), w.nameFormat, &number); err == nil && fmt.Sprintf(w.nameFormat, number) == entry.Name() {
			numbers, w.number = append(numbers, number), number+1
		}
	}
	return numbers
}

// endSegment makes the next write start a new segment.
func (w *segmentWriter) endSegment() {
	if w.writtenBytes > 0 {
		w.number, w.writtenBytes = w.number+1, 0
	}
}

// writeFrames durably appends frames. After an error, any prefix of them may be stored.
func (w *segmentWriter) writeFrames(frames []byte) error {
	flags := os.O_WRONLY
	if w.writtenBytes == 0 {
		flags |= os.O_CREATE | os.O_TRUNC
	}
	file, err := w.options.FS.OpenFile(w.getPath(w.number), flags)
	if err == nil {
		if _, err = file.WriteAt(frames, w.writtenBytes); err == nil {
			err = file.Sync()
		}
		err = errors.Join(err, file.Close())
	}
	if err == nil && w.writtenBytes == 0 {
		err = w.options.FS.SyncDirectory(w.options.Directory)
	}
	if err != nil {
		w.endSegment()
		return err
	}
	w.writtenBytes += int64(len(frames))
	return nil
}
