package reader

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// DefaultSampleCount equals the custody and sampled columns of a member together.
const DefaultSampleCount = 16

// SampleResult is a light client's verdict on a round.
type SampleResult struct {
	Header *round.Header
	// Sampled is the draw, and Missing its columns that did not arrive in time.
	Sampled, Missing round.ColumnSet
	// HasEquivocation is set if the publisher signed two headers of one term for the round.
	HasEquivocation bool
}

// IsAvailable reports whether the round is accepted.
func (s SampleResult) IsAvailable() bool { return s.Missing.IsEmpty() && !s.HasEquivocation }

// GetFalseAcceptanceProbability returns the probability that a draw of this
// size succeeds although only 63 columns were released, one too few for recovery.
func (s SampleResult) GetFalseAcceptanceProbability() float64 {
	if s.Header.RowCount() == 0 {
		return 0
	}
	probability := 1.0
	for index := range s.Sampled.Len() {
		probability *= float64(max(0, round.DataColumnCount-1-index)) / float64(round.ColumnCount-index)
	}
	return probability
}

// Sample is SampleHeader for a round, or for the newest round if number is 0. It fails without evidence that
// no failover has superseded the round's header.
func (r *Reader) Sample(ctx context.Context, number round.Number, sampleCount int) (result SampleResult, err error) {
	if number == 0 {
		result.Header, err = r.ReadNewestHeader(ctx)
	} else {
		result.Header, err = r.ReadHeader(ctx, round.ID{Number: number})
	}
	if err == nil && !result.Header.Term.IsZero() {
		result.Header, err = r.confirmChainHeader(ctx, result.Header)
	}
	if err != nil {
		return result, err
	}
	return r.SampleHeader(ctx, result.Header, sampleCount)
}

// confirmChainHeader returns the chain's header with the number of candidate, which may come from the minority side
// of a partition. That needs a checkpoint which has decided the number, or else one that is known to be current.
func (r *Reader) confirmChainHeader(ctx context.Context, candidate *round.Header) (_ *round.Header, err error) {
	number, known := candidate.Number, r.getCheckpoint()
	if known.GetPosition().Round < number {
		known, _ = r.readCheckpointAt(ctx, candidate) // ConfirmCheckpoint reports a lasting failure.
	}
	if known.GetPosition().Round < number {
		if known, err = r.ConfirmCheckpoint(ctx); errors.Is(err, errNoCheckpoint) {
			return candidate, nil
		} else if err != nil {
			return nil, fmt.Errorf("round %d may have been superseded: %w", number, err)
		}
	}
	if candidate.Term.Compare(known.Term) >= 0 || candidate.ID == known.Round {
		return candidate, nil
	}
	if known.Round.Number < number {
		return nil, fmt.Errorf("%w: round %d has only an undecided header of an earlier term", ErrUnavailable, number)
	}
	decided, err := r.ReadHeader(ctx, known.Round)
	if err != nil {
		return nil, err
	}
	return r.readChainHeader(ctx, number, decided)
}

// SampleHeader reads and verifies sampleCount random whole columns of a round. A
// column that does not arrive within Options.Timeout is reported as missing, and
// is never replaced by another.
func (r *Reader) SampleHeader(ctx context.Context, header *round.Header, sampleCount int) (SampleResult, error) {
	if sampleCount < 1 || sampleCount > round.ColumnCount {
		return SampleResult{}, fmt.Errorf("sample count is %d, expected 1 to %d", sampleCount, round.ColumnCount)
	}
	result := SampleResult{Header: header}
	err := r.waitForMembers(ctx) // The check for equivocation must ask registered members.
	if err != nil {
		return result, err
	}
	if result.Header.RowCount() > 0 {
		result.Sampled = round.NewColumnSet(r.scheduler.newRandom().Perm(round.ColumnCount)[:sampleCount]...)
		result.Missing, err = r.readSamples(ctx, result.Header, result.Sampled)
		if err != nil {
			return result, err
		}
	}
	if !result.Missing.IsEmpty() {
		if err := r.checkExpiry(ctx, result.Header.Number); errors.Is(err, ErrExpired) {
			return result, err
		}
		return result, nil
	}
	ctx, cancel := r.withTimeout(ctx, r.timeout, "no node answered the check for equivocation")
	defer cancel()
	variants, err := r.collectHeaders(ctx, result.Header.Number, 1, newestQuorum, nil)
	result.HasEquivocation = slices.ContainsFunc(variants.headers, func(variant *round.Header) bool {
		return variant.ID != header.ID && variant.Term == header.Term && !r.isUnproven(variant)
	})
	return result, err
}

// newSecretRandom returns a generator that no peer can predict.
func newSecretRandom() *rand.Rand {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return rand.New(rand.NewChaCha8(seed))
}

func (r *Reader) readSamples(ctx context.Context, header *round.Header, columns round.ColumnSet) (missing round.ColumnSet, err error) {
	request := &fetch.Request{Header: header, Columns: columns, OnColumn: func([]commitment.VerifiedChunk) {}}
	if err := r.completeRequest(ctx, request); err != nil {
		return missing, err
	}
	return columns.Subtract(request.Obtained), nil
}
