package readapi

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

func (h *Handlers) getData(writer http.ResponseWriter, request *http.Request) error {
	reference, err := round.ParseReference(request.PathValue("reference"))
	if err != nil {
		return err
	}
	return h.WriteData(writer, request, reference)
}

// WriteData evaluates the request's conditions and range in the order of RFC 9110, section 13.2.2.
func (h *Handlers) WriteData(writer http.ResponseWriter, request *http.Request, reference round.Reference) error {
	offset, length, tag := int64(0), reference.Length, strconv.Quote(reference.Digest.String())
	isRefused := request.Header.Get("If-Match") != "" && !hasListElement(request.Header, "If-Match", "*", tag)
	if isRefused || hasListElement(request.Header, "If-None-Match", "*", tag, "W/"+tag) {
		// Conditions apply only to data that can be read.
		if err := h.source.FetchRange(request.Context(), reference, 0, 0, io.Discard); err != nil {
			return err
		}
		if isRefused {
			return httpserver.NewError(http.StatusPreconditionFailed, "precondition_failed", "If-Match lacks the ETag %s", tag)
		}
		writer.Header().Set("Etag", tag)
		writer.WriteHeader(http.StatusNotModified)
		return nil
	}
	header := http.Header{"Content-Type": {httpserver.ContentTypeBytes}, "Accept-Ranges": {"bytes"}, "Etag": {tag}}
	body := &dataBody{writer: writer, statusCode: http.StatusOK, header: header}
	text, isRange := strings.CutPrefix(strings.ToLower(request.Header.Get("Range")), "bytes=")
	if isRange && request.Method == http.MethodGet && cmp.Or(request.Header.Get("If-Range"), tag) == tag {
		// Several ranges get the whole body, as section 14.2 allows.
		switch ranges := parseRanges(text, reference.Length); len(ranges) {
		case 0:
			writer.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", reference.Length))
			return httpserver.NewError(http.StatusRequestedRangeNotSatisfiable, "invalid_range",
				"Range is %.80q, expected a range within %d bytes", text, reference.Length)
		case 1:
			offset, length, body.statusCode = ranges[0].offset, ranges[0].length, http.StatusPartialContent
			header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, reference.Length))
		}
	}
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	if request.Method == http.MethodHead {
		length = 0
	}
	defer httpserver.LimitSendQueue(request, length)()
	return h.source.FetchRange(request.Context(), reference, offset, length, body)
}

// hasListElement reports whether the comma-separated field name contains one of expected.
func hasListElement(header http.Header, name string, expected ...string) bool {
	return slices.ContainsFunc(strings.Split(strings.Join(header.Values(name), ","), ","), func(element string) bool {
		return slices.Contains(expected, strings.TrimSpace(element))
	})
}

type byteRange struct{ offset, length int64 }

// parseRanges returns the satisfiable ranges of a comma-separated list.
func parseRanges(text string, totalBytes int64) (ranges []byteRange) {
	for element := range strings.SplitSeq(text, ",") {
		if offset, length := parseRange(element, totalBytes); length > 0 {
			ranges = append(ranges, byteRange{offset, length})
		}
	}
	return ranges
}

// parseRange parses one byte range of RFC 9110. length is not positive if text is
// malformed or selects none of totalBytes.
func parseRange(text string, totalBytes int64) (offset, length int64) {
	firstText, lastText, hasDash := strings.Cut(strings.TrimSpace(text), "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	switch {
	case firstText == "" && hasLast:
		length = min(last, totalBytes)
		return totalBytes - length, length
	case hasFirst && lastText == "" && hasDash:
		return first, totalBytes - first
	case hasFirst && hasLast:
		return first, min(last, totalBytes-1) + 1 - first
	default:
		return 0, 0
	}
}

// parsePosition parses decimal digits. A larger value than math.MaxInt64 gives that.
func parsePosition(text string) (position int64, ok bool) {
	position, _ = strconv.ParseInt(text, 10, 64)
	return position, text != "" && strings.Trim(text, "0123456789") == ""
}

// dataBody sends its status and header with the first write, so that an earlier
// failure still gets an error response.
type dataBody struct {
	writer     http.ResponseWriter
	statusCode int
	header     http.Header
}

func (b *dataBody) Write(data []byte) (int, error) {
	if b.header != nil {
		maps.Copy(b.writer.Header(), b.header)
		b.writer.WriteHeader(b.statusCode)
		b.header = nil
	}
	return b.writer.Write(data)
}
