package listing

import (
	"context"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// countsSubmission reports whether a submission that ends in the counted round last counts.
// If it does not, the publisher packs it again.
func (p *pass) countsSubmission(ctx context.Context, reference round.Reference, last round.ID) (bool, error) {
	first := reference.Round.Number
	if p.committed.CountsRange(first, last.Number) {
		return true, nil
	}
	if first >= p.committed.FirstSealedRound || !p.committed.CountsRound(first) {
		return false, nil
	}
	// Before checkpoints, an acknowledgement needed only the rounds that hold the submission's bytes.
	rounds, _, err := p.readChain(ctx, first, last)
	var countedBytes int64
	for _, counted := range rounds {
		if errors.Is(counted.err, reader.ErrExpired) {
			return false, nil
		} else if counted.err != nil {
			return false, counted.err
		}
		if index := slices.IndexFunc(counted.header.Fragments, reference.HasFragment); index >= 0 {
			countedBytes += int64(counted.header.Fragments[index].Length)
		}
	}
	return countedBytes == reference.Length, err
}
