package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

const (
	// CustomerNamespace is the namespace of a Customer.
	CustomerNamespace = "customer"
	// A customer's submission has the number firstCustomerNumber plus its length, which is unique.
	firstCustomerNumber = 1 << 32
	minCustomerBytes    = 1000
	// One submission in largeSubmissionPeriod is longer than a round.
	largeSubmissionPeriod = 10
	// One acknowledgement in lostReplyPeriod is treated as lost.
	lostReplyPeriod = 3
)

// Customer decides what a client with idempotency keys submits. It tries the publishers in turn
// until one acknowledges, also while an earlier request is unanswered. It is not safe for concurrent use.
type Customer struct {
	plan       *scenario.Plan
	publishers []int
	random     *rand.Rand
	// leaderIndex is the index in publishers of the last one that acknowledged.
	leaderIndex  int
	createdCount int
	open         []*customerSubmission
}

type customerSubmission struct {
	byteCount, publisherIndex int
	dueAt                     time.Duration
}

// NewCustomer returns the customer of a plan with Checks.SubmitEvery, which can reach the nodes in publishers.
func NewCustomer(plan *scenario.Plan, publishers []int) *Customer {
	return &Customer{plan: plan, publishers: publishers, random: plan.NewRandom("customer", 0)}
}

// DescribeRequest returns the namespace and the idempotency key of a submission. Every
// retry has the same key, also that of another publisher's Submitter.
func DescribeRequest(plan *scenario.Plan, submission history.Submission) (namespace, key string) {
	key = getKey(submission.Number, int64(submission.ByteCount))
	if submission.IsKeyed {
		return CustomerNamespace, key
	}
	return GetNamespace(plan, submission.Number), key
}

// getKey includes byteCount, because two Submitters can give one number two lengths.
func getKey(number uint64, byteCount int64) string { return fmt.Sprint(number, "-", byteCount) }

// ListDue returns what to submit at a time of the plan.
func (c *Customer) ListDue(now time.Duration) (due []history.Submission) {
	lastRelease := c.plan.Rounds[len(c.plan.Rounds)-1].At
	for ; time.Duration(c.createdCount)*c.plan.Checks.SubmitEvery.Duration <= min(now, lastRelease); c.createdCount++ {
		byteCount := minCustomerBytes + 2*c.createdCount
		if c.random.IntN(largeSubmissionPeriod) == 0 {
			byteCount += c.plan.RowCount*round.RowPayloadBytes + 1
		}
		c.open = append(c.open, &customerSubmission{byteCount: byteCount, publisherIndex: c.leaderIndex})
	}
	for _, open := range c.open {
		if open.dueAt <= now {
			due = append(due, history.Submission{
				Node: c.publishers[open.publisherIndex], Number: firstCustomerNumber + uint64(open.byteCount),
				ByteCount: open.byteCount, IsKeyed: true,
			})
			open.dueAt, open.publisherIndex = now+2*c.plan.Interval, (open.publisherIndex+1)%len(c.publishers)
		}
	}
	return due
}

// ObserveReply takes a submission that got its outcome at a time of the plan.
func (c *Customer) ObserveReply(reply history.Submission, now time.Duration) {
	index := slices.IndexFunc(c.open, func(open *customerSubmission) bool { return open.byteCount == reply.ByteCount })
	switch {
	case index < 0:
	case reply.Outcome != history.OutcomeOK:
		c.open[index].dueAt = min(c.open[index].dueAt, now+c.plan.Interval/8)
	case c.random.IntN(lostReplyPeriod) == 0:
		c.open[index].dueAt = now + time.Duration(c.random.Int64N(int64(3*c.plan.Interval)))
	default:
		c.open, c.leaderIndex = slices.Delete(c.open, index, index+1), slices.Index(c.publishers, reply.Node)
	}
}
