package publishing

import (
	"hash/maphash"
	"sort"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// RetryWindow is how long after an acknowledgement a retry gets the same one.
	RetryWindow = time.Hour
	// keyLifetime has a margin for the time from a round's release to its acknowledgements, and for renewalAge.
	keyLifetime = RetryWindow * 5 / 4

	minBucketCount = 64
	// maxRunsPerBucket bounds the mean length of a chain.
	maxRunsPerBucket = 2
)

// keyRound holds the key runs of one round.
type keyRound struct {
	id   round.ID
	runs []keyRun
	// origins has, by index in runs, those that are not the round itself. isVoid marks the ones that do not count.
	origins map[int]origin
	isVoid  map[int]bool
	// unshared are the runs that only this publisher's disk has.
	unshared []locatedRun

	// isCounted is set once the chain has confirmed the round. One from the Spool may have been cut off since.
	isCounted bool
	expiresAt time.Duration
	// hasFirstReply is set if this publisher has committed the round. isDurabilityReduced is then what it replied.
	hasFirstReply, isDurabilityReduced bool

	// firstSerial is that of runs[0] in the keyTable. links has, for each run, the serial of the one before it in its bucket.
	firstSerial uint64
	links       []uint64
}

func (r *keyRound) appendRun(run locatedRun) {
	if run.origin != (origin{r.id, r.id.Number}) {
		if r.origins == nil {
			r.origins = map[int]origin{}
		}
		r.origins[len(r.runs)] = run.origin
	}
	r.runs = append(r.runs, run.keyRun)
}

func (r *keyRound) getRun(index int) locatedRun {
	if other, isElsewhere := r.origins[index]; isElsewhere {
		return locatedRun{r.runs[index], other}
	}
	return locatedRun{r.runs[index], origin{r.id, r.id.Number}}
}

// hasEntries reports whether an entry that counts ends in the round.
func (r *keyRound) hasEntries() bool {
	for index := range r.runs {
		if r.getRun(index).lastRound == r.id.Number && !r.isVoid[index] {
			return true
		}
	}
	return false
}

// foundRun is a run with the round whose metadata has it.
type foundRun struct {
	locatedRun
	holder *keyRound
}

// keyTable finds key runs by their ID. It holds millions, so it has no pointer and no map entry for each.
// Runs get serial numbers from 1 on, and each bucket is a chain of falling serials. Rounds leave
// in the order of their insertion, so a chain simply ends at the first serial that has left.
type keyTable struct {
	rounds []*keyRound
	byID   map[round.ID]*keyRound
	// buckets has the newest serial of each chain. Its length is a power of two.
	buckets    []uint64
	lastSerial uint64
	// seed keeps a customer from choosing keys of one bucket. No result depends on it.
	seed maphash.Seed
}

func newKeyTable() *keyTable {
	return &keyTable{byID: map[round.ID]*keyRound{}, buckets: make([]uint64, minBucketCount), seed: maphash.MakeSeed()}
}

func (t *keyTable) getBucket(id shortHash) *uint64 {
	return &t.buckets[maphash.Comparable(t.seed, id)&uint64(len(t.buckets)-1)]
}

// insertRound returns added, or the round with its ID that the table already has. A zero ID equals no other.
func (t *keyTable) insertRound(added *keyRound) *keyRound {
	if known := t.byID[added.id]; known != nil {
		return known
	}
	if added.id != (round.ID{}) {
		t.byID[added.id] = added
	}
	added.firstSerial, added.links = t.lastSerial+1, make([]uint64, len(added.runs))
	t.rounds, t.lastSerial = append(t.rounds, added), t.lastSerial+uint64(len(added.runs))
	unlinked, bucketCount := []*keyRound{added}, len(t.buckets)
	for t.lastSerial+1-t.rounds[0].firstSerial > uint64(maxRunsPerBucket*bucketCount) {
		bucketCount *= 4
	}
	if bucketCount > len(t.buckets) {
		unlinked, t.buckets = t.rounds, make([]uint64, bucketCount)
	}
	for _, linked := range unlinked {
		for index := range linked.runs {
			bucket := t.getBucket(linked.runs[index].id)
			linked.links[index], *bucket = *bucket, linked.firstSerial+uint64(index)
		}
	}
	return added
}

// markCounted inserts a round that committed counts, and returns the table's copy.
func (t *keyTable) markCounted(counted *keyRound, committed *checkpoint.Checkpoint) *keyRound {
	counted = t.insertRound(counted)
	counted.isCounted, counted.isVoid = true, nil
	for index, other := range counted.origins {
		if !committed.CountsRange(other.firstRound.Number, other.lastRound) {
			if counted.isVoid == nil {
				counted.isVoid = map[int]bool{}
			}
			counted.isVoid[index] = true
		}
	}
	return counted
}

// findRun returns the newest run with id that counts and is selected.
func (t *keyTable) findRun(id shortHash, isSelected func(locatedRun) bool) (_ foundRun, isFound bool) {
	for serial := *t.getBucket(id); len(t.rounds) > 0 && serial >= t.rounds[0].firstSerial; {
		holder := t.rounds[sort.Search(len(t.rounds), func(index int) bool { return t.rounds[index].firstSerial > serial })-1]
		index := int(serial - holder.firstSerial)
		if holder.runs[index].id == id && holder.isCounted && !holder.isVoid[index] && isSelected(holder.getRun(index)) {
			return foundRun{holder.getRun(index), holder}, true
		}
		serial = holder.links[index]
	}
	return foundRun{}, false
}

// deleteExpired deletes the oldest rounds up to the last that has expired, but none after one that counts and has not.
func (t *keyTable) deleteExpired(now time.Duration) {
	deletedCount := 0
	for index, oldest := range t.rounds {
		if oldest.expiresAt < now {
			deletedCount = index + 1
		} else if oldest.isCounted {
			break
		}
	}
	for _, deleted := range t.rounds[:deletedCount] {
		delete(t.byID, deleted.id)
	}
	clear(t.rounds[:deletedCount])
	t.rounds = t.rounds[deletedCount:]
}
