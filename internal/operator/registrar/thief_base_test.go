package registrar

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// encodeBaseAfterATakeover returns the base at round 3, the last one before the thief's committee took over.
// answerCount voters of the operator's registry report that round's checkpoint, and three members of the thief a later one.
func encodeBaseAfterATakeover(t *testing.T, answerCount byte) checkpoint.Contents {
	genuine, forged := countRounds(1, 2, 3), countRounds(1, 2, 3, 4, 5)
	forged.Term = round.Term{Counter: testTerm.Counter + 1, Nonce: testTerm.Nonce, Committee: round.Hash{1}}
	forged.Retention.Floor = 3
	// A span without a summary states that its rounds have no entry.
	forged.Index = checkpoint.Index{{First: 1, Last: 2, Level: 1, Round: getHeader(3).ID}}
	reports := checkpointReports{proof: &checkpoint.Proof{Checkpoint: forged}, signed: map[identity.NodeID]*checkpoint.Checkpoint{{7}: forged, {8}: forged, {9}: forged}}
	for index := range answerCount {
		reports.signed[identity.NodeID{index}], reports.ownVoters = genuine, append(reports.ownVoters, identity.NodeID{index})
	}
	encoded, err := reports.encodeBase(testFile, getHeader(3), func(identity.NodeID) bool { return true }, nil,
		func(id round.ID) (*round.Header, error) { return getHeader(id.Number), nil })
	require.NoError(t, err)
	base, err := checkpoint.DecodeContents(encoded)
	require.NoError(t, err)
	require.Equal(t, genuine.Round, base.Round)
	return base
}

func TestBaseKeepsNoDecisionOfAThiefsCommittee(t *testing.T) {
	base := encodeBaseAfterATakeover(t, 3)
	require.LessOrEqual(t, base.Retention.Floor, round.Number(1), "the thief's floor expires acknowledged rounds")
	require.Empty(t, base.Index, "the thief's span hides acknowledged entries")
}

// The thief has removed the voters, and the network file lists none of them.
func TestBaseWithoutTheOperatorsVotersKeepsNoDecisionOfAThiefsCommittee(t *testing.T) {
	base := encodeBaseAfterATakeover(t, 0)
	knownbug.ExpectFailure(t, "S17", func(t testing.TB) { require.Empty(t, base.Index, "the thief's span hides acknowledged entries") })
}
