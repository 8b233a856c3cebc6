package readapi

import (
	"context"
	"net/http"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// waitingHeartbeatPeriod is shorter than the usual one, of which some may have passed before the wait for data.
const waitingHeartbeatPeriod = httpserver.HeartbeatInterval / 5

// heartbeatSource is a Source that keeps an event stream alive while FetchAll waits for the data of output.
type heartbeatSource struct {
	Source
	output *entryWriter
	writer http.ResponseWriter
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
			if s.output.encoder == nil { // An event's line has no room for a comment.
				_, _ = s.output.WriteString(": heartbeat\n\n")
			}
			_, _ = s.output.Flush(), http.NewResponseController(s.writer).Flush() // The next write repeats an error.
			mutex.Unlock()
		}
	})
	return s.Source.FetchAll(ctx, references, func(index int, data []byte) error {
		mutex.Lock()
		defer mutex.Unlock()
		return write(index, data)
	})
}
