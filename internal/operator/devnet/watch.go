package devnet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/api"
)

const (
	// acceptanceGrace is how long, beyond two intervals, a run with a RoundCount
	// waits for late acceptances.
	acceptanceGrace = 30 * time.Second
	// releaseGrace is how long, beyond two intervals, such a run waits for a
	// release. Proving 256 rows on two cores takes over a minute.
	releaseGrace = 3 * time.Minute
	// queryTimeout keeps a paused node from stalling the reports.
	queryTimeout   = 2 * time.Second
	maxListedNames = 6
)

// RoundReport is how the nodes confirmed one round.
type RoundReport struct {
	Round         round.Number `json:"round"`
	RowCount      int          `json:"row_count"`
	NodeCount     int          `json:"node_count"`
	AcceptedCount int          `json:"accepted_count"`
	// MedianSeconds and MaxSeconds run from the release to the acceptances.
	MedianSeconds float64 `json:"p50_seconds"`
	MaxSeconds    float64 `json:"max_seconds"`
	// NotAccepted names the other nodes.
	NotAccepted []string `json:"not_accepted"`
}

func (r RoundReport) String() string {
	text := fmt.Sprintf("round %d: %d rows, accepted by %d/%d nodes", r.Round, r.RowCount, r.AcceptedCount, r.NodeCount)
	if r.AcceptedCount > 0 {
		text += fmt.Sprintf(", latency p50 %.3f s, max %.3f s", r.MedianSeconds, r.MaxSeconds)
	}
	switch {
	case len(r.NotAccepted) > maxListedNames:
		return fmt.Sprintf("%s; not by %s and %d more", text, strings.Join(r.NotAccepted[:maxListedNames], ", "), len(r.NotAccepted)-maxListedNames)
	case len(r.NotAccepted) > 0:
		return text + "; not by " + strings.Join(r.NotAccepted, ", ")
	default:
		return text
	}
}

// roundWatch collects the verdicts on one round.
type roundWatch struct {
	header api.Header
	nodes  []Node
	// verdicts is parallel to nodes. A node that did not answer has the zero value.
	verdicts []api.Round
}

// poll asks the nodes that have not accepted yet.
func (w *roundWatch) poll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for index, described := range w.nodes {
		if w.verdicts[index].Status != node.VerdictAccepted {
			queries.Go(func() { w.verdicts[index], _ = described.GetClient().GetRound(ctx, w.header.Round) })
		}
	}
	queries.Wait()
}

func (w *roundWatch) getReport() RoundReport {
	report := RoundReport{Round: w.header.Round, RowCount: w.header.RowCount, NodeCount: len(w.nodes), NotAccepted: []string{}}
	var latencies []time.Duration
	for index, verdict := range w.verdicts {
		if verdict.Status == node.VerdictAccepted {
			latencies = append(latencies, verdict.GetLatency())
		} else {
			report.NotAccepted = append(report.NotAccepted, w.nodes[index].Name)
		}
	}
	report.AcceptedCount = len(latencies)
	if len(latencies) > 0 {
		slices.Sort(latencies)
		report.MedianSeconds, report.MaxSeconds = latencies[len(latencies)/2].Seconds(), latencies[len(latencies)-1].Seconds()
	}
	return report
}

// watchRounds reports each round once every running node has accepted it, or
// one interval after its release.
func (s *supervisor) watchRounds(ctx context.Context, first round.Number) error {
	var incomplete []*roundWatch
	for index := 0; s.RoundCount == 0 || index < s.RoundCount; index++ {
		header, err := s.waitForHeader(ctx, first+round.Number(index))
		if err != nil {
			return err
		}
		watch := &roundWatch{header: header, nodes: s.manifest.Nodes, verdicts: make([]api.Round, len(s.manifest.Nodes))}
		deadline := time.Time(header.ReleasedAt).Add(s.Layout.Interval)
		for watch.poll(ctx); s.hasRunningLaggard(watch) && time.Now().Before(deadline); watch.poll(ctx) {
			if err := sleep(ctx, pollInterval); err != nil {
				return err
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		report := watch.getReport()
		if err := s.OnRound(report); err != nil {
			return err
		}
		if s.RoundCount > 0 && len(report.NotAccepted) > 0 {
			incomplete = append(incomplete, watch)
		}
	}
	return s.waitForLateAcceptances(ctx, incomplete)
}

func (s *supervisor) hasRunningLaggard(watch *roundWatch) bool {
	for index, verdict := range watch.verdicts {
		if verdict.Status != node.VerdictAccepted && (verdict.Status != "" || !s.processes[index].hasExited()) {
			return true
		}
	}
	return false
}

func (s *supervisor) waitForHeader(ctx context.Context, number round.Number) (header api.Header, err error) {
	timeout := 2*s.Layout.Interval + releaseGrace
	publishers := s.manifest.ListPublishers()
	for start, attempt := time.Now(), 0; ; attempt++ {
		queryContext, cancel := context.WithTimeout(ctx, queryTimeout)
		err := publishers[attempt%len(publishers)].GetClient().GetJSON(queryContext, fmt.Sprintf("/v1/rounds/%d/header", number), &header)
		cancel()
		if err == nil {
			return header, nil
		}
		if s.RoundCount > 0 && time.Since(start) > timeout {
			return header, fmt.Errorf("round %d was not released within %s: %w", number, timeout, err)
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return header, err
		}
	}
}

func (s *supervisor) waitForLateAcceptances(ctx context.Context, watches []*roundWatch) error {
	deadline := time.Now().Add(2*s.Layout.Interval + acceptanceGrace)
	for _, watch := range watches {
		for watch.poll(ctx); len(watch.getReport().NotAccepted) > 0; watch.poll(ctx) {
			if time.Now().After(deadline) {
				return fmt.Errorf("not every node accepted %s", watch.getReport())
			}
			if err := sleep(ctx, pollInterval); err != nil {
				return err
			}
		}
		if err := s.OnRound(watch.getReport()); err != nil {
			return err
		}
	}
	fmt.Fprintf(s.Progress, "All %d nodes accepted all %d rounds.\n", len(s.manifest.Nodes), s.RoundCount)
	return nil
}
