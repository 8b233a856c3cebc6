package readapi

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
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
