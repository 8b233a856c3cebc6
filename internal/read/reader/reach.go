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
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
)

const (
	// reachSampleCount is the number of random voters that checkReach asks.
	reachSampleCount = 31
	// A seal shows that a quorum is up for sealLifetimeIntervals after the newest release.
	sealLifetimeIntervals = 3
	// maxReleaseWait bounds an audit's wait before it first looks for progress.
	maxReleaseWait = time.Minute
	// After a wait in vain, checkNotSealing waits again only for a header that is stallLifetimeTimeouts progress timeouts newer.
	stallLifetimeTimeouts = 4
	// maxOpenRoundCount bounds the rounds for whose seals checkNotSealing waits.
	maxOpenRoundCount = 16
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

// getProgressTimeout returns how long a network that delays its rounds may show no progress.
func (r *Reader) getProgressTimeout() time.Duration {
	return health.GetMaxHeaderGap(r.GetNetwork().Interval)
}

// checkNotSealing returns errPartialReach if a recent round is sealed. The publisher may delay rounds, many can be open, and
// the local clock may be ahead. So it returns nil only once no round has been sealed during the progress timeout.
func (r *Reader) checkNotSealing(ctx context.Context) error {
	interval, timeout := r.GetNetwork().Interval, r.getProgressTimeout()
	var first *round.Header
	var wasFirstSealed bool
	var openRounds []round.ID
	for startedAt := r.scheduler.getTime(); ; {
		answers, err := r.collectNewestHeaders(ctx, newestQuorum)
		newest, now := round.SelectNewest(answers.headers), r.scheduler.getTime()
		if err != nil || newest == nil {
			return err
		}
		isFirstSealed := r.findEvidence(ctx, r.listResponders(answers), cmp.Or(first, newest).ID, r.hasSealOrCertificate)
		if first == nil {
			first, wasFirstSealed = newest, isFirstSealed
		}
		isRecent := now.Sub(newest.ReleasedAt) <= sealLifetimeIntervals*interval || newest.IsNewerThan(first)
		if isFirstSealed && !wasFirstSealed || isRecent && r.isNewestProven(ctx, answers, 1, r.hasSealOrCertificate) {
			return errPartialReach
		}
		if now.Sub(startedAt) > timeout {
			if slices.ContainsFunc(openRounds, func(id round.ID) bool {
				return r.findEvidence(ctx, r.listResponders(answers), id, r.hasSealOrCertificate)
			}) {
				return errPartialReach
			}
			r.stalledHeader.Store(newest)
		}
		if r.isStillStalled(ctx, answers, timeout) {
			return context.Cause(ctx)
		}
		if openRounds == nil {
			openRounds = r.listOpenRounds(ctx, r.listResponders(answers), first.Number)
		}
		if err := r.Sleep(ctx, min(interval, silentNodeDelay)); err != nil {
			return err
		}
	}
}

// listOpenRounds returns the rounds up to last that follow the newest one with a seal at sources. The oldest
// is the next to get one, however long a seal takes. The result is nil if no source has supplied headers.
func (r *Reader) listOpenRounds(ctx context.Context, sources []*membership.Record, last round.Number) []round.ID {
	var found atomic.Pointer[HeadersReply]
	count := min(last, maxOpenRoundCount)
	r.Poll(ctx, Poll{Nodes: sources, RequestTimeout: certificateTimeout}, func(ctx context.Context, source *membership.Record) bool {
		if reply, _ := r.ReadHeadersFrom(ctx, source, last-count+1, int(count)); len(reply.Headers) > 0 { // A failure counts as an empty reply.
			found.Store(&reply)
		}
		return found.Load() != nil
	})
	if found.Load() == nil {
		return nil
	}
	open := []round.ID{}
	for _, header := range slices.Backward(found.Load().Headers) {
		if r.findEvidence(ctx, sources, header.ID, r.hasSealOrCertificate) {
			break
		}
		open = append(open, header.ID)
	}
	return open
}

// isStillStalled reports whether an earlier wait of timeout without progress also covers the newest header of answers.
// It does not once that wait's newest round has a successor and a seal, because the outage may have ended.
func (r *Reader) isStillStalled(ctx context.Context, answers headerAnswers, timeout time.Duration) bool {
	stalled, newest := r.stalledHeader.Load(), round.SelectNewest(answers.headers)
	return stalled != nil && newest.ReleasedAt.Sub(stalled.ReleasedAt) < stallLifetimeTimeouts*timeout &&
		(!newest.IsNewerThan(stalled) || !r.findEvidence(ctx, r.listResponders(answers), stalled.ID, r.hasSealOrCertificate))
}

// listResponders returns the known nodes that have contributed to answers.
func (r *Reader) listResponders(answers headerAnswers) []*membership.Record {
	return slices.DeleteFunc(r.listKnownNodes(), func(node *membership.Record) bool {
		_, hasAnswered := answers.oldestRounds[node.NodeID]
		return !hasAnswered
	})
}

// isNewestProven is findEvidence at the nodes of answers, for their newest header or its parent. Rounds before first do not count.
func (r *Reader) isNewestProven(ctx context.Context, answers headerAnswers, first round.Number, check evidenceCheck) bool {
	newest := round.SelectNewest(answers.headers)
	if newest == nil || newest.Number < first {
		return false
	}
	sources := r.listResponders(answers)
	return r.findEvidence(ctx, sources, newest.ID, check) || newest.Number > first && r.findEvidence(ctx, sources, newest.GetParentID(), check)
}
