package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/membership/remote"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	recoveryTimeout     = time.Minute
	recoveryConcurrency = 16
)

// listenAsClient returns a socket with propagation delay and no rate limit.
func (r *run) listenAsClient(random *rand.Rand) (*link.Conn, error) {
	return r.newClientEndpoint(scenario.Link{}, scenario.Position{X: random.Float64(), Y: random.Float64()}, random.Uint64()).Listen()
}

// listRecoverableRounds returns the retained rounds of which 64 or more columns
// were released, oldest first.
func (r *run) listRecoverableRounds() (ids []round.ID) {
	oldest, count := r.getReadableRounds()
	for number := oldest; number < oldest+uint64(count); number++ {
		if id := r.selectVariant(number, 0); id.Hash != (round.Hash{}) && r.getPlannedRound(number).ColumnLimit >= round.DataColumnCount {
			ids = append(ids, id)
		}
	}
	return ids
}

// runRecoveries recovers a random round periodically, starting between two confirmations.
func (r *run) runRecoveries(schedule schedule) error {
	period, random := r.plan.Checks.RecoveryEvery.Duration, r.plan.NewRandom("recovery", 0)
	var recoveries errgroup.Group
	recoveries.SetLimit(recoveryConcurrency)
	for at := r.plan.Interval * 9 / 16; period > 0 && schedule.waitUntil(r.getTime(at)); at += period {
		if ids := r.listRecoverableRounds(); len(ids) > 0 {
			id := ids[random.IntN(len(ids))]
			recoveries.TryGo(func() error { return r.recoverRound(schedule.requests, id) })
		}
	}
	return recoveries.Wait()
}

// runFinalRecoveries recovers the newest round, the oldest and then random ones.
func (r *run) runFinalRecoveries(ctx context.Context) error {
	ids := r.listRecoverableRounds()
	if len(ids) > 2 {
		newest, middle := ids[len(ids)-1], ids[1:len(ids)-1]
		r.plan.NewRandom("recovery", 1).Shuffle(len(middle), func(i, j int) { middle[i], middle[j] = middle[j], middle[i] })
		ids = slices.Concat([]round.ID{newest, ids[0]}, middle)
	}
	var recoveries errgroup.Group
	recoveries.SetLimit(recoveryConcurrency)
	for _, id := range ids[:min(len(ids), r.plan.Checks.FinalRecoveries)] {
		recoveries.Go(func() error { return r.recoverRound(ctx, id) })
	}
	return recoveries.Wait()
}

// recoverRound records one recovery. It fails only if the client cannot be set up.
func (r *run) recoverRound(ctx context.Context, id round.ID) error {
	conn, err := r.listenAsClient(r.plan.NewRandom("recovery client", int(id.Number)))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	recovery := traffic.Recover(ctx, conn, r.networkFile, r.source.GetReference(id, 0))
	r.writer.Write(history.Record{Recovery: &recovery})
	return nil
}

// submitRegistries hands the bootstrap nodes a new registry for each change of
// stake, as the cooperative would.
func (r *run) submitRegistries(schedule schedule) error {
	random := r.plan.NewRandom("registry client", 0)
	for index, fault := range r.plan.Faults {
		if fault.Action != scenario.ActionSetStake || !schedule.waitUntil(r.getTime(fault.At)) {
			continue
		}
		registry, err := r.plan.SignRegistry(index + 1)
		if err != nil {
			return err
		}
		conn, err := r.listenAsClient(random)
		if err != nil {
			return err
		}
		err = remote.VisitBootstrapNodesFrom(schedule.requests, conn, r.networkFile, func(ctx context.Context, connection remote.Connection) error {
			return remote.SubmitRegistry(ctx, connection, r.networkFile, registry)
		})
		if err != nil {
			return fmt.Errorf("submit the registry with changed stakes: %w", err)
		}
	}
	return nil
}
