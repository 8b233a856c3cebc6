package simulator

import (
	"context"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	recoveryConcurrency = 16
	// finalReadTimeout bounds the reads at the end of a run. The checker reports those that it cuts short.
	finalReadTimeout = 5 * time.Minute
)

// readerProcess is the product's client on a host of its own. It ends with its task.
type readerProcess struct {
	*reader.SteppedClient
	node       *engine.Node
	records    []*history.Record
	isFinished bool
}

// Step hides the engine's directory from the client, which downloads its own.
func (p *readerProcess) Step(clock core.Clock, event core.Event) []core.Action {
	if _, isDirectory := event.(core.DirectoryChanged); isDirectory {
		event = core.TimerExpired{}
	}
	return p.SteppedClient.Step(clock, event)
}

// startReader runs task in a new client. task reports its records to addRecord.
func (s *simulation) startReader(
	task func(ctx context.Context, client traffic.Reader, addRecord func(history.Record)),
) {
	p, options := &readerProcess{}, engine.NewNodeOptions(round.ColumnCount)
	seed := s.plan.DeriveSeed("reader", len(s.engine.Nodes))
	options.Key, options.GroupCount = ed25519.NewKeyFromSeed(seed[:]), 0
	options.NewClient = func(config *core.Config, initial core.InitialState) protocol.Stepper {
		p.SteppedClient = reader.NewSteppedClient(config, s.engine.NewCodec(), 0)
		if config.IsDirectorySupplied {
			p.UseDirectory(initial.Directory)
		}
		client := traffic.Reader{
			Reader: p.Reader, Codec: s.engine.NewCodec(), GetTime: func() history.Time { return convertTime(p.Context.Now) },
		}
		p.Go(func(ctx context.Context) {
			task(ctx, client, func(record history.Record) { p.records = append(p.records, &record) })
			p.isFinished = true
		})
		return p
	}
	s.positions = append(s.positions, s.positions[len(s.positions)%len(s.nodes)])
	p.node, s.readers = s.engine.AddNode(options), append(s.readers, p)
	p.node.Start()
}

// stopReaders ends the readers that have finished, or all, and moves their records to the history.
func (s *simulation) stopReaders(isForced bool) {
	s.readers = slices.DeleteFunc(s.readers, func(p *readerProcess) bool {
		if !p.isFinished && !isForced {
			return false
		}
		if p.SteppedClient != nil {
			p.Close()
		}
		p.node.Shutdown()
		s.history.AddRecords(p.records...)
		return true
	})
}

// startCustomer starts the customer, and the client that follows its namespace.
func (s *simulation) startCustomer() {
	var publishers []int
	for _, node := range s.nodes {
		if node.IsPublisher {
			publishers = append(publishers, node.Index)
		}
	}
	s.customer = workload.NewCustomer(s.plan, publishers)
	s.startReader(func(ctx context.Context, client traffic.Reader, addRecord func(history.Record)) {
		for lister := client.NewLister(workload.CustomerNamespace, true); client.Sleep(ctx, s.plan.Interval/4) == nil; {
			oldest, _ := s.getRetainedRounds()
			addRecord(history.Record{Listing: new(lister.ListRounds(ctx, oldest))})
		}
	})
}

func (s *simulation) submitCustomerData() {
	if s.customer != nil {
		for _, submission := range s.customer.ListDue(s.engine.Now() - s.origin) {
			s.nodes[submission.Node].publisher.handleRequest(submission)
		}
	}
}

// startListing has a new client list the customer's namespace once.
func (s *simulation) startListing() {
	oldest, _ := s.getRetainedRounds()
	s.startReader(func(ctx context.Context, client traffic.Reader, addRecord func(history.Record)) {
		lister := client.NewLister(workload.CustomerNamespace, false)
		addRecord(history.Record{Listing: new(lister.ListRounds(ctx, oldest))})
	})
}

// runFinalReads has new clients list the customer's namespace and fetch the final recovery targets.
func (s *simulation) runFinalReads(advance func(time.Duration) error) error {
	followerCount := 0
	if s.customer != nil {
		followerCount = 1
		s.startListing()
	}
	targets := workload.SelectFinalTargets(s.plan, s.listRecoveryTargets())
	s.startReader(func(ctx context.Context, client traffic.Reader, addRecord func(history.Record)) {
		// Recover records every error.
		_ = client.RunConcurrently(ctx, len(targets), recoveryConcurrency, func(ctx context.Context, index int) error {
			reference := targets[index].GetReference(&s.history.Run)
			addRecord(history.Record{Recovery: new(client.Recover(ctx, reference, targets[index].IsAcknowledged()))})
			return nil
		})
	})
	for end := s.engine.Now() + finalReadTimeout; len(s.readers) > followerCount && s.engine.Now() < end; {
		if err := advance(pollPeriod); err != nil {
			return err
		}
	}
	return nil
}

// listRecoveryTargets covers the retained rounds that a node accepted. A preloaded round has no payload.
func (s *simulation) listRecoveryTargets() []workload.RecoveryTarget {
	acknowledged, isAccepted := map[round.ID][]round.Reference{}, map[round.Hash]bool{}
	for _, submission := range s.history.Submissions {
		if id := submission.Reference.Round; submission.Outcome == history.OutcomeOK {
			acknowledged[id], isAccepted[id.Hash] = append(acknowledged[id], submission.Reference), true
		}
	}
	for _, acceptance := range s.history.Acceptances {
		isAccepted[acceptance.HeaderHash] = true
	}
	oldest, _ := s.getRetainedRounds()
	releases := slices.DeleteFunc(slices.Clone(s.history.Releases), func(release history.Release) bool {
		return release.Round < oldest || release.Term.IsZero() || !isAccepted[release.HeaderHash]
	})
	return workload.ListRecoveryTargets(s.plan, releases, acknowledged)
}
