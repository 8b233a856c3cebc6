package traffic

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"hash"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// Reader records the calls of the product's client, on a socket or in a simulation.
type Reader struct {
	*reader.Reader
	Codec   commitment.Codec
	GetTime func() history.Time
}

// digestWriter hashes and counts what is written to it.
type digestWriter struct {
	hash.Hash
	byteCount int
}

func (w *digestWriter) Write(data []byte) (int, error) {
	w.byteCount += len(data)
	return w.Hash.Write(data)
}

// Recover fetches reference, and the certificates of an acknowledged one.
func (r Reader) Recover(ctx context.Context, reference round.Reference, isAcknowledged bool) history.Recovery {
	record := history.Recovery{Round: reference.Round.Number, HeaderHash: reference.Round.Hash, Offset: reference.Offset}
	if isAcknowledged {
		record.Reference = reference
	}
	startedAt, output := r.GetTime(), &digestWriter{Hash: sha256.New()}
	err := r.Fetch(ctx, reference, output)
	if err == nil {
		record.ByteCount, record.SHA256 = output.byteCount, round.Hash(output.Sum(nil))
	}
	if err == nil && isAcknowledged {
		if certificateError := r.verifyCertificates(ctx, reference); certificateError != nil {
			record.CertificateError = certificateError.Error()
		}
	}
	record.Request = r.finishRequest(ctx, startedAt, err)
	return record
}

func (r Reader) finishRequest(ctx context.Context, startedAt history.Time, err error) history.Request {
	request := history.Request{At: startedAt, End: r.GetTime(), Outcome: history.OutcomeOK}
	switch {
	case err == nil:
		return request
	case errors.Is(err, reader.ErrExpired):
		request.Outcome = "expired"
	case errors.Is(err, reader.ErrUnknown):
		request.Outcome = "unknown_round"
	case ctx.Err() != nil:
		request.Outcome = history.OutcomeTimeout
	default:
		request.Outcome = history.OutcomeError
	}
	request.Error = err.Error()
	return request
}

func (r Reader) verifyCertificates(ctx context.Context, reference round.Reference) error {
	bundle, err := r.ReadBundle(ctx, reference)
	if err != nil {
		return err
	}
	document, err := json.Marshal(bundle)
	if err == nil {
		_, err = certificate.VerifyBundleWithCodec(r.GetNetwork(), r.Codec, document)
	}
	return err
}

// Lister records the calls of the product's lister. It is not safe for concurrent use.
type Lister struct {
	reader     Reader
	isFollower bool
	lister     listing.Lister
}

// NewLister returns a lister of namespace. isFollower is that of its records.
func (r Reader) NewLister(namespace string, isFollower bool) *Lister {
	return &Lister{reader: r, isFollower: isFollower, lister: listing.Lister{
		Source: listing.ReaderSource{Reader: r.Reader}, Namespace: namespace, OnSkipped: func(round.Number) {},
	}}
}

// ListRounds continues after the last call, or at round oldest if that is higher.
func (l *Lister) ListRounds(ctx context.Context, oldest round.Number) history.Listing {
	record, startedAt := history.Listing{IsFollower: l.isFollower}, l.reader.GetTime()
	if l.lister.NextRound < oldest {
		*l = *l.reader.NewLister(l.lister.Namespace, l.isFollower)
		l.lister.NextRound = oldest
	}
	l.lister.OnRound = func(header *round.Header, references []round.Reference) error {
		for _, reference := range references {
			record.Entries = append(record.Entries, history.ListEntry{Reference: reference, LastRound: header.Number})
		}
		return nil
	}
	record.FirstRound = l.lister.NextRound
	record.Request = l.reader.finishRequest(ctx, startedAt, l.lister.ListRounds(ctx))
	record.NextRound, l.lister.IsPolling = l.lister.NextRound, true
	return record
}
