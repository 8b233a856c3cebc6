package indexing

import (
	"bytes"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
)

const (
	// A span awaits every connected voter for maxRequestCount commits, so that the fastest quorum can vote for it. Then a quorum suffices.
	maxRequestCount = 8
	// refusalTimeout is how long refusals may block a proposal. It allows for a check, or for the download of a proof.
	refusalTimeout = 15 * time.Second
)

// Indexer is the component with which a publisher maintains checkpoint.Index.
type Indexer struct {
	// Builder is nil until the term's first checkpoint is committed.
	*Builder
	// EndTerm gives up the current term.
	EndTerm func()

	context *core.Context
	source  Source
	// committee is nil between terms.
	committee *membership.Committee
	// wasRefused is set from a term that refusals have ended until the next commit.
	wasRefused bool

	// candidate is the span that requestCount commits have asked the voters to check, or zero.
	candidate    checkpoint.Span
	requestCount int
	// isOffered is set from the addition of candidate to a proposal until the next commit.
	isOffered  bool
	hasChecked map[identity.NodeID]bool
	// refusedAt has the time at which each voter first refused the uncommitted proposal.
	refusedAt map[identity.NodeID]time.Duration
}

// NewIndexer returns an indexer that starts work with election.TermWon.
func NewIndexer(context *core.Context, source Source) *Indexer {
	return &Indexer{context: context, source: source, hasChecked: map[identity.NodeID]bool{}, refusedAt: map[identity.NodeID]time.Duration{}}
}

// HandleEvent implements core.Component.
func (i *Indexer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case election.TermWon:
		i.resetTerm(event.Committee)
	case election.TermLost:
		i.resetTerm(nil)
	case core.TermStarted:
		i.Builder, i.wasRefused = NewBuilder(i.source, event.Checkpoint), false
		clear(i.refusedAt)
	case core.CheckpointCommitted:
		i.isOffered = false
		if clear(i.refusedAt); i.Builder != nil {
			i.ApplyCheckpoint(event.Checkpoint)
			i.requestChecks()
		}
	case core.PeerDisconnected:
		delete(i.hasChecked, event.Peer)
		delete(i.refusedAt, event.Peer)
	case core.MessageReceived:
		if report, isReport := event.Message.(*wire.SpanReport); isReport && i.committee != nil && i.committee.HasSeat(event.Peer) {
			i.handleReport(event.Peer, report)
		}
	}
}

func (i *Indexer) resetTerm(committee *membership.Committee) {
	i.committee, i.Builder, i.candidate, i.isOffered = committee, nil, checkpoint.Span{}, false
	clear(i.refusedAt)
}

// listConnectedVoters also returns the size of a quorum.
func (i *Indexer) listConnectedVoters() (connected []identity.NodeID, quorum int) {
	voters := i.committee.ListVoters(i.context.Directory)
	for _, id := range voters {
		if i.context.Peers.Get(id) != nil {
			connected = append(connected, id)
		}
	}
	return connected, membership.GetQuorum(len(voters))
}

func (i *Indexer) requestChecks() {
	span, ok := i.GetCandidate()
	if span != i.candidate {
		i.candidate, i.requestCount = span, 0
		clear(i.hasChecked)
	}
	if !ok {
		return
	}
	i.requestCount++
	voters, _ := i.listConnectedVoters()
	for _, id := range voters {
		if !i.hasChecked[id] {
			i.context.Send(id, &wire.SpanRequest{Span: encodeSpan(span)})
		}
	}
}

func (i *Indexer) handleReport(voter identity.NodeID, report *wire.SpanReport) {
	if !report.IsRefusal {
		if delete(i.refusedAt, voter); bytes.Equal(report.Span, encodeSpan(i.candidate)) {
			i.hasChecked[voter] = true
		}
		return
	}
	delete(i.hasChecked, voter)
	if _, hasRefused := i.refusedAt[voter]; !hasRefused {
		i.refusedAt[voter] = i.context.Now
	}
	connected, quorum := i.listConnectedVoters()
	timeout := refusalTimeout
	if len(connected)-len(i.refusedAt) >= quorum {
		// The others could commit, unless some never vote. A lone refusal must not end a term between two commits.
		if i.Builder != nil && (!i.isOffered || !bytes.Equal(report.Span, encodeSpan(i.candidate))) {
			return
		}
		timeout += 2 * i.context.Config.GetVerdictTimeout()
	}
	if quorum <= len(connected) && i.context.Now-i.refusedAt[voter] >= timeout {
		i.wasRefused = true
		i.EndTerm()
	}
}

// AmendProposal implements certification.SectionSource.
func (i *Indexer) AmendProposal(_ checkpoint.Contents, next *checkpoint.Contents) (isDue bool) {
	if i.candidate != (checkpoint.Span{}) {
		connected, quorum := i.listConnectedVoters()
		checked := slices.DeleteFunc(slices.Clone(connected), func(id identity.NodeID) bool { return !i.hasChecked[id] })
		if len(checked) >= quorum && (len(checked) == len(connected) || i.requestCount >= maxRequestCount) {
			next.Index, i.isOffered = next.Index.AddSpan(i.candidate), true
		}
	}
	if len(next.Index) > 0 && next.Index[0].Last < next.Retention.Floor {
		next.Index = next.Index.DropBefore(next.Retention.Floor)
	}
	return false
}

// SelectInherited returns the index of a term's first checkpoint, given that of the newest signed one. After refusals
// have ended a term, it keeps only the spans that any voter can learn from this node's proof.
func (i *Indexer) SelectInherited(inherited checkpoint.Index) checkpoint.Index {
	if !i.wasRefused {
		return inherited
	}
	proven := checkpoint.SelectNewest(i.context.Proof.GetCheckpoint(), checkpoint.GetBase(i.context.Config.Network))
	return slices.DeleteFunc(slices.Clone(inherited), func(span checkpoint.Span) bool { return proven == nil || !slices.Contains(proven.Index, span) })
}
