package reader

import (
	"context"
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

// ReadCommittees returns the registry's committee, and the one that is acting.
func (r *Reader) ReadCommittees(ctx context.Context) (coverage.Committees, error) {
	if _, err := r.GetDirectory(ctx); err != nil {
		return coverage.Committees{}, err
	}
	newest, err := r.ReadNewestHeader(ctx)
	if err != nil && !errors.Is(err, errNoRound) {
		return coverage.Committees{}, err
	}
	return r.readCommitteesAt(ctx, newest)
}

// readCommitteesAt is ReadCommittees for a caller that has read the newest header, which is nil without a round.
func (r *Reader) readCommitteesAt(ctx context.Context, newest *round.Header) (coverage.Committees, error) {
	if newest != nil {
		if _, err := r.readCheckpointAt(ctx, newest); err != nil && !errors.Is(err, errNoCheckpoint) {
			return coverage.Committees{}, err
		}
	}
	committees := coverage.FindCommittees(r.GetNetwork(), r.getRegistry(), newest, r.GetProof(), nil)
	// Without a checkpoint, only a certificate has the committee. The newest rounds may have none.
	for age := uint64(1); committees.Acting == nil && newest != nil && age < 2*newest.Number; age *= 2 {
		header, err := r.ReadHeader(ctx, round.ID{Number: newest.Number + 1 - min(age, newest.Number)})
		if err != nil || header.Term.IsZero() || header.Term.Committee != newest.Term.Committee {
			break
		}
		if found, err := r.askForCertificate(ctx, header.ID, certificateTimeout); err == nil {
			committees.Acting = found.Committee
		}
	}
	return committees, context.Cause(ctx)
}

// getRegistry returns the downloaded registry, or nil.
func (r *Reader) getRegistry() *membership.Registry {
	r.directory.mutex.Lock()
	defer r.directory.mutex.Unlock()
	return r.directory.registry
}

// ListLiveMembers returns those of members that accept a connection, or refuse it at their limit, within Options.Timeout.
func (r *Reader) ListLiveMembers(ctx context.Context, members []*membership.Record) (live []*membership.Record, _ error) {
	isLive := make([]bool, len(members))
	err := r.CheckMembers(ctx, members, auditWorkerCount, r.timeout, func(ctx context.Context, index int) bool {
		isLive[index] = r.isReachable(ctx, members[index]) || r.WasRefusedBy(members[index].NodeID)
		return isLive[index]
	})
	for index, member := range members {
		if isLive[index] {
			live = append(live, member)
		}
	}
	return live, err
}
