package node

import "github.com/cobalt-relay/colonnade/internal/read/reader"

// openReader attaches Node.Reader to the machine's fetch engine.
func (n *Node) openReader() {
	n.Reader = reader.Attach(reader.Host{
		Inject: n.Inject, GetNetwork: n.GetNetwork, Codec: n.Codec, GetDirectory: n.directory.Load, Store: n.Store,
		AnswerCheckpointRequest: n.machine.Evidence.AnswerCheckpointRequest,
	})
	n.closers = append(n.closers, n.Reader.Close)
}
