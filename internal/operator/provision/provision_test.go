package provision

import (
	"crypto/ed25519"
	"fmt"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func generateCoverage(t testing.TB, memberCount int) (coverage custody.Coverage) {
	generated, err := Generate(Options{Seed: NewSeed(1), Nodes: make([]NodeOptions, memberCount)})
	require.NoError(t, err)
	for _, record := range generated.NewDirectory().ListRecords() {
		coverage.Add(record.Columns, 1)
	}
	return coverage
}

func TestIdentitiesCoverColumnsEvenly(t *testing.T) {
	for memberCount, expected := range map[int]int{24: 1, 48: 2, 256: 15, 6000: 370} {
		coverage := generateCoverage(t, memberCount)
		require.GreaterOrEqual(t, coverage.GetMinimum(), expected, "%d members", memberCount)
	}
}

func TestChooseKeyCoversThinColumns(t *testing.T) {
	var coverage custody.Coverage
	coverage.Add(round.AllColumns(), 10)
	coverage[5], coverage[77] = 1, 2
	columns := custody.GetColumns(identity.GetNodeID(ChooseKey(NewSeed(1), coverage, 8)), 8)
	require.True(t, columns.Contains(round.NewColumnSet(5, 77)))
}

func TestCreateWritesALoadableNetwork(t *testing.T) {
	options := Options{Seed: NewSeed(2), HasPreloadedDirectory: true, Nodes: []NodeOptions{
		{Name: "publisher", IsPublisher: true, Addresses: []string{"/ip4/127.0.0.1/udp/1/quic-v1"}},
		{Name: "member", GroupCount: 20, Addresses: []string{"/ip4/127.0.0.1/udp/2/quic-v1"}},
		{Name: "joiner", IsUnregistered: true},
	}}
	outputDirectory := t.TempDir()
	created, err := Create(outputDirectory, options)
	require.NoError(t, err)
	repeated, err := Generate(options)
	require.NoError(t, err)
	require.Equal(t, created.Nodes, repeated.Nodes)

	file, err := network.Load(created.File.Path)
	require.NoError(t, err)
	require.Len(t, file.Bootstrap, 2)
	registry, err := file.ReadRegistry()
	require.NoError(t, err)
	require.Len(t, registry.ListMembers(), 2)
	records, err := file.ReadPreloadedRecords()
	require.NoError(t, err)
	require.Len(t, records, 2)
	for index, record := range records {
		require.NoError(t, record.Verify(file.Parameters))
		key, err := identity.Load(GetDataDirectory(outputDirectory, options.Nodes[index].Name), file.NetworkID)
		require.NoError(t, err)
		require.Equal(t, identity.GetNodeID(key), record.NodeID)
		stake, _ := registry.GetStake(record.NodeID)
		require.Equal(t, record.Columns.Len(), custody.GetStakeGroupCount(stake, file.StakePerGroup))
	}
	_, err = Create(outputDirectory, options)
	require.ErrorIs(t, err, fs.ErrExist)
}

func BenchmarkGenerate(b *testing.B) {
	for _, memberCount := range []int{24, 48, 256, 6000, 24_000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			for b.Loop() {
				coverage := generateCoverage(b, memberCount)
				b.ReportMetric(float64(coverage.GetMinimum()), "thinnest")
				b.ReportMetric(float64(slices.Max(coverage[:])), "thickest")
			}
		})
	}
}

// BenchmarkEvenness reports the thinnest column of 6,000 members, as a percentage
// of the mean, when a share of them uses ChooseKey on joining. The chosen cases
// take minutes, because each member generates its own candidates.
func BenchmarkEvenness(b *testing.B) {
	const memberCount, meanCount = 6000, 6000 * 8 / round.ColumnCount
	for _, testCase := range []struct{ chosenPercent, networkCount int }{{0, 1000}, {10, 1}, {100, 1}} {
		b.Run(fmt.Sprintf("chosen=%d%%", testCase.chosenPercent), func(b *testing.B) {
			for b.Loop() {
				percentages := make([]float64, testCase.networkCount)
				runParallel(testCase.networkCount, func(networkIndex int) {
					var coverage custody.Coverage
					for index := range memberCount {
						seed := NewSeed(uint64(networkIndex*memberCount + index))
						id := identity.NodeID(seed)
						if index%10 < testCase.chosenPercent/10 {
							id = identity.GetNodeID(ChooseKey(seed, coverage, 8))
						}
						coverage.Add(custody.GetColumns(id, 8), 1)
					}
					percentages[networkIndex] = 100 * float64(coverage.GetMinimum()) / meanCount
				})
				slices.Sort(percentages)
				missCount, _ := slices.BinarySearch(percentages, 80)
				b.ReportMetric(percentages[0], "worst-%")
				b.ReportMetric(percentages[len(percentages)/2], "median-%")
				b.ReportMetric(float64(missCount), "networks-below-80%")
			}
		})
	}
}

func TestPreloadedRecordsNeedValidSignatures(t *testing.T) {
	created, err := Create(t.TempDir(), Options{Seed: NewSeed(1), Nodes: []NodeOptions{{Name: "first"}, {Name: "second"}}})
	require.NoError(t, err)
	file, member := created.File, created.Nodes[0]
	for name, keys := range map[string][2]ed25519.PrivateKey{
		"another member's signature": {created.Nodes[1].PrivateKey},
		"a forged countersignature":  {member.PrivateKey, member.PrivateKey},
	} {
		forged, err := member.NewRecord().Sign(file.NetworkID, keys[0], keys[1])
		require.NoError(t, err)
		require.NoError(t, file.WritePreloadedRecords([]*membership.Record{forged}))
		_, err = file.ReadPreloadedRecords()
		require.ErrorContains(t, err, "signature", name)
	}
}
