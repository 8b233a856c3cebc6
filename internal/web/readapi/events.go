package readapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	// eventPageLimit bounds the entries that one subscriber holds.
	eventPageLimit = 256
	// firstPageTimeout is how long the status line waits for the first page, which may refuse the cursor.
	firstPageTimeout = 2 * time.Second
	// retryDelay follows a page that was unavailable.
	retryDelay = time.Second
)

// subscription sends the entries of a namespace as server-sent events. Each event's ID is its entry's
// cursor, so a client resumes at any server. A temporary failure never ends the stream or gives
// another status than 200, because EventSource does not reconnect after such a status.
type subscription struct {
	handlers *Handlers
	writer   http.ResponseWriter
	// query.After follows the last complete event.
	query        listing.Query
	includesData bool
	// deliveredRound is the NextRound of the last cursor that the client has sent, or has received in an event with data.
	// For a client without either, it is that of the first heartbeat.
	deliveredRound round.Number
}

type pageResult struct {
	page listing.Page
	err  error
}

func (h *Handlers) streamEntries(writer http.ResponseWriter, request *http.Request) (err error) {
	s := subscription{handlers: h, writer: writer}
	// A client that reconnects repeats its URL, so the header takes precedence.
	if s.query, s.includesData, err = parseQuery(request, cmp.Or(request.Header.Get("Last-Event-ID"), request.URL.Query().Get("cursor"))); err != nil {
		return err
	}
	s.query.Limit, s.deliveredRound = eventPageLimit, s.query.After.NextRound
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	pending := s.startRead(ctx, h.catalog.ReadPage, 0)
	select {
	case result := <-pending:
		if result.err != nil && !errors.Is(result.err, reader.ErrUnavailable) && ctx.Err() == nil {
			return result.err
		}
		pending <- result
	case <-time.After(firstPageTimeout):
	}
	if isOpen, err := httpserver.StartEventStream(writer, request); !isOpen {
		return err
	}
	defer httpserver.LimitSendQueue(request, math.MaxInt64)()
	return s.sendEvents(ctx, pending)
}

// startRead reads the next page in the background, so that heartbeats continue meanwhile.
func (s *subscription) startRead(ctx context.Context, read func(context.Context, listing.Query) (listing.Page, error), delay time.Duration) chan pageResult {
	pending, query := make(chan pageResult, 1), s.query
	go func() {
		var result pageResult
		if delay == 0 || sleep.For(ctx, delay) {
			result.page, result.err = read(ctx, query)
		} else {
			result.err = ctx.Err()
		}
		pending <- result
	}()
	return pending
}

func (s *subscription) sendEvents(ctx context.Context, pending chan pageResult) error {
	heartbeat := time.NewTicker(httpserver.HeartbeatInterval)
	defer heartbeat.Stop()
	for {
		if err := http.NewResponseController(s.writer).Flush(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-heartbeat.C:
			if err := s.sendHeartbeat(); err != nil {
				return err
			}
		case result := <-pending:
			failure, err := result.err, error(nil)
			if failure == nil {
				failure, err = s.sendPage(ctx, result.page)
			}
			switch {
			case err != nil || ctx.Err() != nil:
				return err
			case failure == nil:
				pending = s.startRead(ctx, s.handlers.catalog.FollowPage, 0)
			case errors.Is(failure, reader.ErrUnavailable):
				fmt.Fprintf(s.writer, ": retrying after %q\n\n", failure.Error()) // Flush reports the error.
				pending = s.startRead(ctx, s.handlers.catalog.FollowPage, retryDelay)
			default:
				return s.sendFailure(failure)
			}
		}
	}
}

// sendHeartbeat also moves the client's last event ID past the rounds without entries, so that it does not expire. Some libraries ignore
// an ID without data, and no application sees one. So an event named cursor has it too, once the last one is a quarter of the window old.
func (s *subscription) sendHeartbeat() error {
	text := ": heartbeat\n"
	if next := s.query.After.NextRound; next > 0 {
		cursor, known := s.query.After.Format(s.query.Namespace), s.handlers.catalog.GetCheckpoint()
		s.deliveredRound = cmp.Or(s.deliveredRound, next)
		if s.deliveredRound < next && s.deliveredRound <= max(known.GetMarks()[checkpoint.MarkCount/4-1], known.GetFloor()-1) {
			text, s.deliveredRound = text+"event: cursor\ndata: {\"cursor\":\""+cursor+"\"}\n", next
		}
		text += "id: " + cursor + "\n"
	}
	_, err := io.WriteString(s.writer, text+"\n")
	return err
}

// sendPage advances the cursor by the events that it has sent. The stream can continue after failure,
// but not after err: a client discards an incomplete event only if its connection breaks.
func (s *subscription) sendPage(ctx context.Context, page listing.Page) (failure, err error) {
	if len(page.Entries) > 0 {
		if s.includesData {
			page = limitData(page)
		}
		writer := &reserveWriter{ResponseWriter: s.writer}
		output := newEntryWriter(writer, s.query.Namespace, page)
		output.isEvent = true
		failure = output.writeEntries(ctx, heartbeatSource{s.handlers.source, output, writer}, s.includesData)
		if err = output.Flush(); output.encoder != nil {
			err = cmp.Or(err, failure)
		}
		if output.writtenCount > 0 {
			s.query.After = page.Entries[output.writtenCount-1].Cursor
			s.deliveredRound = s.query.After.NextRound
		}
	}
	if failure == nil {
		s.query.After = page.Next
	}
	return failure, err
}

// sendFailure ends the stream with a permanent error. The client's next request gets it as its status.
func (s *subscription) sendFailure(failure error) error {
	encoded, err := json.Marshal(httpserver.ConvertError(failure))
	if err == nil {
		_, err = fmt.Fprintf(s.writer, "event: error\ndata: %s\n\n", encoded)
	}
	return err
}
