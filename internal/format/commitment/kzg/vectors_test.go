package kzg

import (
	"encoding/hex"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	goKZGModule = "github.com/crate-crypto/go-eth-kzg"
	cKZGModule  = "github.com/ethereum/c-kzg-4844/v2"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(strings.TrimPrefix(string(text), "0x"))
	return err
}

// vector is one official test case. Output is nil if the input is invalid.
type vector[Output any] struct {
	Input struct {
		Blob                       hexBytes
		Commitments, Cells, Proofs []hexBytes
		CellIndices                []int `yaml:"cell_indices"`
	}
	Output *Output
}

func findModuleDirectory(t testing.TB, module string) string {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", module).Output()
	require.NoError(t, err)
	directory := strings.TrimSpace(string(output))
	if directory == "" {
		t.Skipf("module %s is not downloaded", module)
	}
	return directory
}

func runVectors[Output any](t *testing.T, module, function string, check func(*testing.T, vector[Output])) {
	paths, err := filepath.Glob(filepath.Join(findModuleDirectory(t, module), "tests", function, "*", "*", "data.yaml"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimPrefix(filepath.Base(filepath.Dir(path)), function+"_case_"), func(t *testing.T) {
			t.Parallel()
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			var v vector[Output]
			require.NoError(t, yaml.Unmarshal(content, &v))
			check(t, v)
		})
	}
}

func TestVerifyVectors(t *testing.T) {
	codec := newCodec(t)
	for _, module := range []string{goKZGModule, cKZGModule} {
		runVectors(t, module, "verify_cell_kzg_proof_batch", func(t *testing.T, v vector[bool]) {
			input := v.Input
			if len(input.Commitments) != len(input.Cells) || len(input.Proofs) != len(input.Cells) || len(input.CellIndices) != len(input.Cells) {
				require.Nil(t, v.Output) // A round.Chunk cannot express lists of different lengths.
				return
			}
			header := &round.Header{ID: round.ID{Number: 1}}
			var chunks []round.Chunk
			for row, column := range input.CellIndices {
				header.Commitments = append(header.Commitments, input.Commitments[row])
				chunks = append(chunks, round.Chunk{
					Round: header.ID, Column: column, Rows: round.RowRange{First: row, Count: 1}, Data: slices.Concat(input.Cells[row], input.Proofs[row]),
				})
			}
			_, err := codec.Verify(header, chunks)
			require.Equal(t, v.Output == nil || !*v.Output, errors.Is(err, commitment.ErrMismatch), "error: %v", err)
		})
	}
}

func TestEncodeVectors(t *testing.T) {
	codec := newCodec(t)
	runVectors(t, goKZGModule, "compute_cells_and_kzg_proofs", func(t *testing.T, v vector[[2][]hexBytes]) {
		encoded, err := codec.EncodeRow(v.Input.Blob)
		require.Equal(t, v.Output == nil, err != nil, "error: %v", err)
		for column := 0; err == nil && column < round.ColumnCount; column++ {
			require.Equal(t, []byte(slices.Concat(v.Output[0][column], v.Output[1][column])), encoded.Cells[column])
		}
	})
	runVectors(t, goKZGModule, "blob_to_kzg_commitment", func(t *testing.T, v vector[hexBytes]) {
		encoded, err := codec.EncodeRow(v.Input.Blob)
		require.Equal(t, v.Output == nil, err != nil, "error: %v", err)
		if err == nil {
			require.Equal(t, []byte(*v.Output), encoded.Commitment)
		}
	})
}

// Recovery takes verified chunks, so the proofs of the known cells come from the
// vector's output, and vectors with invalid input do not apply.
func TestRecoverVectors(t *testing.T) {
	codec := newCodec(t)
	runVectors(t, goKZGModule, "recover_cells_and_kzg_proofs", func(t *testing.T, v vector[[2][]hexBytes]) {
		if v.Output == nil {
			return
		}
		var known []round.Chunk
		for index, column := range v.Input.CellIndices {
			known = append(known, round.Chunk{Column: column, Rows: round.RowRange{Count: 1}, Data: slices.Concat(v.Input.Cells[index], v.Output[1][column])})
		}
		// The first set includes the known columns.
		for _, missing := range []round.ColumnSet{round.AllColumns(), round.AllColumns().Subtract(round.NewColumnSet(v.Input.CellIndices[:round.DataColumnCount]...))} {
			recovered, err := codec.RecoverStripe(known, missing)
			require.NoError(t, err)
			for index, column := range missing.List() {
				require.Equal(t, []byte(slices.Concat(v.Output[0][column], v.Output[1][column])), recovered[index])
			}
		}
	})
}

func TestEmbeddedSetupIsEthereums(t *testing.T) {
	content, err := os.ReadFile(filepath.Join(findModuleDirectory(t, goKZGModule), "trusted_setup.json"))
	require.NoError(t, err)
	var setup map[string][]string
	require.NoError(t, yaml.Unmarshal(content, &setup))
	points := slices.Concat(setup["g1_monomial"], []string{setup["g2_monomial"][0], setup["g2_monomial"][cellElementCount]})
	require.Equal(t, strings.ReplaceAll(strings.Join(points, ""), "0x", ""), hex.EncodeToString(trustedSetup))
}
