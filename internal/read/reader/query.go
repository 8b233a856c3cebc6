package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// extraBootstrapDials selects a live and near first source: a new client spends
// four round trips with it before any data arrives.
const extraBootstrapDials = 7

var (
	errNoReply    = errors.New("no reply")
	errDialFailed = errors.New("cannot connect")
)

// reply is the answer to a query. It has no messages if the query failed.
type reply struct {
	sender   identity.NodeID
	messages []wire.Message
}

// runQuery returns the first reply of any of peers, or errNoReply once all have failed.
func (r *Reader) runQuery(ctx context.Context, peers []*membership.Record, query fetch.Query) (reply, error) {
	return r.runQueryAt(ctx, func(*core.PeerTable) []*membership.Record { return peers }, query)
}

// runQueryAt is runQuery for peers that depend on the connections. listPeers runs on the event loop.
func (r *Reader) runQueryAt(ctx context.Context, listPeers func(*core.PeerTable) []*membership.Record, query fetch.Query) (reply, error) {
	replies := make(chan reply, 1)
	query.IsMetadata = true
	query.OnFailed = func() { replies <- reply{} }
	query.OnReply = func(sender identity.NodeID, messages []wire.Message) {
		query.Cancel()
		replies <- reply{sender, messages}
	}
	r.callEngine(func(engine *fetch.Engine) {
		if len(engine.GetContext().Peers.List()) == 0 {
			query.ExtraDialCount = extraBootstrapDials
		}
		query.Sources = func(yield func([]*membership.Record, int) bool) {
			fetch.NewSources(listPeers(engine.GetContext().Peers)...)(yield)
		}
		engine.StartQuery(&query)
	})
	answer, err := receiveValue(ctx, r, replies)
	if err != nil {
		r.callEngine(func(*fetch.Engine) { query.Cancel() })
	} else if answer.messages == nil {
		err = errNoReply
	}
	return answer, err
}

func removeNode(records []*membership.Record, id identity.NodeID) []*membership.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record *membership.Record) bool { return record.NodeID == id })
}

// tryPeers calls try with the peers that have not answered, until it returns nil or ctx
// ends. try returns the peer that answered, if any. When none is left, all are tried again.
func (r *Reader) tryPeers(ctx context.Context, listPeers func() []*membership.Record, try func([]*membership.Record) (identity.NodeID, error)) error {
	var lastError error
	for remaining, failureCount := listPeers(), 0; ; {
		sender, err := try(remaining)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, ErrClosed):
		case ctx.Err() != nil:
			err = context.Cause(ctx)
		case sender != identity.NodeID{}:
			remaining, lastError, err = removeNode(remaining, sender), fmt.Errorf("node %.10s: %w", sender, err), nil
		case len(r.listKnownNodes()) == 0:
			err = fmt.Errorf("%w: the network file lists no bootstrap node", ErrUnavailable)
		case r.client != nil && !r.link.hasReceived() && r.GetTransportStatus().ConnectionCount == 0 && r.GetTransportStatus().GetRefusal() != nil:
			err = fmt.Errorf("%w: %w", ErrUnavailable, r.GetTransportStatus().GetRefusal())
		default:
			failureCount++
			err = r.waitToRetry(ctx, failureCount)
			remaining = listPeers()
		}
		if err != nil && lastError != nil {
			return fmt.Errorf("%w (last failure: %s)", err, lastError.Error())
		} else if err != nil {
			return err
		}
	}
}

// askPeer explains a failure of ask by the state of the connection. Nodes close idle
// connections, so it calls ask again after errNoReply, unless a dial has failed.
func (r *Reader) askPeer(ctx context.Context, peer identity.NodeID, ask func() error) error {
	for failureCount := 1; ; failureCount++ {
		err := ask()
		if err == nil {
			return nil
		}
		if cause := r.findConnectionError(ctx, peer); cause != nil || !errors.Is(err, errNoReply) {
			return errors.Join(cause, err)
		}
		if err := r.waitToRetry(ctx, failureCount); err != nil {
			return errors.Join(r.findConnectionError(ctx, peer), err)
		}
	}
}

// findConnectionError returns nil if peer is connected, or may still be dialed before ctx ends.
func (r *Reader) findConnectionError(ctx context.Context, peer identity.NodeID) error {
	cause, closeError := inspectEngine(r.lifetime, r, func(engine *fetch.Engine) error {
		switch peers := engine.GetContext().Peers; {
		case peers.IsBanned(peer):
			return ErrInvalidReply
		// The timeout can also end the wait for dial capacity.
		case peers.HasFailedDial(peer) || peers.IsDialing(peer) || peers.Get(peer) == nil && ctx.Err() != nil:
			return errDialFailed
		default:
			return nil
		}
	})
	return cmp.Or(cause, closeError)
}
