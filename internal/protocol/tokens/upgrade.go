package tokens

import "github.com/cobalt-relay/colonnade/internal/identity"

// IsFromBeforeRecords reports whether the stored table is one of 0c6ec55, which
// wrote a change only to its own disk and to standbys of its own version.
func (k *Keeper) IsFromBeforeRecords() bool { return k.stored == Position{} && len(k.table) > 0 }

// SetAwaitedPublisher records the node whose disk may have revocations that the table lacks, or zero for none.
func (k *Keeper) SetAwaitedPublisher(id identity.NodeID) { k.stored.AwaitedPublisher = id }

// GetAwaitedPublisher returns that node, or zero if it is this one or no longer a publisher.
func (k *Keeper) GetAwaitedPublisher() (id identity.NodeID, isAwaited bool) {
	id = k.stored.AwaitedPublisher
	if id == (identity.NodeID{}) || id == k.context.Config.NodeID || k.isFormerPublisher(id) {
		return identity.NodeID{}, false
	}
	return id, true
}
