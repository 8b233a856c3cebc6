package registrar

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// A large registry of the previous release has no committee, and so 0 of 0 voters answer.
func TestAnswersWithoutACommitteeAreRefused(t *testing.T) {
	require.ErrorIs(t, new(memberScan).checkAnswers(nil), errNoCommittee)
}

// Four restored voters answer. The registry has eight more members, which may have taken over.
func TestRestoredCommitteeNeedsTheAnswersOfTheRegisteredOne(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{8}, 12)...)
		s := scanMocks(t, n)
		s.acting, s.isVoteIntact = &membership.Committee{}, map[identity.NodeID]bool{}
		for index, record := range n.Records {
			if index < 4 {
				s.acting.Seats = append(s.acting.Seats, record.NodeID)
			} else {
				delete(s.newestHeaders, record.NodeID)
			}
		}
		s.isVoteIntact[s.acting.Seats[0]] = true
		require.ErrorContains(t, s.checkSilentVoters(nil), "8 silent voters")
		s.isVoteIntact[s.acting.Seats[1]] = true
		require.NoError(t, s.checkSilentVoters(nil))
	})
}

// Two of the proof's five voters have become publishers, and a third is silent.
func TestVotersThatBecamePublishersCountAsLost(t *testing.T) {
	s := &memberScan{acting: &membership.Committee{}, newestHeaders: map[identity.NodeID]*round.Header{}, isVoteIntact: map[identity.NodeID]bool{}}
	var records []*membership.Record
	for index := range byte(5) {
		id := identity.NodeID{index}
		records = append(records, &membership.Record{NodeID: id})
		records[index].IsPublisher = index < 2
		s.acting.Seats, s.newestHeaders[id], s.isVoteIntact[id] = append(s.acting.Seats, id), nil, index > 2
	}
	s.directory = membership.NewDirectory(records)
	require.True(t, s.isHalfIntact(s.acting))
	s.checkpoints.proof = &checkpoint.Proof{Electorate: certificate.Electorate{Committee: s.acting}}
	require.False(t, s.isHalfIntact(s.acting))
}

func TestReplacementAfterARestoreNeedsTheMembersWithoutASeat(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{8}, 4)...)
		s, unseated := scanMocks(t, n), n.Records[3].NodeID
		var seats []identity.NodeID
		for _, record := range n.Records[:3] {
			seats, s.checkpoints.committeeHistories[record.NodeID] = append(seats, record.NodeID), nil
		}
		slices.SortFunc(seats, identity.NodeID.Compare)
		var err error
		s.registry, err = membership.SignSeatedRegistry(n.RegistryKey, n.File.NetworkID, 2, n.Registry.ListMembers(), seats, n.Registry)
		require.NoError(t, err)
		s.acting = s.registry.GetCommittee()
		delete(s.newestHeaders, unseated)
		u := &updater{Registrar: &Registrar{hasRound: true}}
		require.ErrorContains(t, u.checkSilentNodes(s), unseated.String())
		u.LostMembers = []identity.NodeID{unseated}
		require.NoError(t, u.checkSilentNodes(s))
	})
}

func TestRotationRefusesABaseBeforeACommittedRound(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
		s := scanMocks(t, n)
		s.isVoteIntact, s.oldestRounds = map[identity.NodeID]bool{}, map[identity.NodeID]round.Number{}
		s.checkpoints.signed = map[identity.NodeID]*checkpoint.Checkpoint{}
		_, err := s.findFinalHeader(t.Context(), 0)
		require.NoError(t, err)

		committed := &checkpoint.Checkpoint{Contents: checkpoint.Contents{Round: round.ID{Number: 5}, Term: round.Term{Counter: 100}}}
		s.checkpoints.proof = &checkpoint.Proof{Checkpoint: committed}
		s.checkpoints.proof.Committee = n.Registry.GetCommittee()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = s.findFinalHeader(ctx, 0)
		require.Error(t, err)
		require.ErrorContains(t, s.checkCommittedRound(getHeader(4)), "round 5 is committed")
		require.NoError(t, s.checkCommittedRound(getHeader(5)))
	})
}

func TestScanAsksMembersWithoutASeatIfNoVoterAnswers(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 8, 8, 8)
		newest := n.ReleaseInTerm(n.GetNewestRound(), n.GetFirstTerm())
		lost := identity.NodeID{1}
		registry, err := membership.SignSeatedRegistry(n.RegistryKey, n.File.NetworkID, 2,
			append(slices.Clone(n.Registry.ListMembers()), membership.Member{NodeID: lost}), []identity.NodeID{lost}, n.Registry)
		require.NoError(t, err)
		s, err := newMemberScan(t.Context(), scanMocks(t, n).source, n.File, registry)
		require.NoError(t, err)
		require.Equal(t, newest.Number, s.getNewestRound())
	})
}

func TestBaseFindsTheProofOfATokenChangeAtAHolder(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 64, 64, 64)
		s := scanMocks(t, n)
		contents := n.SignProof(n.ReleaseInTerm(n.GetNewestRound(), n.GetFirstTerm()).ID).Checkpoint.Contents
		contents.Tokens = checkpoint.Tokens{Length: 2, Hash: round.Hash{1}}
		proof := n.SignContents(contents)
		n.Mocks[2].Proof.Store(proof)
		s.checkpoints.signed = map[identity.NodeID]*checkpoint.Checkpoint{n.Records[0].NodeID: proof.Checkpoint}
		s.pollProofHolders(t.Context())
		require.Equal(t, contents.Tokens, s.checkpoints.getProven(n.File).Tokens)
	})
}

func TestDirectoryMayTakeLongerThanThePollOfAMember(t *testing.T) {
	const timeout = 100 * time.Millisecond
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 8)
	n.Mocks[0].ReplyDelay.Store(int64(2 * timeout))
	source, err := openReader(t.Context(), n.File, timeout)
	require.NoError(t, err)
	defer source.Close()
	_, err = source.GetDirectory(t.Context())
	require.NoError(t, err)
}

func TestRefusalOfUncertifiedRoundsNamesALostQuorumAndTheLastCommit(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
		tip := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())
		proof := n.SignProof(tip.ID)
		for range maxUncertifiedRounds + 2 {
			tip = n.ReleaseInTerm(tip.ID, n.GetFirstTerm())
		}
		s := scanMocks(t, n)
		s.earlierHeader, s.checkpoints.proof = tip, proof
		_, _, err := s.inspectChain(t.Context())
		require.ErrorContains(t, err, "the last reported commit is round 1; if the voters have had no quorum")
	})
}

func TestUncertifiedTipNeedsNoHeaderBeforeItsCertifiedAncestor(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
		lost := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())
		parent := lost
		for range maxUncertifiedRounds - 1 {
			parent = n.ReleaseInTerm(parent.ID, n.GetFirstTerm())
		}
		n.StoreCertificate(parent)
		newest := n.ReleaseInTerm(parent.ID, n.GetFirstTerm())
		for _, node := range n.Mocks {
			node.Missing.Store(lost.ID, nil)
		}
		s := scanMocks(t, n)
		s.earlierHeader = newest
		tip, certified, err := s.inspectChain(t.Context())
		require.NoError(t, err)
		require.Equal(t, newest.ID, tip.ID)
		require.Equal(t, parent.ID, certified.Header.ID)
	})
}

// Each mock in turn is the only one with the certified header, so no order of requests can pass by chance.
func TestBaseRoundIsTheCertifiedHeaderWhicheverMemberAnswersFirst(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, slices.Repeat([]int{128}, 8)...)
		n.ReleaseInTerm(round.ID{}, n.GetFirstTerm(), 1)
		laterTerm := n.GetFirstTerm()
		laterTerm.Counter++
		certified := n.ReleaseInTerm(round.ID{}, laterTerm, 2)
		n.StoreCertificate(certified)
		s := scanMocks(t, n)
		for _, holder := range n.Mocks {
			for _, mock := range n.Mocks {
				mock.Missing.Store(certified.ID, true)
			}
			holder.Missing.Delete(certified.ID)
			base, err := s.readChosenHeader(t.Context(), round.ID{Number: 1})
			require.NoError(t, err)
			require.Equal(t, certified.ID, base.ID)
		}
	})
}

func TestBaseRoundIsRequestedAgainFromMembersThatMissedOnePoll(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
		released := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm(), 1)
		s := scanMocks(t, n)
		for _, mock := range n.Mocks[1:] {
			mock.SetFault(readertest.FaultSilent)
		}
		time.AfterFunc(pollTimeout, func() { n.Mocks[1].SetFault(readertest.FaultNone) })
		base, err := s.readChosenHeader(t.Context(), round.ID{Number: 1})
		require.NoError(t, err)
		require.Equal(t, released.ID, base.ID)
	})
}

// A thief's later term forks before round 2, and the only member with that round's certificate stops answering.
func TestSilentHolderDoesNotMakeARoundUncertified(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
		parent := n.ReleaseInTerm(round.ID{}, n.GetFirstTerm())
		genuine := n.ReleaseInTerm(parent.ID, n.GetFirstTerm(), 1)
		laterTerm := n.GetFirstTerm()
		laterTerm.Counter++
		forged := n.ReleaseInTerm(parent.ID, laterTerm, 2)
		n.StoreCertificate(parent)
		n.StoreCertificate(genuine)
		s := scanMocks(t, n)
		s.earlierHeader, s.newestHeaders[n.Records[0].NodeID] = forged, genuine
		for _, mock := range n.Mocks[1:] {
			mock.Certificates.Delete(genuine.Hash)
		}
		n.Mocks[0].SetFault(readertest.FaultSilent)
		_, _, err := s.inspectChain(t.Context())
		require.ErrorContains(t, err, "did not say whether round 2 is certified")
	})
}

// One of three voters is silent. Another may have returned from a snapshot, and the third may have missed the last commit.
func TestRotationDoesNotRelyOnOneRestartedVoterOfThree(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 8, 8, 8)
		s := scanMocks(t, n)
		committee := s.registry.GetCommittee()
		voters := committee.ListVoters(s.directory)
		require.Len(t, voters, 3)
		s.isVoteIntact = map[identity.NodeID]bool{voters[0]: true, voters[1]: true}
		delete(s.newestHeaders, voters[2])
		require.NoError(t, s.checkAnswers(committee))
		s.checkpoints.restarted = voters[:1]
		require.ErrorContains(t, s.checkAnswers(committee), "has not voted since its start")
		s.newestHeaders[voters[2]] = nil
		require.NoError(t, s.checkAnswers(committee))
	})
}
