package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
)

// A restarted voter asks catchUpSourceCount nodes for a proof, and waits catchUpTimeout for silent ones.
const (
	catchUpSourceCount = 3
	catchUpTimeout     = time.Second
)

// VoterCatchUp is the component that keeps a restarted voter from voting until it has
// the newest header and has asked for the newest proof, since its disk may be old.
type VoterCatchUp struct {
	context *core.Context
	voter   *election.Voter
	proofs  *ProofRetainer
	request *wire.CheckpointRequest
	// pending holds the sources whose reply is not verified yet, and hasReplied those that sent one.
	pending    []identity.NodeID
	hasReplied map[identity.NodeID]bool
}

// NewVoterCatchUp returns the catch-up of voter, which votes only once that has ended.
func NewVoterCatchUp(context *core.Context, voter *election.Voter, proofs *ProofRetainer) *VoterCatchUp {
	voter.SetCatchingUp(true)
	return &VoterCatchUp{context: context, voter: voter, proofs: proofs, hasReplied: map[identity.NodeID]bool{}}
}

// HandleEvent implements core.Component.
func (c *VoterCatchUp) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case headers.CaughtUp:
		c.askSources()
	case core.PeerConnected:
		if slices.Contains(c.pending, event.Peer) {
			c.sendRequest(event.Peer)
		}
	case core.MessageReceived:
		reply, isReply := event.Message.(*wire.CheckpointReply)
		if isReply && slices.Contains(c.pending, event.Peer) && reply.RequestId == c.request.RequestId {
			c.handleReply(event.Peer, reply.Proof)
		}
	}
}

func (c *VoterCatchUp) askSources() {
	context, newest, known := c.context, c.context.NewestHeader, c.voter.GetNewestCheckpoint()
	isCurrent := newest == nil || known != nil && known.Round == newest.ID
	if !c.voter.HasSeat() || isCurrent || !newest.Term.IsSealing() {
		c.finishCatchUp()
		return
	}
	c.request = &wire.CheckpointRequest{RequestId: context.AllocateID(), KnownPosition: known.GetPosition().Encode()}
	sources, _ := certificate.ListSources(context.Directory, newest.Number, context.Random.Shuffle)
	sources = slices.DeleteFunc(sources, func(source *membership.Record) bool {
		return source.NodeID == context.Config.NodeID
	})
	sources = sources[:min(len(sources), catchUpSourceCount)]
	for _, source := range sources {
		c.pending = append(c.pending, source.NodeID)
	}
	context.After(catchUpTimeout, c.finishCatchUp)
	for _, source := range sources {
		if context.Peers.Get(source.NodeID) != nil {
			c.sendRequest(source.NodeID)
		} else {
			context.Peers.Connect(source)
		}
	}
}

func (c *VoterCatchUp) sendRequest(source identity.NodeID) {
	if c.context.Peers.Get(source) != nil {
		c.context.Send(source, c.request)
	} else {
		c.removeSource(source)
	}
}

func (c *VoterCatchUp) handleReply(source identity.NodeID, proof []byte) {
	if len(proof) == 0 {
		c.removeSource(source)
	} else if !c.hasReplied[source] {
		c.hasReplied[source] = true
		c.proofs.verifyAndStore(copySource{peer: source}, proof, core.QueueRead, func(*checkpoint.Checkpoint) { c.removeSource(source) }, func() {})
	}
}

func (c *VoterCatchUp) removeSource(source identity.NodeID) {
	c.pending = slices.DeleteFunc(c.pending, func(id identity.NodeID) bool { return id == source })
	if len(c.pending) == 0 {
		c.finishCatchUp()
	}
}

func (c *VoterCatchUp) finishCatchUp() {
	c.pending = nil
	c.voter.SetCatchingUp(false)
}
