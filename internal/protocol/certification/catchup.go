package certification

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
)

// A restarted voter asks catchUpSourceCount nodes for a proof, and waits catchUpTimeout for silent ones.
const (
	catchUpSourceCount = 3
	catchUpTimeout     = time.Second
)

// VoterCatchUp is the component that keeps a restarted voter from voting until it has
// the newest header and has asked for the newest proof, since its disk may be old.
type VoterCatchUp struct {
	*ProofSearcher
	voter *election.Voter
}

// NewVoterCatchUp returns the catch-up of voter, which votes only once that has ended.
func NewVoterCatchUp(context *core.Context, voter *election.Voter, proofs *ProofRetainer) *VoterCatchUp {
	voter.SetCatchingUp(true)
	return &VoterCatchUp{ProofSearcher: NewProofSearcher(context, proofs), voter: voter}
}

// HandleEvent implements core.Component.
func (c *VoterCatchUp) HandleEvent(event core.Event) {
	if _, isCaughtUp := event.(headers.CaughtUp); isCaughtUp {
		c.startCatchUp()
	}
	c.ProofSearcher.HandleEvent(event)
}

func (c *VoterCatchUp) startCatchUp() {
	context, newest, known := c.context, c.context.NewestHeader, c.voter.GetNewestCheckpoint()
	finishCatchUp := func() { c.voter.SetCatchingUp(false) }
	isCurrent := newest == nil || known != nil && known.Round == newest.ID
	if !c.voter.HasSeat() || isCurrent || !newest.Term.IsSealing() {
		finishCatchUp()
		return
	}
	sources, _ := certificate.ListSources(context.Directory, newest.Number, context.Random.Shuffle)
	sources = slices.DeleteFunc(sources, func(source *membership.Record) bool {
		return source.NodeID == context.Config.NodeID
	})
	c.askSources(sources[:min(len(sources), catchUpSourceCount)], known.GetPosition(), catchUpTimeout, finishCatchUp)
}
