package sealing

import (
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// ancestryPageRounds is the size of one listing. A page without any header ends a search.
const ancestryPageRounds = 256

// chainHeights holds, for each term, the highest round that is known to be in the leader's chain.
// The headers of a term form no branches, so its lower rounds are in the chain too.
type chainHeights map[round.Term]round.Number

// hasHeader reports whether header, which may be nil, is known to be in the chain.
func (h chainHeights) hasHeader(header *round.Header) bool {
	return header != nil && header.Number <= h[header.Term]
}

// addHeader adds a header of the chain, which may be nil.
func (h chainHeights) addHeader(header *round.Header) {
	if header != nil {
		h[header.Term] = max(h[header.Term], header.Number)
	}
}

// ancestryJob extends heights by the ancestors, down to round id, of the next stored
// round that is known to be in the chain. It also reads the header of id.
type ancestryJob struct {
	parameters round.Parameters
	id         round.ID
	heights    chainHeights
	header     *round.Header
}

func (*ancestryJob) GetQueue() core.Queue { return core.QueueRead }

func (j *ancestryJob) Run(resources core.Resources) {
	j.header, _ = resources.Store.ReadHeader(j.id) // Without the header, the job is repeated.
	var parent round.ID
	for _, header := range slices.Backward(j.readLaterHeaders(resources.Store)) {
		if header.ID == parent || j.heights.hasHeader(header) {
			j.heights.addHeader(header)
			parent = header.GetParentID()
		}
	}
}

// readLaterHeaders returns the IDs, terms and parents of the readable headers from round id
// up to the first that is in heights or certified, or nil if there is none.
func (j *ancestryJob) readLaterHeaders(source store.Store) (headers []*round.Header) {
	for first := j.id.Number; ; first += ancestryPageRounds {
		page, err := source.ListRounds(first, first+ancestryPageRounds-1)
		if err != nil || len(page) == 0 {
			return nil
		}
		for _, stored := range page {
			for _, variant := range stored.Variants {
				header, err := source.ReadHeader(round.ID{Number: stored.Number, Hash: variant.Hash})
				if err != nil || j.parameters.IsHeaderRevoked(header) {
					continue
				}
				if variant.IsCertified && !variant.IsSuperseded {
					j.heights.addHeader(header)
				}
				headers = append(headers, &round.Header{ID: header.ID, Term: header.Term, ParentHash: header.ParentHash})
				if j.heights.hasHeader(header) {
					return headers
				}
			}
		}
	}
}

// searchAncestry finds out whether the round of c is in the chain, at most once in a requestDelay.
func (s *sealer) searchAncestry(c *collection) {
	if c.isAncestrySearched {
		return
	}
	c.isAncestrySearched = true
	heights := s.heights // A later term has its own.
	job := &ancestryJob{parameters: s.context.Config.Parameters, id: c.id, heights: maps.Clone(heights)}
	s.context.StartJob(job, func() {
		s.context.After(requestDelay, func() { c.isAncestrySearched = false })
		for term, number := range job.heights {
			heights[term] = max(heights[term], number)
		}
		if c.seal == nil && job.header != nil {
			c.header = job.header
			s.sealIfHeld(c)
		}
	})
}
