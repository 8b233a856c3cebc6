package archive

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
)

const (
	// blockBytes is the size of each request to the store, so that neighboring small entries share one.
	blockBytes = 256 << 10
	// maxBlockReadCount bounds the concurrent requests.
	maxBlockReadCount = 32
	// A block that takes longer than slowBlockDuration halves the count of blocks that are requested ahead, and any other raises it by one.
	slowBlockDuration = 2 * time.Second
)

type blockKey struct {
	name  segmentName
	index int64
}

// blockCache holds unverified bytes of segments.
type blockCache struct {
	store  objects.Store
	blocks sharedcache.Cache[blockKey, []byte]
	reads  *semaphore.Weighted
	// The streams share prefetchCount blocks, and at most maxPrefetchCount, so that they do not evict each other's.
	maxPrefetchCount           int64
	prefetchCount, streamCount atomic.Int64
}

func (c *blockCache) initialize(store objects.Store, maxBytes int) {
	c.store, c.reads, c.maxPrefetchCount = store, semaphore.NewWeighted(maxBlockReadCount), int64(min(maxBlockReadCount, maxBytes/blockBytes)/2)
	configureCache(&c.blocks, maxBytes, func(block []byte) int { return cap(block) })
}

func (c *blockCache) readBlock(ctx context.Context, key blockKey) ([]byte, error) {
	return c.blocks.Get(ctx, key, func(ctx context.Context) ([]byte, error) {
		if err := c.reads.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer c.reads.Release(1)
		defer c.adaptPrefetchCount(time.Now())
		return c.store.ReadRange(ctx, key.name.String(), key.index*blockBytes, blockBytes)
	})
}

// adaptPrefetchCount keeps the requests on a slow link few, because each of many would stall there.
func (c *blockCache) adaptPrefetchCount(startedAt time.Time) {
	count := c.prefetchCount.Load()
	next := min(count+1, c.maxPrefetchCount)
	if time.Since(startedAt) > slowBlockDuration {
		next = count / 2
	}
	c.prefetchCount.CompareAndSwap(count, next)
}

func newTruncationError(name segmentName, requested span) error {
	return newInvalidError(name, fmt.Errorf("it is truncated before byte %d", requested.getEnd()))
}

// readSpan returns a copy of the bytes.
func (c *blockCache) readSpan(ctx context.Context, name segmentName, requested span) ([]byte, error) {
	stream := c.openStream(ctx)
	defer stream.close()
	return stream.appendSpan(nil, name, requested, requested.getEnd())
}

// blockStream requests blocks ahead of a sequential reader. It keeps none, so that slow readers pin no memory.
type blockStream struct {
	cache  *blockCache
	ctx    context.Context
	cancel context.CancelFunc
	// requested is the last block that was requested ahead.
	requested blockKey
}

func (c *blockCache) openStream(ctx context.Context) *blockStream {
	s := &blockStream{cache: c}
	s.ctx, s.cancel = context.WithCancel(ctx)
	c.streamCount.Add(1)
	return s
}

func (s *blockStream) close() {
	s.cancel()
	s.cache.streamCount.Add(-1)
}

// appendSpan appends the bytes of requested to data. The caller expects to continue up to the offset end.
func (s *blockStream) appendSpan(data []byte, name segmentName, requested span, end int64) ([]byte, error) {
	for offset := requested.offset; offset < requested.getEnd(); {
		key := blockKey{name, offset / blockBytes}
		s.prefetchBlocks(key, (end-1)/blockBytes)
		block, err := s.cache.readBlock(s.ctx, key)
		if err != nil {
			return nil, err
		}
		start := offset % blockBytes
		stop := min(blockBytes, start+requested.getEnd()-offset)
		if int64(len(block)) < stop {
			return nil, newTruncationError(name, requested)
		}
		data, offset = append(data, block[start:stop]...), offset+stop-start
	}
	return data, nil
}

func (s *blockStream) prefetchBlocks(current blockKey, lastIndex int64) {
	if s.requested.name != current.name || s.requested.index < current.index || s.requested.index > current.index+s.cache.maxPrefetchCount {
		s.requested = current
	}
	for s.requested.index < min(lastIndex, current.index+s.cache.prefetchCount.Load()/s.cache.streamCount.Load()) {
		s.requested.index++
		go func(key blockKey) { _, _ = s.cache.readBlock(s.ctx, key) }(s.requested) // The reader repeats a failed request.
	}
}
