package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/wire"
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
// It fails if most answers prove that this client has adopted a conflicting update that hides their rounds,
// unless switchUpdates applies.
func (r *Reader) ConfirmConfiguration(ctx context.Context) error {
	if r.isConfigurationConfirmed() {
		return nil
	}
	if _, err := r.GetDirectory(ctx); err != nil {
		return err
	}
	answerCount, err := r.pollUpdates(ctx)
	if err = cmp.Or(context.Cause(ctx), err); err == nil && answerCount > 0 {
		r.confirmedAt.Store(new(r.scheduler.getTime()))
	}
	return err
}

// RequireConfiguration is ConfirmConfiguration for a caller that reads nothing else, and so needs no directory. It
// first asks the hinted members, because the download of the directory can fail. It fails unless a node answers.
func (r *Reader) RequireConfiguration(ctx context.Context) error {
	isAnswered := false
	if r.getCachedDirectory() == nil {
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
	return last != nil && r.scheduler.getTime().Sub(*last) < confirmationLifetime
}

// pollUpdates adopts the updates of a random sample of the known nodes, and returns how many answered.
func (r *Reader) pollUpdates(ctx context.Context) (int, error) {
	isFirstCheck := r.confirmedAt.Load() == nil // Later, a caller may have results that the other updates contradict.
	answerCount, prevailing, err := r.pollSample(ctx)
	if prevailing != nil && isFirstCheck && r.switchUpdates(ctx, prevailing) {
		answerCount, _, err = r.pollSample(ctx)
	}
	return answerCount, err
}

// switchUpdates replaces the updates that a client has adopted from nodes by those of other, and reports whether it did.
func (r *Reader) switchUpdates(ctx context.Context, other *network.File) bool {
	hasSwitched, _ := inspectEngine(ctx, r, func(engine *fetch.Engine) bool {
		host := engine.GetContext()
		canSwitch := r.client != nil && host.Config.Network.CanSwitchTo(other, r.client.initialVersion)
		if canSwitch {
			host.SetNetwork(other)
		}
		return canSwitch
	}) // After an error, the caller reports the conflict.
	return hasSwitched
}

// pollSample is one attempt of pollUpdates. If most of the sample proves a conflict, prevailing is the configuration of one such node.
func (r *Reader) pollSample(ctx context.Context) (answerCount int, prevailing *network.File, _ error) {
	nodes := r.listKnownNodes()
	order := r.scheduler.newRandom().Perm(len(nodes))[:min(len(nodes), configurationSampleCount)]
	pollContext, cancel := r.withTimeoutCause(ctx, max(r.timeout/2, silentNodeDelay), errNoReply)
	defer cancel()
	var matchCount, conflictCount atomic.Int64
	var isOverdue atomic.Bool
	var lastConflicting atomic.Pointer[network.File]
	cancelIfSufficient := func() {
		count := int(max(matchCount.Load(), conflictCount.Load()))
		if 2*count > len(order) || isOverdue.Load() && 4*int(matchCount.Load()) >= len(order) && matchCount.Load() >= conflictCount.Load() {
			cancel()
		}
	}
	stopTimer := r.scheduler.startTimer(silentNodeDelay, func() {
		isOverdue.Store(true)
		cancelIfSufficient()
	})
	defer stopTimer()
	// The only error is the end of pollContext.
	_ = r.RunConcurrently(pollContext, len(order), len(order), func(ctx context.Context, index int) error {
		if conflicting, err := r.readUpdatesFrom(ctx, nodes[order[index]]); err == nil {
			if conflicting != nil && !r.GetNetwork().AcceptsRoundsOf(conflicting) {
				lastConflicting.Store(conflicting)
				conflictCount.Add(1)
			} else {
				matchCount.Add(1)
			}
			cancelIfSufficient()
		}
		return nil
	})
	answerCount = int(matchCount.Load() + conflictCount.Load())
	if 2*int(conflictCount.Load()) > len(order) {
		prevailing = lastConflicting.Load()
	}
	if conflictCount.Load() > matchCount.Load() {
		return 0, prevailing, fmt.Errorf("%d of the %d nodes that answered have other updates than this client; put the cooperative's %s beside the network file: %w",
			conflictCount.Load(), answerCount, network.UpdatesFileName, network.ErrConflictingUpdate)
	}
	return answerCount, nil, nil
}

// ListConflictingMembers returns those of members that prove to have an update that conflicts with GetNetwork.
func (r *Reader) ListConflictingMembers(ctx context.Context, members []*membership.Record) (conflicting []identity.NodeID, err error) {
	hasConflict := make([]bool, len(members))
	err = r.CheckMembers(ctx, members, auditWorkerCount, r.timeout, func(ctx context.Context, index int) bool {
		ctx, cancel := r.withTimeoutCause(ctx, r.timeout, errNoReply)
		defer cancel()
		other, err := r.readUpdatesFrom(ctx, members[index])
		hasConflict[index] = other != nil
		return err == nil
	})
	for index, member := range members {
		if hasConflict[index] {
			conflicting = append(conflicting, member.NodeID)
		}
	}
	return conflicting, err
}

// readUpdatesFrom returns nil once GetNetwork has every update of node, or else the node's conflicting configuration.
func (r *Reader) readUpdatesFrom(ctx context.Context, node *membership.Record) (*network.File, error) {
	conflicting, err := r.adoptUpdatesAfter(ctx, node, r.GetNetwork())
	if !errors.Is(err, network.ErrConflictingUpdate) {
		return conflicting, err
	}
	// Only the node's whole list shows whether the registry key signed it.
	return r.adoptUpdatesAfter(ctx, node, r.GetNetwork().WithoutUpdates())
}

// adoptUpdatesAfter is readUpdatesFrom for a node that has the updates of known, or a prefix of them.
func (r *Reader) adoptUpdatesAfter(ctx context.Context, node *membership.Record, known *network.File) (conflicting *network.File, err error) {
	for hasUpdate := false; ; hasUpdate = true {
		reply, err := r.requestUpdates(ctx, node, known.GetConfigurationVersion())
		// A node of 81e0f60 sends no hash, so only its last update shows a conflict.
		if !hasUpdate && reply.GetNewestVersion() > 0 && reply.GetNewestHash() == 0 && len(reply.GetUpdates()) == 0 {
			reply, err = r.requestUpdates(ctx, node, reply.GetNewestVersion()-1)
		}
		if err != nil {
			return nil, err
		}
		if known.HasOtherHash(reply.GetNewestVersion(), reply.GetNewestHash()) {
			return nil, network.ErrConflictingUpdate
		}
		updated, err := known.ApplyUpdates(reply.GetUpdates())
		if err != nil || updated == known {
			return conflicting, err
		}
		// A concurrent request may have adopted other updates.
		isAdopted, err := inspectEngine(ctx, r, func(engine *fetch.Engine) bool {
			host := engine.GetContext()
			merged, err := host.Config.Network.ApplyUpdates(updated.EncodeUpdates())
			if err == nil && merged != host.Config.Network {
				host.SetNetwork(merged)
			}
			return err == nil
		})
		if err != nil {
			return nil, err
		}
		if known = updated; !isAdopted {
			conflicting = updated
		}
	}
}

// requestUpdates returns nil for a reply of another type.
func (r *Reader) requestUpdates(ctx context.Context, node *membership.Record, knownVersion uint64) (*wire.UpdatesReply, error) {
	message, err := r.Request(ctx, node, func(requestID uint64) wire.Control {
		return &wire.UpdatesRequest{RequestId: requestID, KnownVersion: knownVersion}
	})
	reply, _ := message.(*wire.UpdatesReply)
	return reply, err
}
