package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// namespaceSkew is the exponent of the namespaces' Zipf distribution. Of 8, the busiest gets 65% of the submissions.
const namespaceSkew = 2

// GetNamespace returns the namespace of a submission. Without plan.NamespaceCount each has its own, so that
// a round without a certificate leaves none of the later ones empty.
func GetNamespace(plan *scenario.Plan, number uint64) string {
	if plan.NamespaceCount == 0 {
		return "round-" + strconv.FormatUint(number, 10)
	}
	rank := rand.NewZipf(plan.NewRandom("namespace", int(number)), namespaceSkew, 1, uint64(plan.NamespaceCount-1)).Uint64()
	return "busy-" + strconv.FormatUint(rank+1, 10)
}

// Submitter decides what a client submits to one publisher: the data for each
// round after the release of the one before, and again whatever failed. It is
// not safe for concurrent use.
type Submitter struct {
	plan *scenario.Plan
	node int
	// lastNumber is that of the newest submission.
	lastNumber uint64
	// pending await a reply, and failed got no acknowledgement.
	pending, failed []history.Submission
	// backlogBytes estimates the submitted bytes that the current term has not released.
	backlogBytes int
	isFirstRound bool
}

// NewSubmitter returns the submitter of the publisher with index node.
func NewSubmitter(plan *scenario.Plan, node int) *Submitter {
	return &Submitter{plan: plan, node: node}
}

// GetDelay returns the time from a release to the submissions that follow it,
// which keeps them out of that round's confirmation.
func (s *Submitter) GetDelay() time.Duration { return s.plan.Interval / 8 }

// GetTermDelay is GetDelay for a term that starts at a time of the plan. The first
// submission waits as long for its round as all others do.
func (s *Submitter) GetTermDelay(at time.Duration) time.Duration {
	return max(0, s.GetDelay()-s.plan.Interval-at)
}

// StartTerm returns what to submit in a term that continues after round parent.
func (s *Submitter) StartTerm(parent round.Number) []history.Submission {
	s.backlogBytes, s.isFirstRound = 0, true
	for _, unacknowledged := range slices.Concat(s.pending, s.failed) {
		s.backlogBytes += unacknowledged.ByteCount
	}
	return s.listDue(parent + 1)
}

// ObserveRelease returns what to submit after a release.
func (s *Submitter) ObserveRelease(release *history.Release) []history.Submission {
	if release.Variant > 0 {
		return nil
	}
	s.backlogBytes = max(0, s.backlogBytes-release.DataBytes)
	if release.DataBytes == 0 && !s.isFirstRound {
		s.backlogBytes = 0
	}
	s.isFirstRound = false
	return s.listDue(release.Round + 1)
}

// listDue submits only what the backlog leaves free of a round, so that later
// rounds hold one submission each again.
func (s *Submitter) listDue(number round.Number) []history.Submission {
	due := s.failed
	next := history.Submission{Node: s.node, Number: max(number, s.lastNumber+1)}
	namespace := GetNamespace(s.plan, next.Number)
	next.ByteCount = publishing.GetRoundCapacity(s.plan.GetRound(number).RowCount, namespace) - s.backlogBytes
	if s.backlogBytes > 0 {
		next.ByteCount -= (len(s.pending)+len(due))*publishing.GetEntryBytes(namespace) + publishing.ContinuationBytes
	}
	if next.ByteCount > 0 && number <= s.plan.GetLastRound() {
		due, s.lastNumber, s.backlogBytes = append(due, next), next.Number, s.backlogBytes+next.ByteCount
	}
	s.pending, s.failed = append(s.pending, due...), nil
	return due
}

// ObserveReply takes a submission that has its outcome.
func (s *Submitter) ObserveReply(reply history.Submission) {
	s.pending = slices.DeleteFunc(s.pending, func(other history.Submission) bool { return other.Number == reply.Number })
	if reply.Outcome != history.OutcomeOK {
		s.failed = append(s.failed, history.Submission{Node: s.node, Number: reply.Number, ByteCount: reply.ByteCount})
	}
}
