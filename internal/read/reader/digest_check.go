package reader

import (
	"context"
	"crypto/sha256"
	"hash"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxDigestCheckCount bounds the references whose digestCheck a reader keeps.
const maxDigestCheckCount = 4096

// digestCheck is the read of a whole entry that precedes its first range, because a SHA-256 cannot verify a part.
// One caller at a time advances it. The next continues where a canceled one has stopped, so a caller's timeout may be shorter than the read.
type digestCheck struct {
	// token guards the other fields.
	token chan struct{}
	digestProgress
	// failure ended the last attempt that was not canceled, and made Reader.digestFailureCount reach failureIndex.
	failure      error
	failureIndex int64
}

// digestProgress has the SHA-256 state of the first hashedBytes along choices.
type digestProgress struct {
	choices     branch
	digest      hash.Hash
	hashedBytes int64
	isVerified  bool
}

// findVerifiedBranch returns the branch from first on whose bytes have the digest of reference. The caller must not modify it.
func (r *Reader) findVerifiedBranch(ctx context.Context, first *round.Header, reference round.Reference) (branch, error) {
	check, earlierFailureCount := &digestCheck{token: newTokens(1)}, r.digestFailureCount.Load()
	if running, isKept := r.digestChecks.Get(reference); isKept {
		check = running
	} else if running, isKept, _ = r.digestChecks.PeekOrAdd(reference, check); isKept {
		check = running
	}
	if _, err := receiveValue(ctx, r, check.token); err != nil {
		return nil, err
	}
	defer func() { check.token <- struct{}{} }()
	switch {
	case check.isVerified:
		return check.choices, nil
	case check.failureIndex > earlierFailureCount: // Otherwise each waiting caller would add a timeout.
		return nil, check.failure
	}
	err := r.continueDigestCheck(ctx, first, reference, &check.digestProgress)
	if err != nil && ctx.Err() == nil {
		check.digestProgress, check.failure, check.failureIndex = digestProgress{}, err, r.digestFailureCount.Add(1)
	}
	return check.choices, err
}

// continueDigestCheck reads the likeliest branch, and searches the others only if the publisher may have signed any.
func (r *Reader) continueDigestCheck(ctx context.Context, first *round.Header, reference round.Reference, progress *digestProgress) error {
	if progress.digest == nil {
		progress.choices, progress.digest = branch{}, sha256.New()
	}
	trial := &chain{reader: r, tip: first, choices: progress.choices}
	err := r.readChain(ctx, trial, reference, progress.hashedBytes, reference.Length-progress.hashedBytes, func(payload []byte) error {
		progress.digest.Write(payload)
		progress.hashedBytes += int64(len(payload))
		return nil
	})
	if mismatch := checkDigest(reference, progress.digest); err == nil && mismatch != nil {
		err = trial.explainMismatch(reference, mismatch)
	}
	if err != nil && ctx.Err() == nil && (trial.mayHaveOtherVariant || len(trial.alternatives) > 0) {
		*progress = digestProgress{}
		progress.choices, err = r.findBranch(ctx, first, reference)
	}
	progress.isVerified = err == nil
	return err
}
