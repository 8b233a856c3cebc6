package reader

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// connection is a remote.Connection to the first of peers that answers.
type connection struct {
	reader *Reader
	peers  []*membership.Record
	sender atomic.Value
	unread []wire.Message
	// isChosen is set if the caller has named the only peer. That gets the whole timeout, and askPeer explains its failure.
	isChosen bool
	// onProgress reports each page and each reply.
	onProgress func()
}

// Connect returns a connection to peer, for requests that have a reply.
func (r *Reader) Connect(peer *membership.Record) remote.Connection {
	return &connection{reader: r, peers: []*membership.Record{peer}, isChosen: true, onProgress: func() {}}
}

// getSender returns the peer that has answered, or zero. It may be called concurrently.
func (c *connection) getSender() identity.NodeID {
	sender, _ := c.sender.Load().(identity.NodeID)
	return sender
}

// Send waits for the whole reply. It replaces the message's request ID by a unique one.
func (c *connection) Send(ctx context.Context, message wire.Control) error {
	if !c.isChosen {
		return c.runQuery(ctx, message, fetch.Query{OnPage: c.onProgress})
	}
	query := fetch.Query{WorkTime: c.reader.timeout}
	switch message.(type) {
	case *wire.RegistryRequest, *wire.RecordsRequest:
		// Only these have pages. OnPage makes a canceled query close the connection, after which a slow peer looks dead.
		query.OnPage = c.onProgress
	}
	return c.reader.askPeer(ctx, c.peers[0].NodeID, func() error { return c.runQuery(ctx, message, query) })
}

func (c *connection) runQuery(ctx context.Context, message wire.Control, query fetch.Query) error {
	query.BuildMessage = func(requestID uint64) wire.Control {
		request := proto.CloneOf(message)
		fields := request.ProtoReflect()
		fields.Set(fields.Descriptor().Fields().ByName("request_id"), protoreflect.ValueOfUint64(requestID))
		return request
	}
	answer, err := c.reader.runQuery(ctx, c.peers, query)
	if err == nil {
		c.onProgress()
		c.sender.Store(answer.sender)
		c.unread = answer.messages
		c.peers = slices.DeleteFunc(slices.Clone(c.peers), func(record *membership.Record) bool { return record.NodeID != answer.sender })
	}
	return err
}

// Receive returns the next message of the last reply.
func (c *connection) Receive(context.Context) (message wire.Message, err error) {
	if len(c.unread) == 0 {
		return nil, fmt.Errorf("%w: the reply has the wrong type", ErrInvalidReply)
	}
	message, c.unread = c.unread[0], c.unread[1:]
	return message, nil
}

// hedgeDownload returns nil once a call of download succeeds, or else the error of that with first. If that
// call outlasts delay, the other peers are tried beside it, because its peer may be slow on purpose. The
// delay doubles with each concurrent call, since they may share a slow link.
func (r *Reader) hedgeDownload(ctx context.Context, first *connection, delay time.Duration, download func(context.Context, *connection) error) (err error) {
	others := first.peers
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	firstContext, endFirst := context.WithCancel(ctx)
	defer endFirst()
	hasOtherSucceeded := false
	runFirst := func() {
		defer endFirst()
		if err = download(ctx, first); err == nil {
			cancel()
		}
	}
	runOthers := func() {
		for r.Sleep(firstContext, delay) == nil {
			if sender := first.getSender(); sender != (identity.NodeID{}) {
				other := &connection{reader: r, peers: removeNode(others, sender), onProgress: first.onProgress}
				if hasOtherSucceeded = r.hedgeDownload(ctx, other, 2*delay, download) == nil; hasOtherSucceeded {
					cancel()
					return
				}
				others = removeNode(others, other.getSender())
			}
		}
	}
	tasks := []func(){runFirst, runOthers}
	_ = r.RunConcurrently(context.WithoutCancel(ctx), len(tasks), len(tasks), func(_ context.Context, index int) error { // No task fails.
		tasks[index]()
		return nil
	})
	if hasOtherSucceeded {
		return nil
	}
	return err
}
