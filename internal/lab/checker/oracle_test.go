package checker

import (
	"crypto/sha256"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
)

// The cases are from the get_custody_groups vectors of the consensus specification.
func TestCustodyGroupsMatchTheSpecification(t *testing.T) {
	for decimalID, expected := range map[string][]int{
		"115792089237316195423570985008687907853269984665640564039457584007913129639935": {1, 47, 87, 102},
		"51781405571328938149219259614021022118347017557305093857689627172914154745642": {
			3, 6, 7, 8, 9, 12, 25, 26, 29, 30, 32, 40, 42, 47, 52, 53, 54, 55, 56, 57, 69, 70, 71, 72, 74, 77, 80, 81, 83, 88, 93, 94, 95, 98,
			101, 105, 106, 112, 114, 116, 118, 120, 121, 123, 124, 125, 127,
		},
	} {
		nodeID, _ := new(big.Int).SetString(decimalID, 10)
		node := nodeModel{groups: listCustodyGroups([32]byte(nodeID.FillBytes(make([]byte, 32))))}
		require.Equal(t, expected, node.getColumns(len(expected)).List())
	}
}

func TestOracleAgreesWithThePublishedEncoding(t *testing.T) {
	for scheme, encodeRow := range rowEncoders {
		source, err := workload.NewSource(workload.Settings{Seed: 7, Scheme: scheme})
		require.NoError(t, err)
		rows, err := source.EncodePayload(history.GeneratePayload(7, 3, 1, 2))
		require.NoError(t, err)
		digests, err := digestColumns(encodeRow, history.GeneratePayload(7, 3, 1, 2))
		require.NoError(t, err)
		for column, digest := range digests {
			require.Equal(t, round.Hash(sha256.Sum256(append(append([]byte{}, rows[0].Cells[column]...), rows[1].Cells[column]...))), digest, "%s, column %d", scheme, column)
		}
	}
}

func TestAcceptanceProbabilityMatchesTheDocumentedBound(t *testing.T) {
	released := round.DataColumns()
	released.Remove(63)
	require.InDelta(t, 1.5e-3, getAcceptanceProbability(round.NewColumnSet(0, 1, 2, 3, 4, 5, 6, 7), released), 0.1e-3)
	require.Zero(t, getAcceptanceProbability(round.NewColumnSet(63), released))
}
