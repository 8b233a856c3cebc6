package core

import "github.com/cobalt-relay/colonnade/internal/format/round"

// newRoundCount is the number of rounds below the chain's newest that are not old.
const newRoundCount = 8

// GetFirstNewRound returns the lowest round that is not old. The seal and the certificate of a new round
// may not exist yet, so sealing and certification seek them. Backfill obtains those of old rounds in batches.
func (c *Context) GetFirstNewRound() round.Number {
	return max(newRoundCount+1, c.GetChainHeight()) - newRoundCount
}
