package rebuild

import (
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// ListCandidates returns a stripe's rebuilder and substitutes in a first attempt.
func (r *Rebuilder) ListCandidates(header *round.Header, stripe int) []*membership.Record {
	return r.listCandidates(&StripeRebuild{Header: header}, stripe)
}
