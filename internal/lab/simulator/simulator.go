// Package simulator executes a scenario's plan in virtual time, on the product's
// own state machines, and reports it like a run on real processes.
//
// Package engine drives the machines and package netmodel moves their packets.
// This package applies the plan's timeline, and derives the history, the
// per-stage trace and the promise checks from what the machines do.
// docs/simulator.md describes the model and its limits.
package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// ErrGossipsub reports a plan that the simulator cannot execute.
var ErrGossipsub = errors.New("gossipsub is not a state machine and runs only on real processes; use pull or forest")

// startSpread is the time over which the nodes start, before the warm-up.
const startSpread = 2 * time.Second

// Options configure a simulation. Only the trace options affect its result.
type Options struct {
	// WorkerCount bounds the cores in use; 0 means all.
	WorkerCount int
	// TimelineCount is the number of slow members whose timeline is reported.
	TimelineCount int
	// TraceRound restricts the stages and timelines to one round; 0 means all.
	TraceRound round.Number
	// Progress, if not nil, receives one line for each round.
	Progress io.Writer
}

// Result is the outcome of a simulation. Report.Simulation is Figures.
type Result struct {
	History *history.History
	Report  *report.Report
	Figures *Figures
}

// task is something that the simulation does at a virtual time.
type task struct {
	at  time.Duration
	run func() error
}

type simulation struct {
	plan    *scenario.Plan
	options Options
	engine  *engine.Engine
	history *history.History
	// nodes has the plan's nodes, in order. The engine also has the clients.
	nodes []*nodeState
	// origin is the virtual time of the plan's time 0, the first release.
	origin time.Duration
	// releasedAt holds the virtual release time of each live round's variants.
	releasedAt map[round.ID]time.Duration
	tasks      []task
	figures    Figures
}

// Run executes plan. Equal plans give equal results.
func Run(ctx context.Context, plan *scenario.Plan, options Options) (*Result, error) {
	s, err := newSimulation(plan, options)
	if err != nil {
		return nil, err
	}
	s.scheduleTasks()
	for _, next := range s.tasks {
		for s.engine.Now() < next.at && ctx.Err() == nil {
			s.engine.Run(min(next.at-s.engine.Now(), time.Second))
		}
		if err := cmp.Or(ctx.Err(), next.run()); err != nil {
			return nil, fmt.Errorf("at %v after the first release: %w", s.engine.Now()-s.origin, err)
		}
	}
	return s.buildResult(), nil
}

func newSimulation(plan *scenario.Plan, options Options) (*simulation, error) {
	if plan.Design == core.DesignGossipsub {
		return nil, ErrGossipsub
	}
	costs, err := engine.GetCosts(plan.Scheme)
	if err != nil {
		return nil, err
	}
	s := &simulation{
		plan: plan, options: options, history: history.New(plan, history.ModeSimulation, costs.ProofBytes, 1),
		origin: startSpread + plan.WarmUp, releasedAt: map[round.ID]time.Duration{},
	}
	var positions []scenario.Position
	for index := range plan.Nodes {
		positions = append(positions, plan.Nodes[index].Position)
	}
	s.engine = engine.New(engine.Options{
		Parameters: plan.Network.File.Parameters, Design: plan.Design, Costs: costs,
		Options: netmodel.Options{
			Seed: plan.Seed, WorkerCount: options.WorkerCount, MinDelay: max(plan.MinRoundTrip/2, time.Millisecond),
			GetDelay: func(from, to int) time.Duration { return plan.GetDelay(positions[from], positions[to]) },
		},
	})
	for index := range plan.Nodes {
		s.nodes = append(s.nodes, s.addNode(&plan.Nodes[index]))
	}
	return s, s.preloadRounds()
}

func convertLink(link scenario.Link) netmodel.Link {
	return netmodel.Link{
		UplinkBitsPerSecond: link.UplinkBitsPerSecond, DownlinkBitsPerSecond: link.DownlinkBitsPerSecond,
		QueueDelay: link.Queue, Jitter: link.Jitter, LossProbability: link.Loss,
	}
}

func (s *simulation) preloadRounds() error {
	var present []*engine.Node
	for _, node := range s.nodes {
		if !node.planned.IsAbsent {
			node.Join()
			present = append(present, node.Node)
		}
	}
	if err := s.engine.Preload(int(s.plan.PreloadedRounds), s.plan.RowCount, present); err != nil {
		return err
	}
	for _, header := range s.engine.Headers {
		planned := scenario.Round{Number: header.Number, Behavior: scenario.ReleaseHonest}
		s.history.Releases = append(s.history.Releases, history.NewRelease(planned, 0, header.Hash, history.NewTime(header.ReleasedAt)))
	}
	return nil
}

// addTask schedules run at a time of the plan. Equal times keep their order.
func (s *simulation) addTask(at time.Duration, run func() error) {
	s.tasks = append(s.tasks, task{at: s.origin + at, run: run})
}

func (s *simulation) scheduleTasks() {
	const startBatchCount = 20
	for batch := range startBatchCount {
		s.addTask(startSpread/startBatchCount*time.Duration(batch)-s.origin, func() error {
			for index := batch; index < len(s.nodes); index += startBatchCount {
				if !s.nodes[index].planned.IsAbsent {
					s.nodes[index].startProcess()
				}
			}
			return nil
		})
	}
	s.addTask(0, s.resetCounters)
	for _, fault := range s.plan.Faults {
		s.addTask(fault.At, func() error { return s.applyFault(fault) })
	}
	for _, planned := range s.plan.Rounds {
		for variant := range planned.CountVariants() {
			s.addTask(planned.At+time.Duration(variant)*planned.SecondHeaderAfter, func() error { return s.releaseRound(planned, variant) })
		}
	}
	s.addTask(s.plan.End, s.recordTraffic)
	slices.SortStableFunc(s.tasks, func(a, b task) int { return cmp.Compare(a.at, b.at) })
}

func (s *simulation) releaseRound(planned scenario.Round, variant int) error {
	if s.options.Progress != nil && variant == 0 {
		fmt.Fprintf(s.options.Progress, "releasing round %d (%d of %d)\n", planned.Number, planned.Number-s.plan.PreloadedRounds, len(s.plan.Rounds))
	}
	var parent round.ID
	if planned.Number > 1 {
		parent = s.engine.Headers[planned.Number-2].ID
	}
	built, err := s.engine.BuildRound(parent, s.plan.RowCount, s.nodes[scenario.PublisherIndex].GetWallTime())
	if err == nil {
		err = s.engine.ReleaseRound(built)
	}
	if err != nil {
		return fmt.Errorf("release round %d: %w", planned.Number, err)
	}
	s.releasedAt[built.Header.ID] = s.engine.Now()
	s.history.Releases = append(s.history.Releases, history.NewRelease(planned, variant, built.Header.Hash, convertTime(s.engine.Now())))
	return nil
}

// convertTime returns a virtual time as a time of the history.
func convertTime(at time.Duration) history.Time { return history.NewTime(engine.StartTime.Add(at)) }

func (s *simulation) buildResult() *Result {
	var violations []history.Violation
	for _, node := range s.nodes {
		s.history.Acceptances = append(s.history.Acceptances, node.acceptances...)
		s.history.Disclosures = append(s.history.Disclosures, node.disclosures...)
		s.history.Bans = append(s.history.Bans, node.bans...)
		violations = append(violations, node.violations...)
	}
	slices.SortStableFunc(violations, func(a, b history.Violation) int { return cmp.Compare(a.At, b.At) })
	s.history.Sort()
	result := &Result{History: s.history, Report: report.Build(s.history, violations), Figures: &s.figures}
	result.Report.Simulation = result.Figures
	return result
}
