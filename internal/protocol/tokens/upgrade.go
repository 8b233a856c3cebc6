package tokens

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// awaitedPublisherBytes is what wire.ReservedRecord.AwaitedPublisher adds to a record.
const awaitedPublisherBytes = 2 + len(identity.NodeID{})

// AwaitFormerLeader awaits the publisher of the last round of 0c6ec55, unless the stored table is of a later
// release. 0c6ec55 wrote a change only to its own disk and to standbys of its own version. id may be zero.
func (k *Keeper) AwaitFormerLeader(id identity.NodeID) {
	if k.stored == (Position{}) {
		k.stored.AwaitedPublisher = id
	}
}

// MergeRevocations merges and stores the revocations in received, the table of a publisher of 0c6ec55.
// Its valid tokens are ignored, because it does not read the chain, which may have revoked their names.
func (k *Keeper) MergeRevocations(received Table) {
	added := received.selectTokens(func(token Token) bool { return token.IsRevoked && !token.IsOperator() && !k.revoked[token.GetID()] })
	if len(added) > 0 {
		k.MergeUnwritten(added)
		k.writeTable()
	}
}

// ApplyAwaitedPublisher adopts the wait of record, which may be nil. number is the newest round whose index was read.
func (k *Keeper) ApplyAwaitedPublisher(number round.Number, record *wire.ReservedRecord) {
	k.writtenAwaitedPublisher = identity.NodeID{}
	if copy(k.writtenAwaitedPublisher[:], record.GetAwaitedPublisher()) == 0 || number > k.stored.CompleteRound {
		k.stored.AwaitedPublisher = k.writtenAwaitedPublisher
	}
}

// ClearAwaitedPublisher records that the chain has every revocation of the awaited publisher.
func (k *Keeper) ClearAwaitedPublisher() { k.stored.AwaitedPublisher = identity.NodeID{} }

// GetAwaitedPublisher returns the other publisher whose disk may have revocations that the table lacks, or zero.
func (k *Keeper) GetAwaitedPublisher() (id identity.NodeID, isAwaited bool) {
	id = k.stored.AwaitedPublisher
	if id == (identity.NodeID{}) || id == k.context.Config.NodeID || k.isFormerPublisher(id) {
		return identity.NodeID{}, false
	}
	return id, true
}

// getAwaitedAfter returns the publisher that a successor must await once a round with packed counts, or zero.
func (k *Keeper) getAwaitedAfter(packed Table) identity.NodeID {
	if ownID := k.context.Config.NodeID; k.stored.AwaitedPublisher == ownID &&
		slices.ContainsFunc(k.ListUnwritten(), func(token Token) bool { return !slices.Contains(packed, token) }) {
		return ownID
	}
	id, _ := k.GetAwaitedPublisher()
	return id
}

// EncodeAwaitedPublisher returns wire.ReservedRecord.AwaitedPublisher for a round
// with packed. isChanged is set if the round needs a record for that value alone.
func (k *Keeper) EncodeAwaitedPublisher(packed Table) (encoded []byte, isChanged bool) {
	awaited := k.getAwaitedAfter(packed)
	if awaited != (identity.NodeID{}) {
		encoded = awaited[:]
	}
	return encoded, awaited != k.writtenAwaitedPublisher
}

// GetAwaitedBytes bounds what the result of EncodeAwaitedPublisher adds to a record.
func (k *Keeper) GetAwaitedBytes() int {
	if cmp.Or(k.stored.AwaitedPublisher, k.writtenAwaitedPublisher) == (identity.NodeID{}) {
		return 0
	}
	return awaitedPublisherBytes
}
