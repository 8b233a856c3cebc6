package election

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// script drives one voter, node 2, with messages of the publishers, nodes 0 and 1.
type script struct {
	*provision.Network
	t       *testing.T
	context *core.Context
	voter   *Voter
	disk    *storetest.Memory
	// extraIndex is added to the voter's index in a network with several.
	extraIndex int
	// relayed is nil, or collects the messages about reports. Otherwise the publisher passes them on to the only voter.
	relayed *[]wire.Message
	// recoveries is the section of the checkpoints that the script signs.
	recoveries checkpoint.Recoveries
	// These count the votes, the refusals and the calls of Voter.RequestProof.
	voteCount, refusalCount, proofRequestCount int
}

func (s *script) GetRegistry() *membership.Registry { return s.Registry }
func (s *script) IsDirectoryBehind() bool           { return false }

// newScript returns a voter that has granted term 5 of node 0.
func newScript(t *testing.T) *script {
	provisioned, err := provision.Generate(provision.Options{Seed: provision.NewSeed(1), Nodes: []provision.NodeOptions{{IsPublisher: true}, {IsPublisher: true}, {}}})
	require.NoError(t, err)
	s := &script{Network: provisioned, t: t, disk: storetest.NewMemory()}
	s.startVoter()
	message := s.newClaim(0, 5, s.Registry.GetCommittee())
	refusal := s.sendMessage(0, message)
	require.Empty(t, refusal.Grants, "a voter with an empty disk grants nothing by itself")
	message.RecoveryNonce = refusal.RecoveryNonce
	s.requireGranted(5, s.sendMessage(0, message))
	return s
}

func (s *script) getConfig(index int) *core.Config {
	return &core.Config{
		Parameters: s.File.Parameters, Network: s.File, PublisherPrivateKey: s.PublisherKey,
		NodeID: s.Nodes[index].NodeID, PrivateKey: s.Nodes[index].PrivateKey,
	}
}

func (s *script) startVoter() {
	s.context = core.NewContext(s.getConfig(2+s.extraIndex), core.InitialState{Directory: membership.NewDirectory([]*membership.Record{s.Nodes[0].NewRecord(), s.Nodes[1].NewRecord()})})
	s.voter = NewVoter(s.context, s)
	s.voter.RequestProof = func(identity.NodeID) { s.proofRequestCount++ }
	s.context.AddComponents(s.voter)
	s.runEvents(core.Started{}, core.PeerConnected{Peer: s.Nodes[0].NodeID}, core.PeerConnected{Peer: s.Nodes[1].NodeID})
}

// runEvents runs events and their jobs, and returns the last reply, or nil.
func (s *script) runEvents(events ...core.Event) (state *wire.VoterState) {
	for ; len(events) > 0; events = events[1:] {
		for _, action := range s.context.Step(s.context.Clock, events[0]) {
			switch action := action.(type) {
			case core.RunJob:
				action.Job.Run(core.Resources{Store: s.disk})
				events = append(events, core.JobFinished{ID: action.ID})
			case core.Send:
				switch message := action.Message.(type) {
				case *wire.CheckpointVote:
					s.voteCount++
				case *wire.CheckpointRefusal:
					s.refusalCount++
				case *wire.VoteReportRequest, *wire.VoteReport:
					if s.relayed == nil {
						events = append(events, core.MessageReceived{Peer: action.Peer, Message: message})
					} else {
						*s.relayed = append(*s.relayed, message)
					}
				case *wire.VoterState:
					state = message
				}
			}
		}
	}
	return state
}

func (s *script) sendMessage(sender int, message wire.Message) *wire.VoterState {
	return s.runEvents(core.MessageReceived{Peer: s.Nodes[sender].NodeID, Message: message})
}

func (s *script) newClaim(publisher int, counter uint64, committee *membership.Committee) *wire.TermClaim {
	signed := signClaim(s.getConfig(publisher), round.Term{
		Counter: counter, Nonce: round.NewSealingNonce(0), Committee: committee.Hash,
		Publisher: round.Hash(s.Nodes[publisher].NodeID),
	})
	return &wire.TermClaim{Claim: signed[:], Known: &wire.KnownState{}, RenewsLease: true, EndedTerm: s.encodeEndedTerm(publisher)}
}

// encodeEndedTerm returns the granted term if publisher holds it, as after a restart of that.
func (s *script) encodeEndedTerm(publisher int) []byte {
	if granted := s.voter.promised.getClaim(); granted.getNodeID() == s.Nodes[publisher].NodeID {
		return granted.getTerm().Encode()
	}
	return nil
}

func (s *script) requireGranted(expectedCounter uint64, state *wire.VoterState) {
	s.t.Helper()
	term, _, ok := s.voter.GetReceiptTerm()
	require.True(s.t, ok)
	require.Equal(s.t, expectedCounter, term.Counter)
	require.Equal(s.t, term, claim(state.Grants[len(state.Grants)-1].Claim).getTerm())
}

func TestVoterRefusesALowerTermAlsoAfterARestart(t *testing.T) {
	s := newScript(t)
	s.startVoter()
	s.requireGranted(5, s.sendMessage(1, s.newClaim(1, 4, s.Registry.GetCommittee())))
	s.requireGranted(6, s.sendMessage(1, s.newClaim(1, 6, s.Registry.GetCommittee())))
}

func TestVoterRefusesAnotherNodesClaimAndAnUnsignedOne(t *testing.T) {
	s := newScript(t)
	message := s.newClaim(0, 6, s.Registry.GetCommittee())
	s.requireGranted(5, s.sendMessage(1, message))
	message.Claim[15]++
	require.Nil(t, s.sendMessage(0, message))
	require.True(t, s.context.Peers.IsBanned(s.Nodes[0].NodeID))
}

func TestVoterRefusesTheOlderCommitteeAfterAChange(t *testing.T) {
	s := newScript(t)
	next, err := membership.SignRegistry(s.RegistryKey, s.File.NetworkID, 2, s.Registry.ListMembers())
	require.NoError(t, err)
	message := s.newClaim(0, 6, next.GetCommittee())
	require.True(t, s.sendMessage(0, message).NeedsCommittee)
	message.Committee = next.GetCommittee().Encode()
	require.Len(t, s.sendMessage(0, message).Grants, 2)
	s.requireGranted(6, s.sendMessage(1, s.newClaim(1, 7, s.Registry.GetCommittee())))
}

func TestVoterRefusesARetiredCommitteeAfterAnUpdate(t *testing.T) {
	for _, hasProof := range []bool{false, true} {
		s := newScript(t)
		next, err := membership.SignRegistry(s.RegistryKey, s.File.NetworkID, 2, s.Registry.ListMembers())
		require.NoError(t, err)
		message := s.newClaim(0, 6, next.GetCommittee())
		if message.Committee = next.GetCommittee().Encode(); !hasProof {
			s.requireGranted(6, s.sendMessage(0, message))
		}
		s.File, err = s.File.SignUpdate(s.RegistryKey, network.Change{})
		require.NoError(t, err)
		if s.startVoter(); hasProof {
			s.learnProof(s.encodeCheckpoint(claim(message.Claim).getTerm()), false)
			s.context.Proof.Committee = next.GetCommittee()
		}
		term := claim(s.newClaim(1, 1000, s.Registry.GetCommittee()).Claim).getTerm()
		term.Configuration = s.File.GetConfigurationVersion()
		signed := signClaim(s.getConfig(1), term)
		s.sendMessage(1, &wire.TermClaim{Claim: signed[:]})
		granted, _, _ := s.voter.GetReceiptTerm()
		require.NotEqual(t, term, granted)
	}
}

func TestLeaseExcludesAllButItsHolderAndItsRestart(t *testing.T) {
	s := newScript(t)
	isLeased := func(sender int, ownTerm round.Term) bool {
		return s.sendMessage(sender, &wire.TermPoll{PollId: 1, OwnTerm: ownTerm.Encode()}).IsLeased
	}
	granted, _, _ := s.voter.GetReceiptTerm()
	require.False(t, isLeased(0, granted))
	require.False(t, isLeased(0, round.Term{}))
	require.True(t, isLeased(0, round.Term{Counter: 4}), "this process was replaced by another with its identity")
	require.True(t, isLeased(1, round.Term{}))
	s.context.Now += getLeaseDuration(s.context.Config)
	require.False(t, isLeased(1, round.Term{}))
}

func TestLeaseOutlastsARestartAndAnUpdate(t *testing.T) {
	s := newScript(t)
	duration := getLeaseDuration(s.context.Config)
	var err error
	s.File, err = s.File.SignUpdate(s.RegistryKey, network.Change{Interval: s.File.Interval / 4})
	require.NoError(t, err)
	s.startVoter()
	isLeased := func(sender int) bool { return s.sendMessage(sender, &wire.TermPoll{PollId: 1}).IsLeased }
	require.False(t, isLeased(0))
	s.context.Now += duration - 1
	require.True(t, isLeased(1), "the former publisher counts with the earlier interval")
	s.context.Now++
	require.False(t, isLeased(1))
}

// The higher claim follows a poll that preceded the last heartbeat.
func TestVoterVotesForNoSuccessorDuringALease(t *testing.T) {
	var endedTerm round.Term
	isVoted := func(s *script, publisher int) bool {
		message := s.newClaim(publisher, 6, s.Registry.GetCommittee())
		message.EndedTerm = endedTerm.Encode()
		s.requireGranted(6, s.sendMessage(publisher, message))
		s.voteCount = 0
		s.sendMessage(publisher, &wire.CheckpointProposal{Checkpoint: s.encodeCheckpoint(claim(message.Claim).getTerm())})
		return s.voteCount > 0
	}
	startTerm := func() *script {
		s := newScript(t)
		term, _ := s.grantTerm(5)
		require.True(t, s.proposeRounds(term))
		return s
	}
	s := startTerm()
	require.False(t, isVoted(s, 1))
	s.context.Now += getLeaseDuration(s.context.Config)
	require.True(t, isVoted(s, 1))
	require.True(t, isVoted(newScript(t), 1), "a term that never started confirms no list")

	require.False(t, isVoted(startTerm(), 0), "a second process with the identity of the holder")
	s = startTerm()
	endedTerm, _, _ = s.voter.GetReceiptTerm()
	require.True(t, isVoted(s, 0), "a restart of the holder")
}

func TestVoterRefusesAContinuationAfterAHigherGrant(t *testing.T) {
	s := newScript(t)
	ended, _, _ := s.voter.GetReceiptTerm()
	s.sendMessage(1, s.newClaim(1, 6, s.Registry.GetCommittee()))
	message := s.newClaim(0, 7, s.Registry.GetCommittee())
	message.EndedTerm, message.IsContinuation = ended.Encode(), true
	s.requireGranted(6, s.sendMessage(0, message))
	ended, _, _ = s.voter.GetReceiptTerm()
	message.EndedTerm = ended.Encode()
	s.requireGranted(7, s.sendMessage(0, message))
}
