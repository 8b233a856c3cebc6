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
	// isCounted is set once the chain has confirmed the entry. One from the Spool may have been cut off since.
	isCounted bool
	// recipients are the submitters to whom the acknowledgement is being sent.
	recipients []*waiter
	// sharedKeys, isDeliveryShared and isWarningShared say what the chain has, or inheritedKeys will add to it.
	sharedKeys                        []round.Hash
	isDeliveryShared, isWarningShared bool
}

// isRepeatedBy reports whether retry, which has the same content and no key of e, repeats e.
//
// A submitter that waits takes an acknowledgement that no other has got. An upload without a
// submitter has failed, so it is obsolete if the same bytes may have been acknowledged since.
func (e *retryEntry) isRepeatedBy(retry *submission) bool {
	if retry.isAwaited() {
		return !e.IsDelivered && !slices.ContainsFunc(e.recipients, (*waiter).isPresent)
	}
	return !e.IsDelivered || e.mayFollowRound(retry.AfterRound)
}

// mayFollowRound reports whether e may have been acknowledged after the commit of round number.
func (e *retryEntry) mayFollowRound(number round.Number) bool {
	return number <= max(e.DeliveredRound, e.Reference.Round.Number)
}

func (e *retryEntry) setUnsealedWarning() {
	e.IsDurabilityReduced, e.HasUnsealedWarning, e.UncheckedRound = true, true, round.ID{}
}

// entryIndex holds all entries under each key, in the order of their insertion.
type entryIndex map[retryKey][]*retryEntry

func (i entryIndex) insertEntry(entry *retryEntry, hash round.Hash) {
	lookup := retryKey{entry.Namespace, hash}
	i[lookup] = append(i[lookup], entry)
}

func (i entryIndex) removeEntry(entry *retryEntry, hash round.Hash) {
	i.removeEntries(retryKey{entry.Namespace, hash}, func(other *retryEntry) bool { return other == entry })
}

func (i entryIndex) removeEntries(lookup retryKey, isSelected func(*retryEntry) bool) {
	if i[lookup] = slices.DeleteFunc(i[lookup], isSelected); len(i[lookup]) == 0 {
		delete(i, lookup)
	}
}

// retryTable recognizes a retry by its idempotency key or, until an acknowledgement
// is delivered, by its content. The chain supplies the references and their first
// keys. It has the deliveries only later, so without the Spool more submissions are retries.
type retryTable struct {
	context         *core.Context
	spool           Spool
	source          Source
	byKey, byDigest entryIndex
	byReference     map[round.Reference]*retryEntry
	// byPosition holds the entries that the chain has confirmed.
	byPosition map[position]*retryEntry
	inherited  inheritedKeys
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
		byKey: entryIndex{}, byDigest: entryIndex{}, byPosition: map[position]*retryEntry{},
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

// findEntry returns the last of entries that is selected, and whose data has not expired.
func (t *retryTable) findEntry(entries []*retryEntry, isSelected func(*retryEntry) bool) *retryEntry {
	for _, entry := range slices.Backward(entries) {
		if isSelected(entry) && entry.Reference.Round.Number >= t.source.GetFloorRound() {
			return entry
		}
	}
	return nil
}

// findOriginal returns the entry that retry repeats, or nil.
func (t *retryTable) findOriginal(retry *submission) (*retryEntry, error) {
	for _, key := range retry.keys {
		if found := t.findEntry(t.byKey[retryKey{retry.Namespace, key}], func(*retryEntry) bool { return true }); found != nil {
			return found, found.checkContent(retry.Submission)
		}
	}
	equal := t.byDigest[retryKey{retry.Namespace, retry.Digest}]
	if retry.isMatchedByContent() {
		return t.findEntry(equal, func(entry *retryEntry) bool { return entry.isRepeatedBy(retry) }), nil
	}
	if found := t.findEntry(equal, t.mayHaveUnknownKey); found != nil {
		return found, fmt.Errorf("%w: round %d has the same bytes, and only the publisher that acknowledged it has their idempotency key; "+
			"upgrade and start that publisher, or wait for %s", ErrNotReady, found.Reference.Round.Number, max(0, found.expiresAt-t.context.Now).Round(time.Second))
	}
	return nil, nil
}

// mayHaveRetryOf reports whether an entry may be a retry that the submitter of first has sent since.
func (t *retryTable) mayHaveRetryOf(first Submission) bool {
	return first.isMatchedByContent() &&
		t.findEntry(t.byDigest[retryKey{first.Namespace, first.Digest}], func(entry *retryEntry) bool { return entry.mayFollowRound(first.AfterRound) }) != nil
}

// mayHaveUnknownKey reports whether entry is from before rounds had records, and its publisher has sent nothing about it.
func (t *retryTable) mayHaveUnknownKey(entry *retryEntry) bool {
	return entry.Reference.Round.Number < t.inherited.firstSealedRound && entry.IsForeign && !entry.IsDelivered && len(entry.keys) == 0
}

// mergeCounted adds a submission that the chain counts, with the key that its round has.
func (t *retryTable) mergeCounted(record Acknowledgement, lifetime time.Duration) *retryEntry {
	entry := t.mergeRecord(record, lifetime, appendKey(t.tentativeKeys[record.Reference], record.Key)...)
	entry.sharedKeys = appendKey(entry.sharedKeys, record.Key)
	t.markCounted(entry)
	return entry
}

func (t *retryTable) markCounted(entry *retryEntry) {
	entry.isCounted, t.byPosition[getPosition(entry.Reference)] = true, entry
}

// forgetRounds undoes every markCounted, before the chain is read again.
func (t *retryTable) forgetRounds() {
	clear(t.byPosition)
	t.inherited.keys = nil
	for _, entry := range t.history {
		entry.isCounted, entry.sharedKeys, entry.isDeliveryShared, entry.isWarningShared = false, nil, false, false
	}
}

// mergeRecord adds record and keys to the entry of its reference. Records may come in any order.
func (t *retryTable) mergeRecord(record Acknowledgement, lifetime time.Duration, keys ...round.Hash) *retryEntry {
	entry := t.byReference[record.Reference]
	if entry == nil {
		entry = &retryEntry{Acknowledgement: record, expiresAt: t.context.Now + lifetime}
		t.byReference[record.Reference], t.history = entry, append(t.history, entry)
		t.byDigest.insertEntry(entry, entry.Digest)
	}
	t.addKeys(entry, keys...)
	if record.HasUnsealedWarning {
		entry.setUnsealedWarning()
	}
	if record.IsDelivered {
		t.setDelivered(entry, record.DeliveredRound)
	}
	return entry
}

// setDelivered also removes the earlier deliveries of the same bytes from byDigest, since entry matches whatever they do.
func (t *retryTable) setDelivered(entry *retryEntry, number round.Number) {
	entry.IsDelivered, entry.DeliveredRound, entry.recipients = true, max(entry.DeliveredRound, number), nil
	t.byDigest.removeEntries(retryKey{entry.Namespace, entry.Digest}, func(other *retryEntry) bool {
		return other.IsDelivered && other.DeliveredRound < entry.DeliveredRound
	})
}

// addKeys reports whether any of keys was new to entry.
func (t *retryTable) addKeys(entry *retryEntry, keys ...round.Hash) bool {
	knownCount := len(entry.keys)
	for _, key := range keys {
		entry.keys = appendKey(entry.keys, key)
	}
	for _, key := range entry.keys[knownCount:] {
		t.byKey.insertEntry(entry, key)
	}
	return len(entry.keys) > knownCount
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

// markDelivered sets Acknowledgement.DeliveredRound to newest.
func (t *retryTable) markDelivered(delivered Acknowledgement, newest round.Number) {
	entry := t.byReference[delivered.Reference]
	if entry == nil || entry.IsDelivered {
		return
	}
	delivered.IsDelivered, delivered.DeliveredRound = true, newest
	t.addRecord(delivered)
	t.context.After(deliveryRecordDelay, func() { t.inherited.addEntry(entry) })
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
	if entry.isCounted {
		entry.isCounted = false
		delete(t.byPosition, getPosition(entry.Reference))
	}
	t.byDigest.removeEntry(entry, entry.Digest)
	for _, key := range entry.keys {
		t.byKey.removeEntry(entry, key)
	}
}
