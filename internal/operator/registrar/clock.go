package registrar

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// maxClockOffset bounds the difference between the clocks of the signing machine and most bootstrap nodes.
const maxClockOffset = time.Minute

// recoveryVersionIncrement exceeds the number of changes that a restore can have lost. While an update that
// a wrong clock has signed is in the future, all later versions are consecutive.
const recoveryVersionIncrement = 1 << 20

// versionKind says which lost updates a version must supersede.
type versionKind int

const (
	ordinaryVersion versionKind = iota
	// recoveryVersion is that of a replacement or a chosen base.
	recoveryVersion
	launchVersion
)

func (r *Registrar) getTime() time.Time {
	if r.Clock != nil {
		return r.Clock()
	}
	return time.Now()
}

func (r *Registrar) listWrongOffsets() []time.Duration {
	return slices.DeleteFunc(slices.Clone(r.clockOffsets), func(offset time.Duration) bool { return offset.Abs() <= maxClockOffset })
}

// consultVoterClocks replaces clockOffsets by those of the voters, if the bootstrap nodes dispute this machine's clock
// and most voters confirm it. Two dishonest bootstrap nodes could otherwise prevent every update, including their removal.
func (p *voterPoll) consultVoterClocks(ctx context.Context) {
	if 2*len(p.listWrongOffsets()) <= len(p.clockOffsets) {
		return
	}
	var mutex sync.Mutex
	var offsets []time.Duration
	voters := p.members.registry.GetCommittee().ListVoters(p.members.directory)
	p.members.askMembers(ctx, voters, pollTimeout, func(ctx context.Context, voter *membership.Record) {
		_, nodeTime, err := remote.ReadConfigurationVersion(ctx, p.members.source.Connect(voter))
		if offset := nodeTime.Sub(p.getTime()); err == nil && offset.Abs() <= maxClockOffset {
			mutex.Lock()
			defer mutex.Unlock()
			offsets = append(offsets, offset)
		}
	})
	if 2*len(offsets) > len(voters) {
		p.clockOffsets = offsets
	}
}

// chooseVersion returns the time in microseconds, or else a version after highestVersion.
//
// Only that time orders a recovery after the updates that a restore has lost, so no update may be signed before its
// time, and no recovery after it. Either this machine's clock or the median of the nodes' clocks may be wrong. So an
// ordinary update takes the earlier of both, and a recovery takes the later one and waits until both have passed it.
// Both must be within maxClockOffset, because a few nodes could otherwise use up the versions.
func (r *Registrar) chooseVersion(ctx context.Context, highestVersion uint64, kind versionKind) (uint64, error) {
	now := r.getTime()
	wrongOffsets := r.listWrongOffsets()
	if 2*len(wrongOffsets) > len(r.clockOffsets) {
		return 0, fmt.Errorf("this machine's clock shows %s, and differs from those of %d of %d bootstrap nodes by more than %s (one by %s); "+
			"correct the wrong clocks, because an update's version is its time",
			now.UTC().Format(time.RFC3339), len(wrongOffsets), len(r.clockOffsets), maxClockOffset, wrongOffsets[0].Abs().Round(time.Second))
	}
	if !r.isLaunched() && kind != launchVersion {
		// Wiped nodes look like those of a new network. This version is below that of every launch, so it replaces no confirmed update.
		return max(round.MinClockVersion+uint64(max(0, now.UnixMilli())), highestVersion+1), nil
	}
	var minOffset, maxOffset time.Duration // An even count has two medians.
	if count := len(r.clockOffsets); count > 0 {
		offsets := slices.Sorted(slices.Values(r.clockOffsets))
		minOffset, maxOffset = min(max(offsets[(count-1)/2], -maxClockOffset), 0), max(min(offsets[count/2], maxClockOffset), 0)
	}
	signedAt, increment := now.Add(minOffset), uint64(1)
	if kind != ordinaryVersion {
		signedAt, increment = now.Add(maxOffset), recoveryVersionIncrement
		difference := maxOffset - minOffset
		if difference > time.Second {
			fmt.Fprintf(r.Progress, "Waiting %s, by which this machine's clock differs from those of the bootstrap nodes.\n", difference.Round(time.Second))
		}
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(difference):
		}
	}
	if version := uint64(max(round.MinClockVersion, signedAt.UnixMicro())); version > highestVersion {
		return version, nil
	}
	return highestVersion + increment, nil
}
