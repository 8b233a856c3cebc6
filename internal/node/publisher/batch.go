package publisher

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// MaxBatchEntryCount bounds the entries of one submission.
const MaxBatchEntryCount = 100_000

// EntrySource returns the next entry of a submission, or io.EOF after the last. Each is read to its end before the next call.
type EntrySource func() (io.Reader, error)

// SubmitBatch is Submit for several entries, which are listed in their order. If entries fails, none is queued.
func (p *Publisher) SubmitBatch(ctx context.Context, request Request, entries EntrySource) (result publishing.Acknowledgement, _ error) {
	var contents [][]byte
	for remainingBytes := p.maxBytes.Load(); ; {
		var content []byte
		entry, err := entries()
		if err == io.EOF { //nolint:errorlint // A wrapped io.EOF reports a broken connection.
			break
		} else if err == nil {
			content, err = io.ReadAll(io.LimitReader(entry, remainingBytes+1))
		}
		if err != nil {
			return result, fmt.Errorf("%w: %w", ErrIncomplete, err)
		}
		if contents, remainingBytes = append(contents, content), remainingBytes-int64(len(content)); remainingBytes < 0 || len(contents) > MaxBatchEntryCount {
			return result, fmt.Errorf("%w: the limits are %d bytes and %d entries", ErrTooLarge, p.maxBytes.Load(), MaxBatchEntryCount)
		}
	}
	if len(contents) == 0 {
		return result, ErrEmpty
	}
	key := request.IdempotencyKey
	if key == "" {
		key = rand.Text()
	}
	for group := range slices.Chunk(contents, MaxSubmissionCount/2) {
		var waits []func() (publishing.Acknowledgement, error)
		var failure error
		for _, content := range group {
			request.IdempotencyKey = fmt.Sprint(key, "\n", len(result.References)+len(waits))
			wait, isQueued := p.startSubmission(ctx, request, bytes.NewReader(content))
			if waits = append(waits, wait); !isQueued {
				break
			}
		}
		for _, wait := range waits {
			acknowledgement, err := wait()
			if failure == nil {
				failure = err
			}
			result.References = append(result.References, acknowledgement.Reference)
			result.IsDurabilityReduced = result.IsDurabilityReduced || acknowledgement.IsDurabilityReduced
		}
		if failure != nil {
			return publishing.Acknowledgement{}, failure
		}
	}
	return result, nil
}
