package readapi

import (
	"bufio"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

const (
	defaultEntryLimit, maxEntryLimit = 1000, 10_000
	// maxPageDataBytes bounds the data of a page with include=data, unless it has only one entry.
	maxPageDataBytes = 16 << 20
	writeBufferBytes = 16 << 10
)

// Entry is an element of Page, and the data of an event. entryWriter encodes it.
type Entry struct {
	Reference round.Reference `json:"reference"`
	// Round is that of Reference: the first that holds the bytes.
	Round  round.Number `json:"round"`
	Length int64        `json:"length"`
	// Cursor follows this entry.
	Cursor string `json:"cursor"`
	// IsUnconfirmed is that of listing.Page.
	IsUnconfirmed bool   `json:"unconfirmed,omitempty"`
	Data          []byte `json:"data,omitempty"`
}

// Page is the reply of GET /v1/namespaces/{name}/entries.
type Page struct {
	Entries    []Entry `json:"entries"`
	NextCursor string  `json:"next_cursor"`
}

// parseQuery reads the parameters that pages and events share. cursor takes precedence over from_round.
func parseQuery(request *http.Request, cursor string) (query listing.Query, includesData bool, err error) {
	parameters := request.URL.Query()
	query.Namespace = request.PathValue("name")
	if err := round.CheckNamespace(query.Namespace); err != nil {
		return query, false, err
	}
	include := parameters.Get("include")
	if include != "" && include != "data" {
		return query, false, httpserver.NewBadRequest("include is %.40q, expected data", include)
	}
	if text := parameters.Get("from_round"); cursor == "" && text != "" {
		query.After.NextRound, err = httpserver.ParseInteger("from_round", text, 1, math.MaxInt64)
	} else {
		query.After, err = listing.ParseCursor(query.Namespace, cursor)
	}
	return query, include != "", err
}

func (h *Handlers) getEntries(writer http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	query, includesData, err := parseQuery(request, parameters.Get("cursor"))
	limit := uint64(defaultEntryLimit)
	if text := parameters.Get("limit"); err == nil && text != "" {
		limit, err = httpserver.ParseInteger("limit", text, 1, maxEntryLimit)
	}
	if err != nil {
		return err
	}
	query.Limit = int(limit)
	page, err := h.catalog.ReadPage(request.Context(), query)
	if err != nil {
		return err
	}
	writer.Header().Set("Cache-Control", "no-store")
	if len(page.Entries) == 0 && !page.IsLast {
		// An empty page would look like the end of the list, so the client repeats the request from where the search stopped.
		// It repeats no other parameter, because a proxy refuses a long header.
		continued := url.Values{"cursor": {page.Next.Format(query.Namespace)}, "limit": {strconv.Itoa(query.Limit)}}
		if includesData {
			continued.Set("include", "data")
		}
		writer.Header().Set("Location", "entries?"+continued.Encode())
		writer.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	}
	if includesData {
		page = limitData(page)
	}
	writer.Header().Set("Content-Type", httpserver.ContentTypeJSON)
	return h.writePage(request.Context(), writer, query.Namespace, page, includesData && request.Method != http.MethodHead)
}

func limitData(page listing.Page) listing.Page {
	var byteCount int64
	for index, entry := range page.Entries {
		if byteCount += min(entry.Reference.Length, maxPageDataBytes+1); index > 0 && byteCount > maxPageDataBytes {
			return listing.Page{Entries: page.Entries[:index], Next: page.Entries[index-1].Cursor, IsUnconfirmed: page.IsUnconfirmed}
		}
	}
	return page
}

// writePage streams a Page. If data fails between two entries, the page ends there, and the next request gets the error.
func (h *Handlers) writePage(ctx context.Context, writer io.Writer, namespace string, page listing.Page, includesData bool) error {
	output := newEntryWriter(writer, namespace, page)
	output.separator = ","
	_, _ = output.WriteString(`{"entries":[`) // Flush reports the error.
	if err := output.writeEntries(ctx, h.source, includesData); err != nil {
		if output.writtenCount == 0 || output.encoder != nil {
			return err
		}
		page.Next = page.Entries[output.writtenCount-1].Cursor
	}
	fmt.Fprintf(output, "],\"next_cursor\":%q}\n", page.Next.Format(namespace))
	return output.Flush()
}

// entryWriter streams the JSON of entries, with memory that does not depend on their length.
// An entry's object is closed only once all of its data is verified.
type entryWriter struct {
	*bufio.Writer
	namespace     string
	entries       []listing.Entry
	isUnconfirmed bool
	// separator lies between two objects. isEvent makes each one a server-sent event.
	separator string
	isEvent   bool

	writtenCount int
	// cursor is that of the entry that was started last.
	cursor string
	// encoder is nil between two entries. Otherwise it awaits remainingBytes.
	encoder        io.WriteCloser
	remainingBytes int64
}

func newEntryWriter(writer io.Writer, namespace string, page listing.Page) *entryWriter {
	return &entryWriter{Writer: bufio.NewWriterSize(writer, writeBufferBytes), namespace: namespace, entries: page.Entries, isUnconfirmed: page.IsUnconfirmed}
}

func (w *entryWriter) writeEntries(ctx context.Context, source Source, includesData bool) error {
	if !includesData {
		for range w.entries {
			w.startEntry()
			if err := w.finishEntry(); err != nil {
				return err
			}
		}
		return nil
	}
	references := make([]round.Reference, len(w.entries))
	for index, entry := range w.entries {
		references[index] = entry.Reference
	}
	return source.FetchAll(ctx, references, w.writeData)
}

// writeData takes the next bytes of entry index. A bufio.Writer repeats its first error, so only the last write is checked.
func (w *entryWriter) writeData(index int, data []byte) error {
	if w.encoder == nil {
		w.startEntry()
		_, _ = w.WriteString(`,"data":"`)
		w.encoder, w.remainingBytes = base64.NewEncoder(base64.StdEncoding, w), w.entries[index].Reference.Length
	}
	_, err := w.encoder.Write(data)
	if w.remainingBytes -= int64(len(data)); err != nil || w.remainingBytes > 0 {
		return err
	}
	_ = w.encoder.Close()
	_ = w.WriteByte('"')
	w.encoder = nil
	return w.finishEntry()
}

func (w *entryWriter) startEntry() {
	entry, text := w.entries[w.writtenCount], w.AvailableBuffer()
	if w.writtenCount > 0 {
		text = append(text, w.separator...)
	}
	w.cursor = entry.Cursor.Format(w.namespace)
	if w.isEvent {
		text = append(text, "data: "...)
	}
	text = append(append(text, `{"reference":"`...), entry.Reference.String()...)
	text = strconv.AppendUint(append(text, `","round":`...), entry.Reference.Round.Number, 10)
	text = strconv.AppendInt(append(text, `,"length":`...), entry.Reference.Length, 10)
	if w.isUnconfirmed {
		text = append(text, `,"unconfirmed":true`...)
	}
	_, _ = w.Write(append(append(append(text, `,"cursor":"`...), w.cursor...), '"')) // finishEntry reports the error.
}

func (w *entryWriter) finishEntry() error {
	end := "}"
	if w.isEvent { // The ID is last, because some clients keep it even if the rest of its event never arrives.
		end = "}\nid: " + w.cursor + "\n\n"
	}
	w.writtenCount++
	_, err := w.WriteString(end)
	return err
}
