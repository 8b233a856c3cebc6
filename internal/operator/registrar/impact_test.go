package registrar

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
)

const publisherIndex, fullIndex, bootstrapIndex, memberIndex, nodeCount = 0, 1, 2, 3, 50

func generateNetwork(t *testing.T, seed byte) *provision.Network {
	nodes := make([]provision.NodeOptions, nodeCount)
	nodes[publisherIndex].IsPublisher, nodes[fullIndex].GroupCount = true, 128
	nodes[bootstrapIndex] = provision.NodeOptions{IsBootstrap: true, Addresses: []string{"/ip4/127.0.0.1/udp/1/quic-v1"}}
	generated, err := provision.Generate(provision.Options{Seed: provision.Seed{seed}, Nodes: nodes})
	require.NoError(t, err)
	return generated
}

func assessEdit(t *testing.T, generated *provision.Network, edit func(*assessment)) Impact {
	before := NewStakes(generated.Registry.ListMembers())
	assessed := assessment{network: generated.File, proofBytes: 48, directory: generated.NewDirectory(), before: before, after: maps.Clone(before)}
	edit(&assessed)
	members, err := assessed.listMembers(generated.Registry, nil)
	require.NoError(t, err)
	assessed.members = members
	next, err := assessed.signRegistry(generated.RegistryKey, generated.Registry.GetHead().Version+1, generated.Registry, Edit{})
	require.NoError(t, err)
	return assessed.assessImpact(Comparison[*membership.Committee]{generated.Registry.GetCommittee(), next.GetCommittee()})
}

func TestHazardsAndWarnings(t *testing.T) {
	generated := generateNetwork(t, 1)
	newcomers := slices.DeleteFunc(generateNetwork(t, 2).Nodes, func(node provision.Node) bool { return node.NodeID.IsValidPublicKey() })
	member, publicKey := generated.Nodes[memberIndex].NodeID, identity.NodeID(identity.GetPublicKey(newcomers[0].PrivateKey))
	removeNodes := func(first, end int) func(*assessment) {
		return func(a *assessment) {
			for _, node := range generated.Nodes[first:end] {
				delete(a.after, node.NodeID)
			}
		}
	}
	removeAfterRotation := func(index int) func(*assessment) {
		return func(a *assessment) {
			records := slices.Clone(a.directory.ListRecords())
			position := slices.IndexFunc(records, func(record *membership.Record) bool { return record.IsPublisher })
			revoked := *records[position]
			revoked.IsPublisher, revoked.HasRevokedKey = false, true
			records[position] = &revoked
			a.directory = membership.NewDirectory(records)
			removeNodes(index, index+1)(a)
		}
	}
	addNewcomers := func(a *assessment) {
		for _, node := range newcomers[1:] {
			a.after[node.NodeID] = 0
		}
	}
	for name, test := range map[string]struct {
		edit     func(*assessment)
		hazards  []string
		warnings []string
	}{
		"ordinary removal":  {edit: removeNodes(memberIndex, memberIndex+1)},
		"moderate rise":     {edit: func(a *assessment) { a.after[member] = 1024 }},
		"fall":              {edit: func(a *assessment) { a.after[generated.Nodes[fullIndex].NodeID] = 0 }},
		"publisher":         {edit: removeNodes(publisherIndex, publisherIndex+1), hazards: []string{"removes a publisher"}},
		"full custody":      {edit: removeNodes(fullIndex, fullIndex+1), hazards: []string{"every full-custody node"}},
		"bootstrap node":    {edit: removeNodes(bootstrapIndex, bootstrapIndex+1), hazards: []string{"1 of 1 bootstrap nodes"}},
		"most members":      {edit: removeNodes(memberIndex+2, nodeCount), hazards: []string{"lose more than half", "keep only 24 columns", "Only 4 voters"}},
		"revoked publisher": {edit: removeAfterRotation(publisherIndex), hazards: []string{"removes a publisher"}},
		"full custody beside a revoked publisher": {
			edit: removeAfterRotation(fullIndex), hazards: []string{"every full-custody node"},
		},
		"removal without records": {
			edit: func(a *assessment) { a.directory = nil; delete(a.after, member) }, hazards: []string{"may include the publisher"},
		},
		"mistyped stake":            {edit: func(a *assessment) { a.after[member] = 3200 }, hazards: []string{"100 columns and 1.3 TB of disk, which a corrected stake cannot undo for 18d"}},
		"newcomer's mistyped stake": {edit: func(a *assessment) { a.after[newcomers[0].NodeID] = 3200 }, hazards: []string{"1.3 TB"}},
		"public key":                {edit: func(a *assessment) { a.after[publicKey] = 0 }, hazards: []string{"1 of 1 new node IDs may be public keys"}},
		"public key among node IDs": {edit: func(a *assessment) { addNewcomers(a); a.after[publicKey] = 0 }, warnings: []string{publicKey.String(), "--reseat"}},
		"lower election margin": {edit: func(a *assessment) {
			for _, node := range newcomers[:25] {
				a.after[node.NodeID] = 0
			}
		}, warnings: []string{"tolerates from 19 to 4"}},
		"voters that have not started": {
			edit: func(a *assessment) { addNewcomers(a); removeNodes(nodeCount-10, nodeCount)(a) }, warnings: []string{"--reseat"},
		},
	} {
		impact := assessEdit(t, generated, test.edit)
		require.Len(t, impact.Hazards, len(test.hazards), name)
		require.Len(t, impact.Warnings, len(test.warnings), name)
		for _, expected := range slices.Concat(test.hazards, test.warnings) {
			require.Contains(t, strings.Join(slices.Concat(impact.Hazards, impact.Warnings), "\n"), expected, name)
		}
	}
}

func TestImpactCountsCoverageQuorumAndDisks(t *testing.T) {
	generated := generateNetwork(t, 1)
	member := generated.Nodes[memberIndex].NodeID
	impact := assessEdit(t, generated, func(a *assessment) {
		delete(a.after, generated.Nodes[fullIndex].NodeID)
		a.after[member], a.after[identity.NodeID{1}], a.after[identity.NodeID{2}] = 512, 0, 0
	})
	require.Equal(t, impact.MinCustodianCount.Before-1, impact.MinCustodianCount.After)
	require.Equal(t, Comparison[int]{128, 128}, impact.OrdinaryColumnCount)
	require.Equal(t, []Comparison[int]{{49, 50}, {25, 26}, {49, 48}}, []Comparison[int]{impact.VoterCount, impact.Quorum, impact.StartedVoterCount})
	require.Equal(t, []Rise{{member, Comparison[int]{8, 16}, Comparison[int64]{107_570_073_600, 215_140_147_200}}}, impact.Rises)
}

func TestLowerStakesAreJudgedByTheCustodyAfterTheirHolds(t *testing.T) {
	nodes := slices.Repeat([]provision.NodeOptions{{GroupCount: 32}}, 7)
	nodes[publisherIndex] = provision.NodeOptions{IsPublisher: true, IsBootstrap: true, Addresses: []string{"/ip4/127.0.0.1/udp/1/quic-v1"}}
	generated, err := provision.Generate(provision.Options{Seed: provision.Seed{1}, Nodes: nodes})
	require.NoError(t, err)
	members := generated.Nodes[1:]
	lowerStakes := func(stakes Stakes, lowered []provision.Node) {
		for _, node := range lowered {
			stakes[node.NodeID] = 0
		}
	}
	for name, test := range map[string]struct {
		edit        func(*assessment)
		hazardCount int
	}{
		"some stakes": {func(a *assessment) { lowerStakes(a.after, members[:3]) }, 0},
		"all stakes":  {func(a *assessment) { lowerStakes(a.after, members) }, 2},
		"offline":     {func(a *assessment) { lowerStakes(a.after, members); a.directory = nil }, 1},
		"the rest during the first holds": {func(a *assessment) {
			lowerStakes(a.before, members[:3])
			lowerStakes(a.after, members)
		}, 2},
		"stakes below the offers": {func(a *assessment) {
			lowerStakes(a.after, members)
			for _, record := range a.directory.ListRecords() {
				record.OfferedCount = 32
			}
		}, 0},
	} {
		impact := assessEdit(t, generated, test.edit)
		require.Len(t, impact.Hazards, test.hazardCount, name)
		require.Equal(t, test.hazardCount > 0, impact.SettledOrdinaryColumnCount.After < 64, name)
	}
}

func TestReplacementIsJudgedByTheCustodyAfterTheHolds(t *testing.T) {
	generated := generateNetwork(t, 1)
	full := generated.Nodes[fullIndex].NodeID
	u := &updater{Registrar: &Registrar{Network: generated.File}, registry: generated.Registry, key: generated.RegistryKey}
	require.NoError(t, u.confirmSettledSeats(generated.NewDirectory(), []identity.NodeID{full}))
	require.NoError(t, u.signRegistry([]membership.Member{{NodeID: full}}, nil))
	require.ErrorIs(t, u.confirmSettledSeats(generated.NewDirectory(), []identity.NodeID{full}), ErrNotConfirmed)
}

func TestSeatOfARemovedPublisherCountsAsAVoter(t *testing.T) {
	generated := generateNetwork(t, 1)
	members := NewStakes(generated.Registry.ListMembers())
	delete(members, generated.Nodes[publisherIndex].NodeID)
	counts := assessment{directory: generated.NewDirectory()}.countConsent(generated.Registry.GetCommittee(), members)
	require.Equal(t, consent{voterCount: nodeCount, liveCount: nodeCount - 1}, counts)
}

func TestMemberThatGetsNoSeatInACommitteeWithTooFewColumnsCausesAWarning(t *testing.T) {
	generated := generateNetwork(t, 1)
	seats := []identity.NodeID{generated.Nodes[memberIndex].NodeID}
	var err error
	generated.Registry, err = membership.SignSeatedRegistry(generated.RegistryKey, generated.File.NetworkID, 2, []membership.Member{{NodeID: seats[0]}}, seats, generated.Registry)
	require.NoError(t, err)
	impact := assessEdit(t, generated, func(a *assessment) { a.after[identity.NodeID{2}] = 0 })
	require.Equal(t, Comparison[int]{1, 1}, impact.VoterCount)
	require.Contains(t, strings.Join(impact.Warnings, "\n"), "--reseat")
}
