package registrar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// dialTimeout is the time that a member has to answer, and so to get a seat.
const dialTimeout = 5 * time.Second

// liveness is what dials showed.
type liveness struct {
	// live has the members that answered, among the acting voters and the best ranked for a seat.
	live *membership.Directory
	// acting is nil if no node supplied that committee.
	acting *membership.Committee
	// seatableCount is the size of a committee if every member that has started were up.
	seatableCount int
}

// probeMembers dials members in the order of their rank, until those that are up fill a committee.
func (r *Registrar) probeMembers(ctx context.Context, key ed25519.PrivateKey, assessed assessment) (liveness, error) {
	source, err := openReader(ctx, r.Network, dialTimeout)
	if err != nil {
		return liveness{}, err
	}
	defer source.Close()
	committees, err := source.ReadCommittees(ctx)
	if err != nil {
		fmt.Fprintf(r.Progress, "Could not read the acting committee: %v\n", err)
	}
	members := assessed.members
	candidates := membership.SeatCommittee(key, members, assessed.directory)
	result := liveness{acting: committees.Acting, seatableCount: len(candidates), live: membership.NewDirectory(nil)}
	candidates = append(candidates, assessed.listVoters(cmp.Or(committees.Acting, committees.Registered))...)
	isDialed := map[identity.NodeID]bool{}
	for seatCount := 0; len(candidates) > 0 && seatCount < membership.MaxCommitteeSize; {
		var records []*membership.Record
		for _, id := range candidates {
			if record := assessed.getRecord(id); record != nil && !isDialed[id] {
				records, isDialed[id] = append(records, record), true
			}
		}
		answered, err := source.ListLiveMembers(ctx, records)
		if err != nil {
			return liveness{}, err
		}
		result.live = membership.NewDirectory(slices.Concat(result.live.ListRecords(), answered))
		seatCount = len(membership.SeatCommittee(key, members, result.live))
		undialed := slices.DeleteFunc(slices.Clone(members), func(member membership.Member) bool { return isDialed[member.NodeID] })
		candidates = membership.SeatCommittee(key, undialed, assessed.directory)
	}
	return result, nil
}
