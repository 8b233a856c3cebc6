package listing_test

import (
	"testing"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestSubmissionThatSpansRounds(t *testing.T) {
	for name, test := range map[string]struct {
		firstSealedRound, abortedRound, roundWithoutFragment round.Number
		expected                                             []round.Number
	}{
		"all rounds count":                      {1, 0, 0, []round.Number{3, 4}},
		"the first round is given up":           {1, 1, 0, []round.Number{4}},
		"a later round is given up":             {1, 2, 0, []round.Number{4}},
		"a round between is given up":           {1, 2, 2, []round.Number{4}},
		"unsealed, the first round is given up": {4, 1, 0, []round.Number{4}},
		"unsealed, a later round is given up":   {4, 2, 0, []round.Number{4}},
		"unsealed, a round between is given up": {4, 2, 2, []round.Number{3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			n.committed.FirstSealedRound = test.firstSealedRound
			for index, namespaces := range [][]string{nil, nil, {"own"}} {
				number := round.Number(1 + index)
				n.fragments = nil
				if number != test.roundWithoutFragment {
					n.fragments, n.length = []round.Fragment{{FirstRound: 1, Extent: round.Extent{Length: 10}}}, n.length+10
				}
				n.releaseRound(number != test.abortedRound, namespaces...)
				n.firstRound = n.headers[1][0].ID
			}
			n.fragments, n.firstRound = nil, round.ID{}
			n.releaseRound(true, "own")
			n.requireListed(test.expected...)
			n.resetLister(3)
			n.requireListed(test.expected...)
		})
	}
}
