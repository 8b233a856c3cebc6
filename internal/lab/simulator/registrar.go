package simulator

import (
	"bytes"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
)

const (
	// registrarPeriod is how often the registrar repeats an offer.
	registrarPeriod = time.Second
	// remote.VisitBootstrapNodes visits as many nodes, and waits longer for each.
	maxVisitCount = 3
	visitTimeout  = 10 * time.Second
)

// registrar is the cooperative's client. It offers each new registry to the first
// bootstrap nodes that connect, and to others only if none of those takes it.
type registrar struct {
	context *core.Context
	// offered is nil while the network has the newest registry.
	offered *membership.Registry
	// visited are the nodes that got the offer since visitedAt. isTaken is set once one of them has the registry.
	visited   []identity.NodeID
	visitedAt time.Duration
	isTaken   bool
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
			r.offered, r.visited, r.visitedAt, r.isTaken = event.Registry, nil, r.context.Now, false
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
	if r.context.Now-r.visitedAt >= visitTimeout {
		if r.visited, r.visitedAt = nil, r.context.Now; r.isTaken {
			r.offered = nil
		}
	}
	nodes := r.context.Config.Network.Bootstrap
	for _, index := range r.context.Random.Perm(len(nodes)) {
		node := nodes[index]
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
	if !slices.Contains(r.visited, peer) {
		if len(r.visited) == maxVisitCount {
			return
		}
		r.visited = append(r.visited, peer)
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
			r.isTaken = true
		}
	}
}
