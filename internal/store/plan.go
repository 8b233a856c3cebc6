package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// ErrVerdictRefused reports a verdict whose custody columns are not stored or
// whose round is equivocated. Commit still writes everything else.
var ErrVerdictRefused = errors.New("verdict refused")

var stateKeyPattern = regexp.MustCompile(`^[a-z0-9-]{1,128}$`)

// CheckStateKey returns an error unless key is valid for Store.WriteState.
func CheckStateKey(key string) error {
	if !stateKeyPattern.MatchString(key) {
		return fmt.Errorf("state key %q is not 1 to 128 lower-case letters, digits and hyphens", key)
	}
	return nil
}

// CheckBatches returns an error unless every batch has a header and only whole
// columns of that header, all within the limits up to which a log entry can be read back.
func CheckBatches(batches []Batch) error {
	for index, batch := range batches {
		if batch.Header == nil {
			return fmt.Errorf("batches[%d] has no header", index)
		}
		if uint(batch.PinnedGroupCount) > round.ColumnCount {
			return fmt.Errorf("batches[%d]: PinnedGroupCount %d is outside [0, %d]", index, batch.PinnedGroupCount, round.ColumnCount)
		}
		if size, limit := max(len(batch.Certificate), len(batch.Seal)), maxItemBytes-crc32.Size; size > limit {
			return fmt.Errorf("batches[%d]: seal or certificate has %d bytes, expected at most %d", index, size, limit)
		}
		if size, limit := len(batch.Header.Encode()), maxItemBytes-crc32.Size; size > limit {
			return fmt.Errorf("batches[%d]: header has %d bytes, expected at most %d", index, size, limit)
		}
		for _, chunks := range batch.Columns {
			if err := commitment.CheckColumn(batch.Header, chunks); err != nil {
				return fmt.Errorf("batches[%d]: %w", index, err)
			}
			if chunk := chunks[0].Chunk(); len(chunk.Data)/chunk.Rows.Count > round.CellBytes+maxProofBytes {
				return fmt.Errorf("batches[%d]: a proof of column %d has %d bytes, expected at most %d",
					index, chunk.Column, len(chunk.Data)/chunk.Rows.Count-round.CellBytes, maxProofBytes)
			}
		}
	}
	return nil
}

// Plan is what a Store must write for one batch.
type Plan struct {
	// IsSkipped is true for a pruned round and for a variant that CanAddVariant refuses.
	IsSkipped bool
	// VariantIndex is the index of the batch's variant in its round. For a new
	// variant it is the number of stored variants.
	VariantIndex int
	// Variant describes the variant after the write.
	Variant Variant
	// Columns holds the columns that are not yet stored, in ascending order.
	Columns [][]commitment.VerifiedChunk
	// Verdict is the verdict to write, or nil.
	Verdict *Verdict
	// Certificate is the certificate to write, or nil.
	Certificate []byte
	// Sampling is the sampling to write, or nil. It is nil if Verdict is not.
	Sampling *Sampling
	// Seal is the seal to write, or nil.
	Seal []byte
}

// PlanBatch applies the rules of Store.Commit to a batch that passed
// CheckBatches, given the stored variants of its round and the oldest round
// that is not pruned. The plan is valid even with an error, which then matches
// ErrVerdictRefused.
func PlanBatch(batch Batch, stored []Variant, oldest round.Number) (Plan, error) {
	header := batch.Header
	plan := Plan{VariantIndex: slices.IndexFunc(stored, func(v Variant) bool { return v.Hash == header.Hash })}
	if plan.VariantIndex >= 0 {
		plan.Variant = stored[plan.VariantIndex]
	} else {
		plan.VariantIndex, plan.IsSkipped = len(stored), len(batch.Certificate) == 0 && !batch.HasReceipts && !CanAddVariant(stored, header.Term)
		plan.Variant = newVariant(header.Hash, header.ReleasedAt, header.RowCount(), batch.PinnedGroupCount)
	}
	plan.Variant.HasTerm, plan.Variant.Term, plan.Variant.ParentHash = !header.Term.IsZero(), header.Term, header.ParentHash
	plan.IsSkipped = plan.IsSkipped || header.Number < oldest
	if !plan.IsSkipped {
		plan.addColumns(batch.Columns)
		if len(batch.Certificate) > 0 && !plan.Variant.IsCertified {
			plan.Certificate, plan.Variant.IsCertified = batch.Certificate, true
		}
		if len(batch.Seal) > 0 && !plan.Variant.IsSealed {
			plan.Seal, plan.Variant.IsSealed = batch.Seal, true
		}
	}
	switch verdict, sampling := batch.Verdict, batch.Sampling; {
	case plan.Variant.IsAccepted:
	case verdict != nil:
		if err := plan.checkEvidence(header.Number, stored, verdict.CustodyColumns); err != nil {
			return plan, err
		}
		plan.Verdict, plan.Variant.IsAccepted = verdict, true
	case sampling == nil:
	case plan.Variant.SampledAt.IsZero() || sampling.CustodyColumns.Len() > plan.Variant.PinnedGroupCount:
		if err := plan.checkEvidence(header.Number, stored, sampling.CustodyColumns); err != nil {
			return plan, err
		}
		plan.Sampling, plan.Variant.SampledAt = sampling, sampling.SampledAt
		plan.Variant.PinnedGroupCount = sampling.CustodyColumns.Len()
	}
	return plan, nil
}

// checkEvidence returns ErrVerdictRefused unless a verdict or sampling for custody may be written.
func (p *Plan) checkEvidence(number round.Number, stored []Variant, custody round.ColumnSet) error {
	switch missing := custody.Subtract(p.Variant.Columns); {
	case Round{Variants: p.UpdateVariants(slices.Clone(stored))}.IsEquivocated():
		return fmt.Errorf("%w: round %d has several headers of one term", ErrVerdictRefused, number)
	case p.IsSkipped:
		return fmt.Errorf("%w: round %d is pruned or has %d variants", ErrVerdictRefused, number, len(stored))
	case !missing.IsEmpty():
		return fmt.Errorf("%w: round %d lacks custody columns %v", ErrVerdictRefused, number, missing.List())
	default:
		return nil
	}
}

// maxConfigurationVariants bounds the variants without a certificate for one round number and configuration.
// Each failover can add one, and the store cannot tell which is the chain's.
const maxConfigurationVariants = 4 * MaxVariants

// CanAddVariant reports whether Store.Commit stores a further header of term without its certificate or Batch.HasReceipts.
func CanAddVariant(stored []Variant, term round.Term) bool {
	termCount, configurationCount := 0, 0
	for _, variant := range stored {
		if variant.Term == term {
			termCount++
		}
		if variant.Term.Configuration == term.Configuration {
			configurationCount++
		}
	}
	return termCount < MaxVariants && configurationCount < maxConfigurationVariants
}

// UpdateVariants applies a plan that is not skipped to the variants from which
// it was made, in place, and returns them.
func (p *Plan) UpdateVariants(stored []Variant) []Variant {
	if p.VariantIndex == len(stored) {
		return append(stored, p.Variant)
	}
	stored[p.VariantIndex] = p.Variant
	return stored
}

// newVariant describes a variant of which only the header is stored.
func newVariant(hash round.Hash, releasedAt time.Time, rowCount, pinnedGroupCount int) Variant {
	variant := Variant{Hash: hash, ReleasedAt: releasedAt, RowCount: rowCount, PinnedGroupCount: pinnedGroupCount}
	if rowCount == 0 {
		variant.Columns = round.AllColumns()
	}
	return variant
}

func (p *Plan) addColumns(columns [][]commitment.VerifiedChunk) {
	for _, chunks := range columns {
		if len(chunks) > 0 && !p.Variant.Columns.Has(getColumnIndex(chunks)) {
			p.Variant.Columns.Add(getColumnIndex(chunks))
			p.Columns = append(p.Columns, chunks)
		}
	}
	slices.SortFunc(p.Columns, func(a, b []commitment.VerifiedChunk) int { return getColumnIndex(a) - getColumnIndex(b) })
}

func getColumnIndex(chunks []commitment.VerifiedChunk) int { return chunks[0].Chunk().Column }
