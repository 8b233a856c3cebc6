package gateway

import (
	"context"
	"crypto/sha256"
	"net/http"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/fairshare"
	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// acceptanceLifetime is how long a publisher's acceptance of a token is not checked again.
const acceptanceLifetime = time.Minute

// maxUnknownCheckCount limits the connections to the publisher that callers without a valid token can cause.
const maxUnknownCheckCount = 128

var (
	errUnauthorized   = httpserver.NewError(http.StatusUnauthorized, "unauthorized", "this route needs 'Authorization: Bearer TOKEN' with a customer's valid token")
	errTooManyUnknown = httpserver.NewError(http.StatusServiceUnavailable, "too_many_submissions", "too many submissions wait for the first check of their token")
)

// authenticator keeps callers without a valid token from using the limits of the others. It grants
// nothing else, because the publisher checks the token of every submission again.
type authenticator struct {
	// askPublisher returns nil if the active publisher accepts a token.
	askPublisher func(ctx context.Context, token string) error
	// acceptedAt has the time.Time of each token that was accepted and not refused since, by key. Their requests bypass the limit of unknown.
	acceptedAt sync.Map
	// unknown bounds the running checks of other tokens, for which a request waits up to timeout.
	timeout time.Duration
	unknown fairshare.Limiter
}

func newAuthenticator(askPublisher func(ctx context.Context, token string) error, timeout time.Duration) *authenticator {
	return &authenticator{askPublisher: askPublisher, timeout: timeout, unknown: fairshare.Limiter{Limit: maxUnknownCheckCount}}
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
	if _, isKnown := a.acceptedAt.Load(key); isKnown {
		return nil
	}
	// Anyone can make a request wait here. A refusal of the excess would also hit each customer's first.
	ctx, finish := httpserver.AllowEviction(ctx)
	defer finish()
	waitContext, cancel := context.WithTimeout(ctx, a.timeout)
	defer cancel()
	if a.unknown.Acquire(waitContext, key, 1) != nil {
		return errTooManyUnknown
	}
	defer a.unknown.Release(key, 1)
	return a.checkRecentToken(ctx, token)
}

// checkRecentToken returns nil if the publisher has accepted token within acceptanceLifetime.
// Concurrent requests share no check, because each has its own time to wait for a publisher.
func (a *authenticator) checkRecentToken(ctx context.Context, token string) error {
	key := getTokenKey(token)
	if at, isKnown := a.acceptedAt.Load(key); isKnown && time.Since(at.(time.Time)) < acceptanceLifetime {
		return nil
	}
	err := a.askPublisher(ctx, token)
	if err == nil {
		a.acceptedAt.Store(key, time.Now())
	}
	return err
}

// forgetToken follows a publisher's refusal of token.
func (a *authenticator) forgetToken(token string) { a.acceptedAt.Delete(getTokenKey(token)) }
