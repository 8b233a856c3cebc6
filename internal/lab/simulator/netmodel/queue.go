package netmodel

import (
	"math"
	"time"
)

// never is later than every event.
const never = time.Duration(math.MaxInt64)

// timed is a value that is due at a time. order breaks ties, and must not
// depend on the sequence in which workers ran.
type timed[T any] struct {
	at    time.Duration
	order uint64
	value T
}

func (t *timed[T]) isBefore(other *timed[T]) bool {
	return t.at < other.at || t.at == other.at && t.order < other.order
}

// eventHeap is a binary min-heap. container/heap would allocate for each entry.
type eventHeap[T any] []timed[T]

func (h eventHeap[T]) getNextTime() time.Duration {
	if len(h) == 0 {
		return never
	}
	return h[0].at
}

func (h *eventHeap[T]) push(entry timed[T]) {
	entries := append(*h, entry)
	index := len(entries) - 1
	for index > 0 && entry.isBefore(&entries[(index-1)/2]) {
		entries[index] = entries[(index-1)/2]
		index = (index - 1) / 2
	}
	entries[index] = entry
	*h = entries
}

func (h *eventHeap[T]) pop() T {
	entries := *h
	value, last := entries[0].value, len(entries)-1
	index := 0
	for child := 1; child < last; child = 2*index + 1 {
		if child+1 < last && entries[child+1].isBefore(&entries[child]) {
			child++
		}
		if !entries[child].isBefore(&entries[last]) {
			break
		}
		entries[index] = entries[child]
		index = child
	}
	entries[index] = entries[last]
	entries[last] = timed[T]{}
	*h = entries[:last]
	return value
}

// eventFIFO holds values that are due in the order in which they were pushed.
type eventFIFO[T any] struct {
	entries []timed[T]
	head    int
}

func (f *eventFIFO[T]) countEntries() int { return len(f.entries) - f.head }

func (f *eventFIFO[T]) getNextTime() time.Duration {
	if f.countEntries() == 0 {
		return never
	}
	return f.entries[f.head].at
}

func (f *eventFIFO[T]) push(at time.Duration, value T) {
	if len(f.entries) == cap(f.entries) && f.head > len(f.entries)/2 {
		count := copy(f.entries, f.entries[f.head:])
		clear(f.entries[count:])
		f.entries, f.head = f.entries[:count], 0
	}
	f.entries = append(f.entries, timed[T]{at: at, value: value})
}

// insertByTime is push for a value that overtakes the entries that are due after it.
func (f *eventFIFO[T]) insertByTime(at time.Duration, value T) {
	f.push(at, value)
	for index := len(f.entries) - 1; index > f.head && f.entries[index-1].at > at; index-- {
		f.entries[index-1], f.entries[index] = f.entries[index], f.entries[index-1]
	}
}

func (f *eventFIFO[T]) pop() T {
	value := f.entries[f.head].value
	f.entries[f.head] = timed[T]{}
	f.head++
	if f.head == len(f.entries) {
		f.entries, f.head = f.entries[:0], 0
	}
	return value
}
