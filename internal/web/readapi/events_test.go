package readapi

import (
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
)

type fixedCatalog struct {
	Catalog
	known *checkpoint.Checkpoint
}

func (c fixedCatalog) GetCheckpoint() *checkpoint.Checkpoint { return c.known }

// Version 4 of the npm package eventsource takes an ID only from an event with data.
func TestIdleSubscriberGetsItsCursorAsDataBeforeTheLastOneExpires(t *testing.T) {
	known, cursor := &checkpoint.Checkpoint{}, listing.Cursor{NextRound: 100}
	s := subscription{handlers: &Handlers{catalog: fixedCatalog{known: known}}, query: listing.Query{After: cursor}, deliveredRound: 10}
	sendHeartbeat := func() string {
		recorder := httptest.NewRecorder()
		s.writer = recorder
		require.NoError(t, s.sendHeartbeat())
		return recorder.Body.String()
	}
	id := cursor.Format("")
	require.Equal(t, ": heartbeat\nid: "+id+"\n\n", sendHeartbeat())
	for index := range checkpoint.MarkCount / 4 {
		known.Retention.Marks[index] = 10
	}
	require.Equal(t, ": heartbeat\nevent: cursor\ndata: {\"cursor\":\""+id+"\"}\nid: "+id+"\n\n", sendHeartbeat())
	require.NotContains(t, sendHeartbeat(), "data")
}

func TestSubscriberWithoutACursorGetsNoEarlyCursorEvent(t *testing.T) {
	known, recorder := &checkpoint.Checkpoint{}, httptest.NewRecorder()
	s := subscription{handlers: &Handlers{catalog: fixedCatalog{known: known}}, writer: recorder}
	for _, next := range []uint64{10, 100} {
		s.query.After.NextRound = next
		require.NoError(t, s.sendHeartbeat())
	}
	require.NotContains(t, recorder.Body.String(), "data")
	known.Retention.Marks[checkpoint.MarkCount/4-1] = 10
	require.NoError(t, s.sendHeartbeat())
	require.Contains(t, recorder.Body.String(), "event: cursor")
}
