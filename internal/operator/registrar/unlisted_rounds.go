package registrar

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// A rotation of the registry key lists the committee of each round. Once the round's publisher key is revoked too, in
// either order, the certificate of an unlisted round is invalid; see network.File.CheckCommittee.

// roundSpan is the rounds from first to last. It is empty if first exceeds last.
type roundSpan struct{ first, last round.Number }

// listUnlistedRounds returns the parts of span for which ranges names no committee.
func listUnlistedRounds(ranges round.CommitteeRanges, span roundSpan) (unlisted []roundSpan) {
	for _, known := range ranges.Clip(span.first, span.last) {
		if known.Committee == (round.Hash{}) { // The rounds before one of term 0 have no certificates either.
			span.first = known.First
		}
		unlisted, span.first = append(unlisted, roundSpan{span.first, known.First - 1}), known.Last+1
	}
	return clipSpans(append(unlisted, span), roundSpan{1, span.last})
}

// clipSpans returns the parts of spans within bounds that are not empty.
func clipSpans(spans []roundSpan, bounds roundSpan) (clipped []roundSpan) {
	for _, span := range spans {
		if span = (roundSpan{max(span.first, bounds.first), min(span.last, bounds.last)}); span.first <= span.last {
			clipped = append(clipped, span)
		}
	}
	return clipped
}

// rotationState is what the signed updates have decided about the certificates of the present chain.
type rotationState struct {
	// lastListedRound is the newest round at the last list of committees, and lastRevokedRound that of a revoked publisher key.
	lastListedRound, lastRevokedRound round.Number
	// unlisted has the rounds that those lists omit, and whose publisher key is still valid.
	unlisted []roundSpan
}

func getRotationState(file *network.File) (state rotationState) {
	for _, change := range file.ListChanges() {
		if change.HasBase {
			last := change.GetBaseID().Number
			state = rotationState{min(state.lastListedRound, last), min(state.lastRevokedRound, last), clipSpans(state.unlisted, roundSpan{1, last})}
		}
		if len(change.VerifiedCommittees) > 0 {
			ranges, _ := round.DecodeCommitteeRanges(change.CommitteeRanges) // The file has verified them.
			span := roundSpan{max(state.lastListedRound, state.lastRevokedRound) + 1, ranges.GetLastRound()}
			state.unlisted, state.lastListedRound = append(state.unlisted, listUnlistedRounds(ranges, span)...), change.NewestRound
		}
		if len(change.PublisherKey) > 0 {
			state.unlisted, state.lastRevokedRound = nil, change.GetBaseID().Number
		}
	}
	return state
}

// listNewlyUnlistedRounds returns the rounds from first on that a rotation of the registry key would leave without their committee.
func (u *updater) listNewlyUnlistedRounds(members *memberScan, first round.Number) []roundSpan {
	tip, ranges := members.getNewestHeader(), u.getListedRanges(members)
	if tip == nil || tip.Term.IsZero() {
		return nil
	}
	if len(ranges) == 0 {
		return listUnlistedRounds(nil, roundSpan{first, tip.Number})
	}
	last := ranges.GetLastRound()
	// The voters' histories may end before the last commit. Only the final committees can certify those rounds.
	if proven := members.checkpoints.getProven(u.Network); proven != nil && len(proven.Committees.Ranges) > 0 {
		final := u.listFinalCommittees(members, ranges, tip)
		last = max(last, proven.Committees.Ranges.GetLastRound())
		ranges = ranges.Append(slices.DeleteFunc(slices.Clone(proven.Committees.Ranges), func(listed round.CommitteeRange) bool {
			return !slices.Contains(final, listed.Committee)
		})...)
	}
	return listUnlistedRounds(ranges, roundSpan{first, last})
}

// listLostCertificates returns the rounds that an earlier list omits and whose publisher key the update revokes, and those that
// its own list omits. No later list can add a round, so that loss is decided now, even if their publisher key is still valid.
func (u *updater) listLostCertificates(members *memberScan) (earlier, added []roundSpan) {
	state, bounds := getRotationState(u.Network), roundSpan{1, math.MaxInt64}
	if u.hasChosenBase() {
		bounds.last = u.Base.Number
	}
	if u.RotatesPublisherKey {
		earlier = clipSpans(state.unlisted, bounds)
	}
	if u.RotatesRegistryKey {
		added = clipSpans(u.listNewlyUnlistedRounds(members, state.lastListedRound+1), bounds)
	}
	return earlier, added
}

// confirmUnknownCommittees refuses a rotation that gives up certificates beyond LastDiscardedCertificate, and asks about the others.
func (u *updater) confirmUnknownCommittees(members *memberScan) error {
	answerCount, voterCount := len(members.listCommitteeHistories()), len(members.registry.GetCommittee().ListVoters(members.directory))
	if u.KeepsLocalRegistry && !u.RevokesAllRounds && members.getNewestRound() > 0 && answerCount > 0 && 2*answerCount <= voterCount {
		if err := u.confirmHazard("Only %d of the %d voters of your registry answered. They decide for good which committee may certify which round, "+
			"and a thief may have removed all others. Start the rest, or list them as bootstrap nodes in your network file.", answerCount, voterCount); err != nil {
			return err
		}
	}
	earlier, added := u.listLostCertificates(members)
	lost := slices.Concat(earlier, added)
	if len(lost) == 0 {
		return nil
	}
	var texts []string
	for _, span := range lost[:min(len(lost), maxListedCount)] {
		texts = append(texts, fmt.Sprintf("%d to %d", span.first, span.last))
	}
	if len(lost) > maxListedCount {
		texts = append(texts, fmt.Sprintf("and %d more spans", len(lost)-maxListedCount))
	}
	consequence := fmt.Sprintf("the committee of rounds %s is not on record, so once both keys are rotated their certificates become invalid for good, "+
		"also saved and archived ones", strings.Join(texts, ", "))
	if last := lost[len(lost)-1].last; last > u.LastDiscardedCertificate {
		remedy := ""
		if len(added) > 0 {
			remedy = fmt.Sprintf("to keep those from round %d on, start the nodes that ran then, and let a publisher commit a round; ", added[0].first)
		}
		return fmt.Errorf("%s; %sto give them up, add --discard-certificates-through %d", consequence, remedy, last)
	}
	return u.confirmHazard("Warning: %s.", consequence)
}
