package registrar

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

func TestConsentNeverFallsBelowUsedCustody(t *testing.T) {
	generated := generateNetwork(t, 1)
	node := generated.Nodes[memberIndex]
	const absent = -1
	for name, c := range map[string]struct {
		// The counts before the change. advertised is absent for an unknown record, and limit for a new member.
		limit, stakeBefore, advertised int
		stakeAfter, requested          int
		expected                       int
		isRefused, isHazard, isWarning bool
	}{
		"new member":                      {limit: absent, advertised: absent, expected: 8},
		"new member with stake":           {limit: absent, advertised: absent, stakeAfter: 20, expected: 20},
		"higher stake":                    {limit: 8, advertised: 8, stakeAfter: 20, expected: 20},
		"lower stake":                     {limit: 20, stakeBefore: 20, advertised: absent, expected: 20},
		"unused consent stays":            {limit: 64, advertised: 8, expected: 64},
		"claim earns no consent":          {limit: 8, advertised: 127, expected: 8},
		"earlier release":                 {advertised: 128, expected: 128},
		"earlier release, lower stake":    {stakeBefore: 20, advertised: 8, expected: 20},
		"earlier release, unknown record": {advertised: absent, isWarning: true},
		"request":                         {limit: 8, advertised: 8, requested: 128, expected: 128},
		"withdrawal of an unused consent": {limit: 128, advertised: 16, requested: 16, expected: 16},
		"withdrawal of a used consent":    {limit: 128, advertised: 17, requested: 16, isRefused: true},
		"withdrawal below the stake":      {limit: 128, stakeBefore: 17, advertised: absent, requested: 16, isRefused: true},
		"withdrawal without the record":   {limit: 128, advertised: absent, requested: 16, expected: 16, isHazard: true},
	} {
		t.Run(name, func(t *testing.T) {
			var members []membership.Member
			if c.limit != absent {
				members = append(members, membership.Member{NodeID: node.NodeID, Stake: uint64(c.stakeBefore) * generated.File.StakePerGroup, MaxGroupCount: c.limit})
			}
			previous, err := membership.SignRegistry(generated.RegistryKey, generated.File.NetworkID, 1, members)
			require.NoError(t, err)
			a := assessment{network: generated.File, before: NewStakes(members), after: Stakes{node.NodeID: uint64(c.stakeAfter) * generated.File.StakePerGroup}}
			if c.advertised != absent {
				record := membership.NewRecord(identity.GetPublicKey(node.PrivateKey), nil, 0, custody.NewHistory(c.advertised).Lower(5, 8))
				a.directory = membership.NewDirectory([]*membership.Record{record}).WithRegistry(previous)
			}
			requested := map[identity.NodeID]int{node.NodeID: c.requested}
			maps.DeleteFunc(requested, func(_ identity.NodeID, count int) bool { return count == 0 })
			a.members, err = a.listMembers(previous, requested)
			if c.isRefused {
				require.ErrorContains(t, err, "only its removal")
				return
			}
			require.NoError(t, err)
			require.Equal(t, c.expected, a.members[0].MaxGroupCount)
			var impact Impact
			a.checkConsents(&impact, previous)
			require.Equal(t, []bool{c.isHazard, c.isWarning}, []bool{len(impact.Hazards) > 0, len(impact.Warnings) > 0}, slices.Concat(impact.Hazards, impact.Warnings))
		})
	}
}

func TestOneNodesOldRecordsLowerNoConsent(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 128, 128, 128)
	var members []membership.Member
	var oldRecords []*membership.Record
	p := &voterPoll{Registrar: &Registrar{Network: n.File}, members: scanMocks(t, n), replies: map[identity.NodeID]*wire.ReservationReply{}}
	for _, node := range n.Nodes {
		record, err := membership.NewRecord(identity.GetPublicKey(node.PrivateKey), nil, 1, custody.NewHistory(8)).Sign(n.File.NetworkID, node.PrivateKey, nil)
		require.NoError(t, err)
		members, oldRecords = append(members, membership.Member{NodeID: node.NodeID}), append(oldRecords, record)
		p.replies[node.NodeID] = &wire.ReservationReply{IsVoteIntact: true}
	}
	previous, err := membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 1, members)
	require.NoError(t, err)
	p.members.acting = previous.GetCommittee()
	a := assessment{network: n.File, before: NewStakes(members), after: NewStakes(members), directory: membership.NewDirectory(oldRecords)}
	a.members, err = a.listMembers(previous, nil)
	require.NoError(t, err)
	require.Equal(t, 8, a.members[0].MaxGroupCount)

	confirmed, err := a.confirmLowerLimits(t.Context(), p, previous, nil)
	require.NoError(t, err)
	require.Len(t, confirmed, len(members))
	for _, member := range confirmed {
		require.Equal(t, round.ColumnCount, member.MaxGroupCount)
	}
	_, err = a.confirmLowerLimits(t.Context(), p, previous, map[identity.NodeID]int{members[0].NodeID: 127})
	require.ErrorContains(t, err, "only its removal")

	clear(p.replies)
	p.replies[members[0].NodeID] = &wire.ReservationReply{IsVoteIntact: true}
	_, err = a.confirmLowerLimits(t.Context(), p, previous, nil)
	require.ErrorContains(t, err, "1 of the 3 voters answered")
}
