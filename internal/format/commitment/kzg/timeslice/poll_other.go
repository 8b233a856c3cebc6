//go:build !linux

package timeslice

import (
	"os"
	"sync"
)

// openPipe returns nil files on an error. Their methods then fail without blocking.
var openPipe = sync.OnceValues(func() (reader, writer *os.File) {
	reader, writer, _ = os.Pipe()
	return reader, writer
})

func waitForPoll() {
	reader, writer := openPipe()
	go func() { _, _ = writer.Write([]byte{0}) }()
	_, _ = reader.Read(make([]byte, 1))
}
