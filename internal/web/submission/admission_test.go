package submission

import (
	"encoding/json"
	"io"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func admitRequest(t *testing.T, admission *Admission, key string) *Ticket {
	ticket, err := admission.AdmitRequest(t.Context(), key)
	require.NoError(t, err)
	return ticket
}

func TestOpenRequestsAreBoundedForEachToken(t *testing.T) {
	admission := NewAdmission(100, func() int { return 2 }, "queue_full")
	var last *Ticket
	for range 100 {
		last = admitRequest(t, admission, "busy")
	}
	_, err := admission.AdmitRequest(t.Context(), "busy")
	require.ErrorContains(t, err, "queue_full")
	admitRequest(t, admission, "other").Close()
	last.Close()
	admitRequest(t, admission, "busy")
}

func TestEntriesAreChargedUntilTheTicketIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(1000, nil, "queue_full")
		uploadBatch := func(key string, entryCount int) (*Ticket, error) {
			ticket := admitRequest(t, admission, key)
			_, err := io.Copy(io.Discard, ticket.ChargeEntries(strings.NewReader(strings.Repeat("\n", entryCount)), -1))
			return ticket, err
		}
		requireUpload := func(key string, entryCount int) *Ticket {
			ticket, err := uploadBatch(key, entryCount)
			require.NoError(t, err)
			return ticket
		}
		for range 500 { // Each keeps only what it has used.
			requireUpload("busy", 300)
		}
		var last *Ticket
		for range 12 {
			last = requireUpload("busy", round.MaxBatchEntryCount)
		}
		_, err := uploadBatch("busy", 20_000)
		require.ErrorContains(t, err, "queue_full")
		requireUpload("busy", 10_000)
		requireUpload("other", round.MaxBatchEntryCount).Close()
		go last.Close()
		requireUpload("busy", round.MaxBatchEntryCount)
	})
}

func TestSlowUploadsOfSmallBatchesKeepOutNoOtherBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(1000, nil, "queue_full")
		for index := range 100 {
			body := admitRequest(t, admission, strconv.Itoa(index)).ChargeEntries(strings.NewReader(strings.Repeat("\n", 300)), -1)
			_, err := body.Read(make([]byte, 299))
			require.NoError(t, err)
		}
		_, err := io.Copy(io.Discard, admitRequest(t, admission, "other").ChargeEntries(strings.NewReader(strings.Repeat("\n", 2*round.MaxBatchEntryCount)), -1))
		require.NoError(t, err)
	})
}

func TestOneTokenLeavesATurnForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admission := NewAdmission(1000, nil, "queue_full")
		computing := make(chan *Ticket, 1000)
		startDecoder := func(key string) {
			ticket := admitRequest(t, admission, key)
			go func() {
				if _, err := ticket.TakeTurns(strings.NewReader("data")).Read(make([]byte, 1)); err == nil {
					computing <- ticket
				}
			}()
			synctest.Wait()
		}
		for range 900 {
			startDecoder("busy")
		}
		require.Len(t, computing, int(admission.turns.Limit))
		(<-computing).EndTurn()
		synctest.Wait()
		startDecoder("other")
		require.Len(t, computing, int(admission.turns.Limit)+1)
	})
}

func TestBatchReplyIsValidJSONOfTheAnnouncedLength(t *testing.T) {
	for _, count := range []int{1, entriesPerWrite, entriesPerWrite + 1} {
		references, recorder := make([]round.Reference, count), httptest.NewRecorder()
		for index := range references {
			references[index] = round.Reference{Round: round.ID{Number: 1}, Offset: index, Length: 1}
		}
		require.NoError(t, admitRequest(t, NewAdmission(1, nil, ""), "").WriteBatchReply(recorder, references, true))
		var reply struct {
			Entries             []struct{ Reference round.Reference }
			IsDurabilityReduced bool `json:"is_durability_reduced"`
		}
		require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &reply))
		require.Equal(t, strconv.Itoa(recorder.Body.Len()), recorder.Header().Get("Content-Length"))
		require.True(t, reply.IsDurabilityReduced && len(reply.Entries) == count)
		require.Equal(t, references[count-1], reply.Entries[count-1].Reference)
	}
}
