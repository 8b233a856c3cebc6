package election

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// knownState is what a candidate has learned from signed headers, checkpoints and claims.
type knownState struct {
	context      *core.Context
	newestHeader *round.Header
	highestTerm  round.Term
	// decidedHeader is nil, or was that of the newest checkpoint's round when it arrived.
	decidedHeader *round.Header
	// signed is the newest checkpoint that a voter reported or this process proposed.
	signed *checkpoint.Checkpoint
	// longest is the reported checkpoint that decides most, among those that were not outdated when they arrived.
	longest *checkpoint.Checkpoint
	// assumesTokenPrefix alternates with each refused term: see getInherited.
	assumesTokenPrefix bool
	// committees holds the latest wire.MaxKnownCommittees, in the order of learning.
	committees []*knownCommittee
}

type knownCommittee struct {
	*membership.Committee
	// lastClaim is the highest granted claim that names the committee, or zero.
	lastClaim claim
	// isSigned is set if the current registry key signed the committee.
	isSigned bool
	// seatedNonces is network.CommitteeReplacement.RecoveryNonces if the last replacement seated the committee.
	seatedNonces []uint64
}

// getParent returns the header from which a term would continue, or nil.
func (k *knownState) getParent() *round.Header {
	config, decided := k.context.Config, k.decidedHeader
	parent := config.Network.Base.SelectParent(k.newestHeader)
	if decided == nil || parent == nil || parent.Number >= decided.Number || !parent.Term.IsSealing() {
		return parent
	}
	// No elected term signs a number that a checkpoint has decided, unless a launch has given that up.
	if newest := selectCheckpoint(k.context, k.signed); newest != nil && newest.Round == decided.ID && !newest.PrecedesLaunch(config.Parameters) {
		return decided
	}
	return parent
}

// getCheckpoint returns the checkpoint that a term would commit again, or nil if it
// must compute the network's first one.
func (k *knownState) getCheckpoint() *checkpoint.Checkpoint {
	newest, parent := selectCheckpoint(k.context, k.signed), k.getParent()
	if newest != nil && parent != nil && newest.IsAbandonedBy(parent) {
		return nil
	}
	return newest
}

// getInherited returns the checkpoint that a term commits again. That is getCheckpoint, unless that repeats an earlier
// checkpoint in a term that may never have started. Voters that have signed a longer one then accept only that.
func (k *knownState) getInherited() *checkpoint.Checkpoint {
	inherited, parent := k.getCheckpoint(), k.getParent()
	if inherited == nil || parent == nil {
		return inherited
	}
	for _, longer := range []*checkpoint.Checkpoint{k.context.Proof.GetCheckpoint(), k.longest} {
		if k.isOutdated(longer) || longer.Round.Number > parent.Number || !longer.CanReplace(k.context.Config.Parameters, inherited) {
			continue
		}
		// A revision may be of a term that did start, and have a token log that the longer one does not continue.
		// Only the voters can compare the logs, so both checkpoints are tried in turn.
		if inherited.Revision == 0 || longer.Tokens == inherited.Tokens || k.assumesTokenPrefix {
			inherited = longer
		}
	}
	return inherited
}

// isOutdated reports whether reported is nil, or a proof, a base or a header shows that a higher term has committed a checkpoint.
func (k *knownState) isOutdated(reported *checkpoint.Checkpoint) bool {
	return reported == nil || reported.IsReplaced(k.context.Config.Network) || reported.Term.Compare(k.getActiveTerm()) < 0 ||
		reported.Term.Compare(selectCheckpoint(k.context, nil).GetPosition().Term) < 0
}

// getDecision returns PendingLaunch.DecidedRound and DecidedVersion. The chain must have a round.
func (k *knownState) getDecision() (round.Number, uint64) {
	if newest := k.getCheckpoint(); newest != nil {
		return newest.Round.Number, newest.Term.Configuration
	}
	return k.getParent().Number, k.getParent().Term.Configuration
}

// lacksCheckpointHeader reports whether a term would reuse the round numbers of getCheckpoint.
// Voters report only their newest header, which may be below it after a loss of logs or a misuse of the publisher key.
func (k *knownState) lacksCheckpointHeader() bool {
	newest, parent := k.getCheckpoint(), k.getParent()
	return newest != nil && newest.Round.Number > 0 && (parent == nil || parent.Number < newest.Round.Number)
}

// addCheckpoint verifies and adds a reported checkpoint, which may be empty.
func (k *knownState) addCheckpoint(encoded []byte) error {
	if len(encoded) == 0 || slices.Equal(encoded, k.signed.Encode()) {
		return nil
	}
	reported, err := checkpoint.Verify(k.context.Config.Network, encoded)
	if err != nil && !errors.Is(err, checkpoint.ErrReplaced) && !errors.Is(err, round.ErrOtherBranch) {
		return err
	}
	if reported.IsNewerThan(k.signed) {
		k.signed = reported
		k.addTerm(reported.Term)
	}
	if !k.isOutdated(reported) && (k.isOutdated(k.longest) || reported.GetPosition().IsLongerThan(k.longest.GetPosition())) {
		k.longest = reported
	}
	return nil
}

func (k *knownState) addTerm(term round.Term) {
	if term.Compare(k.highestTerm) > 0 {
		k.highestTerm = term
	}
}

func (k *knownState) addHeader(header *round.Header) {
	if newest := selectCheckpoint(k.context, k.signed); header != nil && newest != nil && newest.Round == header.ID {
		k.decidedHeader = header
	}
	if header.IsNewerThan(k.newestHeader) {
		k.newestHeader = header
		k.addTerm(header.Term)
	}
}

func (k *knownState) findCommittee(hash round.Hash) *knownCommittee {
	for _, known := range k.committees {
		if known.Hash == hash {
			return known
		}
	}
	return nil
}

// addCommittee adds a verified committee, which may be nil.
func (k *knownState) addCommittee(committee *membership.Committee) {
	if committee == nil || k.findCommittee(committee.Hash) != nil {
		return
	}
	if len(k.committees) == wire.MaxKnownCommittees {
		incumbents, _ := k.listIncumbents()
		index := max(0, slices.IndexFunc(k.committees, func(known *knownCommittee) bool { return !slices.Contains(incumbents, known) }))
		k.committees = slices.Delete(k.committees, index, index+1)
	}
	config := k.context.Config
	k.committees = append(k.committees, &knownCommittee{Committee: committee, isSigned: committee.Verify(config.NetworkID, config.Network.RegistryKey) == nil})
}

// applyConfiguration takes the registry key and the replacement committee from Context.Config.
func (k *knownState) applyConfiguration() {
	file := k.context.Config.Network
	replacement, _ := membership.DecodeCommittee(file.CommitteeReplacement.Committee) // It is nil without a replacement.
	k.addCommittee(replacement)
	if k.signed != nil && k.signed.IsReplaced(file) {
		k.signed = nil
	}
	for _, known := range k.committees {
		known.isSigned, known.seatedNonces = known.Verify(file.NetworkID, file.RegistryKey) == nil, nil
		if replacement != nil && known.Hash == replacement.Hash {
			known.seatedNonces = file.CommitteeReplacement.RecoveryNonces
		}
	}
}

// addState verifies and adds what a voter reported.
func (k *knownState) addState(state *wire.VoterState) error {
	config := k.context.Config
	if len(state.NewestHeader) > 0 && (k.newestHeader == nil || !slices.Equal(state.NewestHeader, k.newestHeader.Encode())) {
		header, err := config.VerifyHeader(state.NewestHeader)
		if err == nil {
			k.addHeader(header)
			k.context.ObserveHeader(header)
		} else if !errors.Is(err, round.ErrRevokedKey) {
			return err
		}
	}
	for _, granted := range state.Grants {
		if slices.ContainsFunc(k.committees, func(known *knownCommittee) bool { return slices.Equal(known.lastClaim[:], granted.GetClaim()) }) {
			continue
		}
		// A repaired voter keeps the grants of its discarded branch, whose terms precede all current ones.
		if err := k.addGrant(granted); err != nil && !errors.Is(err, round.ErrOtherBranch) {
			return err
		}
	}
	return k.addCheckpoint(state.NewestCheckpoint)
}

func (k *knownState) addGrant(granted *wire.Grant) error {
	config := k.context.Config
	claimed, err := verifyClaim(config.Parameters, granted.GetClaim())
	if err != nil {
		return err
	}
	if len(granted.Committee) > 0 {
		committee, err := certificate.VerifyCommittee(config.Network, claimed.getTerm(), granted.Committee)
		if err != nil {
			return err
		}
		k.addCommittee(committee)
	}
	k.addClaim(claimed)
	return nil
}

func (k *knownState) addClaim(claimed claim) {
	term := claimed.getTerm()
	k.addTerm(term)
	if known := k.findCommittee(term.Committee); known != nil && term.Compare(known.lastClaim.getTerm()) > 0 {
		known.lastClaim = claimed
	}
}

// isReplaced reports whether term is 0, or the registry key has replaced its committee.
func (k *knownState) isReplaced(term round.Term) bool {
	return term.IsZero() || term.Configuration < k.context.Config.Network.CommitteeReplacement.Version
}

// getActiveTerm returns the highest term that a header proves to have been won.
func (k *knownState) getActiveTerm() round.Term {
	if parent := k.getParent(); parent != nil {
		return parent.Term
	}
	return round.Term{}
}

// hasActed reports whether a committee is that of the active term or of a later
// claim. The election of the active term has retired all earlier committees.
func (k *knownState) hasActed(known *knownCommittee) bool {
	claimed := known.lastClaim.getTerm()
	return k.isActive(known) || claimed.Compare(k.getActiveTerm()) > 0 && !k.isReplaced(claimed)
}

// isActive reports whether a committee is that of the active term.
func (k *knownState) isActive(known *knownCommittee) bool {
	active := k.getActiveTerm()
	return known.Hash == active.Committee && !k.isReplaced(active)
}

// needsFirstCommittee reports whether no header shows a term since the network's launch or last committee replacement.
func (k *knownState) needsFirstCommittee() bool {
	return k.getParent() == nil || k.getActiveTerm().Configuration < k.context.Config.Network.CommitteeReplacement.Version
}

// findFirstCommittee returns the last replacement or else the network's first committee, or nil if that is unknown.
func (k *knownState) findFirstCommittee() *knownCommittee {
	replacement := k.context.Config.Network.CommitteeReplacement
	for _, known := range slices.Backward(k.committees) {
		if replacement.Version == 0 && known.IsFirst() || slices.Equal(known.Encode(), replacement.Committee) {
			return known
		}
	}
	return nil
}

// listIncumbents returns the committees that must consent to a new term, by ascending
// version: those that may still certify rounds and, if needsFirstCommittee, the first one.
// isComplete is false while that one, or the committee of the active term, is unknown.
func (k *knownState) listIncumbents() (incumbents []*knownCommittee, isComplete bool) {
	active := k.getActiveTerm()
	isComplete = k.isReplaced(active) || k.findCommittee(active.Committee) != nil
	var first *knownCommittee
	if k.needsFirstCommittee() {
		first = k.findFirstCommittee()
		isComplete = first != nil
	}
	incumbents = slices.DeleteFunc(slices.Clone(k.committees), func(known *knownCommittee) bool {
		return known != first && !k.hasActed(known)
	})
	slices.SortStableFunc(incumbents, func(a, b *knownCommittee) int { return cmp.Compare(a.Version, b.Version) })
	return incumbents, isComplete
}

// listEligible returns the committees that a new term may name: the newest
// incumbent, and the newest committee of all if it has other seats. Either may be nil.
func (k *knownState) listEligible() (incumbent, successor *knownCommittee) {
	for _, known := range k.committees {
		if known.isSigned && (successor == nil || known.Version >= successor.Version) {
			successor = known
		}
	}
	incumbents, _ := k.listIncumbents()
	if len(incumbents) == 0 {
		return nil, successor
	}
	incumbent = incumbents[len(incumbents)-1]
	if successor != nil && (successor.Version < incumbent.Version || incumbent.isSigned && successor.HasSameSeats(incumbent.Committee)) {
		successor = nil
	}
	if !incumbent.isSigned {
		incumbent = nil
	}
	return incumbent, successor
}

// describe returns what voters need not send.
func (k *knownState) describe() *wire.KnownState {
	known := &wire.KnownState{}
	if parent := k.getParent(); parent != nil {
		known.NewestTerm, known.NewestRound = parent.Term.Encode(), parent.Number
	}
	if newest := k.getCheckpoint(); newest != nil {
		known.CheckpointPosition = newest.GetPosition().Encode()
	}
	for _, committee := range k.committees {
		known.CommitteeHashes = append(known.CommitteeHashes, committee.Hash[:])
	}
	return known
}
