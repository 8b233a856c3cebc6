package reader

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// minWindowBytes is 6 columns of a full round, a fifth of a second at 25 Mbit/s.
	minWindowBytes = 600_000
	// windowPeriod sets the window to the bytes that arrived in that time, so the
	// window grows until a read takes that long.
	windowPeriod = 220 * time.Millisecond
	// maxReservationTime keeps peers that send slowly from occupying the window.
	maxReservationTime = 4 * time.Second
)

// requestWindow paces column reads to the downlink. Without it, one round's 64
// reads start 30 connections at once, whose bursts overflow a home router's queue.
type requestWindow struct {
	mutex         sync.Mutex
	reservedBytes int
	// waiting is in order of arrival, and deliveries in order of time.
	waiting    []*reservation
	deliveries []delivery
}

type reservation struct {
	window     *requestWindow
	byteCount  int
	granted    chan struct{}
	isReleased bool
}

type delivery struct {
	at        time.Time
	byteCount int
}

// reserve joins the queue. The caller waits for granted, and calls release in any case.
func (w *requestWindow) reserve(byteCount int) *reservation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	r := &reservation{window: w, byteCount: byteCount, granted: make(chan struct{})}
	w.waiting = append(w.waiting, r)
	w.grantReservations()
	return r
}

func (w *requestWindow) recordDelivery(byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.deliveries = append(w.deliveries, delivery{time.Now(), byteCount})
	w.grantReservations()
}

func (w *requestWindow) grantReservations() {
	for len(w.deliveries) > 0 && time.Since(w.deliveries[0].at) > windowPeriod {
		w.deliveries = w.deliveries[1:]
	}
	deliveredBytes := 0
	for _, recent := range w.deliveries {
		deliveredBytes += recent.byteCount
	}
	for len(w.waiting) > 0 && w.reservedBytes < max(minWindowBytes, deliveredBytes) {
		w.reservedBytes += w.waiting[0].byteCount
		close(w.waiting[0].granted)
		w.waiting = w.waiting[1:]
	}
}

// waitUntilGranted reports whether the reservation was granted before ctx ended.
func (r *reservation) waitUntilGranted(ctx context.Context) bool {
	_, err := receiveValue(ctx, r.granted)
	return err == nil
}

// release returns the reservation or leaves the queue. It may be called more than once.
func (r *reservation) release() {
	w := r.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.waiting, r); index >= 0 {
		w.waiting = slices.Delete(w.waiting, index, index+1)
	} else if !r.isReleased {
		w.reservedBytes -= r.byteCount
	}
	r.isReleased = true
	w.grantReservations()
}
