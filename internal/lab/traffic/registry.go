package traffic

import (
	"context"
	"errors"
	"net"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/transport"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// singlePeer is a transport with one peer. It implements remote.Connection.
type singlePeer struct {
	*transport.Transport
	peer Peer
}

func (s singlePeer) Send(_ context.Context, message wire.Control) error {
	s.Perform(core.Send{Peer: s.peer.Peer, Message: message})
	return nil
}

// Receive returns the next message, or nil when the connection opens.
func (s singlePeer) Receive(ctx context.Context) (wire.Message, error) {
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-s.Ready():
		}
		switch event := s.NextEvent().(type) {
		case core.PeerConnected:
			return nil, nil
		case core.MessageReceived:
			return event.Message, nil
		case core.DialFailed, core.PeerDisconnected:
			return nil, errUnreachable
		}
	}
}

// SubmitRegistry hands registry to one node, as the cooperative would. It closes conn.
func SubmitRegistry(ctx context.Context, conn net.PacketConn, peer Peer, file *network.File, registry *membership.Registry) error {
	opened, err := transport.Open(transport.Options{NetworkID: file.NetworkID, PacketConn: conn, IsDialOnly: true})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, history.RequestTimeout)
	defer cancel()
	connection := singlePeer{opened, peer}
	connection.Perform(peer.Dial)
	if _, err = connection.Receive(ctx); err == nil {
		err = remote.SubmitRegistry(ctx, connection, file, registry)
	}
	return errors.Join(err, opened.Close())
}
