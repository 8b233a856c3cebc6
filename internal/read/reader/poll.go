package reader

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
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// ErrSlowNodes reports a failure that is no evidence of a loss. It never has ErrAbsent.
var ErrSlowNodes = fmt.Errorf("%w: nodes that are up may store the data, but did not supply it in time", ErrUnavailable)

// errFound ends pollNodes early.
var errFound = errors.New("a node has the data")

// nodeRequest asks one node. Its error satisfies isUnanswered unless a reply has arrived.
type nodeRequest func(context.Context, *membership.Record) error

// pollNodes calls request for each of nodes that answers a small probe, until a call returns errFound. Unlike a read, which
// prefers fast nodes, it gives each one the whole timeout. It returns the nodes that are up but have not answered.
func (r *Reader) pollNodes(ctx context.Context, nodes []*membership.Record, request nodeRequest) (slowNodes []*membership.Record, _ error) {
	if err := r.probeLink(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	knownHeader, _ := r.ReadNewestHeader(ctx) // Without it, no vote is known to be new.
	timeout := max(r.timeout, certificateTimeout)
	isUp, hasAnswered := make([]bool, len(nodes)), make([]bool, len(nodes))
	err := r.CheckMembers(ctx, nodes, maxUnconfirmedConcurrency, timeout, func(ctx context.Context, index int) bool {
		// A reply can be queued behind those of the failed read, so a node that sends anything is asked again.
		for range maxCheckCount {
			startedAt := r.scheduler.getTime()
			err := r.pollNode(ctx, nodes[index], timeout, request)
			if errors.Is(err, errFound) {
				cancel(err)
			}
			if hasAnswered[index] = !isUnanswered(err); hasAnswered[index] {
				return true
			} else if !r.hasHeardFrom(ctx, nodes[index].NodeID, startedAt) {
				isUp[index] = isUp[index] || r.WasRefusedBy(nodes[index].NodeID)
				break
			}
			isUp[index] = true
		}
		if err := r.probeLink(ctx); err != nil {
			cancel(err)
		}
		return false
	})
	if err != nil || !slices.Contains(hasAnswered, false) {
		return nil, err
	}
	var signers []identity.NodeID
	if knownHeader != nil {
		newest, _ := r.ReadNewestHeader(ctx) // A failure shows no further node to be up.
		signers = r.listNewSigners(ctx, knownHeader.Number, newest)
	}
	for index, node := range nodes {
		if !hasAnswered[index] && (isUp[index] || slices.Contains(signers, node.NodeID)) {
			slowNodes = append(slowNodes, node)
		}
	}
	return slowNodes, context.Cause(ctx)
}

// pollNode sends the probe, and then request. Each has its own timeout.
func (r *Reader) pollNode(ctx context.Context, node *membership.Record, timeout time.Duration, request nodeRequest) error {
	if err := r.prepareRedial(ctx, node.NodeID); err != nil {
		return err
	}
	probeContext, cancelProbe := r.withTimeout(ctx, timeout, "no reply")
	defer cancelProbe()
	if _, err := r.ReadHeadersFrom(probeContext, node, 0, 1); isUnanswered(err) {
		return err
	}
	ctx, cancel := r.withTimeout(ctx, timeout, "no reply")
	defer cancel()
	return request(ctx, node)
}

// hasHeardFrom reports whether a connected peer has sent any message after start.
func (r *Reader) hasHeardFrom(ctx context.Context, id identity.NodeID, start time.Time) bool {
	elapsed := r.scheduler.getTime().Sub(start)
	hasHeard, _ := inspectEngine(ctx, r, func(engine *fetch.Engine) bool { // CheckMembers reports the error.
		loop := engine.GetContext()
		peer := loop.Peers.Get(id)
		return peer != nil && peer.HeardAt > max(peer.ConnectedAt, loop.Now-elapsed)
	})
	return hasHeard
}

// WasActiveWithin reports whether a node has completed a handshake or sent a message within duration, which proves that it is up.
func (r *Reader) WasActiveWithin(ctx context.Context, id identity.NodeID, duration time.Duration) bool {
	wasActive, _ := inspectEngine(ctx, r, func(engine *fetch.Engine) bool { // It is false after an error.
		loop := engine.GetContext()
		peer := loop.Peers.Get(id)
		return peer != nil && max(peer.HeardAt, peer.ConnectedAt) > loop.Now-duration
	})
	return wasActive
}

func newSlowNodesError(subject string, slowNodes []*membership.Record) error {
	return fmt.Errorf("%w: the request for %s timed out at %d of them, such as node %.10s", ErrSlowNodes, subject, len(slowNodes), slowNodes[0].NodeID)
}

// PollHeaders asks every member for the headers that SearchHeaders did not supply. It returns
// failure, the error of that call, unless that is an ErrUnavailable which the poll disproves.
func (r *Reader) PollHeaders(ctx context.Context, first round.Number, count int, isMatch func(*round.Header) bool, failure error) ([]*round.Header, error) {
	if !errors.Is(failure, ErrUnavailable) {
		return nil, failure
	}
	directory, err := r.replaceSample(ctx)
	if directory == nil {
		return nil, cmp.Or(err, failure)
	}
	var found atomic.Pointer[HeadersReply]
	slowNodes, err := r.pollNodes(ctx, directory.ListRecords(), func(ctx context.Context, node *membership.Record) error {
		reply, err := r.ReadHeadersFrom(ctx, node, first, count)
		if slices.ContainsFunc(reply.Headers, isMatch) {
			found.Store(&reply)
			return errFound
		}
		return err
	})
	if reply := found.Load(); reply != nil {
		return reply.Headers, nil
	} else if err != nil {
		return nil, err
	}
	var claims columnClaims
	for _, node := range slowNodes {
		claims.addClaim(node.GetColumns(first))
	}
	if claims.isDeficient() { // The rounds cannot be recovered even if slowNodes have them.
		return nil, failure
	}
	return nil, newSlowNodesError(fmt.Sprintf("the headers from round %d on", first), slowNodes)
}

// PollCertificate is PollHeaders for ReadCertificate, and asks every node that may store the certificate.
func (r *Reader) PollCertificate(ctx context.Context, header *round.Header, failure error) (*certificate.Certificate, error) {
	if header.Term.IsZero() {
		return nil, failure
	}
	directory, err := r.replaceSample(ctx)
	if directory == nil {
		return nil, cmp.Or(err, failure)
	}
	sources, _ := certificate.ListSources(directory, header.Number, r.scheduler.newRandom().Shuffle)
	var found atomic.Pointer[certificate.Certificate]
	slowNodes, err := r.pollNodes(ctx, sources, func(ctx context.Context, node *membership.Record) error {
		verified, err := r.readCertificateFrom(ctx, node, header.ID)
		if err == nil {
			found.Store(verified)
			return errFound
		}
		return err
	})
	switch {
	case found.Load() != nil:
		return found.Load(), nil
	case err != nil:
		return nil, err
	case len(slowNodes) > 0:
		return nil, newSlowNodesError(fmt.Sprintf("the certificate of round %d", header.Number), slowNodes)
	default:
		return nil, failure
	}
}

// PollColumns returns, for each of the ascending numbers, the columns that any member claims to store.
// A member that is up but sends no inventory counts with the columns that it advertises.
func (r *Reader) PollColumns(ctx context.Context, numbers []round.Number) ([]round.ColumnSet, error) {
	directory, err := r.GetDirectory(ctx)
	if err != nil {
		return nil, err
	}
	combined := &inventory{numbers: numbers, rounds: make([]columnClaims, len(numbers))}
	err = r.ConfirmAbsence(ctx, func() error {
		slowNodes, err := r.pollNodes(ctx, directory.ListRecords(), func(ctx context.Context, node *membership.Record) error {
			if _, hasAnswered := r.readInventory(ctx, node, combined, 0); !hasAnswered {
				return ErrUnavailable
			} else if start, end := combined.findUnsaturated(0); start == end {
				return errFound
			}
			return nil
		})
		if err != nil {
			return err
		}
		for _, node := range slowNodes {
			combined.addAdvertisedClaims(node, 0)
		}
		return fmt.Errorf("%w: too few members claim the columns of round %d", ErrUnavailable, numbers[0])
	})
	if !errors.Is(err, errFound) && !errors.Is(err, ErrAbsent) {
		return nil, err
	}
	claimed := make([]round.ColumnSet, len(numbers))
	for index, claims := range combined.rounds {
		claimed[index] = claims[0]
	}
	return claimed, nil
}
