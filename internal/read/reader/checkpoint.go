package reader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	// checkpointSampleCount is the size of a random sample of the full-custody nodes, or of a round's holders.
	checkpointSampleCount = 3
	// pollTimeout bounds the wait of PollCheckpoint. Later replies serve the next call.
	pollTimeout = 500 * time.Millisecond
)

var errNoCheckpoint = fmt.Errorf("%w: no node supplied a committed checkpoint", ErrUnavailable)

// proofCache holds the newest verified proof, or nil.
type proofCache struct {
	mutex sync.Mutex
	proof *checkpoint.Proof
}

// addProof keeps proof, which may be nil, if it is the newest, and returns the newest.
func (r *Reader) addProof(proof *checkpoint.Proof) *checkpoint.Proof {
	cache := &r.proofs
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if proof.Supersedes(r.GetNetwork(), cache.proof) {
		cache.proof = proof
	}
	if cached := cache.proof.GetCheckpoint(); cached != nil && cached.IsReplaced(r.GetNetwork()) {
		cache.proof = nil
	}
	return cache.proof
}

// GetProof returns the newest proof that any call has read, or nil.
func (r *Reader) GetProof() *checkpoint.Proof { return r.addProof(nil) }

func (r *Reader) getCheckpoint() *checkpoint.Checkpoint {
	return checkpoint.SelectNewest(r.GetProof().GetCheckpoint(), checkpoint.GetBase(r.GetNetwork()))
}

// ReadCheckpoint returns the newest committed checkpoint. It is at least that of the last
// acknowledgement, if a node that stored its proof answers and one that is asked has its header. ConfirmCheckpoint tests that.
func (r *Reader) ReadCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	newest, err := r.ReadNewestHeader(ctx)
	if err != nil {
		return nil, err
	}
	return r.readCheckpointAt(ctx, newest)
}

// readCheckpointAt is ReadCheckpoint for a caller that has read the newest header.
func (r *Reader) readCheckpointAt(ctx context.Context, newest *round.Header) (_ *checkpoint.Checkpoint, err error) {
	isSampled := r.getSample() != nil
	search := r.newCheckpointSearch(newest)
	if search.askLeader(ctx) {
		return search.getResult(ctx)
	}
	if isSampled {
		if search.askHolders(ctx); search.isComplete() {
			return search.getResult(ctx)
		}
		if search.directory, err = r.GetDirectory(ctx); err != nil {
			return nil, err
		}
		if search.askLeader(ctx) {
			return search.getResult(ctx)
		}
	}
	if !search.isComplete() && search.lacksMostRecords() {
		if search.directory, err = r.RefreshDirectory(ctx); err != nil {
			return nil, err
		}
	}
	search.askHolders(ctx)
	if !search.isComplete() && search.lacksMostRecords() {
		return nil, fmt.Errorf("%w: the nodes that answered know too few members to find the newest checkpoint", ErrUnavailable)
	}
	return search.getResult(ctx)
}

// askLeader asks the publishers and some full-custody nodes, and reports whether their answers end the search.
func (s *checkpointSearch) askLeader(ctx context.Context) bool {
	s.askSources(ctx, s.drawSample(s.directory.ListFullCustody()), s.directory.ListPublishers())
	known := s.reader.getCheckpoint()
	isCurrent := known != nil && known.Term == s.newest.Term && known.Round.Number+1 >= s.newest.Number
	return isCurrent && s.hasLeaderAnswered.Load() && s.answerCount.Load() > 1
}

// askHolders asks every node of the directory that may have the proof of an undecided round.
func (s *checkpointSearch) askHolders(ctx context.Context) {
	// The samples raise the known checkpoint, which leaves few rounds whose holders must all be asked.
	var samples [][]*membership.Record
	for _, holders := range s.listHoldersByRound() {
		samples = append(samples, s.drawSample(holders))
	}
	s.askSources(ctx, samples...)
	hadCheckpoint := s.reader.getCheckpoint() != nil
	s.askSources(ctx, s.listHoldersByRound()...)
	if !hadCheckpoint && s.reader.getCheckpoint() != nil {
		// In a term without seals, the first checkpoint adds earlier rounds to listHoldersByRound.
		s.askSources(ctx, s.listHoldersByRound()...)
	}
}

// PollCheckpoint is ReadCheckpoint for a caller that repeats it. It asks only a few random nodes.
func (r *Reader) PollCheckpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	newest, err := r.ReadNewestHeader(ctx)
	if err != nil {
		return nil, err
	}
	search := r.newCheckpointSearch(newest)
	if holders := search.listHoldersByRound(); len(holders) > 0 {
		pollContext, cancel := r.withTimeoutCause(ctx, pollTimeout, errNoReply)
		defer cancel()
		search.askSources(pollContext, search.drawSample(search.directory.ListFullCustody()),
			search.drawSample(holders[r.scheduler.newRandom().IntN(len(holders))]))
	}
	if known := r.getCheckpoint(); known != nil {
		return known, nil
	}
	return search.getResult(ctx)
}

// checkpointSearch asks nodes for a proof until a checkpoint decides the newest header.
type checkpointSearch struct {
	reader    *Reader
	directory *membership.Directory
	newest    *round.Header
	isAsked   map[identity.NodeID]bool

	answerCount atomic.Int64
	// hasLeaderAnswered is set if the publisher of newest still holds its term. After a restart it may lack the last proof.
	hasLeaderAnswered atomic.Bool
}

func (r *Reader) newCheckpointSearch(newest *round.Header) *checkpointSearch {
	if r.host.Store != nil {
		// The only error is the reader's end, which the search reports.
		own, _ := inspectEngine(r.lifetime, r, func(engine *fetch.Engine) *checkpoint.Proof { return engine.GetContext().Proof })
		r.addProof(own)
	}
	return &checkpointSearch{reader: r, directory: r.getCachedMembers(), newest: newest, isAsked: map[identity.NodeID]bool{}}
}

func (s *checkpointSearch) isComplete() bool {
	return s.reader.getCheckpoint().IsAfter(s.newest.Term, s.newest.Number-1)
}

// lacksMostRecords reports whether the directory lacks most of the members that signed the known
// proof, as that of a wiped node does. It then also lacks the holders of a newer proof.
func (s *checkpointSearch) lacksMostRecords() bool {
	proof, registry := s.reader.GetProof(), s.reader.getRegistry()
	if proof == nil {
		return false
	}
	missingCount := 0
	for _, vote := range proof.Votes {
		if signer := vote.GetSigner(); registry.HasMember(signer) && s.directory.GetRecord(signer) == nil {
			missingCount++
		}
	}
	return 2*missingCount > len(proof.Votes)
}

func (s *checkpointSearch) getResult(ctx context.Context) (*checkpoint.Checkpoint, error) {
	if err := errors.Join(context.Cause(ctx), context.Cause(s.reader.lifetime)); err != nil {
		return nil, err
	}
	switch known := s.reader.getCheckpoint(); {
	case known == nil && !s.newest.Term.IsSealing():
		return nil, fmt.Errorf("%w, because the publishers run an earlier version; upgrade them first", errNoCheckpoint)
	case known == nil || s.answerCount.Load() == 0 && !s.isComplete():
		return nil, errNoCheckpoint
	default:
		return known, nil
	}
}

func (s *checkpointSearch) drawSample(records []*membership.Record) []*membership.Record {
	return s.reader.drawSample(records, checkpointSampleCount)
}

// listHoldersByRound returns the nodes that may have the proof of each undecided round, the newest round first.
func (s *checkpointSearch) listHoldersByRound() (holders [][]*membership.Record) {
	if s.isComplete() {
		return nil
	}
	// The holders repeat after round.ColumnCount rounds.
	decided := s.newest.Number - min(s.newest.Number, round.ColumnCount)
	if known := s.reader.getCheckpoint(); known != nil {
		decided = min(max(decided, known.Round.Number), s.newest.Number-1)
	} else if !s.newest.Term.IsSealing() {
		decided = s.newest.Number - 1
	}
	for number := s.newest.Number; number > decided; number-- {
		sources, _ := certificate.ListSources(s.directory, number, s.reader.scheduler.newRandom().Shuffle)
		holders = append(holders, slices.DeleteFunc(sources, func(source *membership.Record) bool { return source.IsPublisher }))
	}
	return holders
}

func (s *checkpointSearch) askSources(ctx context.Context, groups ...[]*membership.Record) {
	if s.isComplete() {
		return
	}
	var sources []*membership.Record
	for _, source := range slices.Concat(groups...) {
		if !s.isAsked[source.NodeID] {
			sources, s.isAsked[source.NodeID] = append(sources, source), true
		}
	}
	s.reader.Poll(ctx, Poll{Nodes: sources}, func(_ context.Context, source *membership.Record) bool {
		if reply, err := s.reader.readProofFrom(source); err == nil {
			heldTerm := round.DecodeTerm(reply.HeldTerm)
			s.answerCount.Add(1)
			s.hasLeaderAnswered.CompareAndSwap(false, heldTerm == s.newest.Term && round.Hash(source.NodeID) == heldTerm.Publisher)
		}
		return s.isComplete()
	})
}

// readProofFrom passes the proof of source, if it has a newer one, to addProof. A client first
// adopts the updates of source, because a base replaces proofs, and their holders then have none.
func (r *Reader) readProofFrom(source *membership.Record) (*wire.CheckpointReply, error) {
	ctx, cancel := r.withTimeoutCause(r.lifetime, certificateTimeout, context.DeadlineExceeded)
	defer cancel()
	reply, err := remote.RequestCheckpoint(ctx, r.Connect(source), r.getCheckpoint(), false)
	if r.host.Store == nil && reply.GetConfigurationVersion() > r.GetNetwork().GetConfigurationVersion() {
		_, err = r.readUpdatesFrom(ctx, source)
	}
	if err != nil || len(reply.Proof) == 0 {
		return reply, err
	}
	proof, err := checkpoint.VerifyProof(r.GetNetwork(), reply.Proof)
	if err != nil {
		r.callEngine(func(engine *fetch.Engine) { engine.GetContext().RejectInput(source.NodeID, err) })
		return nil, err
	}
	r.addProof(proof)
	return reply, nil
}
