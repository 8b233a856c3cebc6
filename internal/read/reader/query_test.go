package reader

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestTimeoutDuringAReplyIsReportedAsSuch(t *testing.T) {
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	err := Attach(Host{}).tryPeers(ctx, func() []*membership.Record { return nil }, func([]*membership.Record) (identity.NodeID, error) {
		cancel(ErrUnavailable)
		return identity.NodeID{1}, errInconclusive
	})
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestConcurrentSmallReadsRequestBoundedRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requestCount atomic.Int64
		r := Attach(Host{Store: storetest.NewMemory(), Inject: func(context.Context, core.Event) error {
			requestCount.Add(1)
			return nil
		}})
		defer r.Close()
		for range 1000 {
			go func() {
				_ = r.startDownload(t.Context(), round.RowPayloadBytes, nil).addExtent(&round.Header{}, round.Extent{Length: round.RowPayloadBytes})
			}()
		}
		synctest.Wait()
		require.InDelta(t, 200, requestCount.Load(), 50)
	})
}
