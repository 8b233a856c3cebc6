package custody

import (
	"math"
	"math/big"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// TestSpecificationVectors reads get_custody_groups cases of
// ethereum/consensus-spec-tests, which are not part of this repository.
func TestSpecificationVectors(t *testing.T) {
	paths, err := filepath.Glob("../../../../shared/vectors/custody/*.yaml")
	require.NoError(t, err)
	if len(paths) == 0 {
		t.Skip("the custody vectors are not installed")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var vector struct {
			NodeID     string `yaml:"node_id"`
			GroupCount int    `yaml:"custody_group_count"`
			Result     []int
		}
		require.NoError(t, yaml.Unmarshal(text, &vector))
		number, ok := new(big.Int).SetString(vector.NodeID, 10)
		require.True(t, ok, path)
		var id identity.NodeID
		number.FillBytes(id[:])
		require.Equal(t, vector.Result, GetColumns(id, vector.GroupCount).List(), path)
	}
}

func TestHigherCountGivesASuperset(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for range 20 {
		var id identity.NodeID
		_, _ = random.Read(id[:])
		for groupCount := 1; groupCount <= round.ColumnCount; groupCount++ {
			columns := GetColumns(id, groupCount)
			require.Equal(t, groupCount, columns.Len())
			require.True(t, columns.Contains(GetColumns(id, groupCount-1)))
		}
	}
}

func TestStakeGroupCountIsClamped(t *testing.T) {
	for stake, expected := range map[uint64]int{0: 8, 287: 8, 288: 9, 4095: 127, 4096: 128, math.MaxUint64: 128} {
		require.Equal(t, expected, GetStakeGroupCount(stake, 32), "stake %d", stake)
	}
}
