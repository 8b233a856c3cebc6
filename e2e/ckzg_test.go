//go:build cgo

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

func TestServedColumnsVerifyUnderCKZG(t *testing.T) {
	t.Parallel()
	manifest, _ := startDevnet(t, t.TempDir(), "--members=2", "--full=1", "--round-interval=2s", "--blobs=0")
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/c-kzg-4844/v2").Output()
	require.NoError(t, err)
	require.NoError(t, ckzg.LoadTrustedSetupFile(filepath.Join(strings.TrimSpace(string(moduleDirectory)), "src", "trusted_setup.txt"), 0))
	defer ckzg.FreeTrustedSetup()

	var publication api.Publication
	data := strings.NewReader(strings.Repeat("colonnade", 20_000))
	require.NoError(t, manifest.Nodes[0].GetClient().Call(t.Context(), "POST", "/v1/data", data, &publication))
	for _, described := range manifest.Nodes[1:] {
		verdict := devnettest.WaitForAcceptance(t, described, publication.Round)
		var header api.Header
		require.NoError(t, described.GetClient().GetJSON(t.Context(), fmt.Sprintf("/v1/rounds/%d/header", verdict.Round), &header))
		var commitments, proofs []ckzg.Bytes48
		var cells []ckzg.Cell
		var indexes []uint64
		for _, index := range verdict.CustodyColumns {
			var column api.Column
			require.NoError(t, described.GetClient().GetJSON(t.Context(), fmt.Sprintf("/v1/rounds/%d/columns/%d", verdict.Round, index), &column))
			for row, commitment := range header.Commitments {
				commitments, indexes = append(commitments, ckzg.Bytes48(commitment)), append(indexes, uint64(index))
				cells, proofs = append(cells, ckzg.Cell(column.Cells[row])), append(proofs, ckzg.Bytes48(column.Proofs[row]))
			}
		}
		require.Len(t, cells, 2*len(verdict.CustodyColumns))
		isValid, err := ckzg.VerifyCellKZGProofBatch(commitments, indexes, cells, proofs)
		require.NoError(t, err)
		require.True(t, isValid, described.Name)
	}
}
