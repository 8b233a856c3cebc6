package publishing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/seal"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// A seal is requested from sealSourceCount members at a time, sealAttemptCount times.
	sealSourceCount, sealAttemptCount = 3, 5
	sealTimeout                       = time.Second
	maxCachedSealCount                = 4096
)

// sealReader finds the durability of a submission that was read from the chain. Only its seals record that.
type sealReader struct {
	context *core.Context
	source  Source
	cached  map[round.ID]*seal.Seal
	reads   map[round.ID]*sealRead
	// isProofReduced returns Publisher.isProofReduced.
	isProofReduced func() bool
}

// sealRead is the search for one seal.
type sealRead struct {
	// sources holds the members that were asked and have not replied.
	sources   map[identity.NodeID]bool
	callbacks []func(*seal.Seal)
}

func newSealReader(context *core.Context, source Source) *sealReader {
	return &sealReader{context: context, source: source, cached: map[round.ID]*seal.Seal{}, reads: map[round.ID]*sealRead{}}
}

// checkDurability sets entry.IsDurabilityReduced and calls onFinished. If a seal is
// unobtainable, or the proof has too few copies, the durability counts as reduced, and the next call tries again.
func (r *sealReader) checkDurability(entry *retryEntry, onFinished func()) {
	if entry.UncheckedRound == (round.ID{}) {
		onFinished()
		return
	}
	r.checkRounds(entry.UncheckedRound, entry.Reference.Round.Number, nil, func(isReduced, isFinal bool) {
		if !isReduced && r.isProofReduced() {
			isReduced, isFinal = true, false
		}
		if entry.UncheckedRound != (round.ID{}) {
			entry.IsDurabilityReduced = isReduced
		}
		if isFinal {
			entry.UncheckedRound = round.ID{}
		}
		onFinished()
	})
}

// checkRounds reads the seals of next and its ancestors from round first on. headers may hold any of them.
func (r *sealReader) checkRounds(next round.ID, first round.Number, headers []*round.Header, onFinished func(isReduced, isFinal bool)) {
	index := slices.IndexFunc(headers, func(header *round.Header) bool { return header.ID == next })
	switch {
	case next.Number < first:
		onFinished(false, true)
	case index < 0:
		r.source.ReadHeaders(next, first, func(headers []*round.Header) {
			if len(headers) == 0 {
				onFinished(true, false)
			} else {
				r.checkRounds(next, first, headers, onFinished)
			}
		})
	case headers[index].RowCount() == 0:
		r.checkRounds(headers[index].GetParentID(), first, headers, onFinished)
	default:
		r.readSeal(next, func(found *seal.Seal) {
			if found == nil || found.IsDurabilityReduced() {
				onFinished(true, found != nil)
			} else {
				r.checkRounds(headers[index].GetParentID(), first, headers, onFinished)
			}
		})
	}
}

// readSeal obtains a round's seal from the store or from members, or else nil.
func (r *sealReader) readSeal(id round.ID, onFinished func(*seal.Seal)) {
	if cached := r.cached[id]; cached != nil {
		onFinished(cached)
		return
	}
	if running := r.reads[id]; running != nil {
		running.callbacks = append(running.callbacks, onFinished)
		return
	}
	read := &sealRead{sources: map[identity.NodeID]bool{}, callbacks: []func(*seal.Seal){onFinished}}
	r.reads[id] = read
	var encoded []byte
	r.context.StartTask(core.QueueRead, func(resources core.Resources) (err error) {
		encoded, err = resources.Store.ReadSeal(id)
		return err
	}, func(err error) {
		if err == nil && len(encoded) == seal.Bytes {
			r.finishRead(id, (*seal.Seal)(encoded))
		} else {
			r.requestSeal(id, read, sealAttemptCount)
		}
	})
}

func (r *sealReader) requestSeal(id round.ID, read *sealRead, attemptCount int) {
	if r.reads[id] != read {
		return
	}
	members := slices.DeleteFunc(slices.Clone(r.context.Peers.List()), func(peer *core.Peer) bool { return peer.Record == nil })
	if attemptCount == 0 || len(members) == 0 {
		r.finishRead(id, nil)
		return
	}
	for _, index := range r.context.Random.Perm(len(members))[:min(len(members), sealSourceCount)] {
		request := &wire.SealRequest{}
		request.AddRound(id)
		read.sources[members[index].ID] = true
		r.context.Send(members[index].ID, request)
	}
	r.context.After(sealTimeout, func() { r.requestSeal(id, read, attemptCount-1) })
}

// handleSeals verifies at most one signature for each request.
func (r *sealReader) handleSeals(sender identity.NodeID, message *wire.Seals) {
	for encoded := range slices.Chunk(message.Seals, seal.Bytes) {
		received := seal.Seal(encoded)
		if read := r.reads[received.GetRound()]; read != nil && read.sources[sender] {
			delete(read.sources, sender)
			if received.Verify(r.context.Config.Parameters) == nil {
				r.finishRead(received.GetRound(), &received)
			}
		}
	}
}

func (r *sealReader) finishRead(id round.ID, found *seal.Seal) {
	read := r.reads[id]
	delete(r.reads, id)
	if len(r.cached) >= maxCachedSealCount {
		clear(r.cached)
	}
	r.cached[id] = found
	for _, callback := range read.callbacks {
		callback(found)
	}
}
