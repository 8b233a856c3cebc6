package membership

import (
	"crypto/ed25519"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func drawRecord(random *rand.Rand) *Record {
	key := make([]byte, ed25519.PublicKeySize)
	key[0] = byte(random.IntN(80))
	history := custody.NewHistory([]int{8, 8, 40, 128}[random.IntN(4)])
	if random.IntN(3) == 0 {
		history = history.Lower(10, custody.MinGroupCount)
	}
	record := NewRecord(key, nil, 1+random.Int64N(100), history)
	record.IsPublisher = random.IntN(10) == 0
	return record
}

func requireSameDirectory(t *testing.T, expected, actual *Directory) {
	require.True(t, slices.Equal(expected.ListRecords(), actual.ListRecords()))
	require.True(t, slices.Equal(expected.ListFullCustody(), actual.ListFullCustody()))
	require.True(t, slices.Equal(expected.ListPublishers(), actual.ListPublishers()))
	require.True(t, slices.Equal(expected.ListReduced(), actual.ListReduced()))
	require.True(t, slices.Equal(expected.ListNonVoters(), actual.ListNonVoters()))
	require.True(t, slices.Equal(expected.aboveMinimum, actual.aboveMinimum))
	require.Equal(t, expected.GetMemberRates(), actual.GetMemberRates())
	require.Equal(t, expected.GetFullCustodyRates(), actual.GetFullCustodyRates())
	for column := range round.ColumnCount {
		require.True(t, slices.Equal(expected.ListCustodians(column), actual.ListCustodians(column)), "column %d", column)
	}
	for _, record := range expected.ListRecords() {
		require.Same(t, record, actual.GetRecord(record.NodeID))
	}
}

func TestUpdatedDirectoryEqualsRebuiltOne(t *testing.T) {
	random, registryKey := rand.New(rand.NewPCG(1, 2)), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	records, directory := map[identity.NodeID]*Record{}, NewDirectory(nil)
	for step := range 200 {
		previous, previousRecords := directory, maps.Clone(records)
		var changed []*Record
		for range random.IntN(12) {
			record := drawRecord(random)
			changed, records[record.NodeID] = append(changed, record), record
		}
		if directory = directory.WithRecords(changed); step%5 == 4 {
			var members []Member
			for _, record := range directory.ListRecords() {
				if random.IntN(4) == 0 {
					delete(records, record.NodeID)
				} else {
					members = append(members, Member{NodeID: record.NodeID})
				}
			}
			registry, err := SignRegistry(registryKey, round.Hash{}, 1, members)
			require.NoError(t, err)
			directory = directory.WithRegistry(registry)
		}
		requireSameDirectory(t, NewDirectory(slices.Collect(maps.Values(records))), directory)
		requireSameDirectory(t, NewDirectory(slices.Collect(maps.Values(previousRecords))), previous)

		for oldRecord, newRecord := range directory.ListChanges(previous) {
			require.NotSame(t, oldRecord, newRecord)
			if oldRecord != nil {
				require.Same(t, previousRecords[oldRecord.NodeID], oldRecord)
				delete(previousRecords, oldRecord.NodeID)
			}
			if newRecord != nil {
				previousRecords[newRecord.NodeID] = newRecord
			}
		}
		require.True(t, maps.Equal(records, previousRecords))
	}
}
