package history

import "github.com/cobalt-relay/colonnade/internal/format/round"

// Listing is one call of the product's lister for the customer's namespace.
type Listing struct {
	Request
	// IsFollower is set for the client that keeps its position and connections. The
	// others are new, and have only the network file.
	IsFollower bool `json:"is_follower,omitempty"`
	// The call claims that Entries are all that end in the rounds from FirstRound to
	// before NextRound. That holds after an error too.
	FirstRound round.Number `json:"first_round"`
	NextRound  round.Number `json:"next_round"`
	Entries    []ListEntry  `json:"entries,omitempty"`
}

// ListEntry is a submission with the round in which it ends.
type ListEntry struct {
	Reference round.Reference `json:"reference"`
	LastRound round.Number    `json:"last_round"`
}

// HasRound reports whether the listing covers a round.
func (l *Listing) HasRound(number round.Number) bool {
	return l.FirstRound <= number && number < l.NextRound
}

func (l *Listing) getKey() (Time, int) { return l.At, 0 }
