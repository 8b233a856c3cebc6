package headers

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// Gap is the round numbers in [First, End) that are more than two windows from both the
// floor and the newest round. The publisher key can sign any number, so their missing
// headers are not sought, which bounds the state of backfill.
type Gap struct{ First, End round.Number }

// Contains reports whether number is in the gap.
func (g Gap) Contains(number round.Number) bool { return g.First <= number && number < g.End }

// GetGap returns the current gap, which is normally empty.
func (s *Syncer) GetGap() Gap {
	newest := s.context.NewestRound
	roundCount := 2*s.context.Config.GetMaxWindowRounds(newest) + wire.MaxRoundsPerRequest
	return Gap{First: s.floorRound + roundCount, End: newest - min(newest, roundCount)}
}
