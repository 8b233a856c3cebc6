package election

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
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
	nodes := append([]provision.NodeOptions{{IsPublisher: true}, {IsPublisher: true}}, make([]provision.NodeOptions, 5)...)
	provisioned, err := provision.Generate(provision.Options{Seed: provision.NewSeed(1), Nodes: nodes})
	require.NoError(t, err)
	h := &keyHolder{t: t, committee: provisioned.Registry.GetCommittee()}
	for index := range 5 {
		h.voters = append(h.voters, &script{Network: provisioned, t: t, disk: storetest.NewMemory(), extraIndex: index, relayed: &h.relayed})
		h.voters[index].startVoter()
	}
	h.claimTerm(1, h.voters...)
	for _, voter := range h.voters {
		h.rounds = voter.storeChain(h.term, round.ID{}, 2)
		require.True(t, h.propose(voter, h.voters, h.rounds[0]))
	}
	for _, voter := range h.voters[:3] {
		require.True(t, voter.proposeRounds(h.term, h.rounds...))
	}
	for _, voter := range h.voters {
		h.showHeader(voter)
	}
	return h
}

func (h *keyHolder) showHeader(voter *script) {
	header, err := h.voters[4].disk.ReadHeader(h.rounds[1])
	require.NoError(h.t, err)
	voter.context.NewestHeader = header
}

// claimTerm also readmits the recovering ones of voters, without a checkpoint.
func (h *keyHolder) claimTerm(counter uint64, voters ...*script) {
	for _, voter := range voters {
		message := voter.newClaim(0, counter, h.committee)
		message.Committee, message.RecoveryNonce, h.term = h.committee.Encode(), voter.voter.GetRecoveryNonce(), claim(message.Claim).getTerm()
		voter.sendMessage(0, message)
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
