package gateway

import (
	"context"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/net/failover"
)

func TestEachRequestWaitsItsOwnTimeoutForTheCheckOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		activeAt, checkCount := time.Now().Add(DefaultFailoverTimeout+5*time.Second), 0
		tokens := newAuthenticator(func(context.Context, string) error {
			checkCount++
			if time.Sleep(min(DefaultFailoverTimeout, time.Until(activeAt))); time.Now().Before(activeAt) {
				return failover.ErrNoActivePublisher
			}
			return nil
		}, DefaultFailoverTimeout)
		go func() { assert.Error(t, tokens.checkKnownToken(t.Context(), "token")) }()
		time.Sleep(DefaultFailoverTimeout - time.Second)
		synctest.Wait()
		require.NoError(t, tokens.checkKnownToken(t.Context(), "token"))
		require.NoError(t, tokens.checkRecentToken(t.Context(), "token"))
		require.Equal(t, 2, checkCount)
		time.Sleep(acceptanceLifetime)
		require.NoError(t, tokens.checkRecentToken(t.Context(), "token"))
		require.Equal(t, 3, checkCount)
	})
}

func TestInvalidTokensDoNotKeepOutTheFirstRequestOfAValidOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		activeAt := time.Now().Add(10 * time.Second)
		tokens := newAuthenticator(func(_ context.Context, token string) error {
			if time.Sleep(time.Until(activeAt)); token != "valid" {
				return errUnauthorized
			}
			return nil
		}, DefaultFailoverTimeout)
		for index := range 3000 {
			go func() { assert.ErrorIs(t, tokens.checkKnownToken(t.Context(), strconv.Itoa(index)), errUnauthorized) }()
		}
		synctest.Wait()
		require.NoError(t, tokens.checkKnownToken(t.Context(), "valid"))
	})
}
