package node

import (
	"cmp"
	"runtime"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// memberCoreCount is the default limit on a member's job workers. More would only cost memory.
const memberCoreCount = 4

// chooseInitialSize sets CoreCount, and the group count for which the node is sized. That includes
// a configured offer which is still to be advertised, as every offer is at a node's first start.
func (n *Node) chooseInitialSize(initial core.InitialState) {
	groupCount := initial.Custody.GetCurrentCount()
	if n.config.OfferedGroupCount != initial.Advertisement.ConfiguredCount {
		groupCount = max(groupCount, n.config.OfferedGroupCount)
	}
	n.sizedGroupCount.Store(int32(groupCount))
	n.CoreCount = runtime.GOMAXPROCS(0)
	if n.IsMemberSized() {
		n.CoreCount = min(n.CoreCount, memberCoreCount)
	}
	n.CoreCount = cmp.Or(n.Config.CoreCount, n.CoreCount)
}

// raiseSize follows a rise of the custody, except with CoreCount. It runs on the event loop.
func (n *Node) raiseSize() {
	if groupCount := int32(n.machine.Custody.GetCurrentCount()); groupCount > n.sizedGroupCount.Load() {
		n.sizedGroupCount.Store(groupCount)
		n.Transport.SetLimits(n.getConnectionLimits())
	}
}

// IsMemberSized reports whether the node has had and offered too few columns to rebuild a
// round since its start. It then limits its use of cores and memory.
func (n *Node) IsMemberSized() bool { return n.sizedGroupCount.Load() < round.DataColumnCount }

func (n *Node) getConnectionLimits() transport.Limits {
	if n.sizedGroupCount.Load() == round.ColumnCount {
		return transport.GetFullCustodyLimits()
	}
	return transport.GetMemberLimits()
}
