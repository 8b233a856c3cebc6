package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

var (
	errConfigurationChanged = errors.New("the configuration has changed")
	errGivenUp              = fmt.Errorf("%w, which has only a round of that number that the operator has given up", ErrMissing)
)

// verdict is what a segment shows alone: its checkpoint was committed under the segment's configuration, and
// its headers are all the counted ancestors of its last one.
type verdict struct {
	committed *checkpoint.Checkpoint
	// previous is the last counted round before the segment.
	previous round.ID
	// keptCount of the rounds are not discarded.
	keptCount int
	// isAnchored is set if the last header is known to be the one that the checkpoint counts.
	isAnchored bool
	// isCommitteeValid is set unless the thief of replaced keys could have signed the checkpoint's committee.
	isCommitteeValid bool
}

type verdictKey struct {
	segment round.Hash
	history *history
}

// getRoundBefore returns the last counted round before s.rounds[index].
func (v *verdict) getRoundBefore(s *segment, index int) round.ID {
	if index == 0 {
		return v.previous
	}
	return s.rounds[index-1].header.ID
}

// findKeptRound returns the index in s.rounds of the first at or after number, unless that is discarded.
func (v *verdict) findKeptRound(s *segment, number round.Number) (int, error) {
	if index, _ := s.findRound(number); index < v.keptCount {
		return index, nil
	}
	return 0, fmt.Errorf("round %d is %w", number, errGivenUp)
}

// judgeSegment takes the certificate of the last round, which may be empty. h has the segment's version.
func judgeSegment(h *history, s *segment, lastCertificate []byte) (*verdict, error) {
	file, last := h.versions[s.version], s.getLastRound().header
	proof, err := checkpoint.VerifyProof(file, s.proof)
	if err != nil {
		return nil, err
	}
	committed := proof.Checkpoint
	if s.first < committed.FirstRound || !committed.CountsRound(s.last) || last.Term.Configuration > committed.Term.Configuration {
		return nil, fmt.Errorf("its checkpoint does not decide rounds %d to %d", s.first, s.last)
	}
	v := &verdict{committed: committed, previous: last.ID}
	for _, stored := range slices.Backward(s.rounds) {
		if stored.header.ID != v.previous {
			return nil, fmt.Errorf("it lacks the header %s of round %d", v.previous.Hash, v.previous.Number)
		}
		v.previous = committed.SkipGap(stored.header.GetParentID())
	}
	if v.previous.Number >= s.first {
		return nil, fmt.Errorf("it lacks round %d", v.previous.Number)
	}
	// A launch revokes no proof, so the segment's version may be later than its rounds.
	v.keptCount, _ = s.findRound(h.getEndRound(segmentName{s.first, s.last, committed.Term.Configuration}) + 1)
	v.isCommitteeValid = h.current.CheckCommittee(committed.Term, committed.Round.Number) == nil || h.current.CheckCommittee(committed.Term, committed.Round.Number+1) == nil
	if v.isAnchored = last.ID == committed.Round; v.isAnchored || len(lastCertificate) == 0 {
		return v, nil
	}
	// Voters certify one header of each number, unless a base or a launch has reused that number since.
	isUnique := last.Number <= h.getLastKeptRound(last.Term.Configuration, committed.Term.Configuration) && last.Term.Configuration >= file.LaunchVersion
	certified, err := certificate.Verify(file, lastCertificate)
	v.isAnchored = isUnique && err == nil && certified.Header.ID == last.ID && h.current.CheckCommittee(last.Term, last.Number) == nil
	return v, nil
}

func (a *Archive) readVerdict(ctx context.Context, h *history, s *segment) (*verdict, error) {
	return a.verdicts.Get(ctx, verdictKey{s.hash, h}, func(ctx context.Context) (*verdict, error) { return loadVerdict(ctx, h, s, a.blocks.readSpan) })
}

func loadVerdict(ctx context.Context, h *history, s *segment, readSpan spanReader) (*verdict, error) {
	lastCertificate, err := readSpan(ctx, s.segmentName, s.getLastRound().certificate)
	if err != nil {
		return nil, err
	}
	v, err := judgeSegment(h, s, lastCertificate)
	if err != nil {
		return nil, newInvalidError(s.segmentName, err)
	}
	return v, nil
}

// chainLink is what a walk keeps of a segment.
type chainLink struct {
	name segmentName
	hash round.Hash
	// tip is the last kept round. committees has those of the kept headers, ending with that of tip.
	tip        round.ID
	committees []round.Hash
	// proofCommittee has committed the checkpoint.
	proofCommittee   round.Hash
	isCommitteeValid bool
	isProven         bool
}

// newChainLink takes a segment with a kept round.
func newChainLink(h *history, s *segment, v *verdict) chainLink {
	link := chainLink{name: s.segmentName, hash: s.hash, tip: v.getRoundBefore(s, v.keptCount), proofCommittee: v.committed.Term.Committee, isCommitteeValid: v.isCommitteeValid}
	for _, stored := range s.rounds[:v.keptCount] {
		link.committees = slices.Compact(append(link.committees, stored.header.Term.Committee))
	}
	_, isLinked := h.linked.Load(s.hash)
	link.isProven = isLinked || v.isAnchored && v.isCommitteeValid
	return link
}

// proveSegment succeeds if the kept rounds of s, which include number or a later one, are exactly the chain's counted
// rounds in their range. It returns the index of the first at or after number.
func (a *Archive) proveSegment(ctx context.Context, s *segment, number round.Number) (v *verdict, index int, _ error) {
	h, err := a.readHistory(ctx, s.segmentName)
	if err == nil {
		v, err = a.readVerdict(ctx, h, s)
	}
	if err == nil {
		index, err = v.findKeptRound(s, number)
	}
	if err != nil || newChainLink(h, s, v).isProven {
		return v, index, err
	}
	_, err = a.walks.Get(ctx, verdictKey{s.hash, h}, func(ctx context.Context) (struct{}, error) {
		if err := a.walkLock.Acquire(ctx, 1); err != nil {
			return struct{}{}, err
		}
		defer a.walkLock.Release(1)
		return struct{}{}, a.proveByDescendants(a.lifetime, h, newChainLink(h, s, v))
	})
	if errors.Is(err, errConfigurationChanged) { // The number of updates bounds the recursion.
		return a.proveSegment(ctx, s, number)
	}
	return v, index, err
}

// proveByDescendants reads the segments after first until one is proven or ends at a base, and then proves each from its
// successor. The successor's hashes prove the last header. The gaps below it are proven if the checkpoint's
// committee is that of this header or a later one, because such a committee is not a thief's.
func (a *Archive) proveByDescendants(ctx context.Context, h *history, first chainLink) error {
	links := []chainLink{first}
	for link := first; !link.isProven && !h.isBase(link.tip); links = append(links, link) {
		next, err := a.readNextLink(ctx, h, link.tip)
		if errors.Is(err, ErrMissing) {
			return newInvalidError(first.name, fmt.Errorf("only the later rounds could prove it, because it lacks a certificate or its keys are revoked, but %v", err)) //nolint:errorlint // The segment itself is not missing.
		} else if err != nil {
			return err
		}
		link = next
	}
	isValid := map[round.Hash]bool{}
	for _, link := range slices.Backward(links) {
		isValid[link.committees[len(link.committees)-1]] = true
		if !link.isProven && !link.isCommitteeValid && !isValid[link.proofCommittee] {
			return newInvalidError(link.name, fmt.Errorf("the committee %s of its checkpoint %w, and no later header names it", link.proofCommittee, round.ErrRevokedKey))
		}
		for _, committee := range append(link.committees, link.proofCommittee) {
			isValid[committee] = true
		}
		h.linked.Store(link.hash, true)
	}
	return nil
}

// readNextLink returns a segment whose kept rounds descend from tip.
func (a *Archive) readNextLink(ctx context.Context, h *history, tip round.ID) (link chainLink, _ error) {
	err := a.trySegments(ctx, tip.Number+1, func(s *segment) error {
		if current, err := a.readHistory(ctx, s.segmentName); err != nil {
			return err
		} else if current != h {
			return errConfigurationChanged
		}
		v, err := a.readVerdict(ctx, h, s)
		if err != nil {
			return err
		}
		index, err := v.findKeptRound(s, tip.Number+1)
		if err != nil {
			return err
		} else if v.getRoundBefore(s, index) != tip {
			return newInvalidError(s.segmentName, fmt.Errorf("it does not continue the header %s of round %d", tip.Hash, tip.Number))
		}
		link = newChainLink(h, s, v)
		return nil
	})
	return link, err
}
