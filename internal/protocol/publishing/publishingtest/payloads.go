package publishingtest

import (
	"sync"

	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// Payloads holds the indexes and reserved records of simulated rounds, whose cells
// carry no payload. The zero value is empty. It is safe for concurrent use.
type Payloads struct {
	// trailers maps a round.ID to its publishing.RoundSigned.Trailer.
	trailers sync.Map
}

// AddRound records a signed round.
func (p *Payloads) AddRound(signed publishing.RoundSigned) {
	p.trailers.Store(signed.Header.ID, signed.Trailer)
}

// ReadPayload is a publishing.QueueOpened.ReadPayload. Submissions read as zeros.
func (p *Payloads) ReadPayload(header *round.Header, extent round.Extent) []byte {
	stored, _ := p.trailers.Load(header.ID)
	trailer, _ := stored.([]byte)
	payload, trailerOffset := make([]byte, extent.Length), header.GetIndexExtent().End()-len(trailer)
	if start := max(extent.Offset, trailerOffset); start < min(extent.End(), trailerOffset+len(trailer)) {
		copy(payload[start-extent.Offset:], trailer[start-trailerOffset:])
	}
	return payload
}
