package publisher_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// tokenSource is a publishing.TokenSource that a test controls. The zero value is ready, and has no token.
type tokenSource struct {
	table   atomic.Pointer[tokens.Table]
	isStale atomic.Bool
}

func (s *tokenSource) GetTable() *tokens.Table {
	s.table.CompareAndSwap(nil, &tokens.Table{})
	return s.table.Load()
}

func (s *tokenSource) IsReady() bool   { return !s.isStale.Load() }
func (s *tokenSource) IsWaiting() bool { return false }

func newToken(name, secret string) tokens.Token {
	return tokens.Token{Name: name, Hash: tokens.HashSecret(secret)}
}

// newCustomerTable returns valid tokens whose secrets are their names.
func newCustomerTable(names ...string) *tokens.Table {
	var customers []tokens.Token
	for _, name := range names {
		customers = append(customers, newToken(name, name))
	}
	return tokens.NewTable(customers...)
}

func newCustomerRequest(namespace, secret, key string) publisher.Request {
	return publisher.Request{Namespace: namespace, IdempotencyKey: key, TokenID: newToken(namespace, secret).GetID()}
}

func (h *host) queryToken(query *publishing.TokenQuery) (err error) {
	h.inspectMachine(func(_ *core.Context, component *publishing.Publisher) { _, err = component.FindToken(query) })
	return err
}

func newQuery(secret string) *publishing.TokenQuery {
	return &publishing.TokenQuery{Credential: tokens.NewCredential(testParameters.NetworkID, secret)}
}

func TestSubmissionAdmittedByAStaleTableIsNotPublished(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runOnHost(t, func(t *testing.T, stale *host) {
			stale.tokens.table.Store(newCustomerTable("rollup"))
			stale.tokens.isStale.Store(true)
			require.NoError(t, stale.openPublisher())
			refused := stale.startRequest(t.Context(), newCustomerRequest("rollup", "rollup", "first"), []byte{1})
			stale.startRequest(t.Context(), newCustomerRequest("rollup", "rollup", "second"), []byte{2})
			if isRestarted {
				require.NoError(t, stale.openPublisher())
			}
			retry := stale.startRequest(t.Context(), newCustomerRequest("rollup", "new", "second"), []byte{2})
			stale.startTerm()
			time.Sleep(2 * interval)
			require.Empty(t, stale.network.listHeaders(), "the term's tokens are not known yet")
			require.ErrorIs(t, stale.queryToken(newQuery("rollup")), publishing.ErrNotReady)

			revoked := newToken("rollup", "rollup")
			revoked.IsRevoked = true
			stale.tokens.table.Store(tokens.NewTable(revoked, newToken("rollup", "new")))
			stale.tokens.isStale.Store(false)
			stale.injectEvent(tokens.TermReady{})
			stale.requirePublished(retry, []byte{2})
			require.Len(t, stale.network.listReferences("rollup"), 1)
			if !isRestarted {
				require.ErrorIs(t, (<-refused).err, tokens.ErrRevoked)
			}
		})
	}
}

func TestUnknownTokenIsRefusedOnlyWhileNoSuccessorCanExist(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.startPublisher()
		h.publishKeyed("", 1)
		require.ErrorIs(t, h.queryToken(newQuery("unknown")), tokens.ErrUnknown)
		// A lease of 15 s, from a heartbeat 5 s before the release, has now ended.
		time.Sleep(10 * time.Second)
		query := newQuery("unknown")
		require.ErrorIs(t, h.queryToken(query), publishing.ErrNotReady)
		time.Sleep(interval)
		require.ErrorIs(t, h.queryToken(query), tokens.ErrUnknown, "a round after the request is committed")

		h.network.setCertificateDelay(func(*round.Header) time.Duration { return never })
		time.Sleep(3 * interval)
		require.ErrorIs(t, h.queryToken(newQuery("created at a successor")), publishing.ErrNotReady)
	})
}

// The monotonic clock omits a suspension, during which a successor may have created the token.
func TestUnknownTokenIsNotRefusedAfterASuspension(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		var offset atomic.Int64
		h.options.Now = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		h.startPublisher()
		h.publishKeyed("", 1)
		require.ErrorIs(t, h.queryToken(newQuery("unknown")), tokens.ErrUnknown)
		offset.Store(int64(40 * time.Second))
		query := newQuery("unknown")
		require.ErrorIs(t, h.queryToken(query), publishing.ErrNotReady)
		time.Sleep(2 * interval)
		require.ErrorIs(t, h.queryToken(query), tokens.ErrUnknown)
	})
}

func TestCommittedSubmissionOfARevokedTokenIsAcknowledgedInTheNextTerm(t *testing.T) {
	runOnHost(t, func(t *testing.T, h *host) {
		h.tokens.table.Store(newCustomerTable("app"))
		h.startPublisher()
		request := newCustomerRequest("app", "app", "key")
		h.requirePublished(h.startRequest(t.Context(), request, []byte{1}), []byte{1})
		h.endTerm()
		waiting := h.startRequest(t.Context(), request, []byte{1})
		revoked := newToken("app", "app")
		revoked.IsRevoked = true
		h.tokens.table.Store(tokens.NewTable(revoked))
		h.startTerm()
		h.requirePublished(waiting, []byte{1})
		require.Len(t, h.network.listReferences("app"), 1)
	})
}
