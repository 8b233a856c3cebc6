package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// RetryWindow is how long after an acknowledgement a retry gets the same one.
	RetryWindow = time.Hour
	// entryLifetime has a margin for the time from a round's release to its acknowledgements.
	entryLifetime = RetryWindow * 5 / 4
	// deliveryRecordDelay lets a reply leave the host before it is recorded as delivered.
	deliveryRecordDelay = time.Second
	// maxKeyCount bounds the generated keys that name one submission.
	maxKeyCount = 64
)

// retryKey is a digest or the hash of an idempotency key, within one namespace.
type retryKey struct {
	namespace string
	hash      round.Hash
}

func (s Submission) hasKey() bool { return s.Key != round.Hash{} }

// isMatchedByContent reports whether s repeats earlier bytes that got no reply. A key
// that the submitter chose says instead which submission is meant.
func (s Submission) isMatchedByContent() bool { return !s.hasKey() || s.IsKeyGenerated }

// checkContent returns an error unless retry, which has the key of s, also has its bytes.
func (s Submission) checkContent(retry Submission) error {
	if s.Digest != retry.Digest {
		return fmt.Errorf("%w: %d bytes with SHA-256 %s", ErrKeyReused, s.Length, s.Digest)
	}
	return nil
}

// appendKey adds key to keys, unless it is zero or present.
func appendKey(keys []round.Hash, key round.Hash) []round.Hash {
	if key == (round.Hash{}) || len(keys) >= maxKeyCount || slices.Contains(keys, key) {
		return keys
	}
	return append(keys, key)
}

// retryEntry is a submission that counts, and that a later one can repeat.
type retryEntry struct {
	Acknowledgement
	keys      []round.Hash
	expiresAt time.Duration
}

// retryTable recognizes a retry by its idempotency key or, until an acknowledgement
// is delivered, by its content. The chain supplies the references and their first
// keys. Only the Spool has the deliveries, so without it more submissions are retries.
type retryTable struct {
	context         *core.Context
	spool           Spool
	source          Source
	byKey, byDigest map[retryKey]*retryEntry
	byReference     map[round.Reference]*retryEntry
	// history holds what was added to byReference, in order.
	history []*retryEntry
	// tentativeKeys holds the keys of the Spool's tentative records.
	tentativeKeys map[round.Reference][]round.Hash
	unwritten     []Acknowledgement
	flushTimer    *core.Timer
}

func newRetryTable(context *core.Context, source Source, opened QueueOpened) *retryTable {
	t := &retryTable{
		context: context, spool: opened.Spool, source: source,
		byKey: map[retryKey]*retryEntry{}, byDigest: map[retryKey]*retryEntry{},
		byReference: map[round.Reference]*retryEntry{}, tentativeKeys: map[round.Reference][]round.Hash{},
	}
	for _, record := range opened.Acknowledgements {
		if record.IsTentative() {
			t.tentativeKeys[record.Reference] = appendKey(t.tentativeKeys[record.Reference], record.Key)
		} else {
			t.mergeRecord(record, entryLifetime, record.Key)
		}
	}
	return t
}

// findEntry returns the entry under hash in table, unless its data has expired.
func (t *retryTable) findEntry(table map[retryKey]*retryEntry, namespace string, hash round.Hash) *retryEntry {
	t.deleteExpired()
	if found := table[retryKey{namespace, hash}]; found != nil && found.Reference.Round.Number >= t.source.GetFloorRound() {
		return found
	}
	return nil
}

// findOriginal returns the entry that retry repeats, or nil.
func (t *retryTable) findOriginal(retry Submission) (*retryEntry, error) {
	if found := t.findEntry(t.byKey, retry.Namespace, retry.Key); found != nil {
		return found, found.checkContent(retry)
	}
	if !retry.isMatchedByContent() {
		return nil, nil
	}
	return t.findEntry(t.byDigest, retry.Namespace, retry.Digest), nil
}

// mergeCounted adds a submission that was read from the chain.
func (t *retryTable) mergeCounted(record Acknowledgement, lifetime time.Duration) {
	t.mergeRecord(record, lifetime, appendKey(t.tentativeKeys[record.Reference], record.Key)...)
}

// mergeRecord adds record and keys to the entry of its reference. Records may come in any order.
func (t *retryTable) mergeRecord(record Acknowledgement, lifetime time.Duration, keys ...round.Hash) {
	t.deleteExpired()
	entry := t.byReference[record.Reference]
	if entry == nil {
		entry = &retryEntry{Acknowledgement: record, expiresAt: t.context.Now + lifetime}
		t.byReference[record.Reference], t.history = entry, append(t.history, entry)
		insertEntry(t.byDigest, entry, entry.Digest)
	}
	t.addKeys(entry, keys)
	if record.IsDelivered {
		entry.IsDelivered = true
		removeEntry(t.byDigest, entry, entry.Digest)
	}
}

func (t *retryTable) addKeys(entry *retryEntry, keys []round.Hash) {
	for _, key := range keys {
		entry.keys = appendKey(entry.keys, key)
	}
	for _, key := range entry.keys {
		insertEntry(t.byKey, entry, key)
	}
}

// addRecord merges a record of this publisher. The next flush stores it.
func (t *retryTable) addRecord(record Acknowledgement, keys ...round.Hash) {
	t.mergeRecord(record, entryLifetime, keys...)
	if len(keys) == 0 {
		t.unwritten = append(t.unwritten, record)
	}
	for _, key := range keys {
		record.Key = key
		t.unwritten = append(t.unwritten, record)
	}
}

func (t *retryTable) markDelivered(delivered Acknowledgement) {
	if found := t.byReference[delivered.Reference]; found == nil || found.IsDelivered {
		return
	}
	delivered.IsDelivered = true
	t.addRecord(delivered)
	if !t.flushTimer.IsPending() {
		t.flushTimer = t.context.After(deliveryRecordDelay, func() { t.flushRecords(nil) })
	}
}

// flushRecords calls onFinished, which may be nil, after all writes so far.
func (t *retryTable) flushRecords(onFinished func()) {
	records := t.unwritten
	t.unwritten = nil
	if len(records) > 0 || onFinished != nil {
		startWrite(t.context, func(core.Resources) error { return t.spool.Record(records) }, onFinished)
	}
}

func (t *retryTable) deleteExpired() {
	for len(t.history) > 0 && t.history[0].expiresAt < t.context.Now {
		t.deleteEntry(t.history[0])
		t.history[0] = nil
		t.history = t.history[1:]
	}
}

// deleteEntries deletes the entries whose first round is selected.
func (t *retryTable) deleteEntries(isSelected func(round.ID) bool) {
	for _, entry := range t.history {
		if isSelected(entry.Reference.Round) {
			t.deleteEntry(entry)
		}
	}
}

func (t *retryTable) deleteEntry(entry *retryEntry) {
	if t.byReference[entry.Reference] == entry {
		delete(t.byReference, entry.Reference)
	}
	removeEntry(t.byDigest, entry, entry.Digest)
	for _, key := range entry.keys {
		removeEntry(t.byKey, entry, key)
	}
}

// insertEntry makes hash name entry in table, unless it names one of a later round.
func insertEntry(table map[retryKey]*retryEntry, entry *retryEntry, hash round.Hash) {
	lookup := retryKey{entry.Namespace, hash}
	if other := table[lookup]; other == nil || other.Reference.Round.Number <= entry.Reference.Round.Number {
		table[lookup] = entry
	}
}

// removeEntry deletes hash from table, unless it now names another entry.
func removeEntry(table map[retryKey]*retryEntry, entry *retryEntry, hash round.Hash) {
	if lookup := (retryKey{entry.Namespace, hash}); table[lookup] == entry {
		delete(table, lookup)
	}
}
