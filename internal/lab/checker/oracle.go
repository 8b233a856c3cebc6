package checker

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"

	goethkzg "github.com/crate-crypto/go-eth-kzg"
	"github.com/klauspost/reedsolomon"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
)

const (
	fieldElementBytes        = 32
	fieldElementPayloadBytes = 31
)

// listCustodyGroups returns all groups in the order in which the specification's
// get_custody_groups selects them. nodeID is big-endian.
func listCustodyGroups(nodeID [32]byte) []uint8 {
	slices.Reverse(nodeID[:])
	var selected round.ColumnSet
	groups := make([]uint8, 0, round.ColumnCount)
	for len(groups) < round.ColumnCount {
		digest := sha256.Sum256(nodeID[:])
		if group := int(binary.LittleEndian.Uint64(digest[:]) % round.ColumnCount); !selected.Has(group) {
			selected.Add(group)
			groups = append(groups, uint8(group))
		}
		// The increment wraps around from 2^256 - 1 to 0.
		for index := range nodeID {
			nodeID[index]++
			if nodeID[index] != 0 {
				break
			}
		}
	}
	return groups
}

// rowEncoder returns, for each column, the row's cell followed by its proof.
type rowEncoder func(row []byte) ([][]byte, error)

var rowEncoders = map[string]rowEncoder{"kzg": encodeKZGRow, "sha256": encodeMerkleRow}

var (
	loadKZGContext = sync.OnceValues(goethkzg.NewContext4096Secure)
	loadLeopard    = sync.OnceValues(func() (reedsolomon.Encoder, error) {
		return reedsolomon.New(round.DataColumnCount, round.ColumnCount-round.DataColumnCount, reedsolomon.WithLeopardGF(true))
	})
)

func encodeKZGRow(row []byte) ([][]byte, error) {
	context, err := loadKZGContext()
	if err != nil {
		return nil, err
	}
	cells, proofs, err := context.ComputeCellsAndKZGProofs((*goethkzg.Blob)(row), 1)
	if err != nil {
		return nil, err
	}
	encoded := make([][]byte, round.ColumnCount)
	for column := range encoded {
		encoded[column] = slices.Concat(cells[column][:], proofs[column][:])
	}
	return encoded, nil
}

func encodeMerkleRow(row []byte) ([][]byte, error) {
	encoder, err := loadLeopard()
	if err != nil {
		return nil, err
	}
	encoded := slices.Collect(slices.Chunk(slices.Concat(row, make([]byte, len(row))), round.CellBytes))
	if err := encoder.Encode(encoded); err != nil {
		return nil, err
	}
	// Tree node i has the children 2i and 2i+1, and the leaves are the second half.
	var tree [2 * round.ColumnCount][sha256.Size]byte
	for column, cell := range encoded {
		tree[round.ColumnCount+column] = sha256.Sum256(slices.Concat([]byte{0}, cell))
	}
	for index := round.ColumnCount - 1; index > 1; index-- {
		tree[index] = sha256.Sum256(slices.Concat([]byte{1}, tree[2*index][:], tree[2*index+1][:]))
	}
	for column := range encoded {
		for index := round.ColumnCount + column; index > 1; index /= 2 {
			encoded[column] = append(encoded[column], tree[index^1][:]...)
		}
	}
	return encoded, nil
}

// digestColumns returns the SHA-256 of each column of a payload that fills its rows.
func digestColumns(encodeRow rowEncoder, payload []byte) ([]round.Hash, error) {
	rows := make([][][]byte, len(payload)/round.RowPayloadBytes)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range rows {
		group.Go(func() (err error) {
			row := make([]byte, 0, round.RowPayloadBytes/fieldElementPayloadBytes*fieldElementBytes)
			for element := range slices.Chunk(payload[index*round.RowPayloadBytes:][:round.RowPayloadBytes], fieldElementPayloadBytes) {
				row = append(append(row, 0), element...)
			}
			rows[index], err = encodeRow(row)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	digests := make([]round.Hash, round.ColumnCount)
	for column := range digests {
		digest := sha256.New()
		for _, row := range rows {
			digest.Write(row[column])
		}
		digests[column] = round.Hash(digest.Sum(nil))
	}
	return digests, nil
}

// computeColumnDigests encodes every round of which a column was served. A
// simulated history has no bytes to compare.
func (m *model) computeColumnDigests() error {
	if m.isSimulated() {
		return nil
	}
	encodeRow := rowEncoders[m.Run.Scheme]
	if encodeRow == nil {
		return fmt.Errorf("scheme is %q, expected kzg or sha256", m.Run.Scheme)
	}
	isServed := map[round.Number]bool{}
	for _, read := range m.Reads {
		isServed[read.Round] = isServed[read.Round] || read.Outcome == history.OutcomeOK
	}
	var group errgroup.Group
	group.SetLimit(1 + runtime.GOMAXPROCS(0)/m.Run.RowCount)
	for _, released := range m.roundList {
		for _, variant := range released.variants {
			if isServed[released.Round] {
				group.Go(func() error { return m.encodeVariant(encodeRow, variant) })
			}
		}
	}
	return group.Wait()
}

func (m *model) encodeVariant(encodeRow rowEncoder, variant *variantModel) (err error) {
	payload := make([]byte, variant.RowCount*round.RowPayloadBytes)
	copy(payload[copy(payload, m.Run.GenerateData(&variant.Release)):], variant.Index)
	variant.columnDigests, err = digestColumns(encodeRow, payload)
	if err != nil {
		return fmt.Errorf("encode round %d: %w", variant.Round, err)
	}
	return nil
}
