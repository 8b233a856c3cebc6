// Package sharedcache lets concurrent callers share one load of a value, and keeps recent results.
package sharedcache

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverheadBytes is charged for the key and the bookkeeping of each value.
const entryOverheadBytes = 256

// Cache is safe for concurrent use. Its zero value shares running loads, and keeps no result.
// Callers share values, so they must not modify them. Errors are never kept.
type Cache[K comparable, V any] struct {
	// MaxBytes bounds the kept values. The least recently used are dropped first.
	MaxBytes int
	// KeepsOversizedValue lets one value above MaxBytes replace all others. Otherwise it is not kept.
	KeepsOversizedValue bool
	// CountBytes returns the size of a value. Nil means that it is negligible.
	CountBytes func(V) int
	// Lifetime bounds the age of a kept value. Zero means no bound.
	Lifetime time.Duration

	mutex     sync.Mutex
	loads     map[K]*sharedLoad[V]
	entries   *simplelru.LRU[K, entry[V]]
	usedBytes int
}

type entry[V any] struct {
	value    V
	bytes    int
	loadedAt time.Time
}

// sharedLoad's value and err are valid once finished is closed.
type sharedLoad[V any] struct {
	cancel      context.CancelFunc
	waiterCount int
	finished    chan struct{}
	value       V
	err         error
}

// Get returns the kept value of key, or the result of a running load for key, or else that of load.
// The context of load ends once the contexts of all callers that wait for it have ended.
func (c *Cache[K, V]) Get(ctx context.Context, key K, load func(context.Context) (V, error)) (value V, _ error) {
	c.mutex.Lock()
	c.initialize()
	if kept, ok := c.entries.Get(key); ok && (c.Lifetime == 0 || time.Since(kept.loadedAt) < c.Lifetime) {
		c.mutex.Unlock()
		return kept.value, nil
	}
	running := c.loads[key]
	if running == nil {
		running = c.startLoad(ctx, key, load)
	}
	running.waiterCount++
	c.mutex.Unlock()
	select {
	case <-running.finished:
		return running.value, running.err
	case <-ctx.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if running.waiterCount--; running.waiterCount == 0 && c.loads[key] == running {
		delete(c.loads, key)
		running.cancel()
	}
	return value, context.Cause(ctx)
}

// Remove drops the kept value of key.
func (c *Cache[K, V]) Remove(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.initialize()
	c.entries.Remove(key)
}

func (c *Cache[K, V]) initialize() {
	if c.loads == nil {
		c.loads = map[K]*sharedLoad[V]{}
		// The size is positive.
		c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, dropped entry[V]) { c.usedBytes -= dropped.bytes })
	}
}

func (c *Cache[K, V]) startLoad(ctx context.Context, key K, load func(context.Context) (V, error)) *sharedLoad[V] {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	started := &sharedLoad[V]{cancel: cancel, finished: make(chan struct{})}
	c.loads[key] = started
	go func() {
		defer close(started.finished)
		defer cancel()
		started.value, started.err = load(ctx)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.loads[key] != started {
			return // The load was canceled.
		}
		if delete(c.loads, key); started.err == nil {
			c.keepValue(key, started.value)
		}
	}()
	return started
}

func (c *Cache[K, V]) keepValue(key K, value V) {
	added := entry[V]{value: value, bytes: entryOverheadBytes, loadedAt: time.Now()}
	if c.CountBytes != nil {
		added.bytes += c.CountBytes(value)
	}
	if c.entries.Remove(key); added.bytes > c.MaxBytes && !c.KeepsOversizedValue {
		return
	}
	for c.usedBytes > 0 && c.usedBytes+added.bytes > c.MaxBytes {
		c.entries.RemoveOldest()
	}
	c.entries.Add(key, added)
	c.usedBytes += added.bytes
}
