package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// reachSampleCount is the number of random voters that checkReach asks.
	reachSampleCount = 31
	// A seal shows that a quorum is up for sealLifetimeIntervals after the newest release.
	sealLifetimeIntervals = 3
	// maxReleaseWait bounds the wait for the next release in a network with a long interval.
	maxReleaseWait = time.Minute
)

var errPartialReach = fmt.Errorf("%w: the network seals new rounds, but this client reaches few of its voters", ErrUnavailable)

func (r *Reader) isReachConfirmed() bool {
	r.link.mutex.Lock()
	defer r.link.mutex.Unlock()
	return r.scheduler.getTime().Sub(r.link.reachConfirmedAt) < r.timeout
}

// checkReach fails if this client reaches few voters although a quorum is up. If none is up,
// the silent members may be gone for good, so a caller must be able to go on without them.
func (r *Reader) checkReach(ctx context.Context) (err error) {
	if _, err = r.replaceSample(ctx); err == nil && !r.reachesQuarterOfVoters(ctx) {
		err = r.checkNotSealing(ctx)
	}
	r.link.mutex.Lock()
	defer r.link.mutex.Unlock()
	if r.link.reachConfirmedAt = (time.Time{}); err == nil {
		r.link.reachConfirmedAt = r.scheduler.getTime()
	}
	return err
}

// runWithReach fails unless checkReach passes before, throughout and after run, because a partial outage can recur.
func (r *Reader) runWithReach(ctx context.Context, run func(context.Context) error) error {
	if err := r.checkReach(ctx); err != nil {
		return err
	}
	var isFinished atomic.Bool
	return r.RunConcurrently(ctx, 2, 2, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			defer isFinished.Store(true)
			return run(ctx)
		}
		for isLast := false; !isLast && err == nil; {
			if err = r.Sleep(ctx, time.Second); err == nil {
				isLast = isFinished.Load()
				err = r.checkReach(ctx)
			}
		}
		return err
	})
}

// reachesQuarterOfVoters is true if the voters are not known. A quorum is over half of them, so a sample almost never misses it.
func (r *Reader) reachesQuarterOfVoters(ctx context.Context) bool {
	proof, directory := r.GetProof(), r.getCachedDirectory()
	if proof == nil || directory == nil {
		return true
	}
	var voters []*membership.Record // A voter without a record is nil, and counts as silent.
	for _, id := range proof.Committee.ListVoters(directory) {
		voters = append(voters, directory.GetRecord(id))
	}
	ctx, cancel := r.withTimeoutCause(ctx, max(r.timeout/2, silentNodeDelay), errNoReply)
	defer cancel()
	var answerCount atomic.Int64
	isSufficient := func() bool { return 4*int(answerCount.Load()) > min(len(voters), reachSampleCount) }
	r.Poll(ctx, Poll{Nodes: voters, SampleCount: reachSampleCount}, func(ctx context.Context, voter *membership.Record) bool {
		if voter != nil {
			if _, err := r.ReadHeadersFrom(ctx, voter, 0, 1); err == nil {
				answerCount.Add(1)
			}
		}
		return isSufficient()
	})
	return isSufficient()
}

// checkNotSealing returns errPartialReach if the newest round is recent, and it or its parent is sealed.
func (r *Reader) checkNotSealing(ctx context.Context) error {
	answers, err := r.collectRecentHeaders(ctx)
	if err != nil || len(answers.headers) == 0 {
		return err
	}
	if r.isNewestProven(ctx, answers, 1, r.hasSealOrCertificate) {
		return errPartialReach
	}
	return context.Cause(ctx)
}

// isNewestProven is findEvidence at the nodes of answers, for their newest header or its parent. Rounds before first do not count.
func (r *Reader) isNewestProven(ctx context.Context, answers headerAnswers, first round.Number, check evidenceCheck) bool {
	newest := round.SelectNewest(answers.headers)
	if newest == nil || newest.Number < first {
		return false
	}
	sources := slices.DeleteFunc(r.listKnownNodes(), func(node *membership.Record) bool {
		_, hasAnswered := answers.oldestRounds[node.NodeID]
		return !hasAnswered
	})
	return r.findEvidence(ctx, sources, newest.ID, check) || newest.Number > first && r.findEvidence(ctx, sources, newest.GetParentID(), check)
}

// collectRecentHeaders is collectNewestHeaders, but returns no header unless the newest is recent. The
// local clock may be ahead, so a header is old only once no newer one has followed for a seal's lifetime.
func (r *Reader) collectRecentHeaders(ctx context.Context) (headerAnswers, error) {
	interval := r.GetNetwork().Interval
	lifetime := sealLifetimeIntervals * interval
	var first *round.Header
	for startedAt := r.scheduler.getTime(); ; {
		answers, err := r.collectNewestHeaders(ctx, newestQuorum)
		newest, now := round.SelectNewest(answers.headers), r.scheduler.getTime()
		first = cmp.Or(first, newest)
		if err != nil || newest == nil || now.Sub(newest.ReleasedAt) <= lifetime || newest.IsNewerThan(first) {
			return answers, err
		}
		if now.Sub(startedAt) > min(lifetime, maxReleaseWait) {
			r.oldHeader.Store(first)
		}
		if !first.IsNewerThan(r.oldHeader.Load()) {
			return headerAnswers{}, nil
		}
		if err := r.Sleep(ctx, min(interval, silentNodeDelay)); err != nil {
			return headerAnswers{}, err
		}
	}
}
