// Package retrykey keeps the idempotency keys that a client generates, so that a call
// which repeats a failed one sends the same key.
//
// A call holds its key from before the end of its upload until it returns. It deletes the key
// after a success, and otherwise releases it. The next call with the same token or scope and bytes takes
// a released key, and any other draws a new one. Concurrent calls therefore never share a key.
package retrykey

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"
)

// Lifetime is how long a released key is kept. It is far above the publisher's retry
// window, which starts only once the queued data is published.
const Lifetime = 24 * time.Hour

// Digest is the SHA-256 of the bytes of a call.
type Digest = [sha256.Size]byte

// Store holds the keys of one token, or of all with one scope. It is safe for concurrent use.
type Store interface {
	// HasReleased reports whether any key is released.
	HasReleased(context.Context) (bool, error)
	// TakeReleased holds a released key of digest, or returns nil if there is none.
	TakeReleased(ctx context.Context, digest Digest) (*Held, error)
	// AddKey holds key, which consists of letters and digits, for digest.
	AddKey(ctx context.Context, digest Digest, key string) (*Held, error)
}

// Held is a key that no other call can take. Exactly one of its functions must be called.
type Held struct {
	Key     string
	Release func()
	// Delete releases the key if it fails.
	Delete func() error
}

// maxMemoryKeyCount bounds the released keys of a process. A further one displaces the oldest.
const maxMemoryKeyCount = 1 << 16

type releasedKey struct {
	tokenHash, digest Digest
	key               string
	releasedAt        time.Time
}

// Memory holds keys until the process ends. The zero value is empty.
type Memory struct {
	mutex sync.Mutex
	// released is ordered by releasedAt.
	released []releasedKey
}

// GetStore returns the part of m that belongs to token.
func (m *Memory) GetStore(token string) Store { return memoryStore{m, hashToken(token)} }

type memoryStore struct {
	*Memory
	tokenHash Digest
}

func (s memoryStore) HasReleased(context.Context) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.released) > 0 && time.Since(s.released[0].releasedAt) > Lifetime {
		s.released = s.released[1:]
	}
	return slices.ContainsFunc(s.released, func(released releasedKey) bool { return released.tokenHash == s.tokenHash }), nil
}

func (s memoryStore) TakeReleased(ctx context.Context, digest Digest) (*Held, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.released, func(released releasedKey) bool { return released.tokenHash == s.tokenHash && released.digest == digest })
	if index < 0 {
		return nil, nil
	}
	key := s.released[index].key
	s.released = slices.Delete(s.released, index, index+1)
	return s.AddKey(ctx, digest, key)
}

func (s memoryStore) AddKey(_ context.Context, digest Digest, key string) (*Held, error) {
	return &Held{Key: key, Delete: func() error { return nil }, Release: func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.released = append(s.released[max(0, len(s.released)+1-maxMemoryKeyCount):], releasedKey{s.tokenHash, digest, key, time.Now()})
	}}, nil
}
