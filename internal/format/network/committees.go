package network

import (
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// verifiedCommittees is what a rotation of the registry key says about the committees of the earlier keys.
type verifiedCommittees struct {
	// ranges is empty in an update of release 0.5.0.
	ranges round.CommitteeRanges
	// final may certify any round after ranges. It is empty in other updates, and in those of earlier releases.
	final []round.Hash
}

func (g verifiedCommittees) allowsRound(committee round.Hash, number round.Number) bool {
	if number > g.ranges.GetLastRound() {
		return slices.Contains(g.final, committee)
	}
	listed, isFound := g.ranges.FindCommittee(number)
	return isFound && listed == committee
}

// CheckCommittee returns round.ErrRevokedKey if both keys of term are replaced, and the rotation did not list its
// committee for the round with this number. Whoever has those keys can sign a new committee, and with it any certificate.
func (f *File) CheckCommittee(term round.Term, number round.Number) error {
	if !f.IsKeyRevoked(term.Configuration) {
		return nil
	}
	later := f.updates[f.CountUpdatesUpTo(term.Configuration):]
	index := slices.IndexFunc(later, func(update appliedUpdate) bool { return len(update.verifiedCommittees.final) > 0 })
	if index >= 0 && !later[index].verifiedCommittees.allowsRound(term.Committee, number) {
		return fmt.Errorf("committee %s %w and the rotation did not list it for round %d", term.Committee, round.ErrRevokedKey, number)
	}
	return nil
}
