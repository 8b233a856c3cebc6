package gateway

import (
	"context"
	"crypto/sha256"
	"net/http"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/fairshare"
	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	// A publisher's acceptance of a token is kept for acceptanceLifetime. The cache has room for all tokens of a network.
	acceptanceLifetime, acceptanceCacheBytes = time.Minute, 2 << 20
)

var (
	errUnauthorized   = httpserver.NewError(http.StatusUnauthorized, "unauthorized", "this route needs 'Authorization: Bearer TOKEN' with a customer's valid token")
	errTooManyUnknown = httpserver.NewError(http.StatusServiceUnavailable, "too_many_submissions", "too many submissions wait for the first check of their token")
)

// authenticator keeps callers without a valid token from using the limits of the others. It grants
// nothing else, because the publisher checks the token of every submission again.
type authenticator struct {
	// askPublisher returns nil if the active publisher accepts a token.
	askPublisher func(ctx context.Context, token string) error
	accepted     sharedcache.Cache[string, struct{}]
	// known has the key of each token that was accepted and not refused since. Its requests bypass the limit of unknown.
	known   sync.Map
	unknown fairshare.Limiter
}

func newAuthenticator(askPublisher func(ctx context.Context, token string) error) *authenticator {
	a := &authenticator{askPublisher: askPublisher}
	a.accepted.MaxBytes, a.accepted.Lifetime, a.unknown.Limit = acceptanceCacheBytes, acceptanceLifetime, maxSubmissionCount
	return a
}

func getTokenKey(token string) string {
	digest := sha256.Sum256([]byte(token))
	return string(digest[:])
}

// checkKnownToken returns nil if the publisher has ever accepted token, which it is asked about only if not.
func (a *authenticator) checkKnownToken(ctx context.Context, token string) error {
	if token == "" || textfile.CheckToken(token) != nil {
		return errUnauthorized
	}
	key := getTokenKey(token)
	if _, isKnown := a.known.Load(key); isKnown {
		return nil
	}
	if !a.unknown.TryAcquire(key, 1) {
		return errTooManyUnknown
	}
	defer a.unknown.Release(key, 1)
	return a.checkRecentToken(ctx, token)
}

// checkRecentToken returns nil if the publisher has accepted token within acceptanceLifetime.
func (a *authenticator) checkRecentToken(ctx context.Context, token string) error {
	key := getTokenKey(token)
	_, err := a.accepted.Get(ctx, key, func(ctx context.Context) (struct{}, error) { return struct{}{}, a.askPublisher(ctx, token) })
	if err == nil {
		a.known.Store(key, nil)
	}
	return err
}

// forgetToken follows a publisher's refusal of token.
func (a *authenticator) forgetToken(token string) {
	key := getTokenKey(token)
	a.known.Delete(key)
	a.accepted.Remove(key)
}
