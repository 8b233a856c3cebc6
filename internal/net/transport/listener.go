package transport

import (
	"context"
	"errors"

	"github.com/quic-go/quic-go"
)

// maxPendingAccepts is below the length of libp2p's accept queue, which is 16.
const maxPendingAccepts = 12

// listener queues connections between quic-go and libp2p. Both close a finished
// handshake that finds their short queue full, which wastes it in a burst of dials.
type listener struct {
	*quic.Listener
	relayed  *quic.Listener
	accepted chan *quic.Conn
	// pendingAccepts has an element for each connection that libp2p has not yet passed to admission.
	pendingAccepts chan struct{}
	// context ends with the error of a QUIC listener.
	context context.Context
}

func startListener(direct, relayed *quic.Listener) *listener {
	ctx, cancel := context.WithCancelCause(context.Background())
	l := &listener{Listener: direct, relayed: relayed, accepted: make(chan *quic.Conn, maxHandshakeCount), pendingAccepts: make(chan struct{}, maxPendingAccepts), context: ctx}
	go func() { cancel(l.queueConnections(direct)) }()
	go func() { cancel(l.queueConnections(relayed)) }()
	return l
}

// Close implements quicreuse.QUICListener.
func (l *listener) Close() error { return errors.Join(l.Listener.Close(), l.relayed.Close()) }

func (l *listener) queueConnections(inner *quic.Listener) error {
	for {
		conn, err := inner.Accept(context.Background())
		if err != nil {
			return err
		}
		select {
		case l.accepted <- conn:
		default:
			_ = conn.CloseWithError(0, "accept queue is full") // It only returns nil.
		}
	}
}

// Accept implements quicreuse.QUICListener. Only Close interrupts it.
func (l *listener) Accept(context.Context) (*quic.Conn, error) {
	select {
	case <-l.context.Done():
		return nil, context.Cause(l.context)
	case l.pendingAccepts <- struct{}{}:
	}
	select {
	case <-l.context.Done():
		return nil, context.Cause(l.context)
	case conn := <-l.accepted:
		context.AfterFunc(getConnectionState(conn).handshake, func() { <-l.pendingAccepts })
		return conn, nil
	}
}
