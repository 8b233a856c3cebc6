package registrar

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

// joinTimeout bounds the wait for the records of added members.
const joinTimeout, joinPollInterval = 30 * time.Second, time.Second

// seatAddedMembers reseats the committee with the members of added, and returns change with that effect. After a failure, it keeps the last result.
// A node outside the registry has no record, so the edit that adds it cannot tell whether it is running.
//
// Those that have not joined get a seat only if the others keep too few columns. That weakens
// no quorum, because a committee with unstarted voters takes over only if it can spare them.
func (r *Registrar) seatAddedMembers(ctx context.Context, change Change, added []identity.NodeID) Change {
	fmt.Fprintf(r.Progress, "The voters keep too few columns. Waiting up to %s for the new members, to seat them.\n", joinTimeout)
	absent := r.waitForRecords(ctx, added)
	var err error
	if len(absent) < len(added) {
		err = r.reseatCommittee(ctx, &change, nil)
	}
	if err != nil {
		fmt.Fprintf(r.Progress, "Could not seat the new members: %v\n", err)
	} else if slices.ContainsFunc(change.Impact.Warnings, isColumnWarning) {
		change = r.seatUnstartedMembers(ctx, change, absent)
	}
	return change
}

// seatUnstartedMembers gives the free seats of a committee with too few columns to members without a record, so that their start ends the stall.
func (r *Registrar) seatUnstartedMembers(ctx context.Context, change Change, unstarted []identity.NodeID) Change {
	if len(unstarted) == 0 {
		return change
	}
	if err := r.reseatCommittee(ctx, &change, unstarted); err != nil {
		fmt.Fprintf(r.Progress, "Could not seat the members that have not started: %v\n", err)
		return change
	}
	change.Impact.Warnings = append(slices.DeleteFunc(change.Impact.Warnings, isColumnWarning), fmt.Sprintf(
		"The running voters keep too few columns for a certificate. Start the new members, of which %d have not joined; they need no further command. "+
			"If one will not start, run 'colonnade registry committee --reseat' once the others are up.", len(unstarted)))
	return change
}

func isColumnWarning(warning string) bool { return strings.HasSuffix(warning, reseatRemedy) }

// reseatCommittee seats the members that are up and unstartedSeats, and adds the effect to change.
func (r *Registrar) reseatCommittee(ctx context.Context, change *Change, unstartedSeats []identity.NodeID) error {
	reseated, err := r.editRegistryLocked(ctx, Edit{IsReseating: true, unstartedSeats: unstartedSeats})
	if err != nil {
		return err
	}
	change.addReseating(reseated)
	return nil
}

// addReseating adds the effect of a later edit that has only reseated the committee.
func (c *Change) addReseating(reseated Change) {
	impact, final := &c.Impact, reseated.Impact
	impact.VoterCount.After, impact.StartedVoterCount.After, impact.Quorum.After = final.VoterCount.After, final.StartedVoterCount.After, final.Quorum.After
	c.Version, impact.Warnings = reseated.Version, append(slices.DeleteFunc(impact.Warnings, isColumnWarning), final.Warnings...)
}

// waitForRecords waits up to joinTimeout until each of ids has a record, and returns those without one.
func (r *Registrar) waitForRecords(ctx context.Context, ids []identity.NodeID) []identity.NodeID {
	absent := slices.Clone(ids)
	for deadline := time.Now().Add(joinTimeout); len(absent) > 0 && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(joinPollInterval)
		known := assessment{directory: r.downloadDirectory(ctx)}
		absent = slices.DeleteFunc(absent, func(id identity.NodeID) bool { return known.getRecord(id) != nil })
	}
	return absent
}
