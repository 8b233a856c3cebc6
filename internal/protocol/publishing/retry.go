package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// RetryWindow is how long after an acknowledgement a retry gets the same one.
	RetryWindow = time.Hour
	// entryLifetime has a margin for the time from a round's release to its acknowledgements.
	entryLifetime = RetryWindow * 5 / 4
)

// retryKey is a Submission.Key or a Submission.Digest, within one namespace.
type retryKey struct {
	namespace string
	hash      round.Hash
}

func (s Submission) hasKey() bool { return s.Key != round.Hash{} }

// getRetryKey returns Key, or Digest for a submission that an earlier format has stored without a key.
func (s Submission) getRetryKey() retryKey {
	if s.hasKey() {
		return retryKey{s.Namespace, s.Key}
	}
	return retryKey{s.Namespace, s.Digest}
}

// position is where a submission starts. It identifies one that counts.
type position struct {
	number round.Number
	offset int
}

func getPosition(reference round.Reference) position {
	return position{reference.Round.Number, reference.Offset}
}

// retryEntry is a submission that counts, and that a later one can repeat.
type retryEntry struct {
	Acknowledgement
	// keys has several elements only if an earlier format has stored them.
	keys      []round.Hash
	expiresAt time.Duration
	// isCounted is set once the chain has confirmed the entry. One from the Spool may have been cut off since.
	isCounted bool
	// hasFirstReply is set if IsDurabilityReduced is that of the first acknowledgement. Otherwise
	// the checkpoint has the durability of the rounds up to lastRound, which is 0 if it is unknown.
	hasFirstReply bool
	lastRound     round.Number
}

// entryIndex holds all entries under each key, in the order of their insertion.
type entryIndex map[retryKey][]*retryEntry

func (i entryIndex) insertEntry(entry *retryEntry, hash round.Hash) {
	lookup := retryKey{entry.Namespace, hash}
	i[lookup] = append(i[lookup], entry)
}

func (i entryIndex) removeEntry(entry *retryEntry, hash round.Hash) {
	lookup := retryKey{entry.Namespace, hash}
	if i[lookup] = slices.DeleteFunc(i[lookup], func(other *retryEntry) bool { return other == entry }); len(i[lookup]) == 0 {
		delete(i, lookup)
	}
}

// retryTable finds the counted submission that has an idempotency key. The chain supplies
// the entries. The Spool's acknowledgements stand in for those of unreadable rounds.
type retryTable struct {
	context *core.Context
	source  Source
	byKey   entryIndex
	// keylessByDigest holds the entries that an earlier format has stored without a key.
	keylessByDigest entryIndex
	byReference     map[round.Reference]*retryEntry
	// history holds what was added to byReference, in order.
	history []*retryEntry
	// tentativeKeys holds the keys of the Spool's tentative acknowledgements.
	tentativeKeys map[round.Reference][]round.Hash
	// firstSealedRound is the first round that can have metadata, and so the keys of its submissions.
	firstSealedRound round.Number
}

func newRetryTable(context *core.Context, source Source, acknowledgements []Acknowledgement) *retryTable {
	t := &retryTable{
		context: context, source: source, byKey: entryIndex{}, keylessByDigest: entryIndex{},
		byReference: map[round.Reference]*retryEntry{}, tentativeKeys: map[round.Reference][]round.Hash{},
	}
	for _, acknowledgement := range acknowledgements {
		if acknowledgement.IsTentative() {
			t.tentativeKeys[acknowledgement.Reference] = append(t.tentativeKeys[acknowledgement.Reference], acknowledgement.Key)
			continue
		}
		entry := t.mergeAcknowledgement(acknowledgement, entryLifetime)
		if !acknowledgement.IsRetry && acknowledgement.UncheckedRound == (round.ID{}) {
			entry.setFirstReply(acknowledgement.IsDurabilityReduced)
		}
	}
	return t
}

func (e *retryEntry) setFirstReply(isDurabilityReduced bool) {
	e.IsDurabilityReduced, e.hasFirstReply = isDurabilityReduced || e.hasFirstReply && e.IsDurabilityReduced, true
}

// findEntry returns the last of entries that is selected, and whose data has not expired.
func (t *retryTable) findEntry(entries []*retryEntry, isSelected func(*retryEntry) bool) *retryEntry {
	for _, entry := range slices.Backward(entries) {
		if isSelected(entry) && entry.Reference.Round.Number >= t.source.GetFloorRound() {
			return entry
		}
	}
	return nil
}

// findOriginal returns the entry that retry repeats, or nil. An error refuses retry because of the returned entry.
func (t *retryTable) findOriginal(retry Submission) (*retryEntry, error) {
	keyless := t.keylessByDigest[retryKey{retry.Namespace, retry.Digest}]
	if !retry.hasKey() {
		// Nothing else shows whether this queue file was published before a crash or after a backup.
		return t.findEntry(keyless, func(entry *retryEntry) bool { return entry.Reference.Round.Number > retry.AfterRound }), nil
	}
	if found := t.findEntry(t.byKey[retry.getRetryKey()], func(*retryEntry) bool { return true }); found != nil {
		if found.Digest != retry.Digest {
			return found, fmt.Errorf("%w: %d bytes with SHA-256 %s", ErrKeyReused, found.Length, found.Digest)
		}
		return found, nil
	}
	if found := t.findEntry(keyless, t.mayHaveUnknownKey); found != nil {
		return found, fmt.Errorf("%w: round %d has the same bytes, and only the publisher that acknowledged it has their idempotency key; "+
			"let that publisher lead, or wait for %s", ErrNotReady, found.Reference.Round.Number, max(0, found.expiresAt-t.context.Now).Round(time.Second))
	}
	return nil, nil
}

// mayHaveUnknownKey reports whether entry is from before rounds had metadata, and the Spool has no acknowledgement of it.
func (t *retryTable) mayHaveUnknownKey(entry *retryEntry) bool {
	return entry.Reference.Round.Number < t.firstSealedRound && !entry.hasFirstReply && len(entry.keys) == 0
}

// mergeCounted adds a submission that the chain counts, and that ends in lastRound.
func (t *retryTable) mergeCounted(acknowledgement Acknowledgement, lastRound round.Number, lifetime time.Duration) *retryEntry {
	entry := t.mergeAcknowledgement(acknowledgement, lifetime)
	for _, key := range t.tentativeKeys[acknowledgement.Reference] {
		t.addKey(entry, key)
	}
	entry.isCounted, entry.lastRound = true, lastRound
	return entry
}

// mergeAcknowledgement adds acknowledgement to the entry of its reference. Acknowledgements may come in any order.
func (t *retryTable) mergeAcknowledgement(acknowledgement Acknowledgement, lifetime time.Duration) *retryEntry {
	entry := t.byReference[acknowledgement.Reference]
	if entry == nil {
		entry = &retryEntry{Acknowledgement: acknowledgement, expiresAt: t.context.Now + lifetime}
		t.byReference[acknowledgement.Reference], t.history = entry, append(t.history, entry)
		if !acknowledgement.hasKey() {
			t.keylessByDigest.insertEntry(entry, entry.Digest)
		}
	}
	t.addKey(entry, acknowledgement.Key)
	return entry
}

// addKey ignores a key that is zero, or that entry has.
func (t *retryTable) addKey(entry *retryEntry, key round.Hash) {
	if key != (round.Hash{}) && !slices.Contains(entry.keys, key) {
		entry.keys = append(entry.keys, key)
		t.byKey.insertEntry(entry, key)
	}
}

// mergeInheritedKeys adds the keys that an earlier format has written into a later round than their submission's.
func (t *retryTable) mergeInheritedKeys(rounds []*countedRound) {
	keys := map[position][]round.Hash{}
	for _, counted := range rounds {
		for _, key := range counted.metadata.GetInheritedKeys() {
			start := position{key.Round, int(key.Offset)}
			keys[start] = append(keys[start], round.Hash(key.Hash))
		}
	}
	if len(keys) == 0 {
		return
	}
	for _, entry := range t.history {
		for _, key := range keys[getPosition(entry.Reference)] {
			if entry.isCounted {
				t.addKey(entry, key)
			}
		}
	}
}

// forgetRounds clears every isCounted, before the chain is read again.
func (t *retryTable) forgetRounds() {
	for _, entry := range t.history {
		entry.isCounted = false
	}
}

// deleteExpired must not be called while a queued submission is still to be matched.
func (t *retryTable) deleteExpired() {
	for len(t.history) > 0 && t.history[0].expiresAt < t.context.Now {
		t.deleteEntry(t.history[0])
		t.history[0] = nil
		t.history = t.history[1:]
	}
}

// deleteUncounted deletes the entries that the chain lacks, as after a configuration update that has cut it back.
func (t *retryTable) deleteUncounted() {
	t.history = slices.DeleteFunc(t.history, func(entry *retryEntry) bool {
		if !entry.isCounted {
			t.deleteEntry(entry)
		}
		return !entry.isCounted
	})
}

func (t *retryTable) deleteEntry(entry *retryEntry) {
	delete(t.byReference, entry.Reference)
	t.keylessByDigest.removeEntry(entry, entry.Digest)
	for _, key := range entry.keys {
		t.byKey.removeEntry(entry, key)
	}
}
