package client

import (
	"cmp"
	"context"
	"time"

	"github.com/cobalt-relay/colonnade/internal/read/reader"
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
	// Configuration is zero within a ReferenceVerdict, which has its own.
	Configuration ConfigurationCheck `json:"configuration,omitzero"`
}

// Sample checks a round's availability by reading random whole columns. Columns
// that do not arrive within Options.Timeout give a negative verdict and no
// error. An error means that the round's header could not be read, or that the
// round has expired. A positive verdict can come with ErrUnconfirmed.
func (c *Client) Sample(ctx context.Context, options SampleOptions) (Verdict, error) {
	if err := c.reader.ConfirmConfiguration(ctx); err != nil {
		return Verdict{}, err
	}
	var result reader.SampleResult
	err := c.confirmResult(ctx, func() (err error) {
		result, err = c.reader.Sample(ctx, options.Round, cmp.Or(options.ColumnCount, DefaultSampleCount))
		return err
	})
	if isFailure(err) {
		return Verdict{}, err
	}
	verdict := newVerdict(result)
	if verdict.Configuration = c.GetConfigurationCheck(); !verdict.IsAvailable {
		return verdict, nil
	}
	return verdict, err
}

// ReferenceVerdict is the result of sampling every round of a reference.
type ReferenceVerdict struct {
	// IsAvailable is set if every round is available, and certified unless it was
	// released before the network had certificates.
	IsAvailable bool `json:"available"`
	// IsCertified is set if every round has a valid certificate.
	IsCertified bool `json:"certified"`
	// Confidence is the lowest of the rounds'. It is 0 unless IsAvailable is set.
	Confidence    float64            `json:"confidence"`
	Rounds        []RoundVerdict     `json:"rounds"`
	Configuration ConfigurationCheck `json:"configuration"`
}

// RoundVerdict is the result for one round of a reference.
type RoundVerdict struct {
	Verdict
	IsCertified bool `json:"certified"`
	// NeedsCertificate is false for a round from before the network had certificates.
	NeedsCertificate bool `json:"needs_certificate"`
}

// SampleReference samples columnCount columns of every round of reference, and
// verifies each round's certificate. Zero means DefaultSampleCount. Errors are as in Sample.
// Before a positive verdict it reads the last round's index, and fails with ErrUnknown
// unless that lists reference with its digest. Data of up to 1 MiB is also read and compared
// with the digest. For larger data, the digest remains the publisher's claim.
func (c *Client) SampleReference(ctx context.Context, reference Reference, columnCount int) (ReferenceVerdict, error) {
	if err := c.reader.ConfirmConfiguration(ctx); err != nil {
		return ReferenceVerdict{}, err
	}
	var results []reader.ReferenceSample
	err := c.confirmResult(ctx, func() (err error) {
		results, err = c.reader.SampleReference(ctx, reference.value, cmp.Or(columnCount, DefaultSampleCount))
		return err
	})
	if isFailure(err) {
		return ReferenceVerdict{}, err
	}
	total := ReferenceVerdict{IsAvailable: true, IsCertified: true, Confidence: 1, Configuration: c.GetConfigurationCheck()}
	for _, result := range results {
		next := RoundVerdict{Verdict: newVerdict(result.SampleResult), IsCertified: result.IsCertified, NeedsCertificate: !result.Header.Term.IsZero()}
		total.IsAvailable = total.IsAvailable && next.IsAvailable && (next.IsCertified || !next.NeedsCertificate)
		total.IsCertified = total.IsCertified && next.IsCertified
		total.Confidence, total.Rounds = min(total.Confidence, next.Confidence), append(total.Rounds, next)
	}
	if !total.IsAvailable {
		total.Confidence, err = 0, nil
	}
	return total, err
}

func newVerdict(result reader.SampleResult) Verdict {
	header := result.Header
	verdict := Verdict{
		Round: header.Number, HeaderHash: header.Hash.String(), ReleasedAt: header.ReleasedAt, RowCount: header.RowCount(),
		IsAvailable: result.IsAvailable(), HasEquivocation: result.HasEquivocation,
		SampledColumns: result.Sampled.List(), MissingColumns: result.Missing.List(),
	}
	if verdict.IsAvailable {
		verdict.Confidence = 1 - result.GetFalseAcceptanceProbability()
	}
	return verdict
}
