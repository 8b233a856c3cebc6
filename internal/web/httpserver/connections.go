package httpserver

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/net/tcp"
)

const (
	// MaxConnectionCount is the default of Server.MaxConnectionCount.
	MaxConnectionCount = 3072
	// writeChunkBytes is the part of a response that must leave within the eviction age.
	writeChunkBytes = 256 << 10
	// writeAttemptCount is the number of attempts to write in each stall timeout.
	writeAttemptCount = 10
	// lingerDelay lets a client that is still uploading read the response before the connection is reset.
	lingerDelay = time.Second
	// evictionCheckCount is the number of checks for a stalled connection in each eviction age.
	evictionCheckCount = 10
)

// connectionLimits keep one client from occupying the API.
type connectionLimits struct {
	// maxCount bounds open connections. A further one replaces the connection that
	// has waited longest for its client, if that is evictionAge or more, or else waits.
	maxCount    int
	evictionAge time.Duration
	// stallTimeout closes a connection that makes no progress in a read or a
	// write, or stays idle between requests.
	stallTimeout time.Duration
	// unreadBodyTimeout bounds net/http's read of a body that the handler did not use.
	unreadBodyTimeout time.Duration
}

var defaultConnectionLimits = connectionLimits{
	maxCount: MaxConnectionCount, evictionAge: 500 * time.Millisecond, stallTimeout: 30 * time.Second, unreadBodyTimeout: 2 * time.Second,
}

// connectionKey is the context key of a request's *connection.
type connectionKey struct{}

// applyLimits sets the timeouts of server and wraps its handler. The server must
// serve only the returned listener.
func (l connectionLimits) applyLimits(server *http.Server, listener net.Listener) net.Listener {
	server.ReadHeaderTimeout, server.IdleTimeout = l.stallTimeout, l.stallTimeout
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, conn)
	}
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Context().Value(connectionKey{}).(*connection).serveRequest(handler, writer, request)
	})
	return &evictingListener{
		Listener: listener, limits: l, connections: map[*connection]struct{}{},
		released: make(chan struct{}, 1), closed: make(chan struct{}),
	}
}

// evictingListener enforces connectionLimits.maxCount. One goroutine calls Accept.
type evictingListener struct {
	net.Listener
	limits connectionLimits
	// released signals that a connection was closed.
	released, closed chan struct{}
	closeOnce        sync.Once

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

func (l *evictingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &connection{Conn: conn, listener: l}
	for !l.admitConnection(accepted) {
		select {
		case <-l.released:
		case <-time.After(l.limits.evictionAge / evictionCheckCount):
		case <-l.closed:
			return nil, errors.Join(net.ErrClosed, conn.Close())
		}
	}
	return accepted, nil
}

// admitConnection reports whether there is capacity for accepted, after an eviction if necessary.
func (l *evictingListener) admitConnection(accepted *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if len(l.connections) >= l.limits.maxCount {
		var evicted *connection
		oldest := now.Add(-l.limits.evictionAge)
		for candidate := range l.connections {
			if since := candidate.waitingSince.Load(); since != nil && since.Before(oldest) {
				evicted, oldest = candidate, *since
			}
		}
		if evicted == nil {
			return false
		}
		delete(l.connections, evicted)
		_ = evicted.Conn.Close() // The connection's goroutine sees the failure of its read or write.
		if cancel := evicted.cancelWait.Load(); cancel != nil {
			(*cancel)()
		}
	}
	accepted.waitingSince.Store(&now)
	l.connections[accepted] = struct{}{}
	return true
}

func (l *evictingListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return l.Listener.Close()
}

// connection records since when the server has waited for the client.
type connection struct {
	net.Conn
	listener *evictingListener
	// waitingSince is nil while a handler runs and neither reads the body nor writes.
	waitingSince atomic.Pointer[time.Time]
	// cancelWait is that of the last AllowEviction, or nil.
	cancelWait atomic.Pointer[context.CancelFunc]
	// isUploadRefused is set if the last handler returned in the middle of its request's body.
	isUploadRefused atomic.Bool
	// limitedBytes is the unwritten rest of the response for which limitSendQueue was called.
	limitedBytes atomic.Int64
}

func (c *connection) serveRequest(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	c.waitingSince.Store(nil)
	body := &requestBody{ReadCloser: request.Body, connection: c}
	c.isUploadRefused.Store(false)
	defer func() {
		c.waitingSince.Store(new(time.Now()))
		c.isUploadRefused.Store(body.isPartlyRead.Load())
	}()
	if request.ContentLength != 0 {
		_ = c.SetReadDeadline(time.Now().Add(c.listener.limits.unreadBodyTimeout)) // It fails only on a closed connection.
		// net/http inspects the type of the original request's body.
		request = request.WithContext(request.Context())
		request.Body = body
	}
	handler.ServeHTTP(writer, request)
}

// AllowEviction lets a new connection replace that of the request with ctx until finish is called, as if the server
// waited for its client. That ends the returned context. It suits a wait that any caller can cause.
func AllowEviction(ctx context.Context) (_ context.Context, finish func()) {
	ctx, cancel := context.WithCancel(ctx)
	c, ok := ctx.Value(connectionKey{}).(*connection)
	if !ok {
		return ctx, cancel
	}
	c.cancelWait.Store(&cancel)
	c.waitingSince.Store(new(time.Now()))
	return ctx, func() {
		c.waitingSince.Store(nil)
		cancel()
	}
}

// getSilenceDuration returns the time since the client's last acknowledgement, or 0 if that is unknown.
func (c *connection) getSilenceDuration() time.Duration {
	if raw := c.getRawConn(); raw != nil {
		return tcp.GetSilenceDuration(raw)
	}
	return 0
}

// waitForClient runs a read or a write, during which the connection can be evicted.
func (c *connection) waitForClient(transfer func([]byte) (int, error), buffer []byte) (int, error) {
	now := time.Now()
	if c.waitingSince.CompareAndSwap(nil, &now) {
		defer c.waitingSince.CompareAndSwap(&now, nil)
	}
	return transfer(buffer)
}

// writeChunk fails once the client has taken nothing for the stall timeout. It polls, because
// the kernel wakes a blocked writer only when megabytes of the socket's buffer are free.
func (c *connection) writeChunk(chunk []byte) (writtenBytes int, err error) {
	for failureCount := 0; failureCount < writeAttemptCount; failureCount++ {
		if err := c.SetWriteDeadline(time.Now().Add(c.listener.limits.stallTimeout / writeAttemptCount)); err != nil {
			return writtenBytes, err
		}
		if failureCount == writeAttemptCount-1 {
			c.queueRemainder()
		}
		var count int
		count, err = c.Conn.Write(chunk[writtenBytes:])
		c.limitedBytes.Add(-int64(count))
		if writtenBytes += count; !errors.Is(err, os.ErrDeadlineExceeded) {
			break
		}
		if count > 0 {
			failureCount = -1
		}
	}
	return writtenBytes, err
}

func (c *connection) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		chunkBytes, err := c.waitForClient(c.writeChunk, chunk)
		writtenBytes += chunkBytes
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// CloseWrite lets net/http deliver a response before it resets a connection with unread data.
func (c *connection) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *connection) Close() error {
	if c.isUploadRefused.Swap(false) {
		time.AfterFunc(lingerDelay, func() { c.Close() })
		return c.CloseWrite()
	}
	c.listener.mutex.Lock()
	delete(c.listener.connections, c)
	c.listener.mutex.Unlock()
	select {
	case c.listener.released <- struct{}{}:
	default:
	}
	return c.Conn.Close()
}

// requestBody gives each read the stall timeout, so that a long upload has no overall deadline.
type requestBody struct {
	io.ReadCloser
	connection   *connection
	isPartlyRead atomic.Bool
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	if err := b.connection.SetReadDeadline(time.Now().Add(b.connection.listener.limits.stallTimeout)); err != nil {
		return 0, err
	}
	readBytes, err := b.connection.waitForClient(b.ReadCloser.Read, buffer)
	b.isPartlyRead.Store(err == nil)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		// The link or this process may have paused, so the request is not at fault.
		return readBytes, errors.Join(err, NewError(http.StatusServiceUnavailable, "unavailable",
			"no byte of the request body arrived for %s; send the request again", b.connection.listener.limits.stallTimeout))
	}
	if errors.Is(err, io.EOF) {
		// A deadline left in place would cancel the request while it waits for its reply.
		_ = b.connection.SetReadDeadline(time.Time{})
	}
	return readBytes, err
}
