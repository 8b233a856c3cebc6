package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/read/remote"
)

const (
	// certificateTimeout bounds one request for a certificate or a proof, with its dial.
	certificateTimeout = 4 * time.Second
	// certificationDelay is how long holders are asked again, because the round may have just been released.
	certificationDelay = 2 * time.Second
)

// errCertificatePending is the reply of a node that may yet obtain or repair a certificate.
var errCertificatePending = errors.New("node has no readable copy of the certificate yet")

// ReadCertificate returns the verified certificate of a round. The error wraps certificate.ErrNotCertified
// only if the round is of term 0, or if every source states that it has none and the newest checkpoint
// does not count the round. A certificate may still appear later. Every other failure wraps ErrUnavailable.
func (r *Reader) ReadCertificate(ctx context.Context, header *round.Header) (*certificate.Certificate, error) {
	if header.Term.IsZero() {
		return nil, fmt.Errorf("%w: round %d was released before the network had certificates", certificate.ErrNotCertified, header.Number)
	}
	ctx, cancel := r.withTimeout(ctx, r.timeout, fmt.Sprintf("no node supplied the certificate of round %d", header.Number))
	defer cancel()
	for startedAt, requestTimeout := r.scheduler.getTime(), certificateTimeout; ; {
		found, err := r.askForCertificate(ctx, header.ID, requestTimeout)
		requestTimeout = min(2*requestTimeout, max(certificateTimeout, r.timeout))
		isOverdue := r.scheduler.getTime().Sub(startedAt) >= min(certificationDelay, r.timeout/2)
		if isOverdue && errors.Is(err, certificate.ErrNotCertified) {
			return nil, cmp.Or(r.checkNotCounted(ctx, header.Number), err)
		} else if err == nil || isOverdue && r.host.Store != nil {
			return found, err
		}
		if err := r.Sleep(ctx, hedgeDelay); err != nil {
			return nil, err
		}
	}
}

// checkNotCounted fails if the newest checkpoint counts a round. Its certificate was then formed,
// although its sources may have lost it, or may not be in this reader's directory.
func (r *Reader) checkNotCounted(ctx context.Context, number round.Number) error {
	switch committed, err := r.ReadCheckpoint(ctx); {
	case errors.Is(err, errNoCheckpoint):
		return nil
	case err == nil && committed.CountsRound(number):
		return fmt.Errorf("%w: round %d is committed, but no node supplied its certificate", ErrUnavailable, number)
	default:
		return err
	}
}

// isCertified reports whether the node's store or one of the round's sources has its certificate.
func (r *Reader) isCertified(ctx context.Context, header *round.Header) bool {
	if r.host.Store != nil {
		if _, err := r.host.Store.ReadCertificate(header.ID); err == nil {
			return true
		}
	}
	if header.Term.IsZero() {
		return false
	}
	_, err := r.askForCertificate(ctx, header.ID, certificateTimeout)
	return err == nil
}

// askForCertificate asks the sources in a sample, and then all, until one has the certificate.
func (r *Reader) askForCertificate(ctx context.Context, id round.ID, requestTimeout time.Duration) (*certificate.Certificate, error) {
	if err := r.waitForMembers(ctx); err != nil {
		return nil, err
	}
	if sample := r.getSample(); sample != nil {
		if found, err := r.askSourcesForCertificate(ctx, sample.Directory, id, requestTimeout); err == nil {
			return found, nil
		}
	}
	directory, err := r.GetDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return r.askSourcesForCertificate(ctx, directory, id, requestTimeout)
}

func (r *Reader) askSourcesForCertificate(
	ctx context.Context, directory *membership.Directory, id round.ID, requestTimeout time.Duration,
) (*certificate.Certificate, error) {
	sources, _ := certificate.ListSources(directory, id.Number, r.scheduler.newRandom().Shuffle)
	var result atomic.Pointer[certificate.Certificate]
	var emptyCount atomic.Int64
	r.Poll(ctx, Poll{Nodes: sources, RequestTimeout: requestTimeout}, func(ctx context.Context, source *membership.Record) bool {
		found, err := r.readCertificateFrom(ctx, source, id)
		if err == nil {
			result.Store(found)
		} else if errors.Is(err, certificate.ErrNotCertified) {
			emptyCount.Add(1)
		}
		return err == nil
	})
	switch found, count := result.Load(), int(emptyCount.Load()); {
	case found != nil:
		return found, nil
	case count > 0 && count == len(sources):
		return nil, fmt.Errorf("%w: none of %d nodes has a certificate of round %d", certificate.ErrNotCertified, count, id.Number)
	default:
		return nil, fmt.Errorf("%w: no node supplied the certificate of round %d", ErrUnavailable, id.Number)
	}
}

// evidenceCheck is hasSeal or hasSealOrCertificate.
type evidenceCheck func(reply *wire.CertificateReply, id round.ID) bool

// findEvidence reports whether any of sources answers the request for a round's certificate with a reply that passes check.
func (r *Reader) findEvidence(ctx context.Context, sources []*membership.Record, id round.ID, check evidenceCheck) bool {
	var isFound atomic.Bool
	r.Poll(ctx, Poll{Nodes: sources, RequestTimeout: certificateTimeout}, func(ctx context.Context, source *membership.Record) bool {
		reply, _ := remote.RequestCertificate(ctx, r.Connect(source), id) // A failure counts as an empty reply.
		if check(reply, id) {
			isFound.Store(true)
		}
		return isFound.Load()
	})
	return isFound.Load()
}

func (r *Reader) hasSealOrCertificate(reply *wire.CertificateReply, id round.ID) bool {
	_, err := r.verifyCertificate(reply, id)
	return err == nil || r.hasSeal(reply, id)
}

func (r *Reader) hasSeal(reply *wire.CertificateReply, id round.ID) bool {
	encoded := reply.GetSeal()
	if len(encoded) != seal.Bytes {
		return false
	}
	decoded := seal.Seal(encoded)
	return decoded.GetRound() == id && decoded.Verify(r.GetNetwork().Parameters) == nil
}

func (r *Reader) readCertificateFrom(ctx context.Context, source *membership.Record, id round.ID) (*certificate.Certificate, error) {
	reply, err := remote.RequestCertificate(ctx, r.Connect(source), id)
	if err != nil {
		return nil, err
	}
	return r.verifyCertificate(reply, id)
}

func (r *Reader) verifyCertificate(reply *wire.CertificateReply, id round.ID) (*certificate.Certificate, error) {
	if len(reply.GetCertificate()) == 0 && reply.GetIsAbsent() {
		return nil, certificate.ErrNotCertified
	} else if len(reply.GetCertificate()) == 0 {
		return nil, errCertificatePending
	}
	found, err := certificate.Verify(r.GetNetwork(), reply.GetCertificate())
	if err == nil && found.Header.ID != id {
		return nil, fmt.Errorf("%w: certificate is that of another round", ErrInvalidReply)
	}
	return found, err
}
