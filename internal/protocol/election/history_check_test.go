package election

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// keyHolder drives five voters with the publisher key, and chooses the reports that each one receives.
type keyHolder struct {
	t      *testing.T
	voters []*script
	// committee is that of term.
	committee *membership.Committee
	term      round.Term
	relayed   []wire.Message
	// rounds are stored at every voter. The last is committed by the first three.
	rounds []round.ID
}

// newKeyHolder returns voters of which the last two have missed the commit of round 2.
func newKeyHolder(t *testing.T) *keyHolder {
	h := newIdleKeyHolder(t)
	h.claimTerm(1, h.voters...)
	h.commitRounds(h.voters)
	return h
}

// newIdleKeyHolder returns recovering voters.
func newIdleKeyHolder(t *testing.T) *keyHolder {
	nodes := append([]provision.NodeOptions{{IsPublisher: true}, {IsPublisher: true}}, make([]provision.NodeOptions, 5)...)
	provisioned, err := provision.Generate(provision.Options{Seed: provision.NewSeed(1), Nodes: nodes})
	require.NoError(t, err)
	h := &keyHolder{t: t, committee: provisioned.Registry.GetCommittee()}
	for index := range 5 {
		h.voters = append(h.voters, &script{Network: provisioned, t: t, disk: storetest.NewMemory(), extraIndex: index, relayed: &h.relayed})
		h.voters[index].startVoter()
	}
	return h
}

// commitRounds has voters vote for round 1, and the first three for round 2.
func (h *keyHolder) commitRounds(voters []*script) {
	for _, voter := range h.voters {
		h.rounds = voter.storeChain(h.term, round.ID{}, 2)
	}
	for _, voter := range voters {
		require.True(h.t, h.propose(voter, h.voters, h.rounds[0]))
	}
	for _, voter := range h.voters[:3] {
		require.True(h.t, voter.proposeRounds(h.term, h.rounds...))
	}
	for _, voter := range h.voters {
		h.showHeader(voter)
	}
}

func (h *keyHolder) showHeader(voter *script) {
	header, err := h.voters[4].disk.ReadHeader(h.rounds[1])
	require.NoError(h.t, err)
	voter.context.NewestHeader = header
}

// claimTerm also readmits the recovering ones of voters, without a checkpoint.
func (h *keyHolder) claimTerm(counter uint64, voters ...*script) {
	for _, voter := range voters {
		h.term = claim(voter.newClaim(0, counter, h.committee).Claim).getTerm()
		h.term.Configuration = voter.File.GetConfigurationVersion()
		signed := signClaim(voter.getConfig(0), h.term)
		voter.sendMessage(0, &wire.TermClaim{
			Claim: signed[:], Known: &wire.KnownState{}, RenewsLease: true, Committee: h.committee.Encode(), RecoveryNonce: voter.voter.GetRecoveryNonce(),
			EndedTerm: voter.encodeEndedTerm(0),
		})
	}
}

// wipeDisk leaves the voter only the headers, which it would download.
func (h *keyHolder) wipeDisk(voter *script) {
	require.NoError(h.t, voter.disk.WriteState(voteKey, nil))
	voter.startVoter()
	h.showHeader(voter)
}

func (h *keyHolder) collectReports(nonce uint64, reporters []*script) []wire.Message {
	h.relayed = nil
	for _, reporter := range reporters {
		reporter.sendMessage(0, &wire.VoteReportRequest{Nonces: []uint64{nonce}})
	}
	return h.relayed
}

// propose reports whether voter votes for these rounds once it has the fresh reports of reporters.
func (h *keyHolder) propose(voter *script, reporters []*script, counted ...round.ID) bool {
	if !voter.proposeRounds(h.term, counted...) && voter.voter.history != nil {
		for _, report := range h.collectReports(voter.voter.history.nonce, reporters) {
			voter.sendMessage(0, report)
		}
	}
	return voter.voteCount > 0
}

// requireVotes has voters with confirmed votes in the committee vote for these rounds.
func (h *keyHolder) requireVotes(voters []*script, counted ...round.ID) {
	h.t.Helper()
	for _, voter := range voters {
		require.True(h.t, voter.proposeRounds(h.term, counted...))
	}
}

// listNonces adds the unconfirmed nonces of voters to all further checkpoints.
func (h *keyHolder) listNonces(voters ...*script) {
	var listed []checkpoint.Recovery
	for _, voter := range voters {
		listed = append(listed, checkpoint.Recovery{Nonce: voter.voter.promised.UnconfirmedNonce})
	}
	for _, voter := range h.voters {
		voter.recoveries = voter.recoveries.Advance(listed)
	}
}

// signLaunch restarts the voters under a launch, with their clocks at this offset from it.
func (h *keyHolder) signLaunch(clockOffset time.Duration) {
	first := h.voters[0]
	var err error
	first.File, err = first.File.SignUpdateAt(first.RegistryKey, uint64(launchedAt.UnixMicro()), network.Change{LaunchNonce: "nonce"})
	require.NoError(h.t, err)
	for _, voter := range h.voters {
		voter.startVoter()
		voter.context.Wall = launchedAt.Add(clockOffset)
	}
}

var launchedAt = time.UnixMicro(2 * round.MinClockVersion)

func TestWipedVoterCannotBeMadeToRetractACheckpoint(t *testing.T) {
	for _, counter := range []uint64{1, 2} {
		h := newKeyHolder(t)
		wiped := h.voters[2]
		h.wipeDisk(wiped)
		h.claimTerm(counter, h.voters...)
		require.False(t, h.propose(wiped, h.voters[2:], h.rounds[0]), "without the informed voters")
		require.False(t, h.propose(wiped, h.voters, h.rounds[0]), "against their reports")
		wiped.startVoter()
		h.claimTerm(counter, wiped)
		require.False(t, h.propose(wiped, h.voters[2:], h.rounds[0]), "after a restart")
		require.Empty(t, wiped.voter.ListProblems())
		wiped.context.Now += time.Minute
		require.Contains(t, wiped.voter.ListProblems()[0].Message, "too few other voters have reported")
		h.requireVotes([]*script{h.voters[1], h.voters[3], h.voters[4]}, h.rounds...)
		require.True(t, h.propose(wiped, h.voters[1:], h.rounds...))
		require.Empty(t, wiped.voter.ListProblems())
	}
}

// A commit of the two wiped voters and the silent one is possible, until a proof has their nonces.
func TestReadmittedVotersThatMissedTheirFirstVoteNeedOnlyAProof(t *testing.T) {
	h := newKeyHolder(t)
	wiped := h.voters[0]
	h.wipeDisk(wiped)
	h.wipeDisk(h.voters[1])
	h.claimTerm(2, h.voters...)
	h.requireVotes(h.voters[2:], h.rounds[0], h.rounds[1])
	wiped.learnProof(wiped.encodeCheckpoint(h.term, h.rounds...), false)
	require.False(t, h.propose(wiped, h.voters[:4], h.rounds...))
	h.listNonces(h.voters[:2]...)
	h.claimTerm(3, h.voters...)
	wiped.learnProof(wiped.encodeCheckpoint(h.term, h.rounds...), false)
	wiped.startVoter()
	h.claimTerm(4, wiped)
	require.False(t, h.propose(wiped, nil, h.rounds[0]))
	require.True(t, h.propose(wiped, nil, h.rounds...))
}

func TestStalledCheckIsReportedAcrossTerms(t *testing.T) {
	h := newKeyHolder(t)
	voter := h.voters[0]
	h.wipeDisk(voter)
	h.claimTerm(2, voter)
	require.False(t, h.propose(voter, nil, h.rounds...))
	for counter := range uint64(3) {
		require.Empty(t, voter.voter.listHistoryProblems())
		voter.context.Now += voter.context.Config.GetVerdictTimeout() * 3 / 4
		h.claimTerm(3+counter, voter)
		require.False(t, h.propose(voter, nil, h.rounds...))
	}
	_, problems := health.Diagnose(health.Observations{Reported: append([]health.Problem{health.QuorumAtRisk.NewProblem("Few voters are up.")}, voter.voter.listHistoryProblems()...)})
	require.True(t, health.HasProblem(problems, health.AwaitingVoteReports.Code))
}

func TestWipedVotersDoNotVouchForEachOther(t *testing.T) {
	h := newKeyHolder(t)
	h.wipeDisk(h.voters[1])
	h.wipeDisk(h.voters[2])
	h.claimTerm(2, h.voters...)
	require.False(t, h.propose(h.voters[2], h.voters[1:], h.rounds[0]))
	h.requireVotes([]*script{h.voters[0], h.voters[3], h.voters[4]}, h.rounds...)
	require.True(t, h.propose(h.voters[2], h.voters, h.rounds...))
}

// The first three voters have renewed the lease of term 1, and one of them has forgotten that.
func TestWipedVotersDoNotShortenALease(t *testing.T) {
	h := newKeyHolder(t)
	informed, wiped := h.voters[1], h.voters[2]
	h.wipeDisk(wiped)
	h.claimTerm(2, h.voters[2:]...)
	message := informed.newClaim(0, 2, h.committee)
	message.EndedTerm = nil
	informed.sendMessage(0, message)
	h.requireVotes(h.voters[3:], h.rounds...)
	require.False(t, h.propose(informed, nil, h.rounds...))
	require.False(t, h.propose(wiped, h.voters[1:], h.rounds...))
	informed.context.Now += getLeaseDuration(informed.context.Config)
	h.requireVotes([]*script{informed}, h.rounds...)
	require.True(t, h.propose(wiped, h.voters[1:], h.rounds...))
}

func TestReportCountsOnlyIfItIsFreshSignedAndOfTheGrantedTerm(t *testing.T) {
	h := newKeyHolder(t)
	wiped := h.voters[2]
	h.wipeDisk(wiped)
	h.claimTerm(2, h.voters[1:]...)
	h.requireVotes([]*script{h.voters[1], h.voters[3], h.voters[4]}, h.rounds...)
	require.False(t, h.propose(wiped, h.voters[2:], h.rounds...))
	require.False(t, h.propose(wiped, h.voters[:1], h.rounds...), "the first voter could still vote in term 1")
	nonce := wiped.voter.history.nonce
	stale := h.collectReports(nonce+1, h.voters[1:2])[0].(*wire.VoteReport)
	wiped.sendMessage(0, stale)
	stale.Nonces = []uint64{nonce}
	wiped.sendMessage(0, stale)
	require.Zero(t, wiped.voteCount)
	require.True(t, h.propose(wiped, h.voters[1:2], h.rounds...))
}

// The voters of the second committee are intact, but neither was in the quorum of round 2.
func TestNewCommitteeCannotBeMadeToRetractACheckpoint(t *testing.T) {
	h := newKeyHolder(t)
	first := h.voters[0]
	seats := []identity.NodeID{first.Nodes[5].NodeID, first.Nodes[6].NodeID}
	slices.SortFunc(seats, identity.NodeID.Compare)
	next, err := membership.SignSeatedRegistry(first.RegistryKey, first.File.NetworkID, 2, first.Registry.ListMembers(), seats, first.Registry)
	require.NoError(t, err)
	h.committee = next.GetCommittee()
	h.claimTerm(2, h.voters...)
	require.False(t, h.propose(h.voters[3], h.voters[3:], h.rounds[0]))
	require.False(t, h.propose(h.voters[3], h.voters, h.rounds[0]))
	require.True(t, h.propose(h.voters[3], h.voters[2:], h.rounds...))
}

func TestVotesOfStaleVotersInLaterTermsRetractNothing(t *testing.T) {
	for _, counter := range []uint64{2, 3} {
		h := newKeyHolder(t)
		wiped := h.voters[2]
		h.wipeDisk(wiped)
		h.claimTerm(2, h.voters[2:]...)
		for _, stale := range h.voters[3:] {
			require.True(t, h.propose(stale, nil, h.rounds[0]))
		}
		h.claimTerm(counter, h.voters[2:]...)
		require.False(t, h.propose(wiped, h.voters[2:], h.rounds[0]), "term %d", counter)
	}
}

// The header of term 2 names no real committee. It replaces the genuine one as the newest, and is below the stale votes of term 3.
func TestHeaderOfAnotherCommitteeHidesNoRoundFromAWipedVoter(t *testing.T) {
	h := newKeyHolder(t)
	wiped, reachable := h.voters[2], h.voters[2:]
	h.claimTerm(2, reachable...)
	h.requireVotes(reachable[1:], h.rounds[0])
	h.wipeDisk(wiped)
	forgedTerm := h.term
	forgedTerm.Committee = round.Hash{1}
	forged, err := round.HeaderFields{NetworkID: wiped.File.NetworkID, Term: forgedTerm}.Sign(wiped.PublisherKey)
	require.NoError(t, err)
	for _, voter := range reachable {
		voter.startVoter()
		voter.context.NewestHeader = forged
	}
	h.claimTerm(3, reachable...)
	h.requireVotes(reachable[1:], h.rounds[0])
	require.False(t, h.propose(wiped, reachable, h.rounds[0]))
}

// newLaunchedKeyHolder returns voters of which the last two have granted the first term after a launch, and have not voted.
func newLaunchedKeyHolder(t *testing.T, clockOffset time.Duration) *keyHolder {
	h := newIdleKeyHolder(t)
	h.signLaunch(clockOffset)
	h.claimTerm(1, h.voters...)
	h.listNonces(h.voters...)
	h.commitRounds(h.voters[:3])
	return h
}

func TestVoterThatMissedItsFirstVoteAfterALaunchNeedsOnlyAProof(t *testing.T) {
	for _, clockOffset := range []time.Duration{-time.Hour, time.Hour} {
		h := newLaunchedKeyHolder(t, clockOffset)
		late := h.voters[3]
		late.startVoter()
		h.showHeader(late)
		h.claimTerm(1, late)
		require.False(t, h.propose(late, h.voters[1:4], h.rounds...))
		late.learnProof(late.encodeCheckpoint(h.term, h.rounds[0]), false)
		require.True(t, h.propose(late, nil, h.rounds...))
	}
}

// A rotation of the registry key seats the same voters in another committee. One of the three that have voted is down.
func TestVoterThatMissedItsFirstVoteReportsForTheOutgoingCommittee(t *testing.T) {
	h := newLaunchedKeyHolder(t, 0)
	first, late, proven := h.voters[0], h.voters[3], h.voters[0].encodeCheckpoint(h.term, h.rounds...)
	next, err := membership.SignRegistry(first.RegistryKey, first.File.NetworkID, 2, first.Registry.ListMembers())
	require.NoError(t, err)
	h.committee = next.GetCommittee()
	reachable := []*script{first, h.voters[1], late}
	h.claimTerm(2, reachable...)
	require.False(t, h.propose(first, reachable, h.rounds...))
	late.learnProof(proven, false)
	require.True(t, h.propose(first, reachable, h.rounds...))
}

func TestClockBeforeTheLastLaunchRetractsNothing(t *testing.T) {
	h := newIdleKeyHolder(t)
	h.signLaunch(time.Minute)
	h.claimTerm(1, h.voters...)
	h.commitRounds(h.voters)
	wiped := h.voters[2]
	h.wipeDisk(wiped)
	wiped.context.Wall = launchedAt.Add(-time.Hour)
	h.claimTerm(2, h.voters[2:]...)
	wiped.context.Wall = launchedAt.Add(time.Hour)
	h.requireVotes(h.voters[3:], h.rounds[0])
	require.False(t, h.propose(wiped, h.voters[2:], h.rounds[0]))
}

// The vote of term 9 omits round 3. It is in no proof, and two more votes would retract that round.
func TestVoteThatWasWithheldBeforeADiskLossGainsNoQuorum(t *testing.T) {
	h := newKeyHolder(t)
	wiped, stale := h.voters[2], h.voters[3:]
	h.claimTerm(9, wiped)
	withheld := &wire.CheckpointProposal{Checkpoint: wiped.encodeCheckpoint(h.term, h.rounds...)}
	h.requireVotes([]*script{wiped}, h.rounds...)
	h.wipeDisk(wiped)
	h.claimTerm(2, h.voters...)
	others := []*script{h.voters[0], stale[0], stale[1]}
	h.requireVotes(others, h.rounds...)
	require.True(t, h.propose(wiped, h.voters, h.rounds...), "half of the voters have voted for it")

	var counted []round.ID
	for _, voter := range h.voters {
		counted = slices.Concat(h.rounds, voter.storeChain(h.term, h.rounds[1], 1))
	}
	h.requireVotes(h.voters[:2], counted...)
	require.False(t, h.propose(wiped, h.voters, counted...), "the last two voters could still complete the withheld vote")

	h.listNonces(wiped)
	h.claimTerm(3, h.voters...)
	h.requireVotes(others, counted...)
	require.True(t, h.propose(wiped, h.voters, counted...))
	require.False(t, wiped.voter.durable.isUnconfirmed())
	h.claimTerm(9, stale...)
	stale[0].voteCount = 0
	stale[0].sendMessage(0, withheld)
	require.Zero(t, stale[0].voteCount)
}

func TestVoterRefusesACheckpointThatMayPrecedeAListedRecovery(t *testing.T) {
	s := newScript(t)
	term, _ := s.grantTerm(5)
	listed := checkpoint.Recoveries{Voters: []checkpoint.Recovery{{Nonce: 1}}}
	s.recoveries = listed
	require.True(t, s.proposeRounds(term))
	term, state := s.grantTerm(6)
	require.Equal(t, listed.GetID(), round.Hash(state.RecoveriesId))
	for _, s.recoveries = range []checkpoint.Recoveries{{}, {Voters: []checkpoint.Recovery{{Nonce: 2}}}} {
		require.False(t, s.proposeRounds(term))
	}
	s.recoveries = listed.Advance(nil)
	require.True(t, s.proposeRounds(term))
}

// The reachable voters have the same inputs as during the launch.
func TestQuorumThatHasSeenNoRoundSinceALaunchRetractsNothing(t *testing.T) {
	h := newLaunchedKeyHolder(t, 0)
	reachable := h.voters[2:]
	h.wipeDisk(reachable[0])
	for _, voter := range reachable {
		voter.context.NewestHeader = nil
	}
	h.claimTerm(2, reachable...)
	hasVoted := h.propose(reachable[0], reachable, h.rounds[0])
	knownbug.ExpectFailure(t, "W702", func(t testing.TB) { require.False(t, hasVoted) })
}

func TestVoterFromASnapshotCannotBeMadeToRetractACheckpoint(t *testing.T) {
	h := newIdleKeyHolder(t)
	h.claimTerm(1, h.voters...)
	restored := h.voters[2]
	h.rounds = restored.storeChain(h.term, round.ID{}, 2)
	require.True(t, h.propose(restored, h.voters, h.rounds[0]))
	snapshot := restored.disk.Clone()
	h.requireVotes([]*script{restored}, h.rounds...)
	restored.disk = snapshot
	restored.startVoter()
	h.claimTerm(2, restored)
	hasVoted := h.propose(restored, nil, h.rounds[0])
	knownbug.ExpectFailure(t, "W702", func(t testing.TB) { require.False(t, hasVoted) })
}

// newGrownKeyHolder returns voters of which the last two have joined the committee, and have granted its term but not voted.
// earlier is the committee of the first three.
func newGrownKeyHolder(t *testing.T) (h *keyHolder, earlier *membership.Committee) {
	h = newIdleKeyHolder(t)
	first := h.voters[0]
	registry := first.Registry
	for index, seatCount := range []int{3, 5} {
		var seats []identity.NodeID
		for _, node := range first.Nodes[2 : 2+seatCount] {
			seats = append(seats, node.NodeID)
		}
		slices.SortFunc(seats, identity.NodeID.Compare)
		var err error
		registry, err = membership.SignSeatedRegistry(first.RegistryKey, first.File.NetworkID, uint64(2+index), registry.ListMembers(), seats, registry)
		require.NoError(t, err)
		earlier, h.committee = h.committee, registry.GetCommittee()
		h.claimTerm(uint64(1+index), h.voters...)
	}
	return h, earlier
}

func TestNewVoterThatMissedItsFirstVoteNeedsOnlyAProof(t *testing.T) {
	h, _ := newGrownKeyHolder(t)
	h.listNonces(h.voters...)
	h.commitRounds(h.voters[:3])
	late := h.voters[3]
	late.startVoter()
	h.showHeader(late)
	late.learnProof(late.encodeCheckpoint(h.term, h.rounds...), false)
	h.claimTerm(3, late)
	require.True(t, h.propose(late, nil, h.rounds...))
}

func TestReadmissionInARetiredCommitteeRetractsNothing(t *testing.T) {
	h, earlier := newGrownKeyHolder(t)
	h.commitRounds(h.voters)
	wiped, current := h.voters[3], h.committee
	thirdRound := wiped.storeChain(h.term, h.rounds[1], 1)[0]
	for _, voter := range []*script{h.voters[0], h.voters[1], wiped} {
		voter.storeChain(h.term, h.rounds[1], 1)
		require.True(t, voter.proposeRounds(h.term, h.rounds[0], h.rounds[1], thirdRound))
	}
	h.wipeDisk(wiped)
	h.committee = earlier
	h.claimTerm(1, wiped)
	h.committee = current
	reachable := []*script{wiped, h.voters[2], h.voters[4]}
	h.claimTerm(4, reachable...)
	h.requireVotes(reachable[1:], h.rounds...)
	require.False(t, h.propose(wiped, reachable, h.rounds...))
}
