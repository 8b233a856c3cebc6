package retention_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	networkfile "github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// expireRounds returns marks that call the rounds up to last a window old.
func expireRounds(last round.Number) (marks checkpoint.Marks) {
	for index := range marks {
		marks[index] = last
	}
	return marks
}

func TestVotersRefuseAnEarlyFloorAndEarlyMarks(t *testing.T) {
	s := newScenario(t)
	s.runRounds(windowRounds - 1)
	honest := s.signer.Checkpoint.Retention
	require.Zero(t, s.countVotes(s.signRevision(checkpoint.Retention{Floor: 2, Marks: honest.Marks}), s.listVoters()...))
	require.Zero(t, s.countVotes(s.signRevision(checkpoint.Retention{Floor: 1, Marks: honest.Marks.Merge(expireRounds(1))}), s.listVoters()...))
	require.Zero(t, s.countVotes(s.signRevision(checkpoint.Retention{Marks: honest.Marks}), s.listVoters()...), "a lower floor")
	require.Equal(t, len(s.listVoters()), s.countVotes(s.signRevision(honest), s.listVoters()...))
}

// A proposal that the voters have signed can still be retracted, so its numbers must not age.
func TestUncommittedRoundsDoNotAge(t *testing.T) {
	network := newNetwork(t)
	var areVotesLost atomic.Bool
	var highestReported atomic.Uint64
	filterMessages(network.Publisher, func(received core.MessageReceived) wire.Message {
		if report, isReport := received.Message.(*wire.MarksReport); isReport && len(report.Rounds) > 0 {
			highestReported.Store(max(highestReported.Load(), report.Rounds[0]))
		} else if _, isVote := received.Message.(*wire.CheckpointVote); isVote && areVotesLost.Load() {
			return nil
		}
		return received.Message
	})
	s := startScenario(t, network)
	s.runRounds(2)
	areVotesLost.Store(true)
	s.runRounds(windowRounds)
	require.EqualValues(t, 2, highestReported.Load())
}

// A second proposal tells a voter that the first is committed, which a hostile publisher can pretend to each voter in turn.
func TestSuccessiveProposalsToOneVoterAgeNoRound(t *testing.T) {
	s := newScenario(t)
	s.signer.WaitForCheckpoint(s.runRounds(2))
	s.run(4 * interval)
	s.skipNumbers(300)
	header, voter, config := s.signer.SignRound(0).Header, s.Members[0], s.signer.Machine.Config
	voter.Inject(fetch.Call{Function: func(e *fetch.Engine) { e.GetContext().ObserveHeader(header) }})
	contents := s.signer.Checkpoint.AddRound(header.ID)
	contents.SetCommittees(round.CommitteeRanges{{Committee: header.Term.Committee, First: 1, Last: header.Number}})
	for range 2 {
		proposed := contents.Sign(config.PublisherPrivateKey, config.NetworkID)
		require.Equal(t, 1, s.countVotes(proposed, voter))
		contents.Revision++
	}
	s.run(2 * interval)
	require.EqualValues(t, 2, s.requestMarks(voter)[0])
}

func TestPublisherThatWithholdsTheFloorGetsNoVotesUntilItIsReplaced(t *testing.T) {
	network := newNetwork(t)
	var isHonest atomic.Bool
	filterMessages(network.Publisher, func(received core.MessageReceived) wire.Message {
		if _, isReport := received.Message.(*wire.MarksReport); isReport && !isHonest.Load() {
			return nil
		}
		return received.Message
	})
	s := startScenario(t, network)
	last := s.runRounds(90)
	require.False(t, s.signer.IsCounted(last))
	require.True(t, hasWrongFloorProblem(s.Members[0]))

	// The voters have kept the ages, so the floor catches up at once, and no further.
	isHonest.Store(true)
	s.applyUpdate(networkfile.Change{NewestRound: last.Number}, s.Nodes...)
	s.run(time.Second)
	s.signer.WaitForCheckpoint(s.runRounds(5))
	require.Greater(t, getOldestRound(s.Members[0]), round.Number(70))
	require.False(t, hasWrongFloorProblem(s.Members[0]))
}

func TestVoterThatOutlivedAnOutageOfTheOthersKeepsVoting(t *testing.T) {
	s := startScenario(t, protocoltest.NewNetwork(t, 2, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = 80 }))
	for range 60 {
		s.releaseRound(0)
		s.run(time.Second)
	}
	others := []*engine.Node{s.Publisher, s.FullNodes[0], s.Members[0]}
	protocoltest.KillAll(others...)
	s.run(s.window)
	s.restart(others...)
	s.runRounds(40)
	require.False(t, hasWrongFloorProblem(s.Members[1]))
	s.Members[0].Kill()
	s.signer.WaitForCheckpoint(s.runRounds(1))
}

func TestFullDisksArePrunedWithoutANewRound(t *testing.T) {
	s := newScenario(t)
	s.runRounds(windowRounds / 2)
	for _, node := range s.Nodes {
		node.Store.SetUnreservedWriteError(errors.New("no space left on device"))
	}
	require.False(t, s.signer.IsCounted(s.runRounds(windowRounds/2)))
	s.restart(s.Nodes...)
	s.runRounds(2 * windowRounds)
	for _, node := range s.Nodes {
		require.EqualValues(t, windowRounds/2, getOldestRound(node))
		node.Store.SetUnreservedWriteError(nil)
	}
	s.signer.WaitForCheckpoint(s.runRounds(1))
}

func TestNewVotersInheritTheAges(t *testing.T) {
	s := newScenario(t)
	s.runRounds(windowRounds)
	for _, voter := range s.listVoters() {
		protocoltest.RestartWithDisk(voter, storetest.NewMemory())
		s.runRounds(3)
	}
	s.requirePruned(maxDelay+2*interval, s.Nodes...)
}

func TestCommitteeOfNewMembersKeepsThePaceOfExpiry(t *testing.T) {
	s := newScenario(t)
	s.runRounds(windowRounds)
	for range 2 * len(s.listVoters()) {
		s.StartMember(8)
	}
	s.signer.WaitForCheckpoint(s.runRounds(4))
	require.Len(t, s.signer.WaitForTerm().Committee.ListVoters(s.signer.Machine.Directory), 3*len(s.listVoters()))
	protocoltest.KillAll(s.Members...) // A certificate needs the columns of the full-custody node.
	s.signer.WaitForCheckpoint(s.runRounds(windowRounds - 2))
	s.requirePruned(maxDelay, s.Nodes[1+len(s.listVoters()):]...)
}

// The voters vouch for marks, and then do not vote for them.
func TestMarksThatNoQuorumVotesForEndWithTheTerm(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	var isLying atomic.Bool
	filterMessages(network.Publisher, func(received core.MessageReceived) wire.Message {
		if report, isReport := received.Message.(*wire.MarksReport); isReport && !report.IsRefusal && isLying.Load() {
			return &wire.MarksReport{Rounds: expireRounds(1).ListRounds()}
		}
		return received.Message
	})
	s := startScenario(t, network)
	s.runRounds(2)
	isLying.Store(true)
	s.restart(s.Publisher)
	s.signer.WaitForTerm()
	s.run(time.Second)
	isLying.Store(false)
	termCount := len(s.signer.Terms)
	require.False(t, s.signer.IsCounted(s.runRounds(1)))
	require.True(t, s.RunUntil(2*time.Minute, func() bool { return len(s.signer.Terms) > termCount }))
	s.signer.WaitForCheckpoint(s.runRounds(1))
	require.Zero(t, s.signer.Checkpoint.Retention.Marks)
}

func TestHostileQuorumCannotEraseRoundsThatANodeSawReleased(t *testing.T) {
	s := newScenario(t)
	last := s.runRounds(windowRounds / 2)
	s.pushForgedProof(s.signRevision(checkpoint.Retention{Floor: last.Number, Marks: expireRounds(last.Number)}), s.Members[0])
	s.run(2 * interval)
	s.restart(s.Members...)
	s.run(interval)
	for _, node := range s.listVoters() {
		require.Equal(t, last.Number, node.Machine.Proof.GetCheckpoint().GetFloor())
		require.True(t, hasWrongFloorProblem(node))
	}
	s.run(window)
	s.requirePruned(interval, s.listVoters()...)
}

// Of many voters, most hold no copy of a given round's proof.
func TestVotersWithoutTheNewestProofAgeItsRound(t *testing.T) {
	s := startScenario(t, protocoltest.NewNetwork(t, 40, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = windowRounds / 2 }))
	s.signer.WaitForCheckpoint(s.runRounds(2))
	s.run(s.window + maxDelay)
	s.requirePruned(maxDelay, s.Nodes...)
}
