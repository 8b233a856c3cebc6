// Package submission is what publishers and gateways share for the routes that publish:
// the admission of requests, the format of a batch, and its reply.
//
// A server first authenticates the caller, and then gets a Ticket for its token. Until the reply has ended, that
// charges the request, the memory for a batch's entries and the processor time to the token, by the rule of package fairshare.
package submission

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/fairshare"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	// A batch of up to freeEntryCount entries needs less memory than its connection, and is not charged for them.
	freeEntryCount = 256
	// reservationTimeout bounds the wait for the memory of a batch's entries. It is below the timeout of a stalled upload.
	reservationTimeout = 15 * time.Second
	// minLineBytes is the length of the shortest line of a batch.
	minLineBytes = len(`{"data":"AA=="}`)
	// One token computes on one in processorsPerTurn processors, so that all together leave some for the protocol.
	processorsPerTurn = 3
)

// batchClasses are the sizes that a batch passes during its upload, each with its limit on the entries of
// open batches. An entry needs up to 150 bytes. A batch waits only for a larger class, so none waits in a cycle.
var batchClasses = [...]struct{ maxEntryCount, limit int64 }{{2048, 250_000}, {16_384, 400_000}, {round.MaxBatchEntryCount, 1_200_000}}

// Admission holds the limits of one server.
type Admission struct {
	// refusalCode is the code of the 503 beyond a limit.
	refusalCode     string
	requests, turns fairshare.Limiter
	entries         [len(batchClasses)]fairshare.Limiter
}

// NewAdmission returns limits with maxRequestCount open requests. countKeys is that of fairshare.Limiter.
func NewAdmission(maxRequestCount int, countKeys func() int, refusalCode string) *Admission {
	a := &Admission{refusalCode: refusalCode}
	a.requests.Limit, a.requests.CountKeys = int64(maxRequestCount), countKeys
	a.turns.Limit = int64(max(1, runtime.GOMAXPROCS(0)/processorsPerTurn))
	for index, class := range batchClasses {
		a.entries[index].Limit = class.limit
	}
	return a
}

// Ticket is what one request holds. It is not safe for concurrent use.
type Ticket struct {
	admission *Admission
	ctx       context.Context
	key       string
	// reservedCount entries are held in the class with classIndex.
	reservedCount int64
	classIndex    int
	hasTurn       bool
}

// AdmitRequest admits a request of the valid token that key names. The caller must close the ticket.
func (a *Admission) AdmitRequest(ctx context.Context, key string) (*Ticket, error) {
	if !a.requests.TryAcquire(key, 1) {
		return nil, httpserver.NewError(http.StatusServiceUnavailable, a.refusalCode,
			"%d submissions are in progress, and this token has used up its share; try again after the next round, or send batches", a.requests.Limit)
	}
	return &Ticket{admission: a, ctx: ctx, key: key}, nil
}

// Close releases everything.
func (t *Ticket) Close() {
	t.EndTurn()
	t.shrinkReservation(0)
	t.admission.requests.Release(t.key, 1)
}

// takeTurn waits until the request may compute.
func (t *Ticket) takeTurn() error {
	t.EndTurn()
	err := t.admission.turns.Acquire(t.ctx, t.key, 1)
	t.hasTurn = err == nil
	return err
}

// EndTurn must precede every wait for anything but a reader of TakeTurns.
func (t *Ticket) EndTurn() {
	if t.hasTurn {
		t.hasTurn = false
		t.admission.turns.Release(t.key, 1)
	}
}

// TakeTurns returns a reader of source whose caller has a turn at a processor from each read to the next.
func (t *Ticket) TakeTurns(source io.Reader) io.Reader { return turnReader{t, source} }

type turnReader struct {
	ticket *Ticket
	source io.Reader
}

func (r turnReader) Read(buffer []byte) (int, error) {
	r.ticket.EndTurn()
	readBytes, err := r.source.Read(buffer)
	if err == nil {
		err = r.ticket.takeTurn()
	}
	return readBytes, err
}

// ChargeEntries returns a reader of the body of a batch, whose contentLength may be -1. Whenever its lines outgrow
// their class, the reader waits for as many entries of the next as the body can have, and at its end it
// returns the excess. If the charge grew with each line, concurrent batches would all be refused halfway.
func (t *Ticket) ChargeEntries(body io.Reader, contentLength int64) io.Reader {
	maxCount := int64(round.MaxBatchEntryCount)
	if contentLength >= 0 {
		maxCount = min(maxCount, contentLength/int64(minLineBytes)+1)
	}
	return &lineCounter{ticket: t, source: body, maxCount: maxCount}
}

type lineCounter struct {
	ticket              *Ticket
	source              io.Reader
	lineCount, maxCount int64
}

func (c *lineCounter) Read(buffer []byte) (int, error) {
	readBytes, err := c.source.Read(buffer)
	c.lineCount = min(c.maxCount, c.lineCount+int64(bytes.Count(buffer[:readBytes], []byte{'\n'})))
	if c.lineCount > max(freeEntryCount, c.ticket.reservedCount) {
		if err := c.ticket.reserveEntries(c.lineCount, c.maxCount); err != nil {
			return 0, err
		}
	}
	if err != nil {
		c.ticket.shrinkReservation(c.lineCount + 1)
	}
	return readBytes, err
}

// reserveEntries moves the reservation to the class of lineCount.
func (t *Ticket) reserveEntries(lineCount, maxCount int64) error {
	index := 0
	for batchClasses[index].maxEntryCount < lineCount {
		index++
	}
	ctx, cancel := context.WithTimeoutCause(t.ctx, reservationTimeout, httpserver.NewError(http.StatusServiceUnavailable, t.admission.refusalCode,
		"too many batches of up to %d entries are open; try again after the next round, or send batches of up to %d", batchClasses[index].maxEntryCount, freeEntryCount))
	defer cancel()
	count := min(maxCount, batchClasses[index].maxEntryCount)
	err := t.admission.entries[index].Acquire(ctx, t.key, count)
	if err == nil {
		t.shrinkReservation(0)
		t.reservedCount, t.classIndex = count, index
	}
	return err
}

func (t *Ticket) shrinkReservation(count int64) {
	excess := max(0, t.reservedCount-count)
	t.reservedCount -= excess
	t.admission.entries[t.classIndex].Release(t.key, excess)
}
