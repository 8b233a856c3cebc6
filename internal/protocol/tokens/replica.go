package tokens

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// logStateKey holds a wire.StoredTokenLog.
const logStateKey = "token-log"

// Follower says whose entries a replica stores.
type Follower interface {
	// GetCommittedContents returns the decisions that the log of publisher must keep, which may be nil.
	// isFollowed is false unless this node takes publisher for the holder of term, and term for the newest.
	GetCommittedContents(publisher identity.NodeID, term round.Term) (committed *checkpoint.Contents, isFollowed bool)
}

// logStored is the notice that a replica has loaded or replaced its log.
type logStored struct{ core.EventMarker }

// Replica is the component that stores the log, and serves it to publishers.
type Replica struct {
	context  *core.Context
	follower Follower
	isLoaded bool
	// stored is durable. It was written under configuration.
	stored        Log
	configuration uint64
	// isWriting is set while a successor of stored is verified and written.
	isWriting bool
	// incoming is the start of a log that takes several pages.
	incoming Log
	// reportTimer repeats reportSupersededRevocations.
	reportTimer *core.Timer
}

// NewReplica returns a replica that reads its log at core.Started.
func NewReplica(context *core.Context, follower Follower) *Replica {
	return &Replica{context: context, follower: follower}
}

// HandleEvent implements core.Component.
func (r *Replica) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		r.loadLog()
	case core.ConfigurationChanged, logStored:
		r.reportSupersededRevocations()
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.TokenLogPush:
			if r.canAnswer(event.Peer) {
				r.handlePush(event.Peer, message)
			}
		case *wire.TokenLogRequest:
			head, previous := decodeHead(message.Head), decodeHead(message.Previous)
			if r.canAnswer(event.Peer) && r.stored.startsWith(head) && r.stored.getPrefix(head.Length).startsWith(previous) {
				r.context.Send(event.Peer, r.stored.getPrefix(head.Length).encodePage(previous))
			}
		}
	}
}

func (r *Replica) canAnswer(peer identity.NodeID) bool {
	record := r.context.Directory.GetRecord(peer)
	return r.isLoaded && record != nil && record.IsPublisher
}

// AllowsVote implements election.VoteCondition. An unchanged log needs no write, so a full disk stops no vote.
func (r *Replica) AllowsVote(_ identity.NodeID, proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) bool {
	return r.stored.startsWith(proposed.Tokens) && r.stored.startsWith(getCommittedHead(committed)) &&
		(!r.isWriting || r.incoming.startsWith(proposed.Tokens))
}

func getCommittedHead(committed *checkpoint.Contents) Head {
	if committed == nil {
		return Head{}
	}
	return committed.Tokens
}

// loadLog takes an unreadable log for an empty one. The next push replaces it.
func (r *Replica) loadLog() {
	var log Log
	var stored wire.StoredTokenLog
	r.context.StartTask(core.QueueVote, func(resources core.Resources) error {
		encoded, err := resources.Store.ReadState(logStateKey)
		if errors.Is(err, store.ErrNotFound) {
			return nil
		}
		err = errors.Join(err, proto.Unmarshal(encoded, &stored))
		entries, decodeError := decodeEntries(stored.Entries)
		log = log.appendEntries(entries...)
		return errors.Join(err, decodeError)
	}, func(err error) {
		if r.isLoaded = true; err != nil {
			r.context.Notify(core.CommitFailed{Err: fmt.Errorf("read %s: %w", logStateKey, err)})
		} else {
			r.stored, r.configuration = log, stored.Configuration
		}
		if len(r.stored.entries) > 0 || r.context.Config.IsPublisher {
			r.context.Notify(logStored{})
		}
	})
}

// handlePush does not answer during a write. The publisher repeats its push.
func (r *Replica) handlePush(publisher identity.NodeID, push *wire.TokenLogPush) {
	if r.isWriting {
		return
	}
	head := decodeHead(push.Page.Head)
	if r.stored.startsWith(head) {
		r.sendStatus(publisher, head, head, r.stored.listRevocationsAfter(r.stored.getPrefix(head.Length)))
		return
	}
	committed, isFollowed := r.follower.GetCommittedContents(publisher, round.DecodeTerm(push.Term))
	received, isLinked := r.stored.appendPage(push.Page)
	if !isLinked {
		received, isLinked = r.incoming.appendPage(push.Page)
	}
	switch {
	case !isFollowed || !isLinked:
		r.sendStatus(publisher, head, r.stored.getHead(), nil)
	case received.getHead() != head:
		r.incoming = received
		r.sendStatus(publisher, head, received.getHead(), nil)
	case received.startsWith(getCommittedHead(committed)):
		revocations := r.stored.listRevocationsAfter(received)
		r.storeLog(received, getCommittedHead(committed).Length, func() { r.sendStatus(publisher, head, head, revocations) })
	}
}

func (r *Replica) sendStatus(publisher identity.NodeID, pushed, known Head, revocations []Entry) {
	if r.context.Peers.Get(publisher) != nil {
		r.context.Send(publisher, &wire.TokenLogStatus{
			Pushed: encodeHead(pushed), Known: encodeHead(known),
			Revocations: encodeEntries(revocations[:min(len(revocations), wire.MaxReportedRevocations)]),
		})
	}
}

// storeLog verifies log from index trustedCount on, and calls onStored once it is durable. No write may be in progress.
func (r *Replica) storeLog(log Log, trustedCount uint32, onStored func()) {
	file := r.context.Config.Network
	r.isWriting, r.incoming = true, log
	r.context.StartTask(core.QueueRead, func(core.Resources) error { return log.verifyEntries(file, trustedCount) }, func(err error) {
		finish := func(err error) {
			if r.isWriting, r.incoming = false, (Log{}); err != nil {
				r.context.Notify(core.CommitFailed{Err: err})
				return
			}
			r.stored, r.configuration = log, file.GetConfigurationVersion()
			r.context.Notify(logStored{})
			onStored()
		}
		if err != nil {
			finish(err)
			return
		}
		r.context.WriteState(core.QueueVote, logStateKey, func() ([]byte, error) {
			return proto.Marshal(&wire.StoredTokenLog{Entries: encodeEntries(log.entries), Configuration: file.GetConfigurationVersion()})
		}, finish)
	})
}
