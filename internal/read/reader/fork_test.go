package reader_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestReadByNumberAndAuditSelectTheCountedHeader(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		n := startNetwork(t, round.ColumnCount, round.ColumnCount)
		var counted []round.ID
		for range 3 {
			counted = append(counted, n.CommitEntries("entry")[0].Round)
		}
		forged := n.GetFirstTerm()
		forged.Counter++
		for parent := (round.ID{}); parent.Number < 6; {
			parent = n.ReleaseInTerm(parent, forged).ID
		}
		r := openReader(t, n, 0)
		for _, id := range counted {
			header, err := r.ReadHeader(t.Context(), round.ID{Number: id.Number})
			require.NoError(t, err)
			require.Equal(t, id, header.ID)
		}
		result, err := r.Audit(t.Context(), reader.AuditOptions{CellCount: 8, ChecksAllRounds: true})
		require.NoError(t, err)
		require.Equal(t, len(counted), result.RoundCount)
	})
}
