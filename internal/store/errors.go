package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Range is the round numbers in [First, Last].
type Range struct{ First, Last round.Number }

// Contains reports whether number is in the range.
func (r Range) Contains(number round.Number) bool { return r.First <= number && number <= r.Last }

// listError is the error of a ListRounds that lists everything outside unreadable.
type listError struct {
	unreadable []Range
	cause      error
}

func (e *listError) Error() string {
	return fmt.Sprintf("list rounds %d to %d: %v", e.unreadable[0].First, e.unreadable[0].Last, e.cause)
}

func (e *listError) Unwrap() error { return e.cause }

// IsRoundUnreadable reports whether listErr, the error of ListRounds, leaves open what
// is stored for a round of the requested range.
func IsRoundUnreadable(listErr error, number round.Number) bool {
	var partial *listError
	if errors.As(listErr, &partial) {
		return slices.ContainsFunc(partial.unreadable, func(r Range) bool { return r.Contains(number) })
	}
	return listErr != nil
}

// commitError holds the result of each batch of a Commit.
type commitError struct{ batchErrors []error }

// NewCommitError returns the result of a Commit from that of each batch.
func NewCommitError(batchErrors []error) error {
	if errors.Join(batchErrors...) == nil {
		return nil
	}
	return &commitError{batchErrors}
}

func (e *commitError) Error() string { return e.Unwrap().Error() }

// Unwrap returns the refusals only if no batch has another error.
func (e *commitError) Unwrap() error {
	for _, err := range e.batchErrors {
		if err != nil && !errors.Is(err, ErrVerdictRefused) {
			return err
		}
	}
	return errors.Join(e.batchErrors...)
}

// GetBatchError returns nil if the Commit that returned commitErr stored its batch with this index.
func GetBatchError(commitErr error, index int) error {
	var partial *commitError
	if errors.As(commitErr, &partial) {
		return partial.batchErrors[index]
	}
	return commitErr
}
