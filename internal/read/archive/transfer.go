package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// A read that the network has not advanced for hedgeDelay moves to the archive, if that has the entry.
const hedgeDelay = time.Second

var errStalled = fmt.Errorf("%w: the network supplied no bytes for %s", reader.ErrUnavailable, hedgeDelay)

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

func newTransfer(f *Fallback, references []round.Reference, requested *span, write func(int, []byte) error) *transfer {
	return &transfer{Fallback: f, references: references, requested: requested, write: write, written: sha256.New()}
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

func (t *transfer) writeNetworkBytes(data []byte) error {
	if t.writtenBytes == 0 {
		t.written.Reset()
	}
	if t.writtenBytes+int64(len(data)) < t.getSpan().length {
		t.written.Write(data)
	}
	err := t.writeBytes(data)
	t.writtenAt = time.Now()
	return err
}

func (t *transfer) readEntries(ctx context.Context) error {
	entries := t.archive.openEntryReader(ctx, len(t.references) > 1)
	defer entries.close()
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
		// The archive may have received the entry, or recovered, while the network's read waited.
		if archiveError == nil || t.index > start || !errors.Is(networkError, reader.ErrExpired) {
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
		return t.writeNetworkBytes(data)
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
