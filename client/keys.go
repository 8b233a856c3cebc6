package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/base/retrykey"
)

// processKeys is not a field of Publisher, which is a value that a retry may construct again.
var processKeys retrykey.Memory

// callKey is the idempotency key of one call of Submit. It is safe for concurrent
// use, because net/http may read a body after Do returns.
type callKey struct {
	// store is nil if the caller has chosen the key.
	store retrykey.Store
	text  string
	// isTaken is set if text is the key of a failed call.
	isTaken bool

	mutex sync.Mutex
	// held has several elements if the data changed between two uploads. It is nil once the call has ended.
	held map[retrykey.Digest]*retrykey.Held
}

func newCallKey(token string, options SubmitOptions) (key *callKey, err error) {
	if options.IdempotencyKey != "" {
		return &callKey{text: options.IdempotencyKey}, nil
	}
	key = &callKey{store: processKeys.GetStore(token), text: rand.Text(), held: map[retrykey.Digest]*retrykey.Held{}}
	if options.KeyDirectory != "" {
		key.store, err = retrykey.OpenDirectory(options.KeyDirectory, token)
	}
	return key, wrapKeyError(err)
}

// wrapKeyError marks a failure as local, so that no other publisher is tried.
func wrapKeyError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errKeyStore, err)
}

// mayRepeatFailedCall reports whether takeReleased is needed.
func (k *callKey) mayRepeatFailedCall(ctx context.Context) (bool, error) {
	if k.store == nil {
		return false, nil
	}
	hasReleased, err := k.store.HasReleased(ctx)
	return hasReleased, wrapKeyError(err)
}

// takeReleased reads source to its end. If a failed call has sent the same bytes,
// k becomes that call's key, and the result describes them. Otherwise it is zero.
func (k *callKey) takeReleased(ctx context.Context, source io.Reader) (summary uploadSummary, err error) {
	hasher := newHashingReader(ctx, source)
	if _, err := io.Copy(io.Discard, hasher); err != nil {
		return summary, err
	}
	summary.length, summary.digest = hasher.getSummary()
	held, err := k.store.TakeReleased(ctx, summary.digest)
	if held == nil {
		return uploadSummary{}, wrapKeyError(err)
	}
	k.text, k.isTaken, k.held[summary.digest] = held.Key, true, held
	return summary, wrapKeyError(err)
}

// keepFor stores the key. It must return before the publisher can get the last of the bytes with digest.
func (k *callKey) keepFor(ctx context.Context, digest retrykey.Digest) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.held == nil || k.held[digest] != nil {
		return nil
	}
	held, err := k.store.AddKey(ctx, digest, k.text)
	if err == nil {
		k.held[digest] = held
	}
	return wrapKeyError(err)
}

// finishCall leaves the key to a retry if isRetryExpected, and otherwise deletes it.
func (k *callKey) finishCall(isRetryExpected bool) (err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, held := range k.held {
		if isRetryExpected {
			held.Release()
		} else {
			err = errors.Join(err, held.Delete())
		}
	}
	k.held = nil
	return wrapKeyError(err)
}
