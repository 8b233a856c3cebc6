// Package remote has every request that a client sends to one node, apart from those for
// columns. It verifies configurations, registries and directories, but not the result of SampleRecords.
package remote

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// Connection is a connection to one node. The functions of this package discard
// the received messages that they do not need, and rely on ctx for timeouts.
type Connection interface {
	Send(ctx context.Context, message wire.Control) error
	Receive(ctx context.Context) (wire.Message, error)
}

// RequestID is constant because each function has one request outstanding.
const RequestID = 1

func receiveMessage[T wire.Message](ctx context.Context, connection Connection) (T, error) {
	for {
		message, err := connection.Receive(ctx)
		if typed, ok := message.(T); ok || err != nil {
			return typed, err
		}
	}
}
