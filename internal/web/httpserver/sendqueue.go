package httpserver

import (
	"net/http"
	"syscall"

	"github.com/cobalt-relay/colonnade/internal/net/tcp"
)

const (
	// maxUnsentBytes of a download wait in the socket for its client.
	maxUnsentBytes = 128 << 10
	// sendBufferBytes is what Linux lets a socket queue by default.
	sendBufferBytes = 4 << 20
)

// LimitSendQueue applies limitSendQueue to the connection of request, until restore is called.
func LimitSendQueue(request *http.Request, bodyBytes int64) (restore func()) {
	c, ok := request.Context().Value(connectionKey{}).(*connection)
	if !ok {
		return func() {}
	}
	c.limitSendQueue(bodyBytes)
	return c.removeSendQueueLimit
}

// limitSendQueue keeps the server from downloading megabytes of a response of bodyBytes that its client does not read.
func (c *connection) limitSendQueue(bodyBytes int64) {
	c.limitedBytes.Store(bodyBytes)
	c.setUnsentLimit(maxUnsentBytes)
}

func (c *connection) removeSendQueueLimit() {
	c.limitedBytes.Store(0)
	c.setUnsentLimit(0)
}

// queueRemainder lets the socket take the rest of a limited response if that may fit, so that the limit disconnects no client.
func (c *connection) queueRemainder() {
	if c.limitedBytes.Load() <= sendBufferBytes {
		c.removeSendQueueLimit()
	}
}

func (c *connection) setUnsentLimit(maxBytes int) {
	if raw := c.getRawConn(); raw != nil {
		tcp.LimitUnsentBytes(raw, maxBytes)
	}
}

// getRawConn returns nil if the connection has no socket.
func (c *connection) getRawConn() syscall.RawConn {
	if socket, ok := c.Conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}
