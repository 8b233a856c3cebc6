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

// seatJoinedMembers reseats the committee once members of added have joined, and returns change with that effect.
// A node outside the registry has no record, so the edit that adds it cannot seat it. After a failure, change is returned as it is.
func (r *Registrar) seatJoinedMembers(ctx context.Context, change Change, added []identity.NodeID) Change {
	fmt.Fprintf(r.Progress, "The voters keep too few columns. Waiting up to %s for the new members, to seat them.\n", joinTimeout)
	if !r.waitForRecords(ctx, added) {
		return change
	}
	reseated, err := r.editRegistryLocked(ctx, Edit{IsReseating: true})
	if err != nil {
		fmt.Fprintf(r.Progress, "Could not seat the new members: %v\n", err)
		return change
	}
	impact, final := &change.Impact, reseated.Impact
	impact.VoterCount.After, impact.StartedVoterCount.After, impact.Quorum.After = final.VoterCount.After, final.StartedVoterCount.After, final.Quorum.After
	impact.Warnings = slices.DeleteFunc(impact.Warnings, func(warning string) bool { return strings.HasSuffix(warning, reseatRemedy) })
	change.Version, impact.Warnings = reseated.Version, append(impact.Warnings, final.Warnings...)
	return change
}

// waitForRecords waits up to joinTimeout until each of ids has a record, and reports whether any has one.
func (r *Registrar) waitForRecords(ctx context.Context, ids []identity.NodeID) bool {
	absent := slices.Clone(ids)
	for deadline := time.Now().Add(joinTimeout); len(absent) > 0 && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(joinPollInterval)
		known := assessment{directory: r.downloadDirectory(ctx)}
		absent = slices.DeleteFunc(absent, func(id identity.NodeID) bool { return known.getRecord(id) != nil })
	}
	return len(absent) < len(ids)
}
