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
func (k *Keeper) listReceivers() []*core.Peer {
	return slices.DeleteFunc(slices.Clone(k.context.Peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || k.hasLog && !peer.Record.IsPublisher && !k.committee.HasSeat(peer.ID)
	})
}

// getTarget returns the head that every replica should have.
func (k *Keeper) getTarget() Head {
	if k.hasLog {
		return k.log.getHead()
	}
	return k.inherited
}

func (k *Keeper) pushLog() {
	if k.getTarget().Length == 0 {
		return
	}
	for _, peer := range k.listReceivers() {
		k.pushPage(peer)
	}
	if k.hasLog && !k.replica.isWriting && k.context.Now >= k.storeAt && !k.replica.stored.startsWith(k.log.getHead()) {
		k.storeAt = k.context.Now + pageTimeout
		k.replica.storeLog(k.log, k.log.getHead().Length, func() { k.storeAt = 0 })
	}
}

// pushPage sends the entries that peer lacks. The first push has none, and only asks what the peer has.
func (k *Keeper) pushPage(peer *core.Peer) {
	target, state := k.getTarget(), k.progress[peer.ID]
	if state.stored == target || k.context.Now < state.retryAt {
		return
	}
	page := &wire.TokenLogPage{Head: encodeHead(target), Previous: encodeHead(target)}
	switch {
	case !k.hasLog && state.isKnown:
		return
	case !k.hasLog || !state.isKnown:
	case k.log.startsWith(state.known):
		page = k.log.encodePage(state.known)
	default:
		page = k.log.encodePage(Head{})
	}
	state.pushed, state.retryAt = target, k.context.Now+pageTimeout+2*peer.RoundTrip
	k.progress[peer.ID] = state
	k.context.Send(peer.ID, &wire.TokenLogPush{Term: k.term.Encode(), Page: page})
}

func (k *Keeper) handleStatus(peer identity.NodeID, status *wire.TokenLogStatus) {
	state, pushed, known := k.progress[peer], decodeHead(status.Pushed), decodeHead(status.Known)
	if pushed != state.pushed || pushed.Length == 0 {
		return
	}
	// A replica that takes nothing, as before its grant, gets the page again only after checkPeriod.
	if state.retryAt = 0; state.isKnown && known != pushed && (known.Length <= state.known.Length && k.log.startsWith(state.known) || !k.log.startsWith(known)) {
		state.retryAt = k.context.Now + checkPeriod
	}
	state.known, state.isKnown, state.pushed = known, true, Head{}
	if known == pushed {
		state.stored = known
	}
	k.progress[peer] = state
	if revocations, err := decodeEntries(status.Revocations); err == nil && len(revocations) > 0 {
		k.reported[peer] = revocations
	}
	k.advance()
}

// findStoredLength returns the length of the longest log of this term that count of voters have on disk.
func (k *Keeper) findStoredLength(voters []identity.NodeID, count int) uint32 {
	lengths := []uint32{0, k.log.getHead().Length} // These answer a count above that of voters, and a count of 0.
	for _, id := range voters {
		lengths = append(lengths, k.progress[id].stored.Length)
	}
	slices.Sort(lengths)
	return lengths[max(0, len(lengths)-1-count)]
}

// findReplicatedHead returns the longest log that may be proposed, since a quorum has it.
func (k *Keeper) findReplicatedHead() Head {
	voters := k.committee.ListVoters(k.context.Directory)
	return k.log.getPrefix(k.findStoredLength(voters, membership.GetQuorum(len(voters)))).getHead()
}

// findConfirmableLength returns how many entries survive the loss of all full-custody nodes, which may be a whole quorum.
func (k *Keeper) findConfirmableLength() uint32 {
	ordinary := slices.DeleteFunc(slices.Clone(k.committee.ListVoters(k.context.Directory)), func(id identity.NodeID) bool {
		record := k.context.Directory.GetRecord(id)
		return record == nil || record.IsFullCustody()
	})
	connected := slices.DeleteFunc(slices.Clone(ordinary), func(id identity.NodeID) bool { return k.context.Peers.Get(id) == nil })
	return k.findStoredLength(connected, max((len(connected)+1)/2, min(1, len(ordinary))))
}

// requestPage continues the download, from a new source after a timeout.
func (k *Keeper) requestPage() {
	if k.context.Now < k.download.retryAt {
		return
	}
	sources := slices.DeleteFunc(k.listReceivers(), func(peer *core.Peer) bool { return k.progress[peer.ID].stored != k.inherited })
	if len(sources) > 0 {
		k.sendRequest(sources[k.context.Random.IntN(len(sources))], Log{})
	}
}

func (k *Keeper) sendRequest(source *core.Peer, received Log) {
	k.download = download{source: source.ID, received: received, retryAt: k.context.Now + pageTimeout + 2*source.RoundTrip}
	k.context.Send(source.ID, &wire.TokenLogRequest{Head: encodeHead(k.inherited), Previous: encodeHead(received.getHead())})
}

// handlePage checks no signature, because the inherited checkpoint names the log's hash.
func (k *Keeper) handlePage(peer identity.NodeID, page *wire.TokenLogPage) {
	previousLength := k.download.received.getHead().Length
	received, isLinked := k.download.received.appendPage(page)
	if k.hasLog || peer != k.download.source || !isLinked {
		return
	}
	if head := received.getHead(); head == k.inherited {
		k.adoptLog(received)
		k.advance()
	} else if head.Length == previousLength+wire.MaxTokenPageEntries && head.Length < k.inherited.Length {
		k.sendRequest(k.context.Peers.Get(peer), received)
	}
}
