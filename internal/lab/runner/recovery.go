package runner

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	recoveryTimeout     = time.Minute
	recoveryConcurrency = 16
)

// listenAsClient returns a socket with propagation delay and no rate limit.
func (r *run) listenAsClient(random *rand.Rand) (*link.Conn, error) {
	return r.newClientEndpoint(scenario.Link{}, scenario.Position{X: random.Float64(), Y: random.Float64()}, random.Uint64()).Listen()
}

// useNewReader calls use with a new client of the product, which knows only the network file.
func (r *run) useNewReader(index int, use func(traffic.Reader)) error {
	conn, err := r.listenAsClient(r.plan.NewRandom("recovery client", index))
	if err != nil {
		return err
	}
	client, err := reader.Open(reader.Options{Network: r.networkFile, PacketConn: conn})
	if err != nil {
		return err
	}
	use(traffic.Reader{Reader: client, Codec: r.source.Codec, GetTime: history.Now})
	return client.Close()
}

func (r *run) listRecoveryTargets() []workload.RecoveryTarget {
	oldest, count := r.getReadableRounds()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var releases []history.Release
	for number := oldest; number < oldest+uint64(count); number++ {
		releases = append(releases, r.releases[number]...)
	}
	return workload.ListRecoveryTargets(r.plan, releases, r.acknowledged)
}

// runRecoveries recovers a random target periodically, starting between two confirmations.
func (r *run) runRecoveries(schedule schedule) error {
	period, random := r.plan.Checks.RecoveryEvery.Duration, r.plan.NewRandom("recovery", 0)
	var recoveries errgroup.Group
	recoveries.SetLimit(recoveryConcurrency)
	for at := r.plan.Interval * 9 / 16; period > 0 && schedule.waitUntil(r.getTime(at)); at += period {
		if targets := r.listRecoveryTargets(); len(targets) > 0 {
			target := targets[random.IntN(len(targets))]
			recoveries.TryGo(func() error { return r.recoverTarget(schedule.requests, target) })
		}
	}
	return recoveries.Wait()
}

func (r *run) runFinalRecoveries(ctx context.Context) error {
	var recoveries errgroup.Group
	recoveries.SetLimit(recoveryConcurrency)
	if r.hasCustomer() {
		recoveries.Go(func() error { return r.listWithNewReader(ctx) })
	}
	for _, target := range workload.SelectFinalTargets(r.plan, r.listRecoveryTargets()) {
		recoveries.Go(func() error { return r.recoverTarget(ctx, target) })
	}
	return recoveries.Wait()
}

// recoverTarget records one recovery. It fails only if the client cannot be set up.
func (r *run) recoverTarget(ctx context.Context, target workload.RecoveryTarget) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return r.useNewReader(int(target.Release.Round), func(client traffic.Reader) {
		recovery := client.Recover(ctx, target.GetReference(&r.description), target.IsAcknowledged())
		r.writer.Write(history.Record{Recovery: &recovery})
	})
}

// submitRegistries hands the bootstrap nodes a new registry for each change of
// stake or membership, as the cooperative would.
func (r *run) submitRegistries(schedule schedule) error {
	random := r.plan.NewRandom("registry client", 0)
	for index, fault := range r.plan.Faults {
		if !fault.Action.IsRegistryChange() || !schedule.waitUntil(r.getTime(fault.At)) {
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
			return fmt.Errorf("submit the changed registry: %w", err)
		}
	}
	return nil
}
