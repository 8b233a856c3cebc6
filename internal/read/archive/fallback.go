package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
	"github.com/cobalt-relay/colonnade/internal/read/listing"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// A read that the network has not advanced for hedgeDelay moves to the archive, if that has the entry.
	hedgeDelay = time.Second
	// For preferenceDuration after the archive has replaced an unavailable network, reads try it first.
	preferenceDuration = time.Minute
)

var errStalled = fmt.Errorf("%w: the network supplied no bytes for %s", reader.ErrUnavailable, hedgeDelay)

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
		f.archive, err = Open(store, network.GetNetwork, cacheBytes)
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

// combineErrors reports expiry, which callers take as final, only if the archive was readable and lacks the item.
func combineErrors(ctx context.Context, networkError, archiveError error) error {
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(archiveError, listing.ErrDiscarded):
		return archiveError
	case errors.Is(archiveError, ErrMissing) || !errors.Is(networkError, reader.ErrExpired):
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

// FetchRange is that of reader.Reader. The archive's first range of an entry reads all of it.
func (f *Fallback) FetchRange(ctx context.Context, reference round.Reference, offset, length int64, output io.Writer) error {
	if f.archive == nil || offset < 0 || length < 0 || length > reference.Length-offset {
		return f.network.FetchRange(ctx, reference, offset, length, output)
	}
	t := &transfer{Fallback: f, references: []round.Reference{reference}, requested: &span{offset, length}, write: func(_ int, data []byte) error {
		_, err := output.Write(data)
		return err
	}}
	return t.readEntries(ctx)
}

// FetchAll is that of reader.Reader.
func (f *Fallback) FetchAll(ctx context.Context, references []round.Reference, write func(index int, data []byte) error) error {
	if f.archive == nil {
		return f.network.FetchAll(ctx, references, write)
	}
	return (&transfer{Fallback: f, references: references, write: write}).readEntries(ctx)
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

// transfer is one read, which may change its source, even within an entry.
type transfer struct {
	*Fallback
	references []round.Reference
	// requested, if not nil, is a range of the only reference.
	requested *span
	write     func(index int, data []byte) error
	// writeError ends the transfer, whatever it wraps.
	writeError error

	// mutex orders the network's writes and hedgeStall. It is held during a write, because a slow consumer is no stall.
	mutex sync.Mutex
	// references[index] is the next to complete. writtenBytes of it are written, the last at writtenAt.
	index        int
	writtenBytes int64
	writtenAt    time.Time
	// written has the SHA-256 of those bytes. Only the whole entry's digest would show that the network's bytes are the reference's.
	written hash.Hash
}

func (t *transfer) getSpan() span {
	return *cmp.Or(t.requested, &span{0, t.references[t.index].Length})
}

func (t *transfer) writeBytes(data []byte) error {
	if t.writeError = t.write(t.index, data); t.writeError != nil {
		return t.writeError
	}
	if t.writtenBytes += int64(len(data)); t.writtenBytes == t.getSpan().length {
		t.index, t.writtenBytes = t.index+1, 0
	}
	return nil
}

func (t *transfer) readEntries(ctx context.Context) error {
	entries := t.archive.openEntryReader(ctx, len(t.references) > 1)
	defer entries.close()
	t.written = sha256.New()
	for t.index < len(t.references) {
		var archiveError error
		start := t.index
		if t.prefersArchive(t.references[start]) {
			if archiveError = t.readArchive(entries); archiveError == nil {
				continue
			} else if t.writeError != nil {
				return t.writeError
			} else if t.writtenBytes > 0 {
				return combineErrors(ctx, reader.ErrUnavailable, archiveError)
			}
		}
		networkError := t.readNetwork(ctx)
		if t.writeError != nil || !isNetworkFailure(networkError) || t.index == len(t.references) {
			return cmp.Or(t.writeError, networkError)
		}
		if archiveError == nil || t.index > start {
			archiveError = t.readArchive(entries)
		}
		if archiveError != nil {
			return cmp.Or(t.writeError, combineErrors(ctx, networkError, archiveError))
		}
		if !errors.Is(networkError, reader.ErrExpired) {
			t.replacedAt.Store(new(time.Now()))
		}
	}
	return nil
}

// readArchive completes the next entry.
func (t *transfer) readArchive(entries *entryReader) error {
	skippedBytes := t.writtenBytes
	if skippedBytes == 0 {
		return entries.readRange(t.references[t.index], t.getSpan(), t.writeBytes)
	}
	skipped := sha256.New()
	return entries.readRange(t.references[t.index], t.getSpan(), func(data []byte) error {
		if count := min(skippedBytes, int64(len(data))); count > 0 {
			skipped.Write(data[:count])
			if data, skippedBytes = data[count:], skippedBytes-count; skippedBytes == 0 && !bytes.Equal(skipped.Sum(nil), t.written.Sum(nil)) {
				return errors.New("the bytes that the publisher has stored differ from those with the reference's SHA-256")
			} else if len(data) == 0 {
				return nil
			}
		}
		return t.writeBytes(data)
	})
}

// readNetwork completes all remaining entries. None is started.
func (t *transfer) readNetwork(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var hedge sync.WaitGroup
	defer hedge.Wait()
	defer cancel(nil)
	t.writtenAt = time.Now()
	hedge.Go(func() { t.hedgeStall(ctx, cancel) })
	write := func(_ int, data []byte) error {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if t.writtenBytes == 0 {
			t.written.Reset()
		}
		if t.writtenBytes+int64(len(data)) < t.getSpan().length {
			t.written.Write(data)
		}
		defer func() { t.writtenAt = time.Now() }()
		return t.writeBytes(data)
	}
	if t.requested == nil {
		err = t.network.FetchAll(ctx, t.references[t.index:], write)
	} else {
		err = t.network.FetchRange(ctx, t.references[0], t.requested.offset, t.requested.length, writerFunc(func(data []byte) error { return write(0, data) }))
	}
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return errStalled
	}
	return err
}

// hedgeStall cancels the network's read once it stalls at an entry that the archive has.
func (t *transfer) hedgeStall(ctx context.Context, cancel context.CancelCauseFunc) {
	for checkedIndex := -1; sleep.For(ctx, hedgeDelay/4); {
		t.mutex.Lock()
		index, isStalled := t.index, time.Since(t.writtenAt) >= hedgeDelay
		t.mutex.Unlock()
		if !isStalled || index == checkedIndex || index == len(t.references) {
			continue
		}
		if checkedIndex = index; t.archive.checkEntry(ctx, t.references[index]) == nil {
			t.mutex.Lock()
			if t.index == index {
				cancel(errStalled)
			}
			t.mutex.Unlock()
		}
	}
}

type writerFunc func([]byte) error

func (f writerFunc) Write(data []byte) (int, error) { return len(data), f(data) }
