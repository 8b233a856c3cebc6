package registrar

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

// findFinalHeader returns the newest header, or nil, among more than three fifths
// of the voters, each of which has stored a configuration version. They sign no receipt
// for an earlier version, and they intersect every quorum, so every round that is
// ever certified under an earlier version is that header or its ancestor.
func (s *memberScan) findFinalHeader(ctx context.Context, version uint64) (*round.Header, error) {
	// Waiting only for members that are known to be up keeps the suspension short.
	ids := s.forgetAnswers()
	var refreshedAt time.Time
	for startedAt := time.Now(); ; time.Sleep(pollInterval) {
		s.pollMembers(ctx, ids, version)
		tip, certified, err := s.findAuthenticTip(ctx)
		if err = cmp.Or(ctx.Err(), err); err != nil {
			return nil, err
		}
		var certifying *membership.Committee
		if certified != nil {
			certifying = certified.Committee
		}
		committees := s.checkpoints.listCommittees(tip, certifying, s.registry.GetCommittee())
		if tip != nil && s.isCommitteeReplaced(tip.Term) {
			committees = s.listConsentingCommittees()
		}
		for _, committee := range s.addForgottenSuccessor(committees) {
			if cause := s.checkAnswers(committee); cause != nil {
				if time.Since(refreshedAt) > pollTimeout {
					s.refreshRecords(ctx)
					refreshedAt = time.Now()
				}
				err, ids = cause, committee.ListVoters(s.directory)
			}
		}
		if err == nil {
			if err = s.checkCommittedRound(tip); err == nil {
				return tip, nil
			}
			ids = s.forgetAnswers() // The checkpoint may have been committed during the poll.
		}
		if time.Since(startedAt) > s.scaleWaitTimeout(quorumTimeout) {
			if errors.Is(err, errUnreadCommit) {
				return nil, err
			}
			return nil, fmt.Errorf("%w; %s", err, s.chooseRemedy("if the others never started or are gone for good, add --replace-committee"))
		}
	}
}

// refreshRecords downloads the directory from another node. The first source may have
// had a new disk, and a voter may have returned with another address.
func (s *memberScan) refreshRecords(ctx context.Context) {
	if directory, err := s.source.RefreshDirectory(ctx); err == nil {
		s.directory = directory
	}
}

// checkCommittedRound fails if a committed round is after tip, which may be nil. A voter keeps its vote while its log is unreadable.
func (s *memberScan) checkCommittedRound(tip *round.Header) error {
	proven := s.checkpoints.getProven(s.file)
	if proven == nil || proven.Round.Number == 0 || tip != nil && (proven.Round.Number <= tip.Number || proven.IsAbandonedBy(tip)) {
		return nil
	}
	return fmt.Errorf("round %d is committed, but no member that answered can read its header; %w", proven.Round.Number, errUnreadCommit)
}

// findAuthenticTip returns the newest header, or nil, and the last certificate of
// its chain, if it has one. Whoever stole the key can make any header the newest,
// so it fails unless the header descends from a recent certified round, and no
// later round outside its chain is certified.
func (s *memberScan) findAuthenticTip(ctx context.Context) (*round.Header, *certificate.Certificate, error) {
	// A reply can lack a round that its sender is still confirming.
	for deadline := time.Now().Add(pollTimeout); ; time.Sleep(pollInterval) {
		tip, certified, err := s.inspectChain(ctx)
		if err == nil || time.Now().After(deadline) {
			return tip, certified, err
		}
	}
}

func (s *memberScan) inspectChain(ctx context.Context) (*round.Header, *certificate.Certificate, error) {
	tip := s.getNewestHeader()
	if tip == nil {
		return nil, nil, nil
	}
	first := tip.Number - min(tip.Number-1, maxUncertifiedRounds)
	others, err := s.source.ReadHeaders(ctx, first, wire.MaxRoundsPerRequest)
	if parent := tip.GetParentID(); err != nil && parent.Number > first {
		// Round first may be lost. Another failure leaves the tip without ancestors, which is reported below.
		others, _ = s.source.ReadHeadersIncluding(ctx, first, wire.MaxRoundsPerRequest, parent)
	}
	for _, header := range s.newestHeaders {
		if header != nil {
			others = append(others, header)
		}
	}
	// The last base has given up the later rounds of earlier configurations.
	others = slices.DeleteFunc(others, func(other *round.Header) bool {
		base := s.file.Base
		return other.Term.Configuration < base.Version && (base.Header == nil || other.Number > base.Header.Number)
	})
	// The chain may have grown since the poll.
	slices.SortFunc(others, func(a, b *round.Header) int { return cmp.Or(cmp.Compare(a.Number, b.Number), b.Term.Compare(a.Term)) })
	for _, other := range others {
		if other.GetParentID() == tip.ID {
			tip = other
		}
	}
	chain, certified, err := s.findCertifiedAncestor(ctx, tip, others)
	if err != nil {
		return nil, nil, err
	}
	for _, other := range others {
		if other.Number < chain[len(chain)-1].Number || slices.Contains(chain, other.ID) {
			continue
		}
		found, err := s.readCertificate(ctx, other)
		if err != nil {
			return nil, nil, fmt.Errorf("%w; repeat the command, or name the last genuine round with --base-round", err)
		}
		if found != nil || other.Term.IsZero() && other.Number > tip.Number {
			return nil, nil, fmt.Errorf("round %d, the newest, would supersede round %d, so %w", tip.Number, other.Number, errUnprovenChain)
		}
	}
	return tip, certified, nil
}

// findCertifiedAncestor returns the IDs from tip down to the first round that has a certificate, or that is
// from before certificates, or to round 1. A missed certificate only makes the search continue at the parent.
func (s *memberScan) findCertifiedAncestor(
	ctx context.Context, tip *round.Header, others []*round.Header,
) (chain []round.ID, certified *certificate.Certificate, _ error) {
	known := append([]*round.Header{tip}, others...)
	for header, err := range round.IterateAncestors(tip.ID, 1, func(id round.ID) (*round.Header, error) {
		if index := slices.IndexFunc(known, func(other *round.Header) bool { return other.ID == id }); index >= 0 {
			return known[index], nil
		}
		return nil, s.newUncertifiedTipError(tip)
	}) {
		if err != nil {
			return nil, nil, err
		}
		chain = append(chain, header.ID)
		if certified, _ = s.readCertificate(ctx, header); certified != nil || header != tip && header.Term.IsZero() {
			break
		}
	}
	return chain, certified, nil
}

// newUncertifiedTipError names both causes, because an honest publisher also releases rounds without a quorum.
func (s *memberScan) newUncertifiedTipError(tip *round.Header) error {
	var committedRound round.Number
	if proven := s.checkpoints.getProven(s.file); proven != nil {
		committedRound = proven.Round.Number
	}
	return fmt.Errorf("round %d, the newest, descends from no recent certified round, and the last reported commit is round %d; "+
		"if the voters have had no quorum since then, start them and a publisher, and repeat this command after the next commit; "+
		"if that is impossible, or if the key was misused, name the last genuine round with --base-round", tip.Number, committedRound)
}

// readCertificate asks the holders that have answered, and returns nil if none supplies it. It then fails if one was silent.
func (s *memberScan) readCertificate(ctx context.Context, header *round.Header) (*certificate.Certificate, error) {
	holders := s.listRecords(slices.DeleteFunc(s.listAnswered(), func(id identity.NodeID) bool {
		return header.Term.IsZero() || !certificate.IsHolder(s.directory, id, header.Number)
	}))
	var found atomic.Pointer[certificate.Certificate]
	var answerCount atomic.Int64
	s.source.Poll(ctx, reader.Poll{Nodes: holders, Concurrency: len(holders), RequestTimeout: pollTimeout}, func(ctx context.Context, holder *membership.Record) bool {
		reply, err := remote.RequestCertificate(ctx, s.source.Connect(holder), header.ID)
		if err == nil {
			answerCount.Add(1)
		}
		if verified, err := certificate.Verify(s.file, reply.GetCertificate()); err == nil && verified.Header.ID == header.ID {
			found.Store(verified)
		}
		return found.Load() != nil
	})
	if count := len(holders) - int(answerCount.Load()); count > 0 && found.Load() == nil {
		return nil, fmt.Errorf("%d members did not say whether round %d is certified", count, header.Number)
	}
	return found.Load(), nil
}
