package election

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		require.True(t, h.propose(wiped, h.voters[1:], h.rounds...))
		require.Empty(t, wiped.voter.ListProblems())
	}
}

// startStalledCheck returns a wiped voter that has only the reports of a quorum, one of which is another wiped voter's.
func startStalledCheck(t *testing.T) (h *keyHolder, voter *script, hasVoted bool) {
	h = newKeyHolder(t)
	h.wipeDisk(h.voters[0])
	h.wipeDisk(h.voters[1])
	h.claimTerm(2, h.voters...)
	h.showHeader(h.voters[0])
	return h, h.voters[0], h.propose(h.voters[0], h.voters[:4], h.rounds...)
}

func TestReadmittedVotersThatMissedTheirFirstVoteNeedOnlyAQuorum(t *testing.T) {
	_, _, hasVoted := startStalledCheck(t)
	knownbug.ExpectFailure(t, "H734", func(t testing.TB) { require.True(t, hasVoted) })
}

func TestStalledCheckIsReportedAcrossTerms(t *testing.T) {
	h, voter, _ := startStalledCheck(t)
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
	require.True(t, h.propose(h.voters[2], h.voters, h.rounds...))
}

func TestReportCountsOnlyIfItIsFreshSignedAndOfTheGrantedTerm(t *testing.T) {
	h := newKeyHolder(t)
	wiped := h.voters[2]
	h.wipeDisk(wiped)
	h.claimTerm(2, h.voters[1:]...)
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

func TestVoterThatMissedItsFirstVoteAfterALaunchNeedsOnlyAQuorum(t *testing.T) {
	launchedAt := time.UnixMicro(2 * round.MinClockVersion)
	for _, startOffset := range []time.Duration{-time.Second, time.Second} {
		h := newIdleKeyHolder(t)
		first, late := h.voters[0], h.voters[3]
		var err error
		first.File, err = first.File.SignUpdateAt(first.RegistryKey, uint64(launchedAt.UnixMicro()), network.Change{LaunchNonce: "nonce"})
		require.NoError(t, err)
		for _, voter := range h.voters {
			voter.startVoter()
			voter.context.Wall = launchedAt.Add(startOffset)
		}
		h.claimTerm(1, h.voters...)
		h.commitRounds(h.voters[:3])
		late.startVoter()
		late.context.Wall = launchedAt.Add(time.Minute)
		h.showHeader(late)
		h.claimTerm(1, late)
		require.False(t, h.propose(late, h.voters[2:4], h.rounds...), "without a quorum of reports")
		require.Equal(t, startOffset < 0, h.propose(late, h.voters[1:4], h.rounds...), "a recovery after the launch may have lost a vote")
	}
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

func TestNewVoterThatMissedItsFirstVoteNeedsOnlyAQuorum(t *testing.T) {
	h, _ := newGrownKeyHolder(t)
	h.commitRounds(h.voters[:3])
	late := h.voters[3]
	late.startVoter()
	h.showHeader(late)
	h.claimTerm(2, late)
	require.True(t, h.propose(late, h.voters[1:4], h.rounds...))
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
	hasVoted := h.propose(wiped, reachable, h.rounds...)
	knownbug.ExpectFailure(t, "W702", func(t testing.TB) { require.False(t, hasVoted) })
}
