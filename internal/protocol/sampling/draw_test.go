package sampling

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newHash(index int) round.Hash { return sha256.Sum256(binary.AppendUvarint(nil, uint64(index))) }

func TestDrawIsOutsideCustodyAndSurvivesARise(t *testing.T) {
	for index := range 200 {
		var previous round.ColumnSet
		for count := custody.MinGroupCount; count <= round.ColumnCount; count += 5 {
			columns := custody.GetColumns(identity.NodeID(newHash(-index)), count)
			samples := DrawColumns(newKey(1), newHash(index), columns)
			require.Equal(t, min(SampleCount, round.ColumnCount-count), samples.Len())
			require.True(t, samples.Intersect(columns).IsEmpty())
			require.True(t, samples.Union(columns).Contains(previous))
			previous = samples
		}
	}
}

func TestDrawDependsOnKeyAndHeaderOnly(t *testing.T) {
	samples := DrawColumns(newKey(1), newHash(1), round.ColumnSet{})
	require.Equal(t, samples, DrawColumns(newKey(1), newHash(1), round.ColumnSet{}))
	require.NotEqual(t, samples, DrawColumns(newKey(2), newHash(1), round.ColumnSet{}))
	require.NotEqual(t, samples, DrawColumns(newKey(1), newHash(2), round.ColumnSet{}))
}

// A publisher that sees every request and answers selectively, without letting
// 64 columns out, convinces at least 3 of 6,000 members and fewer than 19.
func TestSelectivePublisherConvincesFewMembers(t *testing.T) {
	key := newKey(1)
	required := make([]round.ColumnSet, 6000)
	for index := range required {
		columns := custody.GetColumns(identity.NodeID(newHash(-index)), custody.MinGroupCount)
		required[index] = columns.Union(DrawColumns(key, newHash(index), columns))
	}
	var released round.ColumnSet
	convincedCount := 0
	for {
		cheapest := slices.MinFunc(required, func(a, b round.ColumnSet) int { return a.Subtract(released).Len() - b.Subtract(released).Len() })
		released = released.Union(cheapest)
		if released.Len() >= round.DataColumnCount {
			break
		}
		required = slices.DeleteFunc(required, released.Contains)
		convincedCount = 6000 - len(required)
	}
	require.GreaterOrEqual(t, convincedCount, 3)
	require.Less(t, convincedCount, 19)
	t.Logf("a greedy publisher convinced %d members", convincedCount)
}
