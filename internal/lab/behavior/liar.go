package behavior

import (
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// liar is a committee member that grants every term, reports no header or earlier
// grant, votes for every checkpoint, signs a receipt and an attestation at the sight of
// a header, and hands out no certificate or checkpoint proof.
type liar struct{ rewriter }

func newLiar(machine *protocol.Machine) liar {
	l := liar{rewriter{machine, func(action core.Action) core.Action {
		if send, isSend := action.(core.Send); isSend {
			if reply, isReply := send.Message.(*wire.CertificateReply); isReply {
				reply.Certificate, reply.IsAbsent = nil, true
			}
			if reply, isReply := send.Message.(*wire.CheckpointReply); isReply {
				reply.Proof = nil
			}
		}
		return action
	}}}
	machine.AddComponents(l)
	return l
}

// interceptedMessage is a message that the machine's own components must not see.
type interceptedMessage struct{ core.MessageReceived }

func (l liar) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	switch received.Message.(type) {
	case *wire.TermPoll, *wire.TermClaim, *wire.CheckpointProposal:
		event = interceptedMessage{received}
	}
	return l.rewriter.Step(clock, event)
}

// HandleEvent implements core.Component.
func (l liar) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.RoundActivated:
		header := event.Header
		receipt := certificate.SignReceipt(l.Config.PrivateKey, header, round.AllColumns())
		l.Send(identity.NodeID(header.Term.Publisher), &wire.Receipt{Round: header.Number, HeaderHash: header.Hash[:], Receipt: receipt[:]})
		columns := l.GetCustodyColumns(header.Number)
		tagKey := seal.DeriveMemberTagKey(header.NetworkID, l.Config.PrivateKey, l.Config.PublisherKey)
		attestation := seal.SignAttestation(l.Config.PrivateKey, tagKey, header.NetworkID, header.ID, columns)
		message := &wire.Attestations{Round: header.Number, HeaderHash: header.Hash[:], Attestations: attestation[:]}
		l.Send(identity.NodeID(header.Term.Publisher), message)
	case interceptedMessage:
		switch message := event.Message.(type) {
		case *wire.TermPoll:
			l.Send(event.Peer, &wire.VoterState{PollId: message.PollId})
		case *wire.TermClaim:
			l.Send(event.Peer, &wire.VoterState{Grants: []*wire.Grant{{Claim: message.Claim}}})
		case *wire.CheckpointProposal:
			if proposed, err := checkpoint.Verify(l.Config.Network, message.Checkpoint); err == nil {
				vote := checkpoint.SignVote(l.Config.PrivateKey, l.Config.NetworkID, proposed.Hash)
				l.Send(event.Peer, &wire.CheckpointVote{CheckpointHash: proposed.Hash[:], Vote: vote[:]})
			}
		}
	}
}
