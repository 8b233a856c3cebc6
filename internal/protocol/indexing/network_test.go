package indexing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// scenario is a network with five voters. Its rounds are synthetic, so its spans have no summary.
type scenario struct {
	*protocoltest.Network
	t      *testing.T
	signer *protocoltest.Signer
	// refusalCount and votes describe what the publisher has received.
	refusalCount int
	votes        map[round.Hash]int
}

func newScenario(t *testing.T) *scenario {
	s := &scenario{Network: protocoltest.NewNetwork(t, 4, 1), t: t, votes: map[round.Hash]int{}}
	s.signer = s.NewSigner(s.Publisher)
	observe := s.Publisher.Observe
	s.Publisher.Observe = func(step engine.Step) {
		observe(step)
		received, _ := step.Event.(core.MessageReceived)
		switch message := received.Message.(type) {
		case *wire.CheckpointVote:
			s.votes[round.Hash(message.CheckpointHash)]++
		case *wire.SpanReport:
			if message.IsRefusal {
				s.refusalCount++
			}
		}
	}
	return s
}

// commitRound commits a round of one row, whose index has indexBytes.
func (s *scenario) commitRound(indexBytes int) *round.Header {
	s.signer.WaitForTerm()
	draft := s.signer.SignRound(1).Header
	header, err := round.HeaderFields{
		NetworkID: draft.NetworkID, Parent: draft.GetParentID(), Term: draft.Term, ReleasedAt: draft.ReleasedAt,
		Commitments: draft.Commitments, IndexBytes: indexBytes,
	}.Sign(s.signer.Machine.Config.PublisherPrivateKey)
	require.NoError(s.t, err)
	built := s.GetRound(header)
	require.NoError(s.t, s.signer.Store.Commit(built.GetBatch(round.AllColumns())))
	s.signer.SetTip(header.ID)
	s.signer.Inject(core.RoundReleased{Header: header, Columns: built.Columns})
	s.signer.WaitForCheckpoint(header)
	s.Run(protocoltest.Interval)
	return header
}

// proposeEmptySpan sends voters a checkpoint that says that no round up to last has an entry, and returns the count of their votes.
func (s *scenario) proposeEmptySpan(last round.ID, voters ...*engine.Node) (voteCount int) {
	contents, config := s.signer.Checkpoint.Contents, s.signer.Machine.Config
	contents.Revision, contents.Index = contents.Revision+1, checkpoint.Index{{First: 1, Last: last.Number, Level: 1, Round: last}}
	proposed := contents.Sign(config.PublisherPrivateKey, config.NetworkID)
	for range 2 { // The first proposal starts the check.
		s.signer.Inject(fetch.Call{Function: func(engine *fetch.Engine) {
			for _, voter := range voters {
				engine.GetContext().Send(voter.Machine.Config.NodeID, &wire.CheckpointProposal{Checkpoint: proposed.Encode()})
			}
		}})
		s.Run(time.Second)
	}
	return s.votes[proposed.Hash]
}

func TestVotersSignOnlyATrueSpan(t *testing.T) {
	for indexBytes, expectedCount := range map[int]int{0: 4, 100: 0} {
		s := newScenario(t)
		s.commitRound(indexBytes)
		require.Equal(t, expectedCount, s.proposeEmptySpan(s.commitRound(0).ID, s.Members...))
	}
}

// commitFirstSpan skips round numbers, so that the first span is due at once.
func (s *scenario) commitFirstSpan() {
	s.signer.SetTip(round.ID{Number: 600, Hash: s.commitRound(0).Hash})
	for range 4 {
		s.commitRound(0)
	}
	require.Len(s.t, s.signer.Checkpoint.Index, 1)
}

func TestSpanIsCheckedBeforeItIsProposed(t *testing.T) {
	s := newScenario(t)
	s.commitFirstSpan()
	require.Zero(t, s.refusalCount)
}

func TestVoterThatMissedASpanLearnsItFromTheProof(t *testing.T) {
	s := newScenario(t)
	s.commitRound(0)
	protocoltest.SetPartition(1, s.Members[:2]...)
	s.Run(time.Minute)
	s.commitFirstSpan()
	expected := s.signer.Checkpoint.Index
	protocoltest.SetPartition(0, s.Members[:2]...)
	s.Run(time.Minute)
	s.Members[2].Kill()
	s.Members[3].Kill()
	s.commitRound(0)
	require.Equal(t, expected, s.signer.Checkpoint.Index)
	require.Len(t, s.signer.Terms, 1)
}

func TestInheritedSpanStopsNoTerm(t *testing.T) {
	for _, isCheckable := range []bool{true, false} {
		s := newScenario(t)
		s.commitRound(0)
		require.Equal(t, 2, s.proposeEmptySpan(s.commitRound(0).ID, s.Members[:2]...))
		for _, node := range slices.DeleteFunc(slices.Clone(s.Nodes), func(*engine.Node) bool { return isCheckable }) {
			require.NoError(t, node.Store.PruneBefore(2))
		}
		s.signer.Restart(s.signer.Store)
		s.commitRound(0)
		require.Equal(t, isCheckable, len(s.signer.Checkpoint.Index) == 1)
	}
}

// Two voters have signed the span, two cannot check it, and one stays connected without voting.
func TestUncheckableSpanStopsNoTermBesideSilentVoters(t *testing.T) {
	s := newScenario(t)
	s.commitRound(0)
	require.Equal(t, 2, s.proposeEmptySpan(s.commitRound(0).ID, s.Members[:2]...))
	for _, node := range s.Nodes {
		require.NoError(t, node.Store.PruneBefore(2))
	}
	silent := s.Members[2].ID
	s.signer.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return voteFilter{machine, silent} }
	s.signer.Restart(s.signer.Store)
	require.True(t, s.RunUntil(10*time.Minute, s.signer.HasTerm))
	s.commitRound(0)
	require.Empty(t, s.signer.Checkpoint.Index)
}

// voteFilter drops the votes and span reports of one voter, which stays connected.
type voteFilter struct {
	*protocol.Machine
	silent identity.NodeID
}

func (f voteFilter) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	switch received.Message.(type) {
	case *wire.CheckpointVote, *wire.SpanReport:
		if received.Peer == f.silent {
			event = core.TimerExpired{}
		}
	}
	return f.Machine.Step(clock, event)
}

// No round is committed for a while, as when each takes long to certify. One voter refuses a span that nobody has proposed.
func TestRefusalsOfAnUnproposedSpanEndNoTerm(t *testing.T) {
	s := newScenario(t)
	s.commitRound(0)
	refusal := &wire.SpanReport{Span: checkpoint.AppendSpans(nil, []checkpoint.Span{{}}), IsRefusal: true}
	for range 10 {
		s.signer.Inject(core.MessageReceived{Peer: s.Members[0].ID, Message: refusal})
		s.Run(protocoltest.Interval)
	}
	require.Len(t, s.signer.Terms, 1)
	require.True(t, s.signer.HasTerm())
}
