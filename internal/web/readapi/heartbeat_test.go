package readapi

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// delayedSource supplies each byte after a minute.
type delayedSource struct{ Source }

func (delayedSource) FetchAll(_ context.Context, references []round.Reference, write func(int, []byte) error) error {
	for index, reference := range references {
		for range reference.Length {
			time.Sleep(time.Minute)
			if err := write(index, []byte("a")); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestSubscriptionSendsCommentsBetweenEventsWhileItWaitsForData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		s := subscription{handlers: &Handlers{source: delayedSource{}}, writer: recorder, includesData: true}
		entry := listing.Entry{Reference: round.Reference{Round: round.ID{Number: 1}, Length: 3}}
		failure, err := s.sendPage(t.Context(), listing.Page{Entries: []listing.Entry{entry, entry}})
		require.NoError(t, failure)
		require.NoError(t, err)
		require.True(t, recorder.Flushed)
		require.Regexp(t, `^((: heartbeat\n\n){4,}data: [^\n]*"data":"YWFh"}\nid: [^\n]*\n\n){2}$`, strings.TrimSuffix(recorder.Body.String(), ": heartbeat\n\n"))
	})
}

// pauseRecorder measures the longest time between two writes.
type pauseRecorder struct {
	*httptest.ResponseRecorder
	writtenAt time.Time
	maxPause  time.Duration
}

func (r *pauseRecorder) Write(data []byte) (int, error) {
	if len(data) > 0 {
		r.maxPause, r.writtenAt = max(r.maxPause, time.Since(r.writtenAt)), time.Now()
	}
	return r.ResponseRecorder.Write(data)
}

func TestSubscriptionIsNotSilentWithinAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &pauseRecorder{ResponseRecorder: httptest.NewRecorder(), writtenAt: time.Now()}
		s := subscription{handlers: &Handlers{source: delayedSource{}}, writer: recorder, includesData: true}
		entry := listing.Entry{Reference: round.Reference{Round: round.ID{Number: 1}, Length: 3}}
		failure, err := s.sendPage(t.Context(), listing.Page{Entries: []listing.Entry{entry}})
		require.NoError(t, errors.Join(failure, err))
		require.LessOrEqual(t, recorder.maxPause, httpserver.HeartbeatInterval)
	})
}
