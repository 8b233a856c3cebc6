package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// deviation is a plausible but unsafe reading of the protocol.
type deviation string

const (
	majorityElects            deviation = "a majority elects"
	grantsReportProofs        deviation = "grants report only checkpoints with a proof"
	orderedByHeader           deviation = "checkpoints are ordered by their headers"
	proposalIgnoresTheLast    deviation = "a proposal extends the last committed one while another is open"
	readersTrustProposals     deviation = "readers trust proposals"
	votersSignLowerTerms      deviation = "voters sign in lower terms"
	parentIsTheCheckpoint     deviation = "a term continues from the checkpoint's round"
	releaseBeforeCommit       deviation = "a term releases before its first commit"
	anyCommitteeStartsAChain  deviation = "any committee starts a chain"
	anyPublisherEndsTermZero  deviation = "a publisher continues from a round of term 0 without a confirmation"
	lastRoundSuffices         deviation = "a submission counts if its last round does"
	baseNeedsProof            deviation = "a base names only a checkpoint with a proof"
	baseIgnoresGrants         deviation = "a base asks only the newest header's committee"
	rotationWithoutSuspension deviation = "a rotation does not suspend publishing"
	restoredVotersAreIntact   deviation = "a restored voter counts as intact"
	silentVotersTimeOut       deviation = "a timeout replaces the answers of silent voters"
	registryIsOutdated        deviation = "voters that lost their disks elect without the registry's committee"
	launchReusesTerms         deviation = "a launch continues the terms of the restored voters"
	recoveryAdoptsNothing     deviation = "a recovering voter grants without adopting the reports"
	emptyCommitteeIsIntact    deviation = "a committee without voters counts as half intact"
)

type scenario struct {
	// voterCount and faultyCount are those of each committee. The committees share no voter.
	voterCount, faultyCount int
	hasSecondCommittee      bool
	termCount, headerCount  int
	// rotationTerm, if not 0, is the position of a key rotation among the terms.
	rotationTerm int
	// diskLossCount bounds the wipes and restores of honest voters.
	diskLossCount int
	// startsAtTermZero makes the empty chain a round of term 0, after which no voter has a vote and no committee is known to be the first.
	startsAtTermZero bool
	// isFirstCommitteeEmpty gives that committee only publishers, so that it consents without electors.
	isFirstCommitteeEmpty bool
	// hasLaunch allows one restore of all voters but one, after which the operator gives up all earlier decisions.
	hasLaunch bool
	deviation deviation
	// expected is the violation, or empty.
	expected string
}

func (s scenario) countHonestVoters() int { return s.voterCount - s.faultyCount }

func (s scenario) countCommittees() int {
	if s.hasSecondCommittee {
		return 2
	}
	return 1
}

func runScenario(t *testing.T, name string, tested scenario) {
	t.Run(name, func(t *testing.T) {
		violation, stateCount := findViolation(tested)
		t.Logf("%d states", stateCount)
		require.Equal(t, tested.expected, violation)
	})
}

var safeScenarios = map[string]scenario{
	"three honest voters":           {voterCount: 3, termCount: 3, headerCount: 2},
	"one faulty of four":            {voterCount: 4, faultyCount: 1, termCount: 2, headerCount: 4},
	"one faulty of five":            {voterCount: 5, faultyCount: 1, termCount: 3, headerCount: 2},
	"four terms":                    {voterCount: 4, faultyCount: 1, termCount: 4, headerCount: 2},
	"committee change":              {voterCount: 4, faultyCount: 1, termCount: 3, headerCount: 2, hasSecondCommittee: true},
	"rotation":                      {voterCount: 4, faultyCount: 1, termCount: 3, headerCount: 3, rotationTerm: 2},
	"two disk losses of three":      {voterCount: 3, termCount: 3, headerCount: 1, diskLossCount: 2},
	"three disk losses of four":     {voterCount: 4, termCount: 2, headerCount: 2, diskLossCount: 3},
	"committee change after term 0": {voterCount: 3, termCount: 3, headerCount: 1, hasSecondCommittee: true, startsAtTermZero: true},
	"launch after a restore":        {voterCount: 3, termCount: 3, headerCount: 2, hasLaunch: true},
	"committee change and disk losses": {
		voterCount: 3, termCount: 2, headerCount: 1, diskLossCount: 3, hasSecondCommittee: true,
	},
	"first committee without voters": {
		voterCount: 3, termCount: 2, headerCount: 1, diskLossCount: 2, hasSecondCommittee: true, isFirstCommitteeEmpty: true,
	},
	"committee change and rotation": {
		voterCount: 4, faultyCount: 1, termCount: 4, headerCount: 1, rotationTerm: 3, hasSecondCommittee: true,
	},
}

func TestProtocolIsSafe(t *testing.T) {
	t.Parallel()
	for name, tested := range safeScenarios {
		runScenario(t, name, tested)
	}
	runScenario(t, "a retry is reachable", scenario{voterCount: 3, termCount: 2, headerCount: 3, expected: retriedEntry})
}

func TestProtocolIsSafeWithOneMoreHeader(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, tested := range safeScenarios {
		if tested.headerCount++; tested.headerCount <= maxHeaderCount {
			runScenario(t, name, tested)
		}
	}
}

func TestFaultsBeyondTheOverlapAreUnsafe(t *testing.T) {
	runScenario(t, "one of three",
		scenario{voterCount: 3, faultyCount: 1, termCount: 2, headerCount: 1, expected: retraction})
	runScenario(t, "two of four",
		scenario{voterCount: 4, faultyCount: 2, termCount: 2, headerCount: 1, expected: retraction})
}

func TestDeviationsAreUnsafe(t *testing.T) {
	t.Parallel()
	for _, tested := range []scenario{
		{deviation: majorityElects, voterCount: 5, faultyCount: 1, termCount: 2, headerCount: 1, expected: retraction},
		{deviation: grantsReportProofs, termCount: 2, headerCount: 1, expected: retraction},
		{deviation: orderedByHeader, termCount: 4, headerCount: 2, expected: retraction},
		{deviation: proposalIgnoresTheLast, termCount: 1, headerCount: 2, expected: retraction},
		{deviation: readersTrustProposals, termCount: 2, headerCount: 1, expected: retraction},
		{deviation: votersSignLowerTerms, termCount: 2, headerCount: 1, expected: retraction},
		{deviation: parentIsTheCheckpoint, termCount: 2, headerCount: 2, expected: supersededRound},
		{deviation: releaseBeforeCommit, termCount: 3, headerCount: 2, hasSecondCommittee: true, expected: retraction},
		{deviation: anyCommitteeStartsAChain, termCount: 2, headerCount: 1, hasSecondCommittee: true, expected: retraction},
		{deviation: anyPublisherEndsTermZero, termCount: 2, headerCount: 1, hasSecondCommittee: true, startsAtTermZero: true, expected: retraction},
		{deviation: launchReusesTerms, termCount: 3, headerCount: 2, hasLaunch: true, expected: retraction},
		{deviation: restoredVotersAreIntact, termCount: 2, headerCount: 1, diskLossCount: 1, expected: retraction},
		{deviation: recoveryAdoptsNothing, termCount: 3, headerCount: 1, diskLossCount: 1, expected: retraction},
		{deviation: silentVotersTimeOut, termCount: 2, headerCount: 1, diskLossCount: 1, expected: retraction},
		{
			deviation: registryIsOutdated, termCount: 2, headerCount: 1, diskLossCount: 3, hasSecondCommittee: true,
			expected: retraction,
		},
		{
			deviation: emptyCommitteeIsIntact, termCount: 2, headerCount: 1, diskLossCount: 1, hasSecondCommittee: true,
			isFirstCommitteeEmpty: true, expected: retraction,
		},
		{deviation: lastRoundSuffices, termCount: 1, headerCount: 2, expected: incompleteEntry},
		{deviation: baseNeedsProof, termCount: 2, headerCount: 1, rotationTerm: 2, expected: retraction},
		{deviation: rotationWithoutSuspension, termCount: 2, headerCount: 1, rotationTerm: 2, expected: supersededRound},
		{
			deviation: baseIgnoresGrants, termCount: 3, headerCount: 1, rotationTerm: 3, hasSecondCommittee: true,
			expected: supersededRound,
		},
	} {
		tested.voterCount = max(tested.voterCount, 3)
		runScenario(t, string(tested.deviation), tested)
	}
}
