package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	// configurationSampleCount is the number of random nodes that ConfirmConfiguration asks.
	configurationSampleCount = 31
	// confirmationLifetime is how long a client relies on one check for configuration updates.
	confirmationLifetime = time.Minute
)

// ConfirmConfiguration precedes each read whose result rests on signatures alone. It adopts the updates of a
// random sample of the members and bootstrap nodes, so that a few stale nodes cannot hide a revocation.
// It returns once most of them have answered, or a quarter after silentNodeDelay, or at the timeout.
// GetConfigurationCheck then says whether the answers were enough.
// It fails if most answers prove a branch that conflicts with this client's. A node learns of updates by itself.
func (r *Reader) ConfirmConfiguration(ctx context.Context) error {
	if r.isConfigurationConfirmed() || r.host.Store != nil {
		return nil
	}
	if err := r.waitForMembers(ctx); err != nil {
		return err
	}
	isSampled := r.getSample() != nil
	answerCount, err := r.pollUpdates(ctx)
	if isSampled && (err != nil || !r.GetConfigurationCheck().IsConfirmed) {
		// The node that supplied the sample may have omitted the members that are up to date.
		if _, err = r.GetDirectory(ctx); err == nil {
			answerCount, err = r.pollUpdates(ctx)
		}
	}
	if err = cmp.Or(context.Cause(ctx), err); err == nil && answerCount > 0 {
		r.confirmedAt.Store(new(r.scheduler.getTime()))
	}
	return err
}

// RequireConfiguration is ConfirmConfiguration for a caller that reads nothing else, and so needs no directory. It
// first asks the hinted members, because the download of the directory can fail. It fails unless a node answers.
func (r *Reader) RequireConfiguration(ctx context.Context) error {
	isAnswered := false
	if r.getCachedMembers() == nil {
		if err := r.downloadFromAny(ctx, nil, &progressClock{}, r.downloadHints); err != nil {
			return err
		}
		answerCount, err := r.pollUpdates(ctx)
		if err != nil {
			return err
		}
		isAnswered = answerCount >= newestQuorum // A wiped node also answers, but knows no others.
	}
	err := r.ConfirmConfiguration(ctx)
	switch {
	case isAnswered && (err == nil || errors.Is(err, ErrUnavailable)):
		return nil
	case err == nil && !r.isConfigurationConfirmed():
		return fmt.Errorf("%w: no node answered the request for configuration updates", ErrUnavailable)
	}
	return err
}

func (r *Reader) isConfigurationConfirmed() bool {
	last := r.confirmedAt.Load()
	if last == nil || r.scheduler.getTime().Sub(*last) >= confirmationLifetime {
		return false
	}
	file, version := r.GetNetwork(), r.configurationCheck.Load().Version
	return file.HasVersion(version) || version > file.GetConfigurationVersion() // A switch to another branch ends the confirmation.
}

// pollUpdates adopts the updates of a random sample of the known nodes, and returns how many answered.
func (r *Reader) pollUpdates(ctx context.Context) (int, error) {
	nodes, check := r.drawConfigurationSample()
	sampleCount := check.SampleCount
	pollContext, cancel := r.withTimeoutCause(ctx, max(r.timeout/2, silentNodeDelay), errNoReply)
	defer cancel()
	var tally branchTally
	var isOverdue atomic.Bool
	cancelIfSufficient := func() {
		matchCount, conflictCount := tally.countBranches(r.GetNetwork())
		if check.isSufficient(matchCount) || 2*conflictCount > sampleCount ||
			isOverdue.Load() && 4*matchCount >= sampleCount && matchCount >= conflictCount {
			cancel()
		}
	}
	stopTimer := r.scheduler.startTimer(silentNodeDelay, func() {
		isOverdue.Store(true)
		cancelIfSufficient()
	})
	defer stopTimer()
	r.Poll(pollContext, Poll{Nodes: nodes, Concurrency: sampleCount}, func(ctx context.Context, node *membership.Record) bool {
		if branch, err := r.readUpdatesFrom(ctx, node); err == nil {
			tally.addBranch(branch)
			cancelIfSufficient()
		}
		return false
	})
	own := r.GetNetwork()
	if rival := tally.findMajorityRival(own, sampleCount); rival != nil {
		var err error
		if own, err = r.adoptBranch(ctx, rival, true); err != nil {
			return 0, err
		}
	}
	matchCount, conflictCount := tally.countBranches(own)
	finished := check // The timer's function may still read check.
	finished.Version = own.GetConfigurationVersion()
	r.recordConfigurationCheck(finished, matchCount)
	if conflictCount > matchCount {
		return 0, fmt.Errorf("%d of the %d nodes that answered have other updates than this client; put the cooperative's %s beside the network file: %w",
			conflictCount, matchCount+conflictCount, network.UpdatesFileName, network.ErrConflictingUpdate)
	}
	return matchCount + conflictCount, nil
}

// branchTally collects the branches of several nodes. It is safe for concurrent use.
type branchTally struct {
	mutex    sync.Mutex
	branches []*network.File
}

func (t *branchTally) addBranch(branch *network.File) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.branches = append(t.branches, branch)
}

// countBranches returns how many of the nodes have own or will switch to it, and how many will not.
func (t *branchTally) countBranches(own *network.File) (matchCount, conflictCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, branch := range t.branches {
		if isConflicting(own, branch) {
			conflictCount++
		}
	}
	return len(t.branches) - conflictCount, conflictCount
}

// findMajorityRival returns the highest of the branches that are rivals of own, if most of sampleCount nodes have one, and otherwise nil.
func (t *branchTally) findMajorityRival(own *network.File, sampleCount int) *network.File {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	rivals := slices.DeleteFunc(slices.Clone(t.branches), func(branch *network.File) bool { return !own.IsRivalOf(branch) })
	if 2*len(rivals) <= sampleCount {
		return nil
	}
	return slices.MaxFunc(rivals, func(a, b *network.File) int {
		return cmp.Compare(a.GetConfigurationVersion(), b.GetConfigurationVersion())
	})
}

// isConflicting reports whether a node with branch, which may be nil, does not switch to own when it learns of it.
func isConflicting(own, branch *network.File) bool {
	if branch == nil {
		return false
	}
	_, err := own.SelectBranch(branch)
	return err != nil || own.IsRivalOf(branch)
}

// ListConflictingMembers returns those of members that prove to have an update that conflicts with GetNetwork.
func (r *Reader) ListConflictingMembers(ctx context.Context, members []*membership.Record) (conflicting []identity.NodeID, err error) {
	branches := make([]*network.File, len(members))
	err = r.CheckMembers(ctx, members, auditWorkerCount, r.timeout, func(ctx context.Context, index int) bool {
		ctx, cancel := r.withTimeoutCause(ctx, r.timeout, errNoReply)
		defer cancel()
		branch, err := r.readUpdatesFrom(ctx, members[index])
		branches[index] = branch
		return err == nil
	})
	for index, member := range members {
		if isConflicting(r.GetNetwork(), branches[index]) {
			conflicting = append(conflicting, member.NodeID)
		}
	}
	return conflicting, err
}

// readUpdatesFrom returns the branch of node, or GetNetwork if that contains it. It adopts a branch that supersedes GetNetwork.
func (r *Reader) readUpdatesFrom(ctx context.Context, node *membership.Record) (*network.File, error) {
	branch, err := remote.DownloadBranch(ctx, r.Connect(node), r.GetNetwork())
	if err != nil {
		return nil, err
	}
	_, err = r.adoptBranch(ctx, branch, false)
	return branch, err
}

// adoptBranch switches to branch if that supersedes GetNetwork, and returns the branch that is then in force.
// Only a client discards a launch or a replacement, and only with hasMajority.
func (r *Reader) adoptBranch(ctx context.Context, branch *network.File, hasMajority bool) (*network.File, error) {
	pinnedVersion := uint64(network.AllVersions)
	if r.client != nil {
		pinnedVersion = r.client.initialVersion
	}
	return inspectEngine(ctx, r, func(engine *fetch.Engine) *network.File {
		host := engine.GetContext()
		if own := host.Config.Network; own.IsSupersededBy(branch, pinnedVersion) && (!own.IsRivalOf(branch) || hasMajority && r.client != nil) {
			host.SetNetwork(branch)
		}
		return host.Config.Network
	})
}
