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
	// maxOpenEntryCount bounds the entries of open batches, each of which needs up to 150 bytes.
	maxOpenEntryCount = 12 * round.MaxBatchEntryCount
	// A batch of up to freeEntryCount entries needs less memory than its connection, and is not charged for them.
	freeEntryCount = 256
	// reservationTimeout bounds the wait for the memory of a batch's entries. It is below the timeout of a stalled upload.
	reservationTimeout = 15 * time.Second
	// minLineBytes is the length of the shortest line of a batch.
	minLineBytes = len(`{"data":"AA=="}`)
	// One token computes on one in processorsPerTurn processors, so that all together leave some for the protocol.
	processorsPerTurn = 3
)

// Admission holds the limits of one server.
type Admission struct {
	// refusalCode is the code of the 503 beyond a limit.
	refusalCode              string
	requests, entries, turns fairshare.Limiter
}

// NewAdmission returns limits with maxRequestCount open requests. countKeys is that of fairshare.Limiter.
func NewAdmission(maxRequestCount int, countKeys func() int, refusalCode string) *Admission {
	a := &Admission{refusalCode: refusalCode}
	a.requests.Limit, a.requests.CountKeys = int64(maxRequestCount), countKeys
	a.entries.Limit, a.turns.Limit = maxOpenEntryCount, int64(max(1, runtime.GOMAXPROCS(0)/processorsPerTurn))
	return a
}

// Ticket is what one request holds. It is not safe for concurrent use.
type Ticket struct {
	admission     *Admission
	ctx           context.Context
	key           string
	reservedCount int64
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

// ChargeEntries returns a reader of the body of a batch, whose contentLength may be -1. Once that has more than
// freeEntryCount lines, the reader waits for the memory of as many entries as the body can have, and at its end it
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
	if c.lineCount += int64(bytes.Count(buffer[:readBytes], []byte{'\n'})); c.lineCount > freeEntryCount && c.ticket.reservedCount == 0 {
		if err := c.ticket.reserveEntries(c.maxCount); err != nil {
			return 0, err
		}
	}
	if err != nil {
		c.ticket.shrinkReservation(c.lineCount + 1)
	}
	return readBytes, err
}

func (t *Ticket) reserveEntries(count int64) error {
	ctx, cancel := context.WithTimeoutCause(t.ctx, reservationTimeout, httpserver.NewError(http.StatusServiceUnavailable, t.admission.refusalCode,
		"the open batches have %d entries, and this token has used up its share; try again after the next round", maxOpenEntryCount))
	defer cancel()
	err := t.admission.entries.Acquire(ctx, t.key, count)
	if err == nil {
		t.reservedCount = count
	}
	return err
}

func (t *Ticket) shrinkReservation(count int64) {
	excess := max(0, t.reservedCount-count)
	t.reservedCount -= excess
	t.admission.entries.Release(t.key, excess)
}
