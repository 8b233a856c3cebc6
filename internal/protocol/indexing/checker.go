package indexing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

// Checker is the component with which a voter checks spans.
type Checker struct {
	// RequestProof is certification.ProofRetainer.RequestNewerProof.
	RequestProof func(preferred identity.NodeID)

	context *core.Context
	source  Source
	voter   *election.Voter
	// checked is the last span that was valid. That holds for the later checkpoints of checkedTerm, which keep the voter's decisions.
	checked      checkpoint.Span
	checkedTerm  round.Term
	isChecking   bool
	refusalCount int
}

// NewChecker returns a checker, which must also be a condition of voter.
func NewChecker(context *core.Context, source Source, voter *election.Voter) *Checker {
	return &Checker{context: context, source: source, voter: voter}
}

// HandleEvent implements core.Component.
func (c *Checker) HandleEvent(event core.Event) {
	received, _ := event.(core.MessageReceived)
	if request, isRequest := received.Message.(*wire.SpanRequest); isRequest {
		if spans, _ := checkpoint.DecodeSpans(request.Span); len(spans) == 1 {
			c.startCheck(received.Peer, spans[0])
		}
	}
}

func (c *Checker) startCheck(publisher identity.NodeID, span checkpoint.Span) {
	term, _, _ := c.voter.GetReceiptTerm()
	committed, isFollowed := c.voter.GetCommittedContents(publisher, term)
	sendReport := func() { c.context.Send(publisher, &wire.SpanReport{Span: encodeSpan(span)}) }
	switch {
	case !isFollowed || committed == nil || c.isChecking:
	case c.isChecked(term, span):
		sendReport()
	default:
		c.isChecking = true
		CheckSpan(c.source, *committed, span, func(isValid bool) {
			if c.isChecking = false; isValid {
				c.checked, c.checkedTerm = span, term
			}
			if isValid && c.context.Peers.Get(publisher) != nil {
				sendReport()
			}
		})
	}
}

func (c *Checker) isChecked(term round.Term, span checkpoint.Span) bool {
	return c.checked == span && c.checkedTerm == term
}

// AllowsVote implements election.VoteCondition.
func (c *Checker) AllowsVote(publisher identity.NodeID, proposed *checkpoint.Checkpoint, committed *checkpoint.Contents) bool {
	// A span of the last signed checkpoint was checked against the decisions that committed keeps.
	signed := c.voter.GetNewestCheckpoint()
	for _, span := range slices.Backward(proposed.Index) {
		isKnown := committed != nil && slices.Contains(committed.Index, span) || signed != nil && slices.Contains(signed.Index, span)
		if isKnown || c.isChecked(proposed.Term, span) {
			continue
		}
		// This node may have missed the commit. A new publisher may lack its proof too.
		var preferred identity.NodeID
		if c.refusalCount++; c.refusalCount%2 == 1 {
			preferred = publisher
		}
		c.RequestProof(preferred)
		c.context.Send(publisher, &wire.SpanReport{Span: encodeSpan(span), IsRefusal: true})
		c.startCheck(publisher, span)
		return false
	}
	c.refusalCount = 0
	return true
}

func encodeSpan(span checkpoint.Span) []byte {
	return checkpoint.AppendSpans(nil, []checkpoint.Span{span})
}
