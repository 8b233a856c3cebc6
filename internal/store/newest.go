package store

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const newestKey = "newest"

// newestHeader tracks the header with the highest term and number. It is normally
// that of the highest round. While superseded rounds lie above it, it is also
// kept under newestKey, so that Open finds it without a scan.
type newestHeader struct {
	header atomic.Pointer[round.Header]
	// mutex serializes updates and guards the fields below.
	mutex sync.Mutex
	// highestNumber is the highest round that may be stored.
	highestNumber round.Number
	written       *round.Header
}

// GetNewestHeader implements Store.
func (d *Disk) GetNewestHeader() *round.Header { return d.newest.header.Load() }

func (d *Disk) loadNewestHeader() error {
	encoded, err := d.metadata.readValue(newestKey)
	if err != nil && !IsMissingOrDamaged(err) {
		return err
	}
	// Without a value the result is nil, which is older than every header.
	d.newest.written, _ = round.DecodeHeader(encoded)
	_, d.newest.highestNumber = d.GetBounds()
	highest := d.newest.highestNumber
	rounds, err := d.listStoredRounds(highest-min(highest, d.segments.roundCount), highest)
	if IsRoundUnreadable(err, highest) {
		return err
	}
	newest, isFound := d.newest.written, false
	for _, listed := range slices.Backward(rounds) {
		for _, variant := range listed.Variants {
			header, err := d.ReadHeader(round.ID{Number: listed.Number, Hash: variant.Hash})
			isFound = isFound || err == nil
			if header.IsNewerThan(newest) {
				newest = header
			}
		}
		if isFound {
			break
		}
	}
	d.newest.header.Store(newest)
	return nil
}

// updateNewestHeader is called before batches are written, and again with
// isCommitted once they are durable.
func (d *Disk) updateNewestHeader(batches []Batch, isCommitted bool) error {
	state := &d.newest
	state.mutex.Lock()
	defer state.mutex.Unlock()
	newest := state.header.Load()
	for _, batch := range batches {
		state.highestNumber = max(state.highestNumber, batch.Header.Number)
		if batch.Header.IsNewerThan(newest) {
			newest = batch.Header
		}
	}
	if newest != nil && newest.Number < state.highestNumber && newest.IsNewerThan(state.written) {
		if err := d.metadata.writeValue(newestKey, newest.Encode()); err != nil {
			return err
		}
		state.written = newest
	}
	if isCommitted {
		state.header.Store(newest)
	}
	return nil
}
