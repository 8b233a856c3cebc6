package reader

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/certificate"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// certificateHedgeDelay is the silence after which twice as many holders are asked.
	certificateHedgeDelay = 300 * time.Millisecond
	// certificateTimeout bounds one request, with its dial.
	certificateTimeout = 4 * time.Second
)

// errCertificatePending is the answer of a node that lacks a certificate and may still obtain it.
var errCertificatePending = errors.New("certificate is not stored yet")

// ReadCertificate returns the verified certificate of a round. The error wraps
// certificate.ErrNotCertified if the round is of term 0, or if no holder has one
// and at least half of them have stopped expecting it. It then also wraps
// ErrUnavailable if any holder did not answer.
func (r *Reader) ReadCertificate(ctx context.Context, header *round.Header) (*certificate.Certificate, error) {
	return r.SearchCertificate(ctx, header, r.GetTimeout())
}

// SearchCertificate is ReadCertificate, but asks no node again after retryDuration.
func (r *Reader) SearchCertificate(ctx context.Context, header *round.Header, retryDuration time.Duration) (*certificate.Certificate, error) {
	if header.Term.IsZero() {
		return nil, fmt.Errorf("%w: round %d was released before the network had certificates", certificate.ErrNotCertified, header.Number)
	}
	directory, err := r.GetDirectory(ctx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := r.withTimeout(ctx, r.timeout, fmt.Sprintf("no node supplied the certificate of round %d", header.Number))
	defer cancel()
	for startedAt := r.scheduler.getTime(); ; {
		answers := r.askForCertificate(ctx, directory, header.ID)
		if answers.found != nil {
			return answers.found, nil
		}
		if ctx.Err() == nil && answers.absentCount > 0 && 2*answers.absentCount >= answers.holderCount {
			err := fmt.Errorf("%w: %d of %d nodes have no certificate of round %d", certificate.ErrNotCertified, answers.absentCount, answers.holderCount, header.Number)
			if answers.silentCount > 0 {
				err = fmt.Errorf("%w, and %d that may have it are %w", err, answers.silentCount, ErrUnavailable)
			}
			return nil, err
		}
		if ctx.Err() == nil && r.scheduler.getTime().Sub(startedAt) >= retryDuration {
			return nil, fmt.Errorf("%w: no node supplied the certificate of round %d", ErrUnavailable, header.Number)
		}
		if err := r.Sleep(ctx, certificateHedgeDelay); err != nil {
			return nil, err
		}
	}
}

// certificateAnswers is the result of one request to each source.
type certificateAnswers struct {
	found *certificate.Certificate
	// absentCount of the holderCount nodes that must retain the certificate do not expect it.
	holderCount, absentCount int
	// silentCount counts the sources without an answer. Publishers are left out,
	// because no acknowledgement rests on their copies.
	silentCount int
}

// askForCertificate asks each source at most once, until one has the certificate.
func (r *Reader) askForCertificate(ctx context.Context, directory *membership.Directory, id round.ID) certificateAnswers {
	sources, holderCount := certificate.ListSources(directory, id.Number, r.scheduler.newRandom().Shuffle)
	result := certificateAnswers{holderCount: holderCount}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		index int
		found *certificate.Certificate
		err   error
	}
	answers, askedCount := make(chan answer, len(sources)), 0
	for answerCount := 0; answerCount < len(sources); {
		for _, source := range sources[askedCount:min(len(sources), 2*askedCount+1)] {
			index := askedCount
			askedCount++
			r.scheduler.startTask(func() {
				found, err := r.readCertificateFrom(ctx, source, id)
				answers <- answer{index, found, err}
			})
		}
		hedge, stop := r.withTimeoutCause(context.WithoutCancel(ctx), certificateHedgeDelay, errNoReply)
		next, err := receiveValue(hedge, r, answers)
		stop()
		if errors.Is(err, ErrClosed) {
			break
		} else if err == nil {
			answerCount++
			switch {
			case next.err == nil:
				return certificateAnswers{found: next.found}
			case errors.Is(next.err, certificate.ErrNotCertified):
				if next.index < holderCount {
					result.absentCount++
				}
			case !errors.Is(next.err, errCertificatePending) && !sources[next.index].IsPublisher:
				result.silentCount++
			}
		}
	}
	return result
}

func (r *Reader) readCertificateFrom(ctx context.Context, source *membership.Record, id round.ID) (*certificate.Certificate, error) {
	ctx, cancel := r.withTimeoutCause(ctx, certificateTimeout, context.DeadlineExceeded)
	defer cancel()
	message, err := r.Request(ctx, source, func(requestID uint64) wire.Control {
		return &wire.CertificateRequest{RequestId: requestID, Round: id.Number, HeaderHash: id.Hash[:]}
	})
	if err != nil {
		return nil, err
	}
	reply, _ := message.(*wire.CertificateReply) // Another type counts as an empty reply.
	if reply.GetIsAbsent() {
		return nil, certificate.ErrNotCertified
	}
	if len(reply.GetCertificate()) == 0 {
		return nil, errCertificatePending
	}
	found, err := certificate.Verify(r.GetNetwork(), reply.GetCertificate())
	if err == nil && found.Header.ID != id {
		return nil, fmt.Errorf("%w: certificate is that of another round", ErrInvalidReply)
	}
	return found, err
}
