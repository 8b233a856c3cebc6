package fairshare_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/fairshare"
)

func acquireAll(limiter *fairshare.Limiter, key string) (count int) {
	for limiter.TryAcquire(key, 1) {
		count++
	}
	return count
}

func TestEachKeyGetsItsShareBesideOneThatHasTheWholeLimit(t *testing.T) {
	for keyCount, expected := range map[int][]int{0: {100, 50, 25, 12}, 4: {100, 25, 25, 25}} {
		limiter := &fairshare.Limiter{Limit: 100, CountKeys: func() int { return keyCount }}
		for index, count := range expected {
			require.Equal(t, count, acquireAll(limiter, fmt.Sprint(index)))
		}
		total := 0
		for index := range 1000 {
			total += acquireAll(limiter, fmt.Sprint(index))
		}
		require.Equal(t, 200-100-expected[1]-expected[2]-expected[3], total)
	}
}

func TestWaitingKeysTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, order := &fairshare.Limiter{Limit: 1}, make(chan string, 10)
		require.True(t, limiter.TryAcquire("x", 1) && limiter.TryAcquire("y", 1))
		for _, key := range []string{"a", "a", "a", "b", "c", "b"} {
			go func() {
				assert.NoError(t, limiter.Acquire(t.Context(), key, 1))
				order <- key
				limiter.Release(key, 1)
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, limiter.Acquire(ctx, "d", 1), context.DeadlineExceeded)
		limiter.Release("x", 1)
		for _, expected := range []string{"a", "b", "c", "a", "b", "a"} {
			require.Equal(t, expected, <-order)
		}
		synctest.Wait()
		limiter.Release("y", 1)
		require.Equal(t, 1, acquireAll(limiter, "d"))
	})
}
