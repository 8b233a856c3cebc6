package api

import (
	"net/http"
	"sync"
)

// maxNetworkReadCount bounds, for each route, the requests that wait for peers. They
// cannot be evicted, so together they must stay below connectionLimits.maxCount.
const maxNetworkReadCount = 256

// routeHandler either writes the whole response or returns an error, which writeError turns into one.
type routeHandler func(http.ResponseWriter, *http.Request) error

// limitConcurrency returns refusal for each request that finds maxCount others in handle.
func limitConcurrency(handle routeHandler, maxCount int, refusal *Error) routeHandler {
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

func limitNetworkReads(handle routeHandler) routeHandler {
	return limitConcurrency(handle, maxNetworkReadCount,
		newError(http.StatusServiceUnavailable, "too_many_reads", "%d requests for this route are already in progress", maxNetworkReadCount))
}

func limitEventStreams(handle routeHandler) routeHandler {
	streams := &streamSet{connections: map[*connection]struct{}{}}
	return func(writer http.ResponseWriter, request *http.Request) error {
		c := request.Context().Value(connectionKey{}).(*connection)
		if !streams.admitStream(c) {
			return newError(http.StatusTooManyRequests, "too_many_streams", "%d event streams are already open", maxEventStreamCount)
		}
		defer streams.removeStream(c)
		return handle(writer, request)
	}
}

// streamSet holds the connections of up to maxEventStreamCount event streams.
type streamSet struct {
	mutex       sync.Mutex
	connections map[*connection]struct{}
}

// admitStream reports whether there is capacity for added. At the limit, it evicts the stream whose client
// has acknowledged nothing for longest, if that is the stall timeout or more. No deadline ends such a
// stream, because small writes never block. Below the limit it stays, because its client could not learn of its end.
func (s *streamSet) admitStream(added *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= maxEventStreamCount {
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
