// Package storetest provides an in-memory store for component tests and the
// simulator.
package storetest

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const defaultFreeBytes = 1 << 50

// Memory is a store.Store that retains headers and chunks without copying
// their data. Every successful write counts as durable.
type Memory struct {
	mutex          sync.Mutex
	oldest, newest round.Number
	newestHeader   *round.Header
	committed      *checkpoint.Checkpoint
	variants       map[round.Number][]store.Variant
	contents       map[round.ID]*content
	states         map[string][]byte
	usedBytes      int64
	freeBytes      int64
	writeErr       error
	// hasReserve exempts the reserved writes from writeErr.
	hasReserve bool
	// readErr is returned for the state readErrKey.
	readErrKey string
	readErr    error
	// copyCount counts the calls of CopyFiles from which the store descends.
	copyCount int
}

type content struct {
	header      *round.Header
	verdict     *store.Verdict
	columns     [][]commitment.VerifiedChunk
	damaged     round.ColumnSet
	certificate []byte
	seal        []byte
}

// NewMemory returns an empty store.
func NewMemory() *Memory {
	return &Memory{
		oldest:    1,
		variants:  map[round.Number][]store.Variant{},
		contents:  map[round.ID]*content{},
		states:    map[string][]byte{},
		freeBytes: defaultFreeBytes,
	}
}

// Clone returns a store with the same content, which later writes to m do not change.
// It stands for a snapshot of the volume, so it keeps the result of GetStateOrigin.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := NewMemory()
	clone.oldest, clone.newest, clone.usedBytes, clone.states = m.oldest, m.newest, m.usedBytes, maps.Clone(m.states)
	clone.newestHeader, clone.copyCount = m.newestHeader, m.copyCount
	for number, variants := range m.variants {
		clone.variants[number] = slices.Clone(variants)
	}
	for id, stored := range m.contents {
		clone.contents[id] = new(*stored)
		clone.contents[id].columns = slices.Clone(stored.columns)
	}
	return clone
}

// CopyFiles is Clone for a file-level backup, which GetStateOrigin recognizes.
func (m *Memory) CopyFiles() *Memory {
	clone := m.Clone()
	clone.copyCount++
	return clone
}

// SetWriteError makes Commit and WriteState fail with err; nil ends the fault.
func (m *Memory) SetWriteError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeErr, m.hasReserve = err, false
}

// SetUnreservedWriteError is SetWriteError that spares the reserved writes, as a full disk does.
func (m *Memory) SetUnreservedWriteError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writeErr, m.hasReserve = err, true
}

// SetStateReadError makes ReadState fail with err for key, and for no other; nil ends the fault.
func (m *Memory) SetStateReadError(key string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readErrKey, m.readErr = key, err
}

// SetFreeBytes sets the free space that GetUsage reports.
func (m *Memory) SetFreeBytes(freeBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.freeBytes = freeBytes
}

// DamageColumn makes the next read of a stored column return store.ErrDamaged.
// As on a disk, the column stays listed until that read.
func (m *Memory) DamageColumn(id round.ID, column int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stored := m.contents[id]; stored != nil && stored.findColumn(column) >= 0 {
		stored.damaged.Add(column)
	}
}

// ListDamaged returns the columns that are damaged and have not been read since.
func (m *Memory) ListDamaged(id round.ID) round.ColumnSet {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stored := m.contents[id]; stored != nil {
		return stored.damaged
	}
	return round.ColumnSet{}
}

// GetBounds implements store.Store.
func (m *Memory) GetBounds() (oldest, newest round.Number) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.newest < m.oldest {
		return m.oldest, 0
	}
	return m.oldest, m.newest
}

// ListRounds implements store.Store.
func (m *Memory) ListRounds(first, last round.Number) ([]store.Round, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var rounds []store.Round
	for _, number := range m.listNumbers(first, last) {
		variants := slices.Clone(m.variants[number])
		if len(variants) == 1 {
			variants[0].Term, variants[0].ParentHash = round.Term{}, round.Hash{}
		}
		rounds = append(rounds, store.Round{Number: number, Variants: variants})
	}
	store.Chain{
		Newest:       m.newestHeader,
		Committed:    m.committed,
		ListVariants: func(number round.Number) []store.Variant { return m.variants[number] },
		ReadHeader:   func(id round.ID) (*round.Header, error) { return m.contents[id].header, nil },
	}.MarkSuperseded(rounds)
	return rounds, nil
}

// SetCommitted implements store.Store.
func (m *Memory) SetCommitted(committed *checkpoint.Checkpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.committed = committed
}

// GetNewestHeader implements store.Store.
func (m *Memory) GetNewestHeader() *round.Header {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.newestHeader
}

// ReadCertificate implements store.Store.
func (m *Memory) ReadCertificate(id round.ID) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stored := m.contents[id]; stored != nil && stored.certificate != nil {
		return stored.certificate, nil
	}
	return nil, fmt.Errorf("certificate of round %d: %w", id.Number, store.ErrNotFound)
}

// ReadSeal implements store.Store.
func (m *Memory) ReadSeal(id round.ID) ([]byte, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stored := m.contents[id]; stored != nil && stored.seal != nil {
		return stored.seal, nil
	}
	return nil, fmt.Errorf("seal of round %d: %w", id.Number, store.ErrNotFound)
}

// listNumbers returns the stored rounds in [first, last], ascending, in time
// proportional to the range or to the store, whichever is smaller.
func (m *Memory) listNumbers(first, last round.Number) []round.Number {
	first, last = max(first, m.oldest), min(last, m.newest)
	if first > last {
		return nil
	}
	var numbers []round.Number
	if last-first >= uint64(len(m.variants)) {
		numbers = slices.Sorted(maps.Keys(m.variants))
	} else {
		for offset := range last - first + 1 {
			numbers = append(numbers, first+offset)
		}
	}
	return slices.DeleteFunc(numbers, func(n round.Number) bool { return n < first || n > last || m.variants[n] == nil })
}

// ReadHeader implements store.Store.
func (m *Memory) ReadHeader(id round.ID) (*round.Header, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stored := m.contents[id]; stored != nil {
		return stored.header, nil
	}
	return nil, fmt.Errorf("header of round %d: %w", id.Number, store.ErrNotFound)
}

// ReadColumn implements store.Store.
func (m *Memory) ReadColumn(id round.ID, column int) (commitment.VerifiedChunk, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored := m.contents[id]
	if stored != nil && stored.header.RowCount() == 0 && round.AllColumns().Has(column) {
		return commitment.NewEmptyColumn(id, column), nil
	}
	if stored == nil || stored.findColumn(column) < 0 {
		return commitment.VerifiedChunk{}, fmt.Errorf("column %d of round %d: %w", column, id.Number, store.ErrNotFound)
	}
	index := stored.findColumn(column)
	if !stored.damaged.Has(column) {
		return commitment.JoinColumn(stored.columns[index]), nil
	}
	m.usedBytes -= countBytes(stored.columns[index : index+1])
	stored.columns = slices.Delete(stored.columns, index, index+1)
	stored.damaged.Remove(column)
	variants := m.variants[id.Number]
	variants[slices.IndexFunc(variants, func(v store.Variant) bool { return v.Hash == id.Hash })].Columns.Remove(column)
	return commitment.VerifiedChunk{}, fmt.Errorf("column %d of round %d: %w", column, id.Number, store.ErrDamaged)
}

// ReadVerdict implements store.Store.
func (m *Memory) ReadVerdict(id round.ID) (store.Verdict, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if stored := m.contents[id]; stored != nil && stored.verdict != nil {
		return *stored.verdict, nil
	}
	return store.Verdict{}, fmt.Errorf("verdict of round %d: %w", id.Number, store.ErrNotFound)
}

// Commit implements store.Store.
func (m *Memory) Commit(batches ...store.Batch) error {
	if err := store.CheckBatches(batches); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeErr != nil {
		return m.writeErr
	}
	var refusals []error
	for _, batch := range batches {
		plan, err := store.PlanBatch(batch, m.variants[batch.Header.Number], m.oldest)
		refusals = append(refusals, err)
		if !plan.IsSkipped {
			m.applyPlan(batch.Header, plan)
		}
	}
	return store.NewCommitError(refusals)
}

func (m *Memory) applyPlan(header *round.Header, plan store.Plan) {
	if plan.VariantIndex == len(m.variants[header.Number]) {
		m.contents[header.ID] = &content{header: header}
		m.newest = max(m.newest, header.Number)
	}
	if header.IsNewerThan(m.newestHeader) {
		m.newestHeader = header
	}
	m.variants[header.Number] = plan.UpdateVariants(m.variants[header.Number])
	stored := m.contents[header.ID]
	for _, chunks := range plan.Columns {
		stored.columns = append(stored.columns, slices.Clone(chunks))
	}
	m.usedBytes += countBytes(plan.Columns)
	if plan.Certificate != nil {
		stored.certificate = plan.Certificate
	}
	if plan.Seal != nil {
		stored.seal = plan.Seal
	}
	if plan.Verdict != nil {
		stored.verdict = new(*plan.Verdict)
	}
}

// PruneBefore implements store.Store.
func (m *Memory) PruneBefore(number round.Number) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if number <= m.oldest {
		return nil
	}
	for _, pruned := range m.listNumbers(m.oldest, number-1) {
		m.deleteRound(pruned)
	}
	m.oldest = number
	return nil
}

func (m *Memory) deleteRound(number round.Number) {
	for _, variant := range m.variants[number] {
		id := round.ID{Number: number, Hash: variant.Hash}
		m.usedBytes -= countBytes(m.contents[id].columns)
		delete(m.contents, id)
	}
	delete(m.variants, number)
}

// PruneRevoked implements store.Store. It must not run concurrently with a commit of one of rounds.
func (m *Memory) PruneRevoked(parameters round.Parameters, rounds store.Range) error {
	listed, err := m.ListRounds(rounds.First, rounds.Last)
	for _, stored := range listed {
		if store.AreAllRevoked(m, parameters, store.Range{First: stored.Number, Last: stored.Number}) {
			m.mutex.Lock()
			m.deleteRound(stored.Number)
			m.mutex.Unlock()
		}
	}
	return err
}

// LowerOldest implements store.Store.
func (m *Memory) LowerOldest(number round.Number) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.oldest = min(m.oldest, number)
	return nil
}

// ReadState implements store.Store.
func (m *Memory) ReadState(key string) ([]byte, error) {
	if err := store.CheckStateKey(key); err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.readErr != nil && key == m.readErrKey {
		return nil, m.readErr
	}
	if value, isStored := m.states[key]; isStored {
		return slices.Clone(value), nil
	}
	return nil, fmt.Errorf("state %q: %w", key, store.ErrNotFound)
}

// WriteState implements store.Store.
func (m *Memory) WriteState(key string, value []byte) error { return m.writeState(key, value, false) }

func (m *Memory) writeState(key string, value []byte, isReserved bool) error {
	if err := store.CheckStateKey(key); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.writeErr != nil && (!isReserved || !m.hasReserve) {
		return m.writeErr
	}
	m.states[key] = slices.Clone(value)
	return nil
}

// WriteReservedState implements store.Store.
func (m *Memory) WriteReservedState(key string, value []byte) error {
	return m.writeState(key, value, true)
}

// WriteStateWithID implements store.Store.
func (m *Memory) WriteStateWithID(key string, encodeValue func(stateID string) ([]byte, error)) error {
	value, err := encodeValue(strconv.Itoa(m.copyCount))
	if err != nil {
		return err
	}
	return m.writeState(key, value, true)
}

// GetStateOrigin implements store.Store.
func (m *Memory) GetStateOrigin(key, writtenID string) (store.StateOrigin, error) {
	origin := store.OriginWritten
	if writtenID == "" {
		origin = store.OriginUnknown
	} else if writtenID != strconv.Itoa(m.copyCount) {
		origin = store.OriginCopied
	}
	return origin, store.CheckStateKey(key)
}

// GetUsage implements store.Store. It counts column data only.
func (m *Memory) GetUsage() (usedBytes, freeBytes int64, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.usedBytes, m.freeBytes, nil
}

func (c *content) findColumn(column int) int {
	return slices.IndexFunc(c.columns, func(chunks []commitment.VerifiedChunk) bool { return chunks[0].Chunk().Column == column })
}

func countBytes(columns [][]commitment.VerifiedChunk) (byteCount int64) {
	for _, chunks := range columns {
		for _, chunk := range chunks {
			byteCount += int64(len(chunk.Chunk().Data))
		}
	}
	return byteCount
}
