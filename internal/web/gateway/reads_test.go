package gateway_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/web/gateway"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/readapi"
)

const entriesPath, eventsPath = "/v1/namespaces/own/entries", "/v1/namespaces/own/events"

func readPage(t *testing.T, url string) (page readapi.Page) {
	received := sendRequest(t, "GET", url, "")
	require.Equal(t, "200", received.getStatus(), "%s", received.body)
	require.NoError(t, json.Unmarshal(received.body, &page))
	encoded, err := json.Marshal(page)
	require.NoError(t, err)
	require.True(t, string(encoded)+"\n" == string(received.body), "the body is not the encoding of a Page: %.300s", received.body)
	return page
}

// subscribe returns a function that waits for the next event, and checks its ID.
func subscribe(t *testing.T, url string, headers ...string) (readEntry func() readapi.Entry) {
	response := startRequest(t, "GET", url, "", headers...)
	t.Cleanup(func() { response.Body.Close() })
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	lines := bufio.NewReader(response.Body)
	return func() (entry readapi.Entry) {
		for fields := map[string]string{}; ; {
			line, err := lines.ReadString('\n')
			require.NoError(t, err)
			if name, value, isField := strings.Cut(strings.TrimSpace(line), ": "); isField {
				fields[name] = value
			} else if fields["data"] != "" {
				require.NoError(t, json.Unmarshal([]byte(fields["data"]), &entry))
				require.Equal(t, entry.Cursor, fields["id"])
				return entry
			}
		}
	}
}

func TestPagesAndEventsContinueAtAnyReplica(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	expected := []string{"a", "bb", strings.Repeat("large", 100_000), "a", "last"}
	references := slices.Concat(n.CommitEntries(expected[:3]...), n.CommitEntries(), n.CommitEntries(expected[3:]...), n.CommitEntries())
	replicas := []string{startGateway(t, gateway.Options{Network: n.File}), startGateway(t, gateway.Options{Network: n.File})}

	all := readPage(t, replicas[0]+entriesPath+"?include=data")
	require.Len(t, all.Entries, len(expected))
	cursor := ""
	for index, entry := range all.Entries {
		require.True(t, entry.Reference == references[index] && string(entry.Data) == expected[index], "entry %d", index)
		require.Equal(t, entry, subscribe(t, replicas[index%2]+eventsPath+"?include=data&from_round=1", "Last-Event-ID", cursor)())
		entry.Data = nil
		page := readPage(t, replicas[index%2]+entriesPath+"?limit=1&cursor="+cursor)
		require.Equal(t, readapi.Page{Entries: []readapi.Entry{entry}, NextCursor: entry.Cursor}, page)
		cursor = page.NextCursor
	}
	require.Equal(t, readapi.Page{Entries: []readapi.Entry{}, NextCursor: all.NextCursor}, readPage(t, replicas[1]+entriesPath+"?cursor="+cursor))
	require.Len(t, readPage(t, replicas[1]+entriesPath+"?from_round=2").Entries, 2)
	var latest readapi.LatestRound
	require.NoError(t, json.Unmarshal(sendRequest(t, "GET", replicas[1]+"/v1/rounds/latest", "").body, &latest))
	require.Equal(t, readapi.LatestRound{Round: 4, HeaderHash: n.GetNewestRound().Hash, OldestRound: 1, Cursor: all.NextCursor}, latest)

	readEntry := subscribe(t, replicas[1]+eventsPath+"?cursor="+latest.Cursor)
	for range 2 {
		added := n.CommitEntries("new")[0]
		listed := readPage(t, replicas[0]+entriesPath+"?cursor="+latest.Cursor).Entries
		require.Equal(t, added, listed[len(listed)-1].Reference, "a page has every entry that was committed before the request")
		require.Equal(t, added, readEntry().Reference)
	}
}

func TestUnusableCursorIsAnError(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.CommitEntries("a", "b")
	n.CommitEntries("c")
	url := startGateway(t, gateway.Options{Network: n.File})
	entries := readPage(t, url+entriesPath).Entries
	requireStatus := func(expected, query string) {
		t.Helper()
		for _, path := range []string{entriesPath, eventsPath} {
			require.Equal(t, expected, sendRequest(t, "GET", url+path+query, "").getStatus(), path)
		}
	}
	requireStatus("400 malformed_cursor", "?cursor="+entries[0].Cursor[1:])
	requireStatus("400 bad_request", "?include=all")
	requireStatus("410 discarded", "?cursor="+listing.GetCursorAfter(round.ID{Number: 1, Hash: round.Hash{1}}, round.Term{}).Format(""))
	requireStatus("410 discarded", "?cursor="+listing.Cursor{NextRound: 1, RemainingCount: 1, Hash: round.Hash{1}}.Format("own"))
	require.Equal(t, "400 malformed_cursor", sendRequest(t, "GET", url+"/v1/namespaces/other/entries?cursor="+entries[0].Cursor, "").getStatus())
	for _, path := range []string{entriesPath + "?limit=0", entriesPath + "?limit=10001", "/v1/namespaces/.publisher/entries"} {
		require.Equal(t, "400 bad_request", sendRequest(t, "GET", url+path, "").getStatus(), path)
	}

	require.Equal(t, "200", sendRequest(t, "GET", url+"/v1/data/"+entries[0].Reference.String(), "").getStatus())
	n.Floor.Store(2)
	n.CommitEntries()
	requireStatus("410 expired", "?cursor="+entries[0].Cursor)
	require.Equal(t, entries[2:], readPage(t, url+entriesPath+"?cursor="+entries[1].Cursor).Entries, "no entry after this cursor has expired")
	require.Equal(t, "410 expired", sendRequest(t, "GET", url+"/v1/data/"+entries[0].Reference.String(), "").getStatus(), "the cache has the data")
	failed := sendRequest(t, "GET", fmt.Sprintf("%s/get/0x0143%x", url, entries[0].Reference.Encode()), "")
	require.Equal(t, "404 expired", failed.getStatus())
	require.Empty(t, failed.body)
}

func TestListWithoutACursorStartsWithARetainedEntry(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	expired := n.CommitEntries("expired")
	n.Floor.Store(2)
	n.CommitAfter(expired, "first", "second")
	url := startGateway(t, gateway.Options{Network: n.File}) + entriesPath + "?include=data&limit=1"
	page := readPage(t, url)
	require.Equal(t, "first", string(page.Entries[0].Data))
	require.Equal(t, "second", string(readPage(t, url+"&cursor="+page.NextCursor).Entries[0].Data))
	require.Equal(t, "410 expired", sendRequest(t, "GET", url+"&from_round=2", "").getStatus())
}

func TestSlowSearchRedirectsInsteadOfEndingTheList(t *testing.T) {
	t.Parallel()
	listener := listenOnLoopback(t)
	routes := readapi.NewHandlers(nil, slowCatalog{}, readapi.Limits{MaxQueryCount: 2}).ListRoutes()
	go func() {
		_ = httpserver.Server{Logger: slog.New(slog.DiscardHandler), Routes: routes}.Serve(t.Context(), listener)
	}()
	page := readPage(t, "http://"+listener.Addr().String()+entriesPath+"?from_round=1")
	require.Equal(t, listing.Cursor{NextRound: 4}.Format("own"), page.NextCursor)
}

// slowCatalog advances by one round without entries for each page, up to round 3.
type slowCatalog struct{ readapi.Catalog }

func (slowCatalog) ReadPage(_ context.Context, query listing.Query) (listing.Page, error) {
	return listing.Page{Next: listing.Cursor{NextRound: query.After.NextRound + 1}, IsLast: query.After.NextRound == 3}, nil
}

func TestUnavailableDataLeavesNoGap(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	n.CommitEntries("cached")
	large := n.CommitEntries(strings.Repeat("x", 3*round.RowPayloadBytes))[0]
	url := startGateway(t, gateway.Options{Network: n.File, Timeout: time.Second})
	entries := readPage(t, url+entriesPath).Entries
	n.Withhold(round.AllColumns())

	page := readPage(t, url+entriesPath+"?include=data")
	require.Len(t, page.Entries, 1)
	require.Equal(t, entries[0].Cursor, page.NextCursor)
	require.Equal(t, "503 unavailable", sendRequest(t, "GET", url+entriesPath+"?include=data&cursor="+page.NextCursor, "").getStatus())

	response := startRequest(t, "GET", url+eventsPath+"?include=data&cursor="+page.NextCursor, "")
	defer response.Body.Close()
	lines := bufio.NewReader(response.Body)
	for line := ""; !strings.HasPrefix(line, "data: "); {
		var err error
		line, err = lines.ReadString('\n')
		require.NoError(t, err)
		if strings.HasPrefix(line, ": retrying") {
			n.Withhold(round.ColumnSet{})
		}
		require.True(t, !strings.HasPrefix(line, "data: ") || strings.Contains(line, large.String()))
	}
}

// Version 2 of the npm package eventsource takes an ID at once, and not with the end of its event.
func TestTruncatedEventHasNoID(t *testing.T) {
	t.Parallel()
	listener, cursor := listenOnLoopback(t), listing.Cursor{NextRound: 2}
	catalog := fixedCatalog{page: listing.Page{Entries: []listing.Entry{{Reference: round.Reference{Length: 200_000}, Cursor: cursor}}, Next: cursor}}
	routes := readapi.NewHandlers(failingSource{}, catalog, readapi.Limits{MaxSubscriberCount: 1}).ListRoutes()
	go func() {
		_ = httpserver.Server{Logger: slog.New(slog.DiscardHandler), Routes: routes}.Serve(t.Context(), listener)
	}()
	response := startRequest(t, "GET", "http://"+listener.Addr().String()+eventsPath+"?include=data", "")
	defer response.Body.Close()
	received, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Greater(t, len(received), 100_000)
	require.False(t, strings.Contains(string(received), "id: "))
}

// fixedCatalog answers every query with page.
type fixedCatalog struct {
	readapi.Catalog
	page listing.Page
}

func (c fixedCatalog) ReadPage(context.Context, listing.Query) (listing.Page, error) {
	return c.page, nil
}

// failingSource fails after half of the first entry.
type failingSource struct{ readapi.Source }

func (failingSource) FetchAll(_ context.Context, references []round.Reference, write func(int, []byte) error) error {
	return errors.Join(write(0, make([]byte, references[0].Length/2)), reader.ErrUnavailable)
}

func TestTruncatedInputIsDetectableOverHTTP10(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	reference := n.CommitEntries(strings.Repeat("x", round.RowPayloadBytes+1))[0]
	reference.Digest[0]++ // The second part fails.
	response := sendRawRequest(t, startGateway(t, gateway.Options{Network: n.File}), fmt.Sprintf("GET /get/0x0143%x HTTP/1.0\r\nHost: localhost\r\n\r\n", reference.Encode()))
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	_, err := io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestManyReadersCostTheNetworkOneRead(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	data := strings.Repeat("0123456", 40_000)
	path := "/v1/data/" + n.CommitEntries("before", data)[1].String()
	require.Equal(t, "200", sendRequest(t, "GET", startGateway(t, gateway.Options{Network: n.File})+path, "").getStatus())
	oneReadBytes := n.ServedBytes.Swap(0)

	url := startGateway(t, gateway.Options{Network: n.File})
	var readers sync.WaitGroup
	for index := range 200 {
		readers.Go(func() {
			expected, headers := data, []string{}
			if index%2 == 1 {
				expected, headers = data[index*1000:index*1000+3000], []string{"Range", fmt.Sprintf("bytes=%d-%d", index*1000, index*1000+2999)}
			}
			assert.True(t, expected == string(sendRequest(t, "GET", url+path, "", headers...).body), "reader %d", index)
		})
	}
	readers.Wait()
	// A download also covers the cells between its first and last missing one, and a slow source can be asked twice.
	require.Less(t, n.ServedBytes.Load(), 4*oneReadBytes)
}

func TestGuardsAndProbes(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	url := startGateway(t, gateway.Options{Network: n.File, AllowedHosts: []string{"da.example"}, AllowedOrigins: []string{"https://app.example"}})
	for host, expected := range map[string]string{"upstream_group": "200", "DA.example:443": "200", "other.example": "403 forbidden_host"} {
		require.Equal(t, expected, sendRequest(t, "GET", url+"/healthz", "", "Host", host).getStatus(), host)
	}
	for origin, expected := range map[string][2]string{"https://app.example": {"204", "https://app.example"}, "https://other.example": {"405 method_not_allowed", ""}} {
		preflight := sendRequest(t, "OPTIONS", url+"/v1/data", "", "Origin", origin)
		require.Equal(t, expected, [2]string{preflight.getStatus(), preflight.header.Get("Access-Control-Allow-Origin")})
		require.Equal(t, expected[1], sendRequest(t, "GET", url+"/v1/data/x", "", "Origin", origin).header.Get("Access-Control-Allow-Origin"))
	}
	require.Equal(t, "503 not_ready", sendRequest(t, "GET", url+"/readyz", "").getStatus())
	n.CommitEntries()
	require.Eventually(t, func() bool { return sendRequest(t, "GET", url+"/readyz", "").getStatus() == "200" }, time.Minute, 50*time.Millisecond)
	metrics := string(sendRequest(t, "GET", url+"/metrics", "").body)
	for _, line := range []string{"ready 1", "latest_round 1", `responses_total{route="/v1/data/{reference}",status="400"} 2`} {
		require.Contains(t, metrics, "\ncolonnade_gateway_"+line+"\n")
	}
}
