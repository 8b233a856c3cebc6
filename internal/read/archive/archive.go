package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cobalt-relay/colonnade/internal/base/sharedcache"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

const (
	// DefaultCacheBytes is enough memory for a few concurrent readers.
	DefaultCacheBytes = 32 << 20
	// cacheLifetime bounds how long a repaired object goes unnoticed.
	cacheLifetime = time.Minute
	// One request for keys serves lookupRounds round numbers.
	lookupRounds = 256
	listTimeout  = 30 * time.Second
	// maxPageReadCount bounds the pages that hold a batch of indexes at once.
	maxPageReadCount = 8
)

var (
	// ErrMissing reports a round or an entry that the archive does not claim to have.
	ErrMissing = errors.New("missing from the archive")
	// ErrInvalid reports an object that fails verification.
	ErrInvalid = errors.New("invalid archive")

	// errEmpty is also the result for a mount point without its volume, and for a wrong prefix, so it confirms no expiry.
	errEmpty = fmt.Errorf("%w, whose location has no segment at all", ErrMissing)
)

func newInvalidError(name segmentName, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrInvalid, name, cause)
}

// Archive reads and verifies an archive. It is safe for concurrent use.
type Archive struct {
	store      objects.Store
	getNetwork func() *network.File
	codec      commitment.Codec
	blocks     blockCache

	names    sharedcache.Cache[round.Number, []segmentName]
	segments sharedcache.Cache[segmentName, *segment]
	verdicts sharedcache.Cache[verdictKey, *verdict]
	indexes  sharedcache.Cache[indexKey, *roundIndex]
	digests  sharedcache.Cache[round.Reference, []round.Hash]
	// pages keeps no result.
	pages     sharedcache.Cache[listing.Query, listing.Page]
	pageReads *semaphore.Weighted

	// lifetime ends with Close. A walk along the segments outlives its callers, because it may exceed their timeouts.
	lifetime context.Context
	stop     context.CancelFunc
	walks    sharedcache.Cache[verdictKey, struct{}]
	walkLock *semaphore.Weighted

	mutex sync.Mutex
	// history extends ownFile, the last result of getNetwork, by the archive's updates.
	ownFile *network.File
	history *history
}

// Open returns a reader of store with caches of about cacheBytes. getNetwork returns the newest known configuration. It performs no I/O.
func Open(store objects.Store, getNetwork func() *network.File, cacheBytes int) (*Archive, error) {
	codec, err := schemes.New(getNetwork().Scheme)
	if err != nil {
		return nil, err
	}
	a := &Archive{store: store, getNetwork: getNetwork, codec: codec, pageReads: semaphore.NewWeighted(maxPageReadCount), walkLock: semaphore.NewWeighted(1)}
	a.lifetime, a.stop = context.WithCancel(context.Background())
	a.blocks.initialize(store, cacheBytes/2)
	configureCache(&a.indexes, cacheBytes/4, (*roundIndex).countBytes)
	configureCache(&a.segments, cacheBytes/8, func(s *segment) int { return 2 * s.metadataBytes })
	configureCache(&a.verdicts, cacheBytes/16, func(v *verdict) int { return 2 * len(v.committed.Encode()) })
	configureCache(&a.digests, cacheBytes/32, func(digests []round.Hash) int { return len(digests) * len(round.Hash{}) })
	configureCache(&a.names, cacheBytes/32, func(names []segmentName) int { return 24 * cap(names) })
	a.digests.Lifetime = 0 // They depend only on the reference.
	return a, nil
}

func configureCache[K comparable, V any](cache *sharedcache.Cache[K, V], maxBytes int, countBytes func(V) int) {
	cache.MaxBytes, cache.CountBytes, cache.Lifetime, cache.KeepsOversizedValue = maxBytes, countBytes, cacheLifetime, true
}

// Close ends the work that continues in the background.
func (a *Archive) Close() { a.stop() }

// iterateNames yields the segments that end in round number or later, ordered by their last rounds. It ignores other objects.
func (a *Archive) iterateNames(ctx context.Context, number round.Number) iter.Seq2[segmentName, error] {
	return func(yield func(segmentName, error) bool) {
		for key, err := range a.store.ListKeys(ctx, segmentDirectory, getKeyBefore(number)) {
			if name, ok := parseSegmentName(key); (ok || err != nil) && !yield(name, err) {
				return
			}
		}
	}
}

// listNearbyNames returns the segments that overlap the lookupRounds rounds from start on, and at least the next one.
func (a *Archive) listNearbyNames(ctx context.Context, start round.Number) (names []segmentName, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for name, err := range a.iterateNames(ctx, start) {
		if err != nil {
			return nil, err
		}
		if names = append(names, name); name.first >= start+lookupRounds+maxSegmentRounds || len(names) == 4*(lookupRounds+maxSegmentRounds) {
			break
		}
	}
	return names, nil
}

// findNames returns the segments that claim round number, the newest configuration first. There are several after a base or with two writers.
func (a *Archive) findNames(ctx context.Context, number round.Number) ([]segmentName, error) {
	for start, isRetry := number-number%lookupRounds, false; ; isRetry = true {
		nearby, err := a.names.Get(ctx, start, func(ctx context.Context) ([]segmentName, error) { return a.listNearbyNames(ctx, start) })
		if err != nil {
			return nil, err
		}
		var names []segmentName
		for _, name := range nearby {
			if name.first <= number && number <= name.last {
				names = append(names, name)
			}
		}
		if len(names) > 0 {
			slices.SortFunc(names, func(a, b segmentName) int {
				return cmp.Or(cmp.Compare(b.version, a.version), cmp.Compare(b.last, a.last))
			})
			return names, nil
		}
		if isRetry {
			return nil, a.describeAbsence(ctx, number, nearby)
		}
		a.names.Remove(start)
	}
}

// describeAbsence returns the error for a round that no segment claims. nearby is the result of listNearbyNames.
func (a *Archive) describeAbsence(ctx context.Context, number round.Number, nearby []segmentName) error {
	if next := slices.IndexFunc(nearby, func(name segmentName) bool { return name.first > number }); next >= 0 {
		return fmt.Errorf("round %d is %w, whose next segment starts at round %d", number, ErrMissing, nearby[next].first)
	}
	if len(nearby) == 0 {
		if oldest, err := a.listNearbyNames(ctx, 0); err != nil {
			return err
		} else if len(oldest) == 0 {
			return fmt.Errorf("round %d is %w", number, errEmpty)
		}
	}
	return fmt.Errorf("round %d and all later ones are %w", number, ErrMissing)
}

// trySegments calls use for the segments that claim round number until it succeeds. A failure outranks ErrMissing in the result.
func (a *Archive) trySegments(ctx context.Context, number round.Number, use func(*segment) error) error {
	names, failure := a.findNames(ctx, number)
	for _, name := range names {
		s, err := a.readSegment(ctx, name)
		if err == nil {
			err = use(s)
		}
		if err == nil {
			return nil
		} else if failure == nil || errors.Is(failure, ErrMissing) {
			failure = err
		}
	}
	if len(names) > 0 {
		a.names.Remove(number - number%lookupRounds) // A later segment may replace these.
	}
	return failure
}

func (a *Archive) readSegment(ctx context.Context, name segmentName) (*segment, error) {
	return a.segments.Get(ctx, name, func(ctx context.Context) (*segment, error) {
		prefix, err := a.blocks.readSpan(ctx, name, span{0, int64(prefixBytes)})
		if err != nil {
			return nil, err
		}
		length, err := decodePrefix(prefix)
		if err != nil {
			return nil, newInvalidError(name, err)
		}
		metadata, err := a.blocks.readSpan(ctx, name, span{int64(prefixBytes), int64(length)})
		if err != nil {
			return nil, err
		}
		s, err := decodeSegment(name, metadata)
		if err != nil {
			return nil, newInvalidError(name, err)
		}
		return s, nil
	})
}
