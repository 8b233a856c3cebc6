package simulator

import (
	"bytes"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// registrarPeriod is how often the registrar repeats an offer that too few nodes have taken.
const registrarPeriod = time.Second

// registrar is the cooperative's client, which offers each new registry to the
// bootstrap nodes until a quarter of them have it. The first to ask are often banned
// nodes, which are idle and pass nothing on.
type registrar struct {
	context *core.Context
	// offered is nil while the network has the newest registry.
	offered    *membership.Registry
	recipients map[identity.NodeID]bool
}

func (s *simulation) addRegistrar() {
	options := engine.NewNodeOptions(0)
	options.NewClient = func(config *core.Config, initial core.InitialState) protocol.Stepper {
		r := &registrar{context: core.NewContext(config, initial)}
		r.context.AddComponents(r)
		return r.context
	}
	s.addTask(-s.origin, s.engine.AddNode(options).Start)
}

// HandleEvent implements core.Component.
func (r *registrar) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		r.context.Every(registrarPeriod, r.offerToAll)
	case discovery.RegistryChanged:
		if event.Registry.GetHead().Version > 1 {
			r.offered, r.recipients = event.Registry, map[identity.NodeID]bool{}
			r.offerToAll()
		}
	case core.PeerConnected:
		r.offerTo(event.Peer)
	case core.MessageReceived:
		if r.offered != nil {
			r.handleMessage(event.Peer, event.Message)
		}
	}
}

func (r *registrar) offerToAll() {
	for _, node := range r.context.Config.Network.Bootstrap {
		if id := node.GetNodeID(); r.context.Peers.Get(id) != nil {
			r.offerTo(id)
		} else if r.offered != nil {
			r.context.Peers.Connect(&membership.Record{NodeID: id, PublicKey: node.PublicKey, Addresses: node.Addresses})
		}
	}
}

func (r *registrar) offerTo(peer identity.NodeID) {
	if r.offered == nil {
		r.context.Peers.Disconnect(peer, "registry is delivered")
		return
	}
	r.context.Send(peer, &wire.DirectorySummary{RegistryHead: r.offered.GetHead().Encode(), ExpectsReply: true})
}

func (r *registrar) handleMessage(peer identity.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.RegistryRequest:
		for _, page := range wire.NewRegistryPages(message.RequestId, 0, r.offered.EncodeUpdate(nil), false) {
			r.context.Send(peer, page)
		}
	case *wire.DirectorySummary:
		if bytes.Equal(message.RegistryHead, r.offered.GetHead().Encode()) {
			r.recipients[peer] = true
		}
		if 4*len(r.recipients) > len(r.context.Config.Network.Bootstrap) {
			r.offered = nil
		}
	}
}
