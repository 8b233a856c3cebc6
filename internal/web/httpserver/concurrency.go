package httpserver

import (
	"net/http"
	"sync"
)

// limitConcurrency returns refusal for each request that finds maxCount others in handle.
func limitConcurrency(handle Handler, maxCount int, refusal *Error) Handler {
	semaphore := make(chan struct{}, maxCount)
	return func(writer http.ResponseWriter, request *http.Request) error {
		select {
		case semaphore <- struct{}{}:
			defer func() { <-semaphore }()
			return handle(writer, request)
		default:
			return refusal
		}
	}
}

// LimitReads refuses the requests beyond maxCount that wait for peers. They cannot be
// evicted, so those of all routes together must stay below connectionLimits.maxCount.
func LimitReads(handle Handler, maxCount int) Handler {
	return limitConcurrency(handle, maxCount,
		NewError(http.StatusServiceUnavailable, "too_many_reads", "%d requests for this route are already in progress", maxCount))
}

// LimitStreams refuses the event streams beyond maxCount, unless streamSet evicts one.
func LimitStreams(handle Handler, maxCount int) Handler {
	streams := &streamSet{maxCount: maxCount, connections: map[*connection]struct{}{}}
	return func(writer http.ResponseWriter, request *http.Request) error {
		c := request.Context().Value(connectionKey{}).(*connection)
		if !streams.admitStream(c) {
			return NewError(http.StatusTooManyRequests, "too_many_streams", "%d event streams are already open", maxCount)
		}
		defer streams.removeStream(c)
		return handle(writer, request)
	}
}

// streamSet holds the connections of up to maxCount event streams.
type streamSet struct {
	maxCount    int
	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// admitStream reports whether there is capacity for added. At the limit, it evicts the stream whose client
// has acknowledged nothing for longest, if that is the stall timeout or more. No deadline ends such a
// stream, because small writes never block. Below the limit it stays, because its client could not learn of its end.
func (s *streamSet) admitStream(added *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= s.maxCount {
		var evicted *connection
		longest := added.listener.limits.stallTimeout
		for candidate := range s.connections {
			if duration := candidate.getSilenceDuration(); duration >= longest {
				evicted, longest = candidate, duration
			}
		}
		if evicted == nil {
			return false
		}
		delete(s.connections, evicted)
		_ = evicted.Conn.Close() // This cancels the stream's request.
	}
	s.connections[added] = struct{}{}
	return true
}

func (s *streamSet) removeStream(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}
