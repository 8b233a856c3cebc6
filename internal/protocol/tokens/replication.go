package tokens

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// pageTimeout is the time after which an unanswered push or request is repeated, beyond the peer's round trips.
const pageTimeout = 2 * time.Second

// progress is what the active publisher knows of a connected peer's replica.
type progress struct {
	// known is what the peer last reported, and isKnown is false before its first answer.
	known   Head
	isKnown bool
	// stored is the longest log of this term that the peer has on disk.
	stored Head
	// pushed is the head of the unanswered push, which is repeated at retryAt.
	pushed  Head
	retryAt time.Duration
}

// download obtains the inherited log from one peer.
type download struct {
	source   identity.NodeID
	received Log
	retryAt  time.Duration
}

// listReceivers returns the connected voters and publishers. While the inherited log is missing, any member may have it.
func (r *Replicator) listReceivers() []*core.Peer {
	return slices.DeleteFunc(slices.Clone(r.context.Peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || r.hasLog && !peer.Record.IsPublisher && !r.committee.HasSeat(peer.ID)
	})
}

// getTarget returns the head that every replica should have.
func (r *Replicator) getTarget() Head {
	if r.hasLog {
		return r.log.getHead()
	}
	return r.inherited
}

func (r *Replicator) pushLog() {
	if r.getTarget().Length == 0 {
		return
	}
	for _, peer := range r.listReceivers() {
		r.pushPage(peer)
	}
	if r.hasLog && !r.replica.isWriting && r.context.Now >= r.storeAt && !r.replica.stored.startsWith(r.log.getHead()) {
		r.storeAt = r.context.Now + pageTimeout
		r.replica.storeLog(r.log, r.log.getHead().Length, func() { r.storeAt = 0 })
	}
}

// pushPage sends the entries that peer lacks. The first push has none, and only asks what the peer has.
func (r *Replicator) pushPage(peer *core.Peer) {
	target, state := r.getTarget(), r.progress[peer.ID]
	if state.stored == target || r.context.Now < state.retryAt {
		return
	}
	page := &wire.TokenLogPage{Head: encodeHead(target), Previous: encodeHead(target)}
	switch {
	case !r.hasLog && state.isKnown:
		return
	case !r.hasLog || !state.isKnown:
	case r.log.startsWith(state.known):
		page = r.log.encodePage(state.known)
	default:
		page = r.log.encodePage(Head{})
	}
	state.pushed, state.retryAt = target, r.context.Now+pageTimeout+2*peer.RoundTrip
	r.progress[peer.ID] = state
	r.context.Send(peer.ID, &wire.TokenLogPush{Term: r.term.Encode(), Page: page})
}

func (r *Replicator) handleStatus(peer identity.NodeID, status *wire.TokenLogStatus) {
	state, pushed, known := r.progress[peer], decodeHead(status.Pushed), decodeHead(status.Known)
	if pushed.Length == 0 {
		r.mergeUnaskedReport(status)
		return
	}
	if pushed != state.pushed {
		return
	}
	// A replica that takes nothing, as before its grant, gets the page again only after checkPeriod.
	if state.retryAt = 0; state.isKnown && known != pushed && (known.Length <= state.known.Length && r.log.startsWith(state.known) || !r.log.startsWith(known)) {
		state.retryAt = r.context.Now + checkPeriod
	}
	state.known, state.isKnown, state.pushed = known, true, Head{}
	if known == pushed {
		state.stored, r.hasReported[peer] = known, true
	}
	r.progress[peer] = state
	if revocations, err := decodeEntries(status.Revocations); err == nil && len(revocations) > 0 {
		r.reported[peer] = revocations
	}
	r.advance()
}

// findStoredLength returns the length of the longest log of this term that count of voters have on disk.
func (r *Replicator) findStoredLength(voters []identity.NodeID, count int) uint32 {
	lengths := []uint32{0, r.log.getHead().Length} // These answer a count above that of voters, and a count of 0.
	for _, id := range voters {
		lengths = append(lengths, r.progress[id].stored.Length)
	}
	slices.Sort(lengths)
	return lengths[max(0, len(lengths)-1-count)]
}

// findReplicatedHead returns the longest log that may be proposed, since a quorum has it.
func (r *Replicator) findReplicatedHead() Head {
	voters := r.committee.ListVoters(r.context.Directory)
	return r.log.getPrefix(r.findStoredLength(voters, membership.GetQuorum(len(voters)))).getHead()
}

// findConfirmableLength returns how many entries survive the loss of all full-custody nodes, which may be a whole quorum.
func (r *Replicator) findConfirmableLength() uint32 {
	ordinary := r.listOrdinaryVoters()
	connected := slices.DeleteFunc(slices.Clone(ordinary), func(id identity.NodeID) bool { return r.context.Peers.Get(id) == nil })
	return r.findStoredLength(connected, max((len(connected)+1)/2, min(1, len(ordinary))))
}

func (r *Replicator) listOrdinaryVoters() []identity.NodeID {
	return slices.DeleteFunc(slices.Clone(r.committee.ListVoters(r.context.Directory)), func(id identity.NodeID) bool {
		record := r.context.Directory.GetRecord(id)
		return record == nil || record.IsFullCustody()
	})
}

// requestPage continues the download, from a new source after a timeout.
func (r *Replicator) requestPage() {
	if r.context.Now < r.download.retryAt {
		return
	}
	sources := slices.DeleteFunc(r.listReceivers(), func(peer *core.Peer) bool { return r.progress[peer.ID].stored != r.inherited })
	if len(sources) > 0 {
		r.sendRequest(sources[r.context.Random.IntN(len(sources))], Log{})
	}
}

func (r *Replicator) sendRequest(source *core.Peer, received Log) {
	r.download = download{source: source.ID, received: received, retryAt: r.context.Now + pageTimeout + 2*source.RoundTrip}
	r.context.Send(source.ID, &wire.TokenLogRequest{Head: encodeHead(r.inherited), Previous: encodeHead(received.getHead())})
}

// handlePage checks no signature, because the inherited checkpoint names the log's hash.
func (r *Replicator) handlePage(peer identity.NodeID, page *wire.TokenLogPage) {
	previousLength := r.download.received.getHead().Length
	received, isLinked := r.download.received.appendPage(page)
	if r.hasLog || peer != r.download.source || !isLinked {
		return
	}
	if head := received.getHead(); head == r.inherited {
		r.adoptLog(received)
		r.advance()
	} else if head.Length == previousLength+wire.MaxTokenPageEntries && head.Length < r.inherited.Length {
		r.sendRequest(r.context.Peers.Get(peer), received)
	}
}
