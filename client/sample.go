package client

import (
	"cmp"
	"context"
	"time"

	"github.com/cobalt-relay/colonnade/internal/reader"
)

// DefaultSampleCount is the default of SampleOptions.ColumnCount.
const DefaultSampleCount = reader.DefaultSampleCount

// SampleOptions select what Client.Sample checks. The zero value is valid.
type SampleOptions struct {
	// Round is the round number. Zero means the newest round.
	Round uint64
	// ColumnCount is the number of columns to sample, up to 128. Zero means
	// DefaultSampleCount.
	ColumnCount int
}

// Verdict is the result of sampling one round.
type Verdict struct {
	Round      uint64    `json:"round"`
	HeaderHash string    `json:"header_hash"`
	ReleasedAt time.Time `json:"released_at"`
	RowCount   int       `json:"row_count"`
	// IsAvailable is set if every sampled column arrived and matched the header,
	// and no node that was asked knows a second header for the round.
	IsAvailable bool `json:"available"`
	// Confidence is the probability that sampling detects a publisher that
	// released too few columns for recovery. It is 0 unless IsAvailable is set.
	Confidence      float64 `json:"confidence"`
	SampledColumns  []int   `json:"sampled_columns"`
	MissingColumns  []int   `json:"missing_columns"`
	HasEquivocation bool    `json:"equivocation"`
}

// Sample checks a round's availability by reading random whole columns. Columns
// that do not arrive within Options.Timeout give a negative verdict and no
// error. An error means that the round's header could not be read, or that the
// round has expired.
func (c *Client) Sample(ctx context.Context, options SampleOptions) (Verdict, error) {
	result, err := c.reader.Sample(ctx, options.Round, cmp.Or(options.ColumnCount, DefaultSampleCount))
	if err != nil {
		return Verdict{}, err
	}
	header := result.Header
	verdict := Verdict{
		Round: header.Number, HeaderHash: header.Hash.String(), ReleasedAt: header.ReleasedAt, RowCount: header.RowCount(),
		IsAvailable: result.IsAvailable(), HasEquivocation: result.HasEquivocation,
		SampledColumns: result.Sampled.List(), MissingColumns: result.Missing.List(),
	}
	if verdict.IsAvailable {
		verdict.Confidence = 1 - result.GetFalseAcceptanceProbability()
	}
	return verdict, nil
}
