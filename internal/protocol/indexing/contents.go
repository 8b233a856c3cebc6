package indexing

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
)

// Source reads the committed chain. Its methods are those of publishing.Source, but may call onFinished before they return.
type Source interface {
	ReadHeaders(id round.ID, first round.Number, onFinished func([]*round.Header))
	ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error))
}

// readChain obtains the headers of the counted rounds from first to that of committed, in ascending
// order. After a failure, they start above unreadRound, which is otherwise 0.
func readChain(source Source, committed checkpoint.Contents, first round.Number, onFinished func(headers []*round.Header, unreadRound round.Number)) {
	var chain []*round.Header
	var readFrom func(id round.ID, page []*round.Header, isRequested bool)
	readFrom = func(id round.ID, page []*round.Header, isRequested bool) {
		for header := findHeader(page, id); header != nil && id.Number >= first; header = findHeader(page, id) {
			chain, id, isRequested = append(chain, header), committed.SkipGap(header.GetParentID()), false
		}
		if id.Number >= first && !isRequested {
			source.ReadHeaders(id, first, func(page []*round.Header) { readFrom(id, page, true) })
			return
		}
		if slices.Reverse(chain); id.Number < first {
			id.Number = 0
		}
		onFinished(chain, id.Number)
	}
	readFrom(committed.Round, nil, false)
}

func findHeader(headers []*round.Header, id round.ID) *round.Header {
	if index := slices.IndexFunc(headers, func(header *round.Header) bool { return header.ID == id }); index >= 0 {
		return headers[index]
	}
	return nil
}

// contentsCallback receives the contents of a span. isRead is false if another attempt may give a better result.
type contentsCallback func(contents summary.Contents, isRead bool)

var unknownContents = summary.Contents{IsUnknown: true}

// readContents obtains the contents of part. headers includes its own if it is a round.
func readContents(source Source, part checkpoint.Span, headers []*round.Header, onFinished contentsCallback) {
	switch {
	case part.Level == 0:
		readNamespaces(source, findHeader(headers, part.Round), round.IndexStartBytes, onFinished)
	case part.SummaryBytes == 0:
		onFinished(summary.Contents{}, true)
	default:
		readSummary(source, part, func(read *summary.Summary) {
			if read == nil {
				onFinished(unknownContents, false)
			} else {
				onFinished(read.GetContents(), true)
			}
		})
	}
}

// readNamespaces obtains the contents of a round from the directory of its index, of which it first reads byteCount.
func readNamespaces(source Source, header *round.Header, byteCount int, onFinished contentsCallback) {
	source.ReadPayload(header, header.GetIndexStart(byteCount), func(start []byte, err error) {
		if err != nil {
			onFinished(unknownContents, false)
			return
		}
		layout, err := header.DecodeIndexLayout(start)
		if err == nil && layout.Directory.Length > len(start) {
			readNamespaces(source, header, layout.Directory.Length, onFinished)
			return
		}
		directory, err := header.DecodeIndexDirectory(start)
		contents := summary.Contents{IsUnknown: err != nil} // The index has the first format, or is malformed.
		for _, namespace := range directory.Namespaces {
			contents.Tags = append(contents.Tags, summary.ComputeTag(namespace))
		}
		onFinished(contents, true)
	})
}

// readSummary obtains the summary of span, or nil if that is unreadable or malformed.
func readSummary(source Source, span checkpoint.Span, onFinished func(*summary.Summary)) {
	source.ReadHeaders(span.Round, span.Round.Number, func(headers []*round.Header) {
		header := findHeader(headers, span.Round)
		if header == nil || span.SummaryBytes > header.DataBytes {
			onFinished(nil)
			return
		}
		source.ReadPayload(header, span.GetSummaryExtent(), func(encoded []byte, err error) {
			var decoded *summary.Summary
			if err == nil {
				decoded, _ = summary.Decode(span, encoded)
			}
			onFinished(decoded)
		})
	})
}
