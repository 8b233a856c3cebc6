package election

import (
	"encoding/json"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const wonTermKey = "won-term"

// wonTerm is a publisher's durable state, stored as JSON under wonTermKey. One process at a time can open a store,
// so one that finds the original knows that nobody relies on the lease of Term. Without it, the voters wait for that lease.
type wonTerm struct {
	Term []byte
	// StateID is the ID from store.Store.WriteStateWithID.
	StateID string
}

func (c *Candidate) loadWonTerm() {
	var stored wonTerm
	c.context.StartTask(core.QueueVote, func(resources core.Resources) error {
		encoded, err := resources.Store.ReadState(wonTermKey)
		if err != nil || json.Unmarshal(encoded, &stored) != nil {
			stored.Term = nil
			return err
		}
		origin, err := resources.Store.GetStateOrigin(wonTermKey, stored.StateID)
		if origin == store.OriginCopied {
			stored.Term = nil
		}
		return err
	}, func(err error) {
		if err == nil && c.wonTerm.IsZero() {
			c.wonTerm = round.DecodeTerm(stored.Term)
		}
	})
}

// storeWonTerm ignores a failed write, which only delays the next start.
func (c *Candidate) storeWonTerm() {
	c.wonTerm = c.claim.getTerm()
	term := c.wonTerm.Encode()
	c.context.StartTask(core.QueueVote, func(resources core.Resources) error {
		return resources.Store.WriteStateWithID(wonTermKey, func(stateID string) ([]byte, error) {
			return json.Marshal(wonTerm{Term: term, StateID: stateID})
		})
	}, func(error) {})
}

// canContinue reports whether answers justify a continuation: a claim that follows a term of this process, which
// only an update has ended. The process knows all of that term, and needs only evidence that no other was elected.
// So voters refuse the claim after any higher grant, and a quorum suffices, since it shares two voters with every election.
func (c *Candidate) canContinue(answers replies, voters electorate) bool {
	if !c.isEndedByUpdate || c.known.highestTerm != c.wonTerm || !isSinceRecovery(c.context.Config, c.wonTerm) || c.poll.isDirectoryBehind {
		return false
	}
	incumbents, _ := c.known.listIncumbents()
	incumbent, _ := c.known.listEligible()
	voters.continued = c.committee
	return len(incumbents) == 1 && incumbent == c.committee && answers.countVotes(incumbent, voters).canElect() &&
		c.hasInformedConsent(incumbent, answers, voters)
}
