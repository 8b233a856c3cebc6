package client

import (
	"cmp"
	"io"
	"os"
	"sync"
)

// recordedStream copies a source that cannot seek while it is sent, so that it can be sent again. It is safe for
// concurrent use, because a read of an attempt that has ended may still wait for the source.
type recordedStream struct {
	// readMutex is held during a read, and guards source and sourceError.
	readMutex   sync.Mutex
	source      io.Reader
	sourceError error

	mutex sync.Mutex
	// The first maxBufferedBytes of length are in memory, and the others in file. After copyError only length grows.
	memory     []byte
	file       *os.File
	deleteFile func()
	length     int64
	copyError  error
}

// newReader returns a reader from the first byte on.
func (s *recordedStream) newReader() io.Reader { return &recordedReader{stream: s} }

type recordedReader struct {
	stream   *recordedStream
	position int64
}

func (r *recordedReader) Read(buffer []byte) (count int, err error) {
	s := r.stream
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if r.position < s.length {
		count, err = s.readCopy(buffer, r.position)
	} else if err = s.sourceError; err == nil {
		count, err = s.source.Read(buffer)
		s.sourceError = err
		s.appendCopy(buffer[:count])
	}
	r.position += int64(count)
	return count, err
}

func (s *recordedStream) readCopy(buffer []byte, position int64) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch memoryBytes := int64(len(s.memory)); {
	case s.copyError != nil:
		return 0, s.copyError
	case position < memoryBytes:
		return copy(buffer, s.memory[position:]), nil
	default:
		return s.file.ReadAt(buffer[:min(int64(len(buffer)), s.length-position)], position-memoryBytes)
	}
}

// appendCopy never fails the first attempt, which needs no copy.
func (s *recordedStream) appendCopy(data []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.length += int64(len(data)); s.copyError != nil {
		return
	}
	memoryBytes := min(len(data), maxBufferedBytes-len(s.memory))
	if s.memory = append(s.memory, data[:memoryBytes]...); memoryBytes == len(data) {
		return
	}
	if s.file == nil {
		s.file, s.deleteFile, s.copyError = createTemporaryFile()
	}
	if s.copyError == nil {
		_, s.copyError = s.file.Write(data[memoryBytes:])
	}
}

// deleteCopy does not wait for a running read.
func (s *recordedStream) deleteCopy() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memory, s.copyError = nil, cmp.Or(s.copyError, os.ErrClosed); s.file != nil {
		s.deleteFile()
	}
}
