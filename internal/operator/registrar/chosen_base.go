package registrar

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// After a base or a launch, round numbers are used again, and the members still have the certified headers of the chain that
// was given up. A base on that chain would give up committed rounds below its number, which --base-round does not name.

// readVariants returns the headers of a round at the members that have answered, most of which
// must answer again within quorumTimeout. Any one of them may have only a superseded header.
func (s *memberScan) readVariants(ctx context.Context, number round.Number) ([]*round.Header, error) {
	variants, silent := map[round.ID]*round.Header{}, maps.Clone(s.newestHeaders)
	for deadline := time.Now().Add(quorumTimeout); ; time.Sleep(pollInterval) {
		err := ctx.Err()
		s.askMembers(ctx, slices.Collect(maps.Keys(silent)), pollTimeout, func(ctx context.Context, record *membership.Record) {
			reply, failure := s.source.ReadHeadersFrom(ctx, record, number, 1)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if err = cmp.Or(err, failure); failure == nil {
				delete(silent, record.NodeID)
			}
			for _, header := range reply.Headers {
				variants[header.ID] = header
			}
		})
		replyCount := len(s.newestHeaders) - len(silent)
		if 2*replyCount > len(s.newestHeaders) {
			break
		}
		if len(silent) == 0 || ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("%d of %d members answered the request for round %d, expected more than half: %w", replyCount, len(s.newestHeaders), number, err)
		}
	}
	if len(variants) == 0 { // A member without a seat may have the round.
		return s.source.ReadHeaders(ctx, number, 1)
	}
	return slices.Collect(maps.Values(variants)), nil
}

// readChosenHeader returns the header of id. A zero hash selects, among those that no recovery has given up,
// the round's only header, or else its only certified one. That must be on the committed chain.
func (s *memberScan) readChosenHeader(ctx context.Context, id round.ID) (*round.Header, error) {
	if id.Hash != (round.Hash{}) {
		return s.source.ReadHeader(ctx, id)
	}
	all, err := s.readVariants(ctx, id.Number)
	if err != nil {
		return nil, err
	}
	committed := s.readCommittedHeader(ctx)
	variants := slices.DeleteFunc(slices.Clone(all), func(header *round.Header) bool { return s.isGivenUp(header, committed) })
	// A certificate does not show on which side of a launch the chain has continued.
	if len(variants) > 1 && !slices.ContainsFunc(variants, func(header *round.Header) bool { return s.isReusedAfterLaunch(header, variants...) }) {
		variants = slices.DeleteFunc(variants, func(header *round.Header) bool {
			found, err := s.readCertificate(ctx, header)
			return found == nil && err == nil
		})
	}
	switch {
	case len(variants) == 1 && s.isOnChain(ctx, variants[0], committed):
		return variants[0], nil
	case len(all) == 1 || len(variants) == 1:
		return nil, fmt.Errorf("round %d with %s is not on the present chain, whose newest round is %d; name a round of that chain, "+
			"or give up its rounds since the fork by adding --base-hash", id.Number, describeHeaders(all), s.getNewestRound())
	}
	return nil, fmt.Errorf("the members have %d headers of round %d, expected 1; --base-hash selects one of %s", len(all), id.Number, describeHeaders(all))
}

func describeHeaders(headers []*round.Header) string {
	var descriptions []string
	for _, header := range headers {
		descriptions = append(descriptions, fmt.Sprintf("hash %s (released at %s)", header.Hash, header.ReleasedAt.UTC().Format(time.RFC3339)))
	}
	slices.Sort(descriptions)
	return strings.Join(descriptions, " and ")
}

// readCommittedHeader returns the header of the last committed round, or nil if there is none or no member supplies it.
func (s *memberScan) readCommittedHeader(ctx context.Context) *round.Header {
	proven := s.checkpoints.getProven(s.file)
	if proven == nil || proven.Round.Number == 0 {
		return nil
	}
	header, _ := s.source.ReadHeader(ctx, proven.Round) // A lost round is a reason to choose a base.
	return header
}

// isGivenUp reports whether a later base is before header, or the chain has committed its number again after a launch. committed may be nil.
func (s *memberScan) isGivenUp(header, committed *round.Header) bool {
	return committed != nil && committed.Number <= header.Number && s.isReusedAfterLaunch(header, committed) ||
		slices.ContainsFunc(s.listLaterChanges(header), func(change network.SignedChange) bool {
			return change.HasBase && change.GetBaseID().Number < header.Number
		})
}

// isReusedAfterLaunch reports whether a launch that does not keep header lies between it and one of others.
func (s *memberScan) isReusedAfterLaunch(header *round.Header, others ...*round.Header) bool {
	return slices.ContainsFunc(s.listLaterChanges(header), func(change network.SignedChange) bool {
		return change.LaunchNonce != "" && change.LaunchRound < header.Number &&
			slices.ContainsFunc(others, func(other *round.Header) bool { return other.Term.Configuration >= change.Version })
	})
}

func (s *memberScan) listLaterChanges(header *round.Header) []network.SignedChange {
	return s.file.ListChanges()[s.file.CountUpdatesUpTo(header.Term.Configuration):]
}

// isOnChain is false if the terms, or the headers between both, show that header is neither an ancestor nor a descendant of committed, which may be nil.
func (s *memberScan) isOnChain(ctx context.Context, header, committed *round.Header) bool {
	if committed == nil {
		return true
	}
	earlier, later := header, committed
	if earlier.Number > later.Number {
		earlier, later = later, earlier
	}
	return earlier.Term.Compare(later.Term) <= 0 &&
		findAncestor(later, earlier.ID, func(id round.ID) (*round.Header, error) { return s.source.ReadHeader(ctx, id) }) == earlier.ID
}

// mayBeReplacedAfterLaunch covers a fork that is too far back for isOnChain. It is false if no launch lies between header
// and committed, which may be nil, or if most members show that the number of header was not used again after one.
func (s *memberScan) mayBeReplacedAfterLaunch(ctx context.Context, header, committed *round.Header) bool {
	if committed == nil || !s.isReusedAfterLaunch(header, committed) {
		return false
	}
	variants, err := s.readVariants(ctx, header.Number)
	return err != nil || s.isReusedAfterLaunch(header, variants...)
}

// readChosenBase returns the header that the operator has named, and asks about the rounds before it that its hash gives up.
func (u *updater) readChosenBase(ctx context.Context, members *memberScan) (*round.Header, error) {
	base, err := members.readChosenHeader(ctx, u.Base)
	if err != nil || u.Base.Hash == (round.Hash{}) {
		return base, err
	}
	if committed := members.readCommittedHeader(ctx); members.isGivenUp(base, committed) || !members.isOnChain(ctx, base, committed) ||
		members.mayBeReplacedAfterLaunch(ctx, base, committed) {
		err = u.confirmHazard("Header %s is not on the present chain. That chain's rounds since the fork, including acknowledged ones before round %d, are given up too.",
			base.Hash, base.Number)
	}
	return base, err
}
