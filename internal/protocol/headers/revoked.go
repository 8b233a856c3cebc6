package headers

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Whoever has a revoked key can sign any header for an old round number. Such a
// header is therefore stored only as one that the revocation names, as the
// parent of a stored one, or with its certificate. The latter lets backfill pass a
// round whose header nobody has.

// listUnanchored returns those of headers that may be stored only as a parent.
func (s *Syncer) listUnanchored(headers []*round.Header) map[round.ID]bool {
	unanchored := map[round.ID]bool{}
	for _, header := range headers {
		configuration, _ := s.context.Config.GetConfiguration(header.Term.Configuration) // The header is verified.
		if last := configuration.LastHeader; configuration.IsRevoked && (last == nil || last.ID != header.ID) &&
			!s.context.Config.IsAnchor[header.ID] {
			unanchored[header.ID] = true
		}
	}
	return unanchored
}

// requestProof seeks the certificate of the highest of headers, which proves its
// ancestors too, and of a random one, because the highest may have none.
func (s *Syncer) requestProof(headers []*round.Header) {
	if len(headers) == 0 {
		return
	}
	highest := slices.MaxFunc(headers, func(a, b *round.Header) int { return cmp.Compare(a.Number, b.Number) })
	s.SeekCertificate(highest.ID)
	s.SeekCertificate(headers[s.context.Random.IntN(len(headers))].ID)
}
