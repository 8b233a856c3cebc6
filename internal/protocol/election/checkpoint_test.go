package election

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// grantTerm returns a term of node 0, and the voter's answer to its claim.
func (s *script) grantTerm(counter uint64) (round.Term, *wire.VoterState) {
	message := s.newClaim(0, counter, s.Registry.GetCommittee())
	return claim(message.Claim).getTerm(), s.sendMessage(0, message)
}

// storeChain gives the voter count descendants of parent.
func (s *script) storeChain(term round.Term, parent round.ID, count int) (ids []round.ID) {
	for range count {
		header, err := round.HeaderFields{NetworkID: s.File.NetworkID, Parent: parent, Term: term}.Sign(s.PublisherKey)
		require.NoError(s.t, err)
		require.NoError(s.t, s.disk.Commit(store.Batch{Header: header}))
		parent, ids = header.ID, append(ids, header.ID)
	}
	return ids
}

func (s *script) encodeCheckpoint(term round.Term, counted ...round.ID) []byte {
	contents := checkpoint.Contents{Term: term, FirstRound: 1, FirstSealedRound: 1, Sections: checkpoint.Sections{Recoveries: s.recoveries}}
	for _, id := range counted {
		contents = contents.AddRound(id)
	}
	return contents.Sign(s.PublisherKey, s.File.NetworkID).Encode()
}

// proposeRounds reports whether the voter votes for the checkpoint that counts these rounds.
func (s *script) proposeRounds(term round.Term, counted ...round.ID) bool {
	s.voteCount = 0
	s.sendMessage(0, &wire.CheckpointProposal{Checkpoint: s.encodeCheckpoint(term, counted...)})
	return s.voteCount > 0
}

func TestVoteIsDurableAndIsReportedWithTheNextGrant(t *testing.T) {
	s := newScript(t)
	term, _ := s.grantTerm(5)
	ids := s.storeChain(term, round.ID{}, 2)
	s.disk.SetWriteError(errors.New("disk is full"))
	require.False(t, s.proposeRounds(term, ids[0]))
	s.disk.SetWriteError(nil)
	require.True(t, s.proposeRounds(term, ids[0]))
	s.startVoter()
	require.False(t, s.proposeRounds(term), "an older checkpoint")
	_, state := s.grantTerm(6)
	require.Equal(t, s.encodeCheckpoint(term, ids[0]), state.NewestCheckpoint)
	require.False(t, s.proposeRounds(term, ids...), "a checkpoint of the lower term")
}

func TestVoterRefusesAChangeOfCommittedRounds(t *testing.T) {
	s := newScript(t)
	term, _ := s.grantTerm(5)
	ids := s.storeChain(term, round.ID{}, 4)
	require.True(t, s.proposeRounds(term, ids[:2]...))
	require.True(t, s.proposeRounds(term, ids[:3]...))
	require.False(t, s.proposeRounds(term, ids[0], ids[1], ids[3]), "a retraction within the term")
	s.startVoter()
	term, _ = s.grantTerm(6)
	require.False(t, s.proposeRounds(term, ids[0]), "a shorter checkpoint")
	require.False(t, s.proposeRounds(term, ids[0], ids[2]), "a retraction of round 2")
	require.False(t, s.proposeRounds(term, ids[1], ids[2]), "a retraction of round 1")
	branch := s.storeChain(term, ids[0], 2)
	require.False(t, s.proposeRounds(term, ids[0], branch[0], branch[1]), "another round 2")
	require.False(t, s.proposeRounds(term, ids[:2]...), "round 3 may have been committed")
	require.True(t, s.proposeRounds(term, ids[:3]...))
}

// learnProof gives the voter a proof of contents. It has the voter's own vote if isSigner is set.
func (s *script) learnProof(encoded []byte, isSigner bool) {
	committed, err := checkpoint.Decode(encoded)
	require.NoError(s.t, err)
	s.context.Proof = &checkpoint.Proof{Checkpoint: committed}
	s.context.Proof.Committee = s.Registry.GetCommittee()
	if isSigner {
		s.context.Proof.Votes = []checkpoint.Vote{checkpoint.SignVote(s.Nodes[2].PrivateKey, s.File.NetworkID, committed.Hash)}
	}
	s.runEvents(core.CheckpointLearned{Proof: s.context.Proof})
}

func TestOnlyANewerProofReleasesAVoterFromItsLastVote(t *testing.T) {
	s := newScript(t)
	first, _ := s.grantTerm(5)
	ids := s.storeChain(first, round.ID{}, 3)
	require.True(t, s.proposeRounds(first, ids[0]))
	require.True(t, s.proposeRounds(first, ids[:2]...))
	s.learnProof(s.encodeCheckpoint(first, ids[0]), true)
	second, _ := s.grantTerm(6)
	require.False(t, s.proposeRounds(second, ids[0]))
	require.False(t, s.proposeRounds(second, ids[0], ids[2]))
	require.Equal(t, []int{2, 2}, []int{s.refusalCount, s.proofRequestCount})
	s.learnProof(s.encodeCheckpoint(second, ids[0]), false)
	require.True(t, s.proposeRounds(second, ids[0], ids[2]))
}

func TestVoterSeeksAProofIfAHigherTermHasAnotherTokenLog(t *testing.T) {
	s, condition := newScript(t), &switchedCondition{isMet: true}
	s.voter.AddCondition(condition)
	for counter := range uint64(2) {
		term, _ := s.grantTerm(5 + counter)
		contents := checkpoint.Contents{Term: term, FirstRound: 1, FirstSealedRound: 1}
		contents.Tokens.Length = 1 + uint32(counter)
		s.sendMessage(0, &wire.CheckpointProposal{Checkpoint: contents.Sign(s.PublisherKey, s.File.NetworkID).Encode()})
		condition.isMet = false
	}
	require.Equal(t, []int{1, 1, 1}, []int{s.voteCount, s.refusalCount, s.proofRequestCount})
}

func TestVoterKeepsAProofThatIsOlderThanItsLastVote(t *testing.T) {
	s := newScript(t)
	first, _ := s.grantTerm(5)
	ids := s.storeChain(first, round.ID{}, 3)
	second, _ := s.grantTerm(6)
	require.True(t, s.proposeRounds(second, ids[0]))
	s.learnProof(s.encodeCheckpoint(first, ids[:2]...), false)
	require.False(t, s.proposeRounds(second, ids[0], ids[2]))
	require.True(t, s.proposeRounds(second, ids...))
}

func TestRecoveringVoterAdoptsNothingThatRetractsItsProof(t *testing.T) {
	s := newScript(t)
	s.disk = storetest.NewMemory()
	s.startVoter()
	term, refusal := s.grantTerm(6)
	s.learnProof(s.encodeCheckpoint(round.Term{Counter: 5}, round.ID{Number: 1}), false)
	message := s.newClaim(0, 6, s.Registry.GetCommittee())
	message.RecoveryNonce, message.NewestCheckpoint = refusal.RecoveryNonce, s.encodeCheckpoint(term)
	s.sendMessage(0, message)
	require.False(t, s.proposeRounds(term))
	message.NewestCheckpoint = s.encodeCheckpoint(term, round.ID{Number: 1})
	s.requireGranted(6, s.sendMessage(0, message))
}

func TestVoterRecoversOnceAProofHasAVoteThatItForgot(t *testing.T) {
	s := newScript(t)
	term, _ := s.grantTerm(5)
	ids := s.storeChain(term, round.ID{}, 3)
	require.True(t, s.proposeRounds(term, ids[0]))
	s.learnProof(s.encodeCheckpoint(term, ids[0]), true)
	s.learnProof(s.encodeCheckpoint(term, ids[:2]...), false)
	_, state := s.grantTerm(5)
	require.Zero(t, state.RecoveryNonce)
	s.learnProof(s.encodeCheckpoint(term, ids...), true)
	_, state = s.grantTerm(6)
	require.NotZero(t, state.RecoveryNonce)
	require.Equal(t, term, claim(state.Grants[0].Claim).getTerm())
	require.False(t, s.context.IsVoteIntact)
}

func TestRecoveringVoterAdoptsTheNewestCheckpoint(t *testing.T) {
	s := newScript(t)
	s.disk = storetest.NewMemory()
	s.startVoter()
	term, refusal := s.grantTerm(5)
	message := s.newClaim(0, 5, s.Registry.GetCommittee())
	message.RecoveryNonce, message.NewestCheckpoint = refusal.RecoveryNonce, s.encodeCheckpoint(term, round.ID{Number: 1})
	s.requireGranted(5, s.sendMessage(0, message))
	s.startVoter()
	_, state := s.grantTerm(6)
	require.Equal(t, message.NewestCheckpoint, state.NewestCheckpoint)
}

func TestVoterRefusesATermWithoutSeals(t *testing.T) {
	s := newScript(t)
	s.grantTerm(7)
	signed := signClaim(s.getConfig(1), round.Term{
		Counter: 8, Committee: s.Registry.GetCommittee().Hash, Publisher: round.Hash(s.Nodes[1].NodeID),
	})
	s.requireGranted(7, s.sendMessage(1, &wire.TermClaim{Claim: signed[:]}))
}

func TestVoterAcceptsABaseBelowItsCommittedRound(t *testing.T) {
	s := newScript(t)
	term, _ := s.grantTerm(5)
	ids := s.storeChain(term, round.ID{}, 4)
	require.True(t, s.proposeRounds(term, ids[:3]...))
	require.True(t, s.proposeRounds(term, ids...))
	header, err := s.disk.ReadHeader(ids[0])
	require.NoError(t, err)
	base, err := checkpoint.Decode(s.encodeCheckpoint(term, ids[0]))
	require.NoError(t, err)
	s.File, err = s.File.SignUpdate(s.RegistryKey, network.Change{HasBase: true, BaseHeader: header.Encode(), BaseCheckpoint: base.EncodeContents()})
	require.NoError(t, err)
	s.startVoter()
	term.Configuration = 1
	signed := signClaim(s.getConfig(0), term)
	s.sendMessage(0, &wire.TermClaim{Claim: signed[:], EndedTerm: s.encodeEndedTerm(0)})
	require.False(t, s.proposeRounds(term), "a retraction of the base")
	require.True(t, s.proposeRounds(term, ids[0]))
}

func TestVoterAcceptsAGapThatOnlyAnUncommittedCheckpointDeleted(t *testing.T) {
	s := newScript(t)
	term, _ := s.grantTerm(5)
	ids := s.storeChain(term, round.ID{}, 4)
	isVoted := func(contents checkpoint.Contents) bool {
		s.voteCount, contents.Term = 0, term
		s.sendMessage(0, &wire.CheckpointProposal{Checkpoint: contents.Sign(s.PublisherKey, s.File.NetworkID).Encode()})
		return s.voteCount > 0
	}
	empty := checkpoint.Contents{FirstRound: 1, FirstSealedRound: 1}
	committed := empty.AddRound(ids[0]).AddRound(ids[2])
	uncommitted := committed.AddRound(ids[3])
	uncommitted.Retention.Floor = 3
	require.True(t, isVoted(committed))
	require.True(t, isVoted(uncommitted.PruneGaps()))
	s.startVoter()
	term, _ = s.grantTerm(6)
	require.False(t, isVoted(empty.AddRound(ids[0]).AddRound(ids[1]).AddRound(ids[2])), "round 2 was given up")
	require.False(t, isVoted(committed), "the floor may have been committed")
	committed.Term = term
	s.learnProof(committed.Sign(s.PublisherKey, s.File.NetworkID).Encode(), false)
	require.True(t, isVoted(committed.AddRound(ids[3])))
}

// The publisher supplies no report of the outgoing committee.
func TestNewVoterCannotBeMadeToRetractACheckpoint(t *testing.T) {
	s := newScript(t)
	term, _ := s.grantTerm(5)
	require.True(t, s.proposeRounds(term, s.storeChain(term, round.ID{}, 1)...))
	next, err := membership.SignRegistry(s.RegistryKey, s.File.NetworkID, 2, s.Registry.ListMembers())
	require.NoError(t, err)
	s.disk, s.Registry = storetest.NewMemory(), next
	s.startVoter()
	term, refusal := s.grantTerm(6)
	message := s.newClaim(0, 6, next.GetCommittee())
	message.RecoveryNonce = refusal.RecoveryNonce
	s.sendMessage(0, message)
	require.False(t, s.proposeRounds(term))
}
