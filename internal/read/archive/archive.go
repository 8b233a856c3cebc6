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
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// DefaultCacheBytes is enough memory for a few concurrent readers.
	DefaultCacheBytes = 32 << 20
	// cacheLifetime bounds how long a repaired object goes unnoticed.
	cacheLifetime = time.Minute
	// One request for keys serves lookupRounds round numbers.
	lookupRounds = 256
	// maxPageReadCount bounds the pages that hold a batch of indexes at once.
	maxPageReadCount = 8
)

var (
	// ErrMissing reports a round or an entry that the archive does not claim to have.
	ErrMissing = errors.New("missing from the archive")
	// ErrInvalid reports an object that fails verification.
	ErrInvalid = errors.New("invalid archive")
)

// omissionError is an ErrMissing that the archive confirms. Any other absence may be a lost object, a partial copy or a late list.
type omissionError struct{ error }

func (e omissionError) Unwrap() error { return e.error }

func isOmission(err error) bool { return errors.As(err, new(omissionError)) }

func newInvalidError(name segmentName, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrInvalid, name, cause)
}

// Archive reads and verifies an archive. It is safe for concurrent use.
type Archive struct {
	store      objects.Store
	getNetwork func() *network.File
	// network, if not nil, is asked whether a launch took effect.
	network *reader.Reader
	codec   commitment.Codec
	blocks  blockCache

	names      sharedcache.Cache[round.Number, []segmentName]
	records    sharedcache.Cache[struct{}, []record]
	segments   sharedcache.Cache[segmentName, *segment]
	verdicts   sharedcache.Cache[verdictKey, *verdict]
	indexes    sharedcache.Cache[indexKey, *roundIndex]
	indexParts sharedcache.Cache[partKey, []storedEntry]
	digests    sharedcache.Cache[round.Reference, []round.Hash]
	// updateSearches limits how often readNewestUpdates asks the store.
	updateSearches sharedcache.Cache[struct{}, struct{}]
	// pages keeps no result.
	pages     sharedcache.Cache[listing.Query, listing.Page]
	pageReads *semaphore.Weighted

	// lifetime ends with Close. A walk along the segments outlives its callers, because it may exceed their timeouts.
	lifetime context.Context
	stop     context.CancelFunc
	walks    sharedcache.Cache[verdictKey, struct{}]
	walkLock *semaphore.Weighted
	// These keep whether a search for continuations has found one.
	segmentSearches, networkSearches sharedcache.Cache[*history, bool]
	searchLock                       *semaphore.Weighted

	mutex sync.Mutex
	// history extends ownFile, the last result of getNetwork, by the archive's updates.
	ownFile *network.File
	history *history
	// continuations is replaced, and never modified.
	continuations continuations
}

// Open returns a reader of store with caches of about cacheBytes. getNetwork returns the newest known configuration. It performs no I/O.
func Open(store objects.Store, getNetwork func() *network.File, cacheBytes int) (*Archive, error) {
	codec, err := schemes.New(getNetwork().Scheme)
	if err != nil {
		return nil, err
	}
	a := &Archive{store: store, getNetwork: getNetwork, codec: codec, pageReads: semaphore.NewWeighted(maxPageReadCount), walkLock: semaphore.NewWeighted(1), searchLock: semaphore.NewWeighted(1)}
	a.lifetime, a.stop = context.WithCancel(context.Background())
	a.blocks.initialize(store, cacheBytes/2)
	configureCache(&a.indexes, cacheBytes/8, (*roundIndex).countBytes)
	configureCache(&a.indexParts, cacheBytes/8, countEntryBytes)
	configureCache(&a.segments, cacheBytes/8, func(s *segment) int { return 2 * s.metadataBytes })
	configureCache(&a.verdicts, cacheBytes/16, func(v *verdict) int { return 2 * len(v.committed.Encode()) })
	configureCache(&a.digests, cacheBytes/32, func(digests []round.Hash) int { return len(digests) * len(round.Hash{}) })
	configureCache(&a.names, cacheBytes/32, func(names []segmentName) int { return 24 * cap(names) })
	configureCache(&a.updateSearches, 0, nil)
	configureCache(&a.records, 0, nil)
	configureCache(&a.segmentSearches, 0, nil)
	a.networkSearches.KeepsOversizedValue = true // Later rounds add no evidence.
	a.digests.Lifetime = 0                       // They depend only on the reference.
	return a, nil
}

// openWithNetwork is Open for a caller that reads source too.
func openWithNetwork(store objects.Store, source *reader.Reader, cacheBytes int) (*Archive, error) {
	a, err := Open(store, source.GetNetwork, cacheBytes)
	if err == nil {
		a.network = source
	}
	return a, err
}

func configureCache[K comparable, V any](cache *sharedcache.Cache[K, V], maxBytes int, countBytes func(V) int) {
	cache.MaxBytes, cache.CountBytes, cache.Lifetime, cache.KeepsOversizedValue = maxBytes, countBytes, cacheLifetime, true
}

// Close ends the work that continues in the background.
func (a *Archive) Close() { a.stop() }

// listedSegment is a segment's name with its objects.Object.Revision.
type listedSegment struct {
	segmentName
	revision string
}

// iterateSegments yields the segments that end in round number or later, ordered by their last rounds. It ignores other objects.
func (a *Archive) iterateSegments(ctx context.Context, number round.Number) iter.Seq2[listedSegment, error] {
	return func(yield func(listedSegment, error) bool) {
		previousKey := getKeyBefore(number)
		for object, err := range a.store.ListObjects(ctx, segmentDirectory, previousKey) {
			name, ok := parseSegmentName(object.Key)
			if err == nil && !ok {
				continue
			} else if err == nil && object.Key <= previousKey {
				err = fmt.Errorf("the store has listed %s after %s, expected ascending keys", object.Key, previousKey)
			}
			if previousKey = object.Key; !yield(listedSegment{name, object.Revision}, err) || err != nil {
				return
			}
		}
	}
}

// listNearbyNames returns the segments that overlap the lookupRounds rounds from start on, and at least the next one.
func (a *Archive) listNearbyNames(ctx context.Context, start round.Number) (names []segmentName, _ error) {
	for listed, err := range a.iterateSegments(ctx, start) {
		if err != nil {
			return nil, err
		}
		if names = append(names, listed.segmentName); listed.first >= start+lookupRounds+maxSegmentRounds || len(names) == 4*(lookupRounds+maxSegmentRounds) {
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
			return fmt.Errorf("round %d is %w, whose location has no segment at all", number, ErrMissing)
		}
	}
	return fmt.Errorf("round %d and all later ones are %w", number, ErrMissing)
}

// trySegments calls use for the segments that claim round number until it succeeds. In the result,
// a failure outranks ErrMissing, and that outranks an omission. A record of the round turns ErrMissing into an omission.
func (a *Archive) trySegments(ctx context.Context, number round.Number, use func(*segment) error) error {
	names, failure := a.findNames(ctx, number)
	for _, name := range names {
		s, err := a.readSegment(ctx, name)
		if err == nil {
			err = use(s)
		}
		if err == nil {
			return nil
		} else if failure == nil || rankFailure(err) > rankFailure(failure) {
			failure = err
		}
	}
	if len(names) > 0 {
		a.names.Remove(number - number%lookupRounds) // A later segment may replace these.
	}
	return a.explainAbsence(ctx, number, failure)
}

// rankFailure orders the errors of the segments that claim one round. A segment that has only a discarded round says nothing about it.
func rankFailure(err error) int {
	switch {
	case errors.Is(err, errGivenUp):
		return 0
	case isOmission(err):
		return 1
	case errors.Is(err, ErrMissing):
		return 2
	default:
		return 3
	}
}

func (a *Archive) readSegment(ctx context.Context, name segmentName) (*segment, error) {
	return a.segments.Get(ctx, name, func(ctx context.Context) (*segment, error) { return loadSegment(ctx, name, a.blocks.readSpan) })
}

// spanReader returns the bytes of a segment, or ErrInvalid if that ends before them.
type spanReader func(context.Context, segmentName, span) ([]byte, error)

func loadSegment(ctx context.Context, name segmentName, readSpan spanReader) (*segment, error) {
	prefix, err := readSpan(ctx, name, span{0, int64(prefixBytes)})
	if err != nil {
		return nil, err
	}
	length, err := decodePrefix(prefix)
	if err != nil {
		return nil, newInvalidError(name, err)
	}
	metadata, err := readSpan(ctx, name, span{int64(prefixBytes), int64(length)})
	if err != nil {
		return nil, err
	}
	s, err := decodeSegment(name, metadata)
	if err != nil {
		return nil, newInvalidError(name, err)
	}
	return s, nil
}
