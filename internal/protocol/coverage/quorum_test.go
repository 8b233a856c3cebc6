package coverage

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func signRegistry(t *testing.T, version uint64, records []*membership.Record) *membership.Registry {
	var members []membership.Member
	for _, record := range records {
		members = append(members, membership.Member{NodeID: record.NodeID})
	}
	registry, err := membership.SignRegistry(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), round.Hash{1}, version, members)
	require.NoError(t, err)
	return registry
}

// assignFinding returns a getFinding function that has finding for records, and nothing for others.
func assignFinding(finding Finding, records []*membership.Record) func(identity.NodeID) Finding {
	findings := map[identity.NodeID]Finding{}
	for _, record := range records {
		findings[record.NodeID] = finding
	}
	return func(id identity.NodeID) Finding { return findings[id] }
}

func markDown(records []*membership.Record) func(identity.NodeID) Finding {
	return assignFinding(Finding{Outcome: OutcomeUnreachable}, records)
}

func describeRisks(margins Margins) (descriptions []string) {
	for _, risk := range margins.Risks {
		descriptions = append(descriptions, fmt.Sprint(risk.Kind, " ", risk.State))
	}
	return descriptions
}

func TestMarginsAreThoseOfTheActingCommittee(t *testing.T) {
	records := newRecords(250)
	directory, registry := membership.NewDirectory(records), signRegistry(t, 2, records)
	acting := signRegistry(t, 1, records[:40]).GetCommittee()
	newest := &round.Header{Term: round.Term{Counter: 1, Committee: acting.Hash}}
	proof := &checkpoint.Proof{Checkpoint: &checkpoint.Checkpoint{}, Electorate: certificate.Electorate{Committee: acting}}
	committees := FindCommittees(&network.File{}, registry, newest, proof, nil)
	for downCount, test := range map[int]struct {
		risks  []string
		remedy string
	}{
		0:  {[]string{"committee at_risk"}, "--reseat"},
		10: {[]string{"electing at_risk", "committee at_risk"}, "--reseat"},
		16: {[]string{"electing lost", "committing at_risk", "committee at_risk"}, "Start 1 more"},
		20: {[]string{"committing lost", "electing lost", "committee at_risk"}, "--replace-committee"},
	} {
		margins := AssessMargins(directory, committees, markDown(records[:downCount]))
		require.Equal(t, Committee{Version: 1, PendingVersion: 2, SeatableCount: 250 - downCount}, margins.Committee)
		require.Equal(t, test.risks, describeRisks(margins))
		require.Contains(t, margins.Risks[0].Remedy, test.remedy)
		if downCount > 0 {
			require.Contains(t, margins.Risks[0].Message, fmt.Sprintf("%d of the acting committee's 40 voters are up and reachable,", 40-downCount))
		}
	}
	unknown := FindCommittees(&network.File{}, registry, newest, nil, nil)
	require.Equal(t, QuorumUnknown, AssessMargins(directory, unknown, markDown(nil)).Quorum.State)
}

func TestSealingSurvivesItsMarginAndIsAtRiskBeforeItIsLost(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, memberCount := range []int{24, 100, 256} {
		records := newRecords(memberCount)
		random.Shuffle(memberCount, func(i, j int) { records[i], records[j] = records[j], records[i] })
		getSealing := func(downCount int) Sealing {
			return AssessMargins(membership.NewDirectory(records), Committees{}, markDown(records[:downCount])).Sealing
		}
		var states []QuorumState
		for downCount := range memberCount {
			sealing := getSealing(downCount)
			require.Equal(t, sealing.State == QuorumLost, sealing.Margin < 0)
			require.True(t, sealing.Margin < 0 || getSealing(downCount+sealing.Margin).Margin >= 0)
			states = append(states, sealing.State)
		}
		require.Equal(t, []QuorumState{QuorumSafe, QuorumAtRisk, QuorumLost}, slices.Compact(states))
	}
}

func TestSuspendedNetworkCannotCommit(t *testing.T) {
	records := newRecords(250)
	committees := FindCommittees(&network.File{IsSuspended: true}, signRegistry(t, 1, records), nil, nil, nil)
	require.Equal(t, []string{"committing lost"}, describeRisks(AssessMargins(membership.NewDirectory(records), committees, markDown(nil))))
}

func TestRecoveringVotersCountForSealsAndNotForTheQuorum(t *testing.T) {
	records := newRecords(100)
	committees := Committees{Acting: signRegistry(t, 1, records).GetCommittee(), IsSealing: true}
	getFinding := assignFinding(Finding{IsLive: true, IsVoteRecovering: true}, records[:60])
	margins := AssessMargins(membership.NewDirectory(records), committees, getFinding)
	require.Equal(t, []string{"committing lost", "electing lost"}, describeRisks(margins))
}
