package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// For preferenceDuration after the archive has replaced an unavailable network, reads try it first.
const preferenceDuration = time.Minute

// Fallback reads from the network, and from an archive what has expired or is unavailable. Its methods are those of reader.Reader.
type Fallback struct {
	network *reader.Reader
	// archive is nil if there is none.
	archive *Archive
	// replacedAt is when the archive last supplied what was unavailable, or nil.
	replacedAt atomic.Pointer[time.Time]
}

// NewFallback takes a location of objects.Open. If that is empty, the result reads only the network. cacheBytes is that of Open.
func NewFallback(network *reader.Reader, location string, cacheBytes int) (*Fallback, error) {
	f := &Fallback{network: network}
	if location == "" {
		return f, nil
	}
	store, err := objects.Open(location)
	if err == nil {
		f.archive, err = openWithNetwork(store, network, cacheBytes)
	}
	return f, err
}

// HasArchive reports whether NewFallback had a location.
func (f *Fallback) HasArchive() bool { return f.archive != nil }

// Close closes the archive, and not the network's reader.
func (f *Fallback) Close() {
	if f.archive != nil {
		f.archive.Close()
	}
}

// isNetworkFailure reports whether the archive may have what a read from the network failed to supply.
func isNetworkFailure(err error) bool {
	return errors.Is(err, reader.ErrExpired) || errors.Is(err, reader.ErrUnavailable)
}

// combineErrors reports expiry, which callers take as final, only if the archive confirms that it omits the item.
func combineErrors(ctx context.Context, networkError, archiveError error) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(archiveError, listing.ErrDiscarded):
		return archiveError
	case isOmission(archiveError) || !errors.Is(networkError, reader.ErrExpired):
		return fmt.Errorf("%w; %w", networkError, archiveError)
	default:
		return fmt.Errorf("%w: the data has expired, and the archive failed: %w", reader.ErrUnavailable, archiveError)
	}
}

func (f *Fallback) isExpired(number round.Number) bool {
	return number < f.network.GetProof().GetCheckpoint().GetFloor()
}

func (f *Fallback) prefersArchive(reference round.Reference) bool {
	replacedAt := f.replacedAt.Load()
	return f.isExpired(reference.Round.Number) || replacedAt != nil && time.Since(*replacedAt) < preferenceDuration
}

// FetchRange is that of reader.Reader.
func (f *Fallback) FetchRange(ctx context.Context, reference round.Reference, offset, length int64, output io.Writer) error {
	if f.archive == nil || offset < 0 || length < 0 || length > reference.Length-offset {
		return f.network.FetchRange(ctx, reference, offset, length, output)
	}
	return newTransfer(f, []round.Reference{reference}, &span{offset, length}, func(_ int, data []byte) error {
		_, err := output.Write(data)
		return err
	}).readEntries(ctx)
}

// FetchAll is that of reader.Reader.
func (f *Fallback) FetchAll(ctx context.Context, references []round.Reference, write func(index int, data []byte) error) error {
	if f.archive == nil {
		return f.network.FetchAll(ctx, references, write)
	}
	return newTransfer(f, references, nil, write).readEntries(ctx)
}

// ReadCheckedBundle is that of reader.Reader.
func (f *Fallback) ReadCheckedBundle(ctx context.Context, reference round.Reference) (*certificate.Bundle, error) {
	bundle, networkError := f.network.ReadCheckedBundle(ctx, reference)
	if f.archive == nil || !isNetworkFailure(networkError) {
		return bundle, networkError
	}
	bundle, err := f.archive.readBundle(ctx, reference)
	if err != nil {
		return nil, combineErrors(ctx, networkError, err)
	}
	return bundle, nil
}
