package readapi

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// waitingHeartbeatPeriod is shorter than the usual one, of which some may have passed before the wait for data.
const waitingHeartbeatPeriod = httpserver.HeartbeatInterval / 5

// maxReserveBytes last for over 10 minutes without data, and so does the start of an event.
const maxReserveBytes = 256

// heartbeatSource is a Source that keeps an event stream alive while FetchAll waits for the data of output.
type heartbeatSource struct {
	Source
	output *entryWriter
	writer *reserveWriter
}

func (s heartbeatSource) FetchAll(ctx context.Context, references []round.Reference, write func(index int, data []byte) error) error {
	var mutex sync.Mutex
	var sender sync.WaitGroup
	defer sender.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender.Go(func() {
		for sleep.For(ctx, waitingHeartbeatPeriod) {
			mutex.Lock()
			if s.output.encoder == nil {
				_, _ = s.output.WriteString(": heartbeat\n\n")
			}
			// The next write repeats an error.
			_, _, _ = s.output.Flush(), s.writer.releaseBytes(1), http.NewResponseController(s.writer.ResponseWriter).Flush()
			mutex.Unlock()
		}
	})
	return s.Source.FetchAll(ctx, references, func(index int, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		return write(index, data)
	})
}

// reserveWriter withholds the end of an incomplete line. Such a line has no room for a comment, so single bytes of it serve as heartbeats.
type reserveWriter struct {
	http.ResponseWriter
	reserve []byte
}

func (w *reserveWriter) Write(data []byte) (int, error) {
	w.reserve = append(w.reserve, data...)
	return len(data), w.releaseBytes(max(bytes.LastIndexByte(w.reserve, '\n')+1, len(w.reserve)-maxReserveBytes))
}

func (w *reserveWriter) releaseBytes(count int) error {
	count = min(count, len(w.reserve))
	_, err := w.ResponseWriter.Write(w.reserve[:count])
	w.reserve = slices.Delete(w.reserve, 0, count)
	return err
}
