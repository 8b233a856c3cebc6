package registrar

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestBaseNeedsTheNextCommitteeOnceATermOfItIsGranted(t *testing.T) {
	acting, next := &membership.Committee{Hash: round.Hash{1}}, &membership.Committee{Hash: round.Hash{2}}
	tip := &round.Header{Term: round.Term{Counter: 1, Committee: acting.Hash}}
	reports := checkpointReports{grantedTerm: tip.Term}
	require.Equal(t, []*membership.Committee{acting}, reports.listCommittees(tip, acting, next))
	reports.grantedTerm = round.Term{Counter: 2, Committee: next.Hash}
	require.Equal(t, []*membership.Committee{acting, next}, reports.listCommittees(tip, acting, next))
}

var (
	testFile = &network.File{Parameters: round.Parameters{RetentionRounds: 100}}
	testTerm = round.Term{Counter: 1, Nonce: round.NewSealingNonce(1)}
)

func getHeader(number round.Number) *round.Header {
	id := round.ID{Number: number, Hash: round.Hash{byte(number)}}
	return &round.Header{ID: id, ParentHash: round.Hash{byte(number - 1)}, Term: testTerm}
}

func countRounds(numbers ...round.Number) *checkpoint.Checkpoint {
	contents := checkpoint.Contents{Term: testTerm, FirstRound: 1, FirstSealedRound: 1}
	for _, number := range numbers {
		contents = contents.AddRound(getHeader(number).ID)
	}
	return &checkpoint.Checkpoint{Contents: contents, Hash: sha256.Sum256(contents.EncodeContents())}
}

// encodeTestBase returns the base checkpoint after one member each has reported signed. proven may be nil.
func encodeTestBase(base round.Number, proven *checkpoint.Checkpoint, signed ...*checkpoint.Checkpoint) []byte {
	return encodeBaseWithVoters(len(signed), base, proven, signed...)
}

// encodeBaseWithVoters is encodeTestBase if only the first voterCount members are voters.
func encodeBaseWithVoters(voterCount int, base round.Number, proven *checkpoint.Checkpoint, signed ...*checkpoint.Checkpoint) []byte {
	encoded, _ := encodeBaseWithSilentVoters(voterCount, 0, getHeader(base), proven, signed...) // A failure gives nil.
	return encoded
}

// encodeBaseWithSilentVoters is encodeBaseWithVoters if silentCount further voters have not answered.
func encodeBaseWithSilentVoters(
	voterCount, silentCount int, base *round.Header, proven *checkpoint.Checkpoint, signed ...*checkpoint.Checkpoint,
) ([]byte, error) {
	reports := checkpointReports{proof: &checkpoint.Proof{Checkpoint: proven}, signed: map[identity.NodeID]*checkpoint.Checkpoint{}}
	committee := reportingCommittee{voterCount: voterCount + silentCount}
	for index, reported := range signed {
		id := identity.NodeID{byte(index)}
		if reports.signed[id] = reported; index < voterCount {
			committee.intactVoters = append(committee.intactVoters, id)
		}
	}
	isVoter := func(id identity.NodeID) bool { return int(id[0]) < voterCount }
	return reports.encodeBase(testFile, base, isVoter, []reportingCommittee{committee},
		func(id round.ID) (*round.Header, error) { return getHeader(id.Number), nil })
}

func TestBaseNamesTheNewestCheckpointThatMayBeCommitted(t *testing.T) {
	genuine, forged := countRounds(1, 2, 4, 5), countRounds(1, 4, 5, 6)
	for base, expected := range map[round.Number]*checkpoint.Checkpoint{
		7: genuine, 4: countRounds(1, 2, 4), 3: countRounds(1, 2),
	} {
		require.Equal(t, expected.EncodeContents(), encodeTestBase(base, countRounds(1, 2), genuine, forged), base)
	}
	require.Nil(t, encodeTestBase(7, nil))
}

func TestBaseTakesItsFloorAndMarksOnlyFromAProof(t *testing.T) {
	proven, forged, expected := countRounds(1, 2, 3), countRounds(1, 2, 3, 4, 5), countRounds(1, 2, 3, 4, 5)
	forged.Retention = checkpoint.Retention{Floor: 5, Marks: checkpoint.Marks{5, 5}}
	require.Equal(t, expected.EncodeContents(), encodeTestBase(5, nil, forged))
	proven.Retention = checkpoint.Retention{Floor: 2, Marks: checkpoint.Marks{2, 1}}
	expected.Retention = proven.Retention
	require.Equal(t, expected.EncodeContents(), encodeTestBase(5, proven, forged))
}

// A span without a summary states that its rounds have no entry.
func TestBaseTakesItsIndexOnlyFromAProof(t *testing.T) {
	proven, forged, expected := countRounds(1, 2, 3), countRounds(1, 2, 3, 4), countRounds(1, 2, 3, 4)
	forged.Index = checkpoint.Index{{First: 1, Last: 3, Level: 1, Round: getHeader(3).ID}}
	require.Equal(t, expected.EncodeContents(), encodeTestBase(4, nil, forged))
	proven.Index = checkpoint.Index{{First: 1, Last: 2, Level: 1, Round: getHeader(3).ID, SummaryBytes: 50}}
	expected.Index = proven.Index
	require.Equal(t, expected.EncodeContents(), encodeTestBase(4, proven, forged))
	require.Equal(t, expected.EncodeContents(), encodeBaseWithVoters(0, 4, proven, forged), "reported by a member without a seat")
}

func TestForgedCheckpointRetractsNoDecision(t *testing.T) {
	genuine := countRounds(1, 2, 3, 4)
	for name, forged := range map[string]*checkpoint.Checkpoint{
		"expiry by a far higher round":    {Contents: checkpoint.Contents{Term: testTerm, Round: getHeader(1000).ID, FirstRound: 800, FirstSealedRound: 1}},
		"gap over rounds without a proof": countRounds(1, 2, 5),
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, genuine.EncodeContents(), encodeTestBase(5, countRounds(1, 2), genuine, forged, genuine))
			require.Equal(t, genuine.EncodeContents(), encodeTestBase(5, genuine, forged))
			require.Equal(t, genuine.EncodeContents(), encodeTestBase(5, nil, genuine, forged, genuine))
		})
	}
}

func TestBaseKeepsTheProvenTokenLogWhateverItsRoundAndTheSignedCheckpoints(t *testing.T) {
	proven, signed := countRounds(1, 2, 3), countRounds(1, 2, 3, 4)
	proven.Tokens, signed.Tokens = checkpoint.Tokens{Length: 3, Hash: round.Hash{1}}, checkpoint.Tokens{Length: 4, Hash: round.Hash{2}}
	for base, expected := range map[round.Number]*checkpoint.Checkpoint{2: countRounds(1, 2), 4: countRounds(1, 2, 3, 4)} {
		expected.Tokens = proven.Tokens
		require.Equal(t, expected.EncodeContents(), encodeTestBase(base, proven, signed, signed), base)
	}
}

// The first amended checkpoint after an upgrade adds the committees, and need not add a round.
func TestSignedCheckpointThatOnlyAddsCommitteesIsNoConflict(t *testing.T) {
	proven, signed := countRounds(1, 2), countRounds(1, 2)
	signed.Revision, signed.Committees.Ranges = 1, round.CommitteeRanges{{First: 1, Last: 2, Committee: round.Hash{1}}}
	require.Equal(t, proven.EncodeContents(), encodeTestBase(2, proven, signed, signed))
}

func TestEmptyBaseKeepsTheTokenLog(t *testing.T) {
	proven, expected := countRounds(1, 2), countRounds()
	proven.Tokens = checkpoint.Tokens{Length: 3, Hash: round.Hash{1}}
	expected.Tokens = proven.Tokens
	encoded, err := encodeBaseWithSilentVoters(1, 0, nil, proven, proven)
	require.NoError(t, err)
	require.Equal(t, expected.EncodeContents(), encoded)
}

// Two honest voters have signed the checkpoint of round 3, which is committed. One has also signed the next.
func TestOneLyingVoterCannotOutweighTwoThatReportDifferentCheckpoints(t *testing.T) {
	committed, next, forged := countRounds(1, 2, 3), countRounds(1, 2, 3, 4), countRounds(1, 2, 5)
	require.Equal(t, next.EncodeContents(), encodeTestBase(5, countRounds(1, 2), committed, next, forged))
}

func TestMembersWithoutASeatCannotOutweighVoters(t *testing.T) {
	genuine, forged := countRounds(1, 2, 3, 4), countRounds(1, 2, 5)
	require.Equal(t, genuine.EncodeContents(), encodeBaseWithVoters(2, 5, countRounds(1, 2), genuine, genuine, forged, forged, forged))
}

func TestAsManyLyingVotersAsInformedOnesRetractNoDecision(t *testing.T) {
	proven, genuine, forged := countRounds(1, 2), countRounds(1, 2, 3, 4), countRounds(1, 2, 5)
	_, err := encodeBaseWithSilentVoters(4, 0, getHeader(5), proven, genuine, genuine, forged, forged)
	require.ErrorContains(t, err, "--base-round 2")
	require.Equal(t, proven.EncodeContents(), encodeTestBase(2, proven, genuine, genuine, forged, forged))
}

// A quorum that includes the lying voters has committed a checkpoint whose proof no member shows.
func TestToleratedLyingVotersRetractNoDecision(t *testing.T) {
	proven, committed := countRounds(1, 2), countRounds(1, 2, 3, 4)
	laterTerm := round.Term{Counter: 2, Nonce: testTerm.Nonce}
	for name, forged := range map[string]*checkpoint.Checkpoint{
		"gap": countRounds(1, 2, 5), "gap of a later term": countRounds(1, 2, 5), "prefix of a later term": countRounds(1, 2),
	} {
		base := getHeader(5)
		if name != "gap" {
			base.Term, forged.Term, forged.Hash = laterTerm, laterTerm, round.Hash{1}
		}
		for voterCount := 4; voterCount <= 30; voterCount++ {
			quorum, electionQuorum := membership.GetQuorum(voterCount), membership.GetElectionQuorum(voterCount)
			for liarCount := 1; liarCount < quorum+electionQuorum-voterCount; liarCount++ {
				for silentCount := 0; silentCount <= voterCount-electionQuorum; silentCount++ {
					informedCount := quorum - liarCount - silentCount
					signed := slices.Concat(
						slices.Repeat([]*checkpoint.Checkpoint{forged}, liarCount), slices.Repeat([]*checkpoint.Checkpoint{committed}, informedCount),
						slices.Repeat([]*checkpoint.Checkpoint{proven}, voterCount-quorum))
					encoded, err := encodeBaseWithSilentVoters(len(signed), silentCount, base, proven, signed...)
					if voterCount-liarCount-silentCount < electionQuorum && errors.Is(err, errConflictingCheckpoints) {
						continue // Only an election quorum of honest voters excludes the forged checkpoint.
					}
					require.Equal(t, committed.EncodeContents(), encoded, "%s: %d voters, %d lying, %d silent", name, voterCount, liarCount, silentCount)
				}
			}
		}
	}
}

func TestForgedGapCannotLinkToAnotherHistory(t *testing.T) {
	proven, forged := countRounds(1, 2), countRounds(1, 2, 4)
	forged.Gaps[0].Previous.Hash = round.Hash{0xff}
	require.Equal(t, proven.EncodeContents(), encodeTestBase(4, proven, forged))
}

func TestBaseBelowAThiefsCommittedCheckpointCountsTheEarlierRounds(t *testing.T) {
	stolen := countRounds()
	stolen.Round, stolen.FirstRound = getHeader(1000).ID, 800
	require.Equal(t, countRounds(1, 2, 3).EncodeContents(), encodeTestBase(3, stolen))
}
