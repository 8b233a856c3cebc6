package checkpoint_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// addRounds adds the rounds from 1 on: F has full durability, R reduced, e has no rows, and - does not count.
func addRounds(kinds string) (durability checkpoint.Durability) {
	var previous round.Number
	for index, kind := range kinds {
		if number := round.Number(index + 1); kind != '-' {
			durability, previous = durability.AddRound(previous, number, kind != 'e', kind != 'F'), number
		}
	}
	return durability
}

func TestDurabilityIsFullOnlyWithoutAReducedRound(t *testing.T) {
	durability := addRounds("FeFReF-F")
	for rounds, expected := range map[[2]round.Number]bool{
		{1, 3}: true, {3, 4}: false, {4, 4}: false, {3, 6}: false, {6, 6}: true, {8, 8}: true, {8, 9}: false, {8, 0}: false,
	} {
		require.Equal(t, expected, durability.IsFull(rounds[0], rounds[1]), "rounds %v", rounds)
	}
	truncated := durability.Truncate(2)
	require.True(t, truncated.IsFull(1, 1))
	require.False(t, truncated.AddRound(3, 4, true, false).IsFull(3, 3))
	require.True(t, durability.IsFull(1, 3), "the original is not modified")
}

func TestDisplacedRoundsCountAsReduced(t *testing.T) {
	var durability checkpoint.Durability
	for number := round.Number(1); number <= 2*checkpoint.MaxDurableRangeCount+1; number++ {
		durability = durability.AddRound(number-1, number, true, number%2 == 0)
	}
	require.False(t, durability.IsFull(1, 1))
	require.True(t, durability.IsFull(3, 3))
	decoded, err := checkpoint.DecodeSections(checkpoint.Sections{Durability: durability}.EncodeSections())
	require.NoError(t, err)
	require.Equal(t, durability, decoded.Durability)
}

func TestMalformedDurabilityIsRefused(t *testing.T) {
	for _, bounds := range [][]uint64{{1}, {0, 1}, {2, 1}, {1, 2, 3, 4}, {5, 6, 1, 2}} {
		encoded := []byte{3, 0, 0, byte(8 * len(bounds))}
		for _, bound := range bounds {
			encoded = binary.BigEndian.AppendUint64(encoded, bound)
		}
		_, err := checkpoint.DecodeSections(encoded)
		require.ErrorIs(t, err, checkpoint.ErrInvalid, "bounds %v", bounds)
	}
}
