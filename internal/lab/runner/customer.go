package runner

import (
	"context"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/lab/workload"
)

const customerPollPeriod = 250 * time.Millisecond

// runCustomer submits to this host's publishers until the timeline ends.
func (r *run) runCustomer(schedule schedule) {
	var indexes []int
	publishers := map[int]*publisher{}
	for _, node := range r.nodes {
		if node.publisher != nil {
			indexes, publishers[node.Index] = append(indexes, node.Index), node.publisher
		}
	}
	var requests sync.WaitGroup
	var mutex sync.Mutex // It guards customer.
	customer := workload.NewCustomer(r.plan, indexes)
	for schedule.waitUntil(history.Now().Add(customerPollPeriod)) {
		mutex.Lock()
		for _, submission := range customer.ListDue(history.Now().Sub(r.origin)) {
			requests.Go(func() {
				reply := publishers[submission.Node].submitData(schedule.timeline, submission)
				mutex.Lock()
				defer mutex.Unlock()
				customer.ObserveReply(reply, reply.End.Sub(r.origin))
			})
		}
		mutex.Unlock()
	}
	requests.Wait()
}

// runFollower lists the customer's namespace with one client, four times in each interval.
func (r *run) runFollower(schedule schedule) error {
	return r.useNewReader(0, func(client traffic.Reader) {
		lister := client.NewLister(workload.CustomerNamespace, true)
		for at := r.origin; schedule.waitUntil(at); at = history.Now().Add(r.plan.Interval / 4) {
			r.recordListing(schedule.requests, lister)
		}
	})
}

// runListings lists the customer's namespace with a new client in each interval.
func (r *run) runListings(schedule schedule) (err error) {
	for at := r.getTime(r.plan.Interval); err == nil && schedule.waitUntil(at); at = history.Now().Add(r.plan.Interval) {
		err = r.listWithNewReader(schedule.requests)
	}
	return err
}

func (r *run) listWithNewReader(ctx context.Context) error {
	return r.useNewReader(0, func(client traffic.Reader) {
		r.recordListing(ctx, client.NewLister(workload.CustomerNamespace, false))
	})
}

func (r *run) recordListing(ctx context.Context, lister *traffic.Lister) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	oldest, _ := r.getReadableRounds()
	r.writer.Write(history.Record{Listing: new(lister.ListRounds(ctx, oldest))})
}

// hasCustomer reports whether the plan has a customer, and this host runs it.
func (r *run) hasCustomer() bool {
	return r.plan.Checks.SubmitEvery.Duration > 0 && r.cluster.isLocal(scenario.PublisherIndex)
}
