package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// readTimeout is how long the reads may make no progress after the last acknowledgement.
	readTimeout = 2 * time.Minute
	// flushDelay is the pause in a list after which the entries so far are read.
	flushDelay = 200 * time.Millisecond
)

// shortHash is the start of a SHA-256.
type shortHash [12]byte

// ledger compares the acknowledged entries with the listed ones. It is safe for concurrent use.
type ledger struct {
	mutex sync.Mutex
	// isListed is keyed by the digest of an entry, whose bytes are random.
	isListed map[shortHash]bool
	// balances has the acknowledgements minus the reads of each reference for which that is not 0.
	balances  map[client.Reference]int
	readCount int
}

func newLedger() *ledger {
	return &ledger{isListed: map[shortHash]bool{}, balances: map[client.Reference]int{}}
}

func decodeReference(reference client.Reference) round.Reference {
	encoded, _ := reference.MarshalBinary()
	decoded, _ := round.DecodeReference(encoded) // The client has validated it.
	return decoded
}

func compareStarts(a, b client.Reference) int {
	return cmp.Or(cmp.Compare(a.Round(), b.Round()), cmp.Compare(decodeReference(a).Offset, decodeReference(b).Offset))
}

func (l *ledger) addBalance(references []client.Reference, amount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, reference := range references {
		if l.balances[reference] += amount; l.balances[reference] == 0 {
			delete(l.balances, reference)
		}
	}
	l.readCount += len(references) * max(0, -amount)
}

func (l *ledger) addAcknowledged(references []client.Reference) error {
	if !slices.IsSortedFunc(references, compareStarts) {
		return fmt.Errorf("the batch that starts with %s is out of order", references[0])
	}
	l.addBalance(references, 1)
	return nil
}

func (l *ledger) addListed(reference client.Reference) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	digest := reference.Digest()
	if l.isListed[shortHash(digest[:])] {
		return fmt.Errorf("the bytes of %s are listed twice", reference)
	}
	l.isListed[shortHash(digest[:])] = true
	return nil
}

// waitForReads returns once exactly the acknowledged entries have been listed and read.
func (l *ledger) waitForReads(ctx context.Context) error {
	for lastCount, changedAt := -1, time.Now(); ctx.Err() == nil; time.Sleep(time.Second) {
		l.mutex.Lock()
		openCount, readCount, listedCount := len(l.balances), l.readCount, len(l.isListed)
		l.mutex.Unlock()
		switch {
		case openCount == 0 && readCount == listedCount:
			fmt.Printf("All %d acknowledged entries were listed once and read back.\n", readCount)
			return nil
		case readCount != lastCount:
			lastCount, changedAt = readCount, time.Now()
		case time.Since(changedAt) > readTimeout:
			return fmt.Errorf("%d entries were only acknowledged or only listed", openCount)
		}
	}
	return context.Cause(ctx)
}

// followNamespace lists and reads a namespace until ctx ends or a check fails.
func followNamespace(ctx context.Context, reader *client.Client, namespace string, records *ledger) error {
	group, ctx := errgroup.WithContext(ctx)
	entries := make(chan client.Entry, 1<<16)
	group.Go(func() error {
		var last client.Reference
		options := client.ListOptions{OnUnavailable: func(err error) { log.Print(err) }}
		return reader.Follow(ctx, namespace, options, func(entry client.Entry) error {
			if last.Length() > 0 && compareStarts(last, entry.Reference) >= 0 {
				return fmt.Errorf("%s is listed after %s", entry.Reference, last)
			}
			select {
			case entries <- entry:
			case <-ctx.Done():
			}
			last = entry.Reference
			return records.addListed(entry.Reference)
		})
	})
	group.SetLimit(6)
	group.Go(func() error {
		var pending []client.Reference
		flush := func() {
			if references := pending; len(references) > 0 {
				group.Go(func() error { return readEntries(ctx, reader, references, records) })
			}
			pending = nil
		}
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(flushDelay):
				flush()
			case entry := <-entries:
				isSpanning := entry.LastRound != entry.Reference.Round()
				if isSpanning || len(pending) > 0 && pending[0].Round() != entry.LastRound {
					flush()
				}
				if pending = append(pending, entry.Reference); isSpanning {
					flush()
				}
			}
		}
	})
	return group.Wait()
}

// readEntries reads entries, which the client checks against their digests.
func readEntries(ctx context.Context, reader *client.Client, references []client.Reference, records *ledger) error {
	read := func() error {
		if len(references) == 1 { // It may be too large for memory.
			return reader.Fetch(ctx, references[0], io.Discard)
		}
		return reader.FetchAll(ctx, references, func(int, []byte) error { return nil })
	}
	err := read()
	for ; errors.Is(err, client.ErrUnavailable) && ctx.Err() == nil; err = read() {
		log.Print(err)
	}
	if err == nil {
		records.addBalance(references, -1)
	}
	return err
}
