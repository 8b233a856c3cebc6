package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	// newestQuorum is the number of nodes that are asked for their newest header
	// and for equivocation.
	newestQuorum = 3
	// A missing header is sought at absenceQuorum nodes, then at twice and up to
	// searchPassCount times as many.
	absenceQuorum   = 6
	searchPassCount = 5
	// silentNodeDelay is how long further nodes are waited for once one has answered.
	silentNodeDelay = 2 * time.Second
	// QuickReplyTime is the longest read that shows a link to have room for more.
	QuickReplyTime = 600 * time.Millisecond
	// nodeSearchTimeout bounds a node's search for a header that it does not store.
	nodeSearchTimeout = 5 * time.Second
)

var (
	errNoRound      = fmt.Errorf("%w: no node that answered has a round", ErrUnavailable)
	errInconclusive = errors.New("reply is inconclusive")
)

// HeadersReply is one peer's answer to a request for headers.
type HeadersReply struct {
	// Headers are signed by the publisher and lie in the requested range. A round
	// may be absent, or have several variants.
	Headers []*round.Header
	// The other fields are the peer's claims.
	OldestRound                round.Number
	IsCatchingUp, IsVoteIntact bool
}

// ReadHeadersFrom asks peer for the headers of 1 to wire.MaxRoundsPerRequest
// rounds. If first is 0, it asks for the peer's newest round.
func (r *Reader) ReadHeadersFrom(ctx context.Context, peer *membership.Record, first round.Number, count int) (HeadersReply, error) {
	message, err := remote.RequestHeaders(ctx, r.Connect(peer), first, count)
	if err != nil {
		return HeadersReply{}, err
	}
	return r.verifyHeaders(peer.NodeID, message, first, count)
}

// verifyHeaders leaves out the headers of a revoked key. After a header that needs a
// configuration update it fails, and the host asks sender for that update.
func (r *Reader) verifyHeaders(sender identity.NodeID, message wire.Message, first round.Number, count int) (HeadersReply, error) {
	answer, isAnswer := message.(*wire.HeadersReply)
	if !isAnswer {
		return HeadersReply{}, fmt.Errorf("%w: %s in answer to HeadersRequest", ErrInvalidReply, wire.GetTypeName(message))
	}
	verified := HeadersReply{OldestRound: answer.OldestRound, IsCatchingUp: answer.IsCatchingUp, IsVoteIntact: answer.IsVoteIntact}
	for _, encoded := range answer.Headers {
		switch header, err := r.GetNetwork().VerifyHeader(encoded); {
		case errors.Is(err, round.ErrRevokedKey):
		case err != nil:
			r.callEngine(func(engine *fetch.Engine) { engine.GetContext().RejectInput(sender, err) })
			return HeadersReply{}, fmt.Errorf("%w: %w", ErrInvalidReply, err)
		case first > 0 && (header.Number < first || header.Number-first >= uint64(count)):
			return HeadersReply{}, fmt.Errorf("%w: header of round %d was not requested", ErrInvalidReply, header.Number)
		default:
			verified.Headers = append(verified.Headers, header)
		}
	}
	return verified, nil
}

// GroupHeaders returns the variants of each round number among headers.
func GroupHeaders(headers []*round.Header) map[round.Number][]*round.Header {
	variants := map[round.Number][]*round.Header{}
	for _, header := range headers {
		variants[header.Number] = append(variants[header.Number], header)
	}
	return variants
}

// appendNewHeaders appends those of headers that known lacks.
func appendNewHeaders(known, headers []*round.Header) []*round.Header {
	for _, header := range headers {
		if !slices.ContainsFunc(known, func(other *round.Header) bool { return other.ID == header.ID }) {
			known = append(known, header)
		}
	}
	return known
}

// headerAnswers is what several nodes answered to one request.
type headerAnswers struct {
	// headers has no duplicates.
	headers []*round.Header
	// oldestRounds has the claim of each node that answered and is not catching up.
	oldestRounds map[identity.NodeID]round.Number
	// isPartial is set if the quorum was missed because nodes did not answer.
	isPartial bool
}

// isPruned reports whether most nodes claim to have pruned a round.
func (a headerAnswers) isPruned(number round.Number) bool {
	prunedCount := 0
	for _, oldest := range a.oldestRounds {
		if oldest > number {
			prunedCount++
		}
	}
	return 2*prunedCount > len(a.oldestRounds)
}

// collectHeaders asks one node after another, until quorum of them have answered or
// isSufficient, which may be nil, is true. If fewer are reachable, those decide.
func (r *Reader) collectHeaders(ctx context.Context, first round.Number, count, quorum int, isSufficient func([]*round.Header) bool) (headerAnswers, error) {
	return r.collectHeadersFrom(ctx, r.listKnownNodes, first, count, quorum, isSufficient)
}

// collectHeadersFrom is collectHeaders among the nodes that listNodes returns.
func (r *Reader) collectHeadersFrom(
	ctx context.Context, listNodes func() []*membership.Record, first round.Number, count, quorum int, isSufficient func([]*round.Header) bool,
) (headerAnswers, error) {
	answers := headerAnswers{oldestRounds: map[identity.NodeID]round.Number{}}
	fullBytes := r.GetNetwork().MaxRows * r.host.Codec.ProofBytes() // A commitment has the size of a proof.
	query := fetch.Query{ReplyBytes: count * r.headerEstimate.getBytes(fullBytes)}
	query.BuildMessage = func(requestID uint64) wire.Control { return remote.NewHeadersRequest(requestID, first, count) }
	err := r.tryPeers(ctx, listNodes, func(remaining []*membership.Record) (identity.NodeID, error) {
		queryContext, cancel := r.withTimeoutCause(ctx, silentNodeDelay, errNoReply)
		defer cancel()
		if len(answers.oldestRounds) == 0 {
			queryContext = ctx
		}
		startedAt := r.GetTime()
		answer, err := r.runQuery(queryContext, remaining, query)
		if errors.Is(err, errNoReply) && len(answers.oldestRounds) > 0 {
			answers.isPartial = len(answers.oldestRounds) < len(listNodes())
			return answer.sender, nil
		} else if err != nil {
			return answer.sender, err
		}
		verified, err := r.verifyHeaders(answer.sender, answer.messages[0], first, count)
		if first > 0 {
			r.headerEstimate.addReply(verified.Headers, r.GetTime().Sub(startedAt), fullBytes)
		}
		answers.headers = appendNewHeaders(answers.headers, verified.Headers)
		if err == nil && !verified.IsCatchingUp {
			answers.oldestRounds[answer.sender] = verified.OldestRound
		}
		if len(answers.oldestRounds) >= quorum || isSufficient != nil && isSufficient(answers.headers) {
			return answer.sender, nil
		}
		return answer.sender, cmp.Or(err, errInconclusive)
	})
	return answers, err
}

func (r *Reader) collectNewestHeaders(ctx context.Context, quorum int) (headerAnswers, error) {
	if err := r.waitForMembers(ctx); err != nil {
		return headerAnswers{}, err
	}
	ctx, cancel := r.withTimeout(ctx, r.timeout, "no node supplied its newest header")
	defer cancel()
	return r.collectHeaders(ctx, 0, 1, quorum, nil)
}

// ReadNewestHeader returns the newest header that any of several nodes has.
func (r *Reader) ReadNewestHeader(ctx context.Context) (*round.Header, error) {
	answers, err := r.collectNewestHeaders(ctx, newestQuorum)
	if err != nil || len(answers.headers) == 0 {
		return nil, cmp.Or(err, errNoRound)
	}
	return r.searchBeyondPeers(ctx, round.SelectNewest(answers.headers), answers), nil
}
