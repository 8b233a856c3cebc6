// Package runner executes a plan with one real process per node, on one host or
// as one host's share of several, and records the history.
//
// Hosts exchange no commands. Each resolves the same plan from the seed and acts
// on its own nodes at times derived from a common start time.
package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/lab/worker"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
)

const (
	burstPerCore = 8
	// maxStartupTime bounds the wait for discovery in a run on one host.
	maxStartupTime    = 3 * time.Minute
	discoveryPollTime = time.Second
	// settledGrowth is the growth per poll below which the connection count has settled.
	settledGrowth   = 1.01
	heartbeatPeriod = time.Second
)

type run struct {
	Options
	plan        *scenario.Plan
	cluster     *Cluster
	source      *workload.Source
	writer      *history.Writer
	description history.Run
	// networkFile is what a client would read from the network file.
	networkFile *network.File
	// nodes holds this host's nodes.
	nodes       []*node
	nodeIndexes map[identity.NodeID]int
	// isResumed is set if an earlier process of this host was interrupted.
	isResumed bool
	// origin is the first release on this host's clock. It is set before the timeline starts.
	origin   history.Time
	load     loadMonitor
	triggers triggers

	// mutex guards the fields below.
	mutex sync.Mutex
	host  history.Host
	// releases has the headers that this host released or preloaded, and
	// acknowledged the references that it got, by their first round.
	releases     map[round.Number][]history.Release
	acknowledged map[round.ID][]round.Reference
	acceptances  map[round.Number][]history.Time
	peerClients  []*traffic.PeerClient
}

// Run executes this host's part of plan and returns the path of its share of
// the history. It leaves no process running.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (sharePath string, err error) {
	options.Directory, err = filepath.Abs(options.Directory)
	if err != nil {
		return "", err
	}
	options.ShareDirectory = cmp.Or(options.ShareDirectory, options.Directory)
	r := &run{
		Options: options, plan: plan, cluster: options.Cluster, nodeIndexes: map[identity.NodeID]int{},
		releases: map[round.Number][]history.Release{}, acknowledged: map[round.ID][]round.Reference{}, acceptances: map[round.Number][]history.Time{},
	}
	if r.cluster == nil {
		r.cluster = &Cluster{Hosts: []netip.AddrPort{NewLoopbackHost()}, StartAt: time.Now()}
	}
	if err := r.cluster.validate(len(plan.Nodes)); err != nil {
		return "", err
	}
	r.host = history.Host{Index: r.cluster.HostIndex, CoreCount: runtime.NumCPU()}
	sharePath, err = r.openShare()
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(ctx)
	background, ctx := errgroup.WithContext(ctx)
	background.Go(func() error { return r.writeHeartbeats(ctx) })
	background.Go(func() error { return r.load.run(ctx) })
	if len(r.cluster.Hosts) > 1 && r.cluster.HostIndex == 0 {
		background.Go(func() error { return serveClock(ctx, r.cluster.getBindAddress(r.cluster.Hosts[0].Port())) })
	}
	err = r.execute(ctx)
	forEach(r.nodes, len(r.nodes), (*node).shutDown)
	cancel()
	if backgroundError := background.Wait(); backgroundError != nil {
		err = backgroundError
	}
	r.updateHost(func(host *history.Host) { host.IsFinished = err == nil })
	return sharePath, errors.Join(err, r.writer.Close())
}

func (r *run) execute(ctx context.Context) error {
	if err := r.prepare(ctx); err != nil {
		return err
	}
	startAt, err := r.waitForStart(ctx)
	if err != nil {
		return err
	}
	deadline := startAt.Add(r.cluster.StartupTime)
	r.origin = deadline.Add(r.plan.WarmUp)
	if err := r.launchNodes(ctx); err != nil {
		return err
	}
	if r.Cluster != nil {
		r.waitForDiscovery(ctx, deadline)
	} else {
		r.waitForDiscovery(ctx, history.Now().Add(maxStartupTime))
		r.origin = history.Now().Add(r.plan.WarmUp)
	}
	r.printProgress("first release in %.0f s, end in %.0f s", r.origin.Sub(history.Now()).Seconds(), r.getTime(r.plan.End).Sub(history.Now()).Seconds())
	if err := r.runTimeline(ctx); err != nil {
		return err
	}
	r.printProgress("final checks")
	return errors.Join(r.runFinalChecks(ctx), ctx.Err())
}

// waitForStart returns the launch time on this host's clock, once it has come.
func (r *run) waitForStart(ctx context.Context) (history.Time, error) {
	if r.Cluster == nil {
		return history.Now(), nil
	}
	var offset time.Duration
	if r.cluster.HostIndex != 0 {
		var err error
		offset, err = measureClockOffset(ctx, r.cluster)
		if err != nil {
			return 0, err
		}
		r.updateHost(func(host *history.Host) { host.ClockOffset = offset })
	}
	startAt := history.NewTime(r.cluster.StartAt).Add(offset)
	r.printProgress("clock offset to host 0 is %v; start in %.1f s", offset, startAt.Sub(history.Now()).Seconds())
	worker.WaitUntil(ctx, startAt)
	return startAt, ctx.Err()
}

func (r *run) launchNodes(ctx context.Context) error {
	r.printProgress("starting %d of %d nodes", len(r.nodes), len(r.plan.Nodes))
	r.updateHost(func(host *history.Host) { host.LaunchedAt = history.Now() })
	var group errgroup.Group
	group.SetLimit(2 * runtime.NumCPU())
	startedAt, burstCount := history.Now(), burstPerCore*runtime.NumCPU()
	for index, node := range r.nodes {
		if r.LaunchRate > 0 && index > burstCount &&
			!worker.WaitUntil(ctx, startedAt.Add(time.Duration(float64(index-burstCount)/r.LaunchRate*float64(time.Second)))) {
			break
		}
		group.Go(func() error { return node.launch(ctx) })
	}
	return group.Wait()
}

// waitForDiscovery waits until every local node has the records of all nodes that
// run from the start and their connection count has settled, or until deadline.
func (r *run) waitForDiscovery(ctx context.Context, deadline history.Time) {
	// A flooder may be banned by every peer before it has exchanged records. The
	// workers do not count its record, and a node that has not started has none.
	isExempt := func(n scenario.Node) bool { return n.IsAbsent || n.Behavior == scenario.BehaviorFlood }
	expectedCount := len(slices.DeleteFunc(slices.Clone(r.plan.Nodes), isExempt))
	for previousPeerCount, pollCount := 0, 1; history.Now() < deadline; pollCount++ {
		for _, node := range r.nodes {
			node.sendCommand(worker.Command{IsSample: true})
		}
		if !worker.WaitUntil(ctx, history.Now().Add(discoveryPollTime)) {
			return
		}
		waitingCount, peerCount := 0, 0
		for _, node := range r.nodes {
			sample := node.getLastSample()
			peerCount += sample.Usage.PeerCount
			if !isExempt(*node.Node) && sample.RecordCount < expectedCount {
				waitingCount++
			}
		}
		if waitingCount == 0 && peerCount > 0 && float64(peerCount) <= settledGrowth*float64(previousPeerCount) {
			r.updateHost(func(host *history.Host) {
				host.ReadyAt = history.Now()
				r.printProgress("all nodes know each other and have connected after %.1f s", host.ReadyAt.Sub(host.LaunchedAt).Seconds())
			})
			return
		}
		previousPeerCount = peerCount
		if pollCount%10 == 0 {
			r.printProgress("%d nodes lack some of the %d records; %d connections", waitingCount, expectedCount, peerCount)
		}
	}
}

// runTimeline runs the releases, faults, probes and clients until the plan's end.
func (r *run) runTimeline(parent context.Context) error {
	ctx, cancel := context.WithTimeout(parent, r.getTime(r.plan.End).Sub(history.Now()))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	// Requests use parent, so that the end of the timeline does not cut them short.
	schedule := schedule{ctx, parent}
	r.triggers.start(r.plan, r.origin)
	for _, node := range r.nodes {
		node.startLinkSchedule()
		if node.publisher != nil {
			node.publisher.start(parent)
			defer node.publisher.stop()
		}
		group.Go(func() error { node.applyFaults(schedule); return nil })
		group.Go(func() error { node.runProbes(schedule); return nil })
	}
	if r.cluster.isLocal(scenario.PublisherIndex) {
		group.Go(func() error { return r.submitRegistries(schedule) })
	}
	if r.hasPublisher() {
		group.Go(func() error { return r.runRecoveries(schedule) })
	}
	if r.hasCustomer() {
		group.Go(func() error { r.runCustomer(schedule); return nil })
		group.Go(func() error { return r.runFollower(schedule) })
		group.Go(func() error { return r.runListings(schedule) })
	}
	for index := range r.plan.Clients {
		if r.cluster.isLocal(index) {
			group.Go(func() error { return r.runClient(schedule, index) })
		}
	}
	group.Go(func() error { r.measureRounds(ctx); return nil })
	<-ctx.Done()
	return errors.Join(group.Wait(), parent.Err())
}

// schedule separates waiting, which ends with the timeline, from requests, which
// end only with the run.
type schedule struct{ timeline, requests context.Context }

func (s schedule) waitUntil(at history.Time) bool { return worker.WaitUntil(s.timeline, at) }

func (r *run) runFinalChecks(ctx context.Context) (err error) {
	var group sync.WaitGroup
	group.Go(func() { forEach(r.nodes, runtime.NumCPU(), func(n *node) { n.probeAtEnd(ctx) }) })
	if r.hasPublisher() {
		err = r.runFinalRecoveries(ctx)
	}
	group.Wait()
	isRemotePublisher := func(node scenario.Node) bool {
		return node.Role == scenario.RolePublisher && !r.cluster.isLocal(node.Index)
	}
	if slices.ContainsFunc(r.plan.Nodes, isRemotePublisher) && r.plan.Checks.FinalRecoveries > 0 {
		// Its host may still be reading from this host's nodes.
		worker.WaitUntil(ctx, r.getTime(r.plan.End+r.cluster.LingerTime))
	}
	return err
}

func (r *run) hasPublisher() bool { return len(r.nodes) > 0 && r.nodes[0].publisher != nil }

// getTime converts a time of the plan to this host's clock.
func (r *run) getTime(at time.Duration) history.Time { return r.origin.Add(at) }

func (r *run) updateHost(update func(*history.Host)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.host.End = history.Now()
	update(&r.host)
	r.writer.Write(history.Record{Host: &r.host})
}

func (r *run) writeHeartbeats(ctx context.Context) error {
	for {
		r.updateHost(func(*history.Host) {})
		if err := r.writer.Sync(); err != nil {
			return fmt.Errorf("write history: %w", err)
		}
		if !worker.WaitUntil(ctx, history.Now().Add(heartbeatPeriod)) {
			return nil
		}
	}
}

func (r *run) printProgress(format string, arguments ...any) {
	fmt.Fprintf(r.Progress, "%s %s\n", time.Now().Format(time.TimeOnly), fmt.Sprintf(format, arguments...))
}

// forEach calls visit for every item, at most limit at a time.
func forEach[T any](items []T, limit int, visit func(T)) {
	var group errgroup.Group
	group.SetLimit(max(1, limit))
	for _, item := range items {
		group.Go(func() error { visit(item); return nil })
	}
	_ = group.Wait() // No function returns an error.
}
