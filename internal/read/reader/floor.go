package reader

import (
	"context"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var errNoFloor = fmt.Errorf("%w: nodes have pruned rounds, but none has a checkpoint with a retention floor; "+
	"after an upgrade, start the publisher and most voters", ErrUnavailable)

// getFloor returns the lowest round that no known checkpoint shows to have expired.
func (r *Reader) getFloor() round.Number {
	if known := r.getCheckpoint(); !known.PrecedesLaunch(r.GetNetwork().Parameters) {
		return known.GetFloor()
	}
	return 1
}

// FindFloor returns the lowest retained round as of committed, which may be nil. It fails if committed
// has no floor yet although an earlier release has pruned rounds, because those would seem lost.
func (r *Reader) FindFloor(ctx context.Context, committed *checkpoint.Checkpoint) (round.Number, error) {
	if committed != nil && committed.Retention.Floor > 0 {
		return committed.GetFloor(), nil
	}
	answers, err := r.refreshFloor(ctx)
	if floor := r.getFloor(); err != nil || floor > 1 || !answers.isPruned(1) {
		return floor, err
	}
	return 0, errNoFloor
}

// refreshFloor asks several nodes for their newest header, and passes the answers to readClaimedFloors.
func (r *Reader) refreshFloor(ctx context.Context) (headerAnswers, error) {
	answers, err := r.collectNewestHeaders(ctx, absenceQuorum)
	r.readClaimedFloors(ctx, answers)
	return answers, err
}

// readClaimedFloors requests the proofs of the nodes that claim to have pruned beyond the known floor.
func (r *Reader) readClaimedFloors(ctx context.Context, answers headerAnswers) {
	isAhead := func(node *membership.Record) bool { return answers.oldestRounds[node.NodeID] > r.getFloor() }
	claimants := slices.DeleteFunc(r.listKnownNodes(), func(node *membership.Record) bool { return !isAhead(node) })
	r.Poll(ctx, Poll{Nodes: claimants}, func(_ context.Context, claimant *membership.Record) bool {
		if isAhead(claimant) {
			_, _ = r.readProofFrom(claimant) // A claim without a proof has no effect.
		}
		return !slices.ContainsFunc(claimants, isAhead)
	})
}

// checkFloor returns ErrExpired if round number is below the known floor.
func (r *Reader) checkFloor(number round.Number) error {
	if floor := r.getFloor(); number < floor {
		return fmt.Errorf("%w: round %d is before the retention window, which starts at round %d", ErrExpired, number, floor)
	}
	return nil
}

// checkExpiry is checkFloor after a search for a higher floor.
func (r *Reader) checkExpiry(ctx context.Context, number round.Number) error {
	if number >= r.getFloor() {
		_, _ = r.refreshFloor(ctx) // Without a proof, the round has not expired.
	}
	return r.checkFloor(number)
}

// hasProvenExpiry reports whether a round that custodian has refused is below the known floor, or that of custodian's proof.
func (r *Reader) hasProvenExpiry(custodian *membership.Record, number round.Number) bool {
	if number >= r.getFloor() {
		_, _ = r.readProofFrom(custodian) // Without a proof, the refusal is a failure.
	}
	return number < r.getFloor()
}
