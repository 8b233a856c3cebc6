package sharedcache_test

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
)

func TestLoadEndsOnlyWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache sharedcache.Cache[string, int]
		started := make(chan context.Context, 3)
		startCaller := func() context.CancelFunc {
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				_, err := cache.Get(ctx, "key", func(ctx context.Context) (int, error) {
					started <- ctx
					<-ctx.Done()
					return 0, io.EOF
				})
				assert.ErrorIs(t, err, context.Canceled)
			}()
			synctest.Wait()
			return func() {
				cancel()
				synctest.Wait()
			}
		}
		cancelFirst, cancelSecond := startCaller(), startCaller()
		require.Len(t, started, 1)
		load := <-started
		cancelFirst()
		require.NoError(t, load.Err())
		cancelSecond()
		require.Error(t, load.Err())
		defer startCaller()()
		require.Len(t, started, 1)
	})
}

func TestKeptValuesAreBoundedBySizeAndAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := sharedcache.Cache[int, int]{MaxBytes: 25_000, Lifetime: time.Minute, CountBytes: func(value int) int { return value }}
		var loaded []int
		getValues := func(keys ...int) {
			for _, key := range keys {
				_, _ = cache.Get(t.Context(), key, func(context.Context) (int, error) {
					loaded = append(loaded, key)
					return key, map[int]error{0: io.EOF}[key]
				})
			}
		}
		getValues(10_001, 10_002, 10_001, 30_000, 30_000, 0, 0, 10_003, 10_001, 10_002, 10_002)
		time.Sleep(time.Minute)
		getValues(10_002)
		require.Equal(t, []int{10_001, 10_002, 30_000, 30_000, 0, 0, 10_003, 10_002, 10_002}, loaded)

		cache.KeepsOversizedValue, loaded = true, nil
		getValues(30_000, 30_000, 10_002, 30_000)
		require.Equal(t, []int{30_000, 10_002, 30_000}, loaded)
	})
}
