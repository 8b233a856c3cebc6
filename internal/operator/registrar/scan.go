package registrar

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	// pollTimeout bounds the wait for one member, and quorumTimeout that for enough voters.
	pollTimeout   = 3 * time.Second
	quorumTimeout = 30 * time.Second
	pollInterval  = 100 * time.Millisecond
	// slowMemberTimeout bounds the wait for members that may be up but busy.
	slowMemberTimeout = 10 * time.Second
	// maxConcurrentPolls bounds the handshakes on the operator's link.
	maxConcurrentPolls = 32
	// maxUncertifiedRounds bounds the rounds from the last certified one to the newest.
	maxUncertifiedRounds = wire.MaxRoundsPerRequest / 2
)

var (
	errUnprovenChain = errors.New("the key may have been misused; name the last genuine round with --base-round")
	errUnreadCommit  = errors.New("start or repair a node that has it, or give it up with --base-round")
)

// memberScan asks members for their newest headers, to find the header from which the
// chain continues after a change of the publisher key or the committee.
type memberScan struct {
	source    *reader.Reader
	file      *network.File
	registry  *membership.Registry
	directory *membership.Directory
	// acting is the committee whose consent the next term needs. It is nil if the network has none.
	acting *membership.Committee
	// actingTerm is the highest term that was known to have started when acting was chosen, or zero.
	actingTerm round.Term

	mutex sync.Mutex
	// newestHeaders has an entry for each member that answered. It is nil without a round.
	newestHeaders map[identity.NodeID]*round.Header
	// isVoteIntact holds those of them that have lost no receipt with their disks.
	isVoteIntact map[identity.NodeID]bool
	oldestRounds map[identity.NodeID]round.Number
	// earlierHeader is the newest header that is known apart from newestHeaders, or nil.
	earlierHeader *round.Header
	checkpoints   checkpointReports
	slowness
}

// openReader returns a reader with timeout, or with reader.DefaultTimeout if the directory takes longer to download.
func openReader(ctx context.Context, file *network.File, timeout time.Duration) (*reader.Reader, error) {
	source, err := reader.Open(reader.Options{Network: file, Timeout: timeout})
	if err != nil {
		return nil, err
	}
	if _, err := source.GetDirectory(ctx); err == nil {
		return source, nil
	}
	if err := errors.Join(source.Close(), ctx.Err()); err != nil {
		return nil, err
	}
	return reader.Open(reader.Options{Network: file})
}

// newMemberScan polls the committees, the full-custody nodes and the publishers, or other members if none of those answers.
func newMemberScan(ctx context.Context, source *reader.Reader, file *network.File, registry *membership.Registry) (*memberScan, error) {
	directory, err := source.GetDirectory(ctx)
	if err != nil {
		return nil, err
	}
	s := &memberScan{
		source: source, file: file, registry: registry, directory: directory,
		newestHeaders: map[identity.NodeID]*round.Header{}, isVoteIntact: map[identity.NodeID]bool{},
		oldestRounds: map[identity.NodeID]round.Number{},
		checkpoints: checkpointReports{
			signed: map[identity.NodeID]*checkpoint.Checkpoint{}, committeeHistories: map[identity.NodeID]round.CommitteeRanges{},
			recoveryNonces: map[identity.NodeID]uint64{},
		},
	}
	var ids []identity.NodeID
	for _, record := range directory.ListRecords() {
		if record.IsFullCustody() || registry.GetCommittee().HasSeat(record.NodeID) {
			ids = append(ids, record.NodeID)
		}
	}
	if s.pollMembers(ctx, ids, 0); len(s.newestHeaders) == 0 {
		ids = append(ids, s.listFallbackMembers(ids)...)
	}
	// Members that have just started are still catching up.
	for startedAt := time.Now(); len(s.newestHeaders) == 0; s.pollMembers(ctx, ids, 0) {
		if ctx.Err() != nil || time.Since(startedAt) > s.scaleWaitTimeout(slowMemberTimeout) {
			return nil, cmp.Or(ctx.Err(), errors.New("no member reported its newest round"))
		}
		time.Sleep(pollInterval)
	}
	s.acting = s.findActingCommittee(ctx)
	if proof := s.checkpoints.proof; proof != nil {
		s.actingTerm = proof.Checkpoint.Term
	} else if tip := s.getNewestHeader(); tip != nil {
		s.actingTerm = tip.Term
	}
	s.pollMembers(ctx, slices.DeleteFunc(s.acting.ListVoters(directory), func(id identity.NodeID) bool { return slices.Contains(ids, id) }), 0)
	return s, ctx.Err()
}

// listFallbackMembers returns the bootstrap nodes and a random sample of the members, except for asked.
func (s *memberScan) listFallbackMembers(asked []identity.NodeID) (ids []identity.NodeID) {
	for _, node := range s.file.Bootstrap {
		ids = append(ids, node.GetNodeID())
	}
	records := s.directory.ListRecords()
	for _, index := range rand.Perm(len(records))[:min(len(records), maxConcurrentPolls)] {
		ids = append(ids, records[index].NodeID)
	}
	slices.SortFunc(ids, identity.NodeID.Compare)
	return slices.DeleteFunc(slices.Compact(ids), func(id identity.NodeID) bool { return slices.Contains(asked, id) })
}

func (s *memberScan) findActingCommittee(ctx context.Context) *membership.Committee {
	tip, registered := s.getNewestHeader(), s.registry.GetCommittee()
	replacement, _ := membership.DecodeCommittee(s.file.CommitteeReplacement.Committee) // It is nil without a replacement.
	switch proof := s.checkpoints.proof; {
	case proof != nil && !s.isCommitteeReplaced(proof.Checkpoint.Term):
		return proof.Committee
	case tip == nil:
		return cmp.Or(replacement, s.registry.GetFirstCommittee(), registered)
	case s.isCommitteeReplaced(tip.Term):
		return replacement
	case tip.Term.IsZero() || registered != nil && registered.Hash == tip.Term.Committee:
		return registered
	}
	committees, _ := s.source.ReadCommittees(ctx) // After an error, Acting is nil.
	return cmp.Or(committees.Acting, registered)
}

func (s *memberScan) isCommitteeReplaced(term round.Term) bool {
	return term.Configuration < s.file.CommitteeReplacement.Version
}

// pollMembers records the newest header that each member has once it has stored a
// configuration version. It skips those that have answered.
func (s *memberScan) pollMembers(ctx context.Context, ids []identity.NodeID, version uint64) {
	timeout := pollTimeout
	if version > 0 { // A member that answers, but cannot store that version, is not slow.
		timeout = 0
	}
	s.askMembers(ctx, slices.DeleteFunc(slices.Clone(ids), s.hasAnswered), timeout, func(ctx context.Context, record *membership.Record) {
		_ = s.pollMember(ctx, record, version) // A member that fails has not answered.
	})
}

// askMembers calls ask for each of ids that has a record. A positive timeout, scaled by the slowness, bounds each call.
func (s *memberScan) askMembers(ctx context.Context, ids []identity.NodeID, timeout time.Duration, ask func(context.Context, *membership.Record)) {
	poll := reader.Poll{Nodes: s.listRecords(ids), Concurrency: maxConcurrentPolls, RequestTimeout: s.scaleTimeout(timeout)}
	s.source.Poll(ctx, poll, func(ctx context.Context, record *membership.Record) bool {
		requestedAt := time.Now()
		// ask may have the same timeout, which can expire before that of ctx.
		if ask(ctx, record); timeout > 0 && time.Since(requestedAt) >= poll.RequestTimeout {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.recordTimeout(record.NodeID, requestedAt)
		}
		return false
	})
	voters := s.registry.GetCommittee().ListVoters(s.directory)
	s.adaptTimeouts(ctx, s.source, len(voters))
	voters = slices.Concat(voters, s.acting.ListVoters(s.directory))
	slices.SortFunc(voters, identity.NodeID.Compare)
	s.countRefusals(s.source, slices.Compact(voters))
}

func (s *memberScan) listRecords(ids []identity.NodeID) (records []*membership.Record) {
	for _, id := range ids {
		if record := s.directory.GetRecord(id); record != nil {
			records = append(records, record)
		}
	}
	return records
}

func (s *memberScan) listAnswered() []identity.NodeID {
	return slices.Collect(maps.Keys(s.newestHeaders))
}

func (s *memberScan) pollMember(ctx context.Context, record *membership.Record, version uint64) error {
	ctx, cancel := context.WithTimeout(ctx, s.scaleTimeout(pollTimeout))
	defer cancel()
	for ; version > 0; time.Sleep(pollInterval) {
		stored, _, err := remote.ReadConfigurationVersion(ctx, s.source.Connect(record))
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if stored >= version {
			break
		}
	}
	reply, err := s.source.ReadHeadersFrom(ctx, record, 0, 1)
	newest := round.SelectNewest(reply.Headers)
	// A member whose log is lost or unreadable has a checkpoint without a header.
	if err == nil {
		err = s.pollCheckpoints(ctx, record)
	}
	if err == nil && !reply.IsCatchingUp {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.newestHeaders[record.NodeID], s.isVoteIntact[record.NodeID] = newest, reply.IsVoteIntact
		s.oldestRounds[record.NodeID] = reply.OldestRound
	}
	return err
}

// isVoter reports whether a member has a seat in the acting committee, or in the one that may have followed it.
func (s *memberScan) isVoter(id identity.NodeID) bool {
	return s.acting.HasSeat(id) || s.registry.GetCommittee().HasSeat(id)
}

func (s *memberScan) hasAnswered(id identity.NodeID) bool {
	_, hasAnswered := s.newestHeaders[id]
	return hasAnswered
}

func (s *memberScan) getNewestHeader() *round.Header {
	return s.file.Base.SelectParent(round.SelectNewest(slices.AppendSeq([]*round.Header{s.earlierHeader}, maps.Values(s.newestHeaders))))
}

func (s *memberScan) getNewestRound() round.Number {
	if header := s.getNewestHeader(); header != nil {
		return header.Number
	}
	return 0
}

func (s *memberScan) getQuorumStatus(committee *membership.Committee) membership.QuorumStatus {
	return committee.GetQuorumStatus(s.directory, func(record *membership.Record) bool { return s.hasAnswered(record.NodeID) })
}

func (s *memberScan) countIntactVoters(committee *membership.Committee) int {
	return committee.GetQuorumStatus(s.directory, func(record *membership.Record) bool {
		return s.hasAnswered(record.NodeID) && s.isVoteIntact[record.NodeID]
	}).LiveCount
}

// checkAnswers fails if a silent voter may know a newer certified round or checkpoint
// than the answers show. Neither a missing header nor a missing record proves that the network
// is new or that a voter never started, because a wiped disk loses both.
func (s *memberScan) checkAnswers(committee *membership.Committee) error {
	if committee == nil {
		return errNoCommittee
	}
	status, intactCount := s.getQuorumStatus(committee), s.countIntactVoters(committee)
	if status.LiveCount == status.VoterCount {
		return nil
	}
	if status.ElectionMargin >= 0 && s.isHalfIntact(committee) {
		// As in an election, one restarted voter is not relied on.
		index := slices.IndexFunc(s.checkpoints.restarted, func(id identity.NodeID) bool { return committee.HasSeat(id) && s.hasAnswered(id) })
		if index < 0 || membership.IntersectsEveryQuorum(intactCount-1, status.VoterCount) {
			return nil
		}
		return fmt.Errorf("%d of the %d voters answered, and %s has not voted since its start, so its disk may be outdated; expected one more voter",
			status.LiveCount, status.VoterCount, s.checkpoints.restarted[index])
	}
	return fmt.Errorf("%d of the %d voters answered, %d with a stored vote; expected all, or %d that include half with intact disks",
		status.LiveCount, status.VoterCount, intactCount, status.ElectionQuorum)
}

// forgetAnswers returns the members that have answered, and makes pollMembers ask them again.
func (s *memberScan) forgetAnswers() []identity.NodeID {
	ids := s.listAnswered()
	clear(s.newestHeaders)
	return ids
}

// repeatPoll replaces the answers by those that the same members give once they have stored version.
// After slowMemberTimeout it does without the remaining members, if checkAnswers accepts that.
func (s *memberScan) repeatPoll(ctx context.Context, version uint64, checkAnswers func() error) error {
	s.earlierHeader = s.getNewestHeader()
	ids := s.forgetAnswers()
	for startedAt := time.Now(); len(s.newestHeaders) < len(ids) && ctx.Err() == nil; time.Sleep(pollInterval) {
		if err := checkAnswers(); err == nil && time.Since(startedAt) > slowMemberTimeout {
			break
		} else if time.Since(startedAt) > s.scaleWaitTimeout(quorumTimeout) {
			return fmt.Errorf("%d of %d members have stopped answering: %w", len(ids)-len(s.newestHeaders), len(ids), err)
		}
		s.pollMembers(ctx, ids, version)
	}
	return ctx.Err()
}

// seatLiveMembers returns the committee that key chooses among the members that answer.
func (s *memberScan) seatLiveMembers(ctx context.Context, key ed25519.PrivateKey) []identity.NodeID {
	for members := slices.Clone(s.registry.ListMembers()); ; {
		seats := membership.SeatCommittee(key, members, s.directory)
		records := s.listRecords(slices.DeleteFunc(slices.Clone(seats), s.hasAnswered))
		// The only error is the end of ctx, after which no member answers.
		_ = s.source.CheckMembers(ctx, records, maxConcurrentPolls, s.scaleTimeout(pollTimeout), func(ctx context.Context, index int) bool {
			return s.pollMember(ctx, records[index], 0) == nil
		})
		silent := slices.DeleteFunc(slices.Clone(seats), s.hasAnswered)
		if len(silent) == 0 {
			return seats
		}
		members = slices.DeleteFunc(members, func(member membership.Member) bool { return slices.Contains(silent, member.NodeID) })
	}
}
