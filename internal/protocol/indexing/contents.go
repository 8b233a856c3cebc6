package indexing

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/summary"
)

// contentsCallback receives the contents of a span. isRead is false if another attempt may give a better result.
type contentsCallback func(contents summary.Contents, isRead bool)

var unknownContents = summary.Contents{IsUnknown: true}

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

// readSummary obtains the contents of a span above level 0.
func readSummary(source Source, span checkpoint.Span, onFinished contentsCallback) {
	if span.SummaryBytes == 0 {
		onFinished(summary.Contents{}, true)
		return
	}
	source.ReadHeaders(span.Round, span.Round.Number, func(headers []*round.Header) {
		header := findHeader(headers, span.Round)
		if header == nil || span.SummaryBytes > header.DataBytes {
			onFinished(unknownContents, header != nil)
			return
		}
		source.ReadPayload(header, span.GetSummaryExtent(), func(encoded []byte, readError error) {
			if decoded, err := summary.Decode(span, encoded); readError != nil || err != nil {
				onFinished(unknownContents, readError == nil)
			} else {
				onFinished(decoded.GetContents(), true)
			}
		})
	})
}
