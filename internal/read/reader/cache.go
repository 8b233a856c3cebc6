package reader

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// cachedCellBytes is the memory of one cached cell, with its key and its list element.
	cachedCellBytes = round.CellBytes + 256
	// Headers get 1/headerShareDivisor of Options.CacheBytes, and cells the rest.
	headerShareDivisor = 8
	// A download without a share of the budgets holds maxUnreservedBytes, and leaves the rest of its row in the cache.
	maxUnreservedBytes = round.RowPayloadBytes / 4
	// headerLifetime bounds how long one node's answer can hide another variant of a round.
	headerLifetime = time.Minute
	// certificateCacheBytes holds the certificates of about 25 rounds with a full committee.
	certificateCacheBytes = 1 << 20
)

// readCache makes concurrent and repeated reads of the same bytes cost the network one read.
// It holds verified data only. A round below the known floor is not served from it.
type readCache struct {
	headers      sharedcache.Cache[headersKey, []*round.Header]
	certificates sharedcache.Cache[certificateKey, *certificate.Certificate]

	mutex sync.Mutex
	cells *simplelru.LRU[cellKey, []byte]
	// loads has the running download of each cell that has one.
	loads map[cellKey]*cellLoad
}

// headersKey has the configuration version because an update can revoke a header's key.
type headersKey struct {
	first                round.Number
	count                int
	configurationVersion uint64
}

// certificateKey has the configuration version for the same reason.
type certificateKey struct {
	header               round.Hash
	configurationVersion uint64
}

// cellKey names a data cell. index counts the cells in payload order.
type cellKey struct {
	header round.Hash
	index  int
}

// cellLoad is the download of the consecutive cells in extent. Its other fields are valid once finished is closed.
type cellLoad struct {
	extent   round.Extent
	finished chan struct{}
	payload  []byte
	err      error
	// isAbandoned is set if err concerns only the caller that started the download.
	isAbandoned bool
}

func newReadCache(maxBytes int) *readCache {
	c := &readCache{loads: map[cellKey]*cellLoad{}}
	c.headers.MaxBytes, c.headers.Lifetime = maxBytes/headerShareDivisor, headerLifetime
	c.headers.CountBytes = func(headers []*round.Header) (byteCount int) {
		for _, header := range headers {
			byteCount += 2 * len(header.Encode()) // A header also has its decoded fields.
		}
		return byteCount
	}
	c.certificates.MaxBytes, c.certificates.Lifetime = certificateCacheBytes, headerLifetime
	c.certificates.CountBytes = func(found *certificate.Certificate) int { return 2 * len(found.Encode()) }
	c.cells, _ = simplelru.NewLRU[cellKey, []byte](max(1, (maxBytes-c.headers.MaxBytes)/cachedCellBytes), nil) // The size is positive.
	return c
}

// searchCachedHeaders is searchHeaders, unless another call's result has a match.
func (r *Reader) searchCachedHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool) ([]*round.Header, error) {
	if first < r.getFloor() {
		return r.searchHeaders(ctx, first, count, isMatch)
	}
	key := headersKey{first, count, r.GetNetwork().GetConfigurationVersion()}
	// The shared search accepts any header, so that a caller with a false hash cannot fail the others.
	headers, err := r.cache.headers.Get(ctx, key, func(ctx context.Context) ([]*round.Header, error) {
		return r.searchHeaders(ctx, first, count, func(*round.Header) bool { return true })
	})
	if err != nil || slices.ContainsFunc(headers, isMatch) {
		return slices.Clone(headers), err
	}
	if headers, err = r.searchHeaders(ctx, first, count, isMatch); err == nil {
		r.cache.headers.Remove(key)
	}
	return headers, err
}

// readCachedPart is readPart. It downloads the cells of requested, which contains part, that are neither cached nor being downloaded.
func (r *Reader) readCachedPart(ctx context.Context, request *fetch.Request, part, requested round.Extent) ([]byte, error) {
	if err := r.checkFloor(request.Header.Number); err != nil {
		return nil, err
	}
	payload := make([]byte, part.Length)
	for {
		own, others := r.cache.claimCells(request.Header.Hash, requested, payload)
		if own != nil {
			own.payload, own.err = r.readPart(ctx, &fetch.Request{Header: request.Header, Priority: request.Priority, Flow: request.Flow}, own.extent)
			own.isAbandoned = own.err != nil && ctx.Err() != nil
			r.cache.finishLoad(request.Header.Hash, own)
			others = slices.Insert(others, 0, own)
		}
		isComplete := true
		for _, load := range others {
			if _, err := receiveValue(ctx, r, load.finished); err != nil {
				return nil, err
			}
			switch {
			case load.err == nil:
				copyOverlap(payload, part.Offset, load.payload, load.extent.Offset)
			case load.isAbandoned && load != own:
				isComplete = false
			default:
				return nil, load.err
			}
		}
		if isComplete {
			return payload, nil
		}
	}
}

// copyOverlap copies the bytes of source that lie within destination. Each starts at its offset in the payload.
func copyOverlap(destination []byte, destinationOffset int, source []byte, sourceOffset int) {
	if start := max(destinationOffset, sourceOffset); start < min(destinationOffset+len(destination), sourceOffset+len(source)) {
		copy(destination[start-destinationOffset:], source[start-sourceOffset:])
	}
}

// claimCells copies the cached cells of part to payload, which may be shorter. It returns the running downloads of other
// cells, and one for all remaining cells, or nil. The caller must run that, and pass it to finishLoad.
func (c *readCache) claimCells(header round.Hash, part round.Extent, payload []byte) (own *cellLoad, others []*cellLoad) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset := part.Offset - part.Offset%round.CellPayloadBytes; offset < part.End(); offset += round.CellPayloadBytes {
		key := cellKey{header, offset / round.CellPayloadBytes}
		if cell, isCached := c.cells.Get(key); isCached {
			copyOverlap(payload, part.Offset, cell, offset)
		} else if load := c.loads[key]; load == nil {
			if own == nil {
				own = &cellLoad{extent: round.Extent{Offset: offset}, finished: make(chan struct{})}
			}
			own.extent.Length, c.loads[key] = offset+round.CellPayloadBytes-own.extent.Offset, own
		} else if !slices.Contains(others, load) {
			others = append(others, load)
		}
	}
	return own, others
}

func (c *readCache) finishLoad(header round.Hash, load *cellLoad) {
	defer close(load.finished)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for start := 0; start < load.extent.Length; start += round.CellPayloadBytes {
		key := cellKey{header, (load.extent.Offset + start) / round.CellPayloadBytes}
		if c.loads[key] == load {
			delete(c.loads, key)
		}
		if load.err == nil {
			c.cells.Add(key, bytes.Clone(load.payload[start:start+round.CellPayloadBytes]))
		}
	}
}
