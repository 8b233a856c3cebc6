package retrykey

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

const (
	// lockTimeout bounds the wait for the directory's lock, which is held for a few system calls.
	lockTimeout     = time.Minute
	lockRetryPeriod = 2 * time.Millisecond
)

// directoryStore has an empty file named DIGEST-KEY for each key. A key is held by the file's
// lock, so the end of a process releases it. Files are locked, created and deleted only under the
// directory's lock, because vfs.FS.Lock would create a file again that its holder has just deleted.
type directoryStore struct{ path string }

// OpenDirectory returns a Store that processes share, and that survives a power loss.
func OpenDirectory(path, token string) (Store, error) {
	tokenHash := hashToken(token)
	s := directoryStore{filepath.Join(path, fmt.Sprintf("%x", tokenHash[:16]))}
	return s, vfs.MakeDirectories(vfs.OS, s.path)
}

func (s directoryStore) runLocked(ctx context.Context, function func() error) error {
	for deadline := time.Now().Add(lockTimeout); ; time.Sleep(lockRetryPeriod) {
		lock, err := vfs.OS.Lock(filepath.Join(s.path, "lock"))
		if err == nil {
			return errors.Join(function(), lock.Close())
		}
		if !errors.Is(err, vfs.ErrLocked) || time.Now().After(deadline) {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// lockReleased locks a released file whose name starts with prefix, or returns a nil lock.
// It deletes the expired files that it meets, and needs the directory's lock.
func (s directoryStore) lockReleased(prefix string) (name string, lock io.Closer, err error) {
	entries, err := vfs.OS.ListDirectory(s.path)
	if err != nil {
		return "", nil, err
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) || !strings.Contains(entry.Name(), "-") {
			continue
		}
		path := filepath.Join(s.path, entry.Name())
		switch lock, err := vfs.OS.Lock(path); {
		case errors.Is(err, vfs.ErrLocked):
		case err != nil || time.Since(entry.ModTime()) <= Lifetime:
			return entry.Name(), lock, err
		default:
			if err := errors.Join(lock.Close(), vfs.OS.Remove(path)); err != nil {
				return "", nil, err
			}
		}
	}
	return "", nil, nil
}

func (s directoryStore) HasReleased(ctx context.Context) (hasReleased bool, err error) {
	err = s.runLocked(ctx, func() error {
		_, lock, err := s.lockReleased("")
		if hasReleased = lock != nil; hasReleased {
			return lock.Close()
		}
		return err
	})
	return hasReleased, err
}

func (s directoryStore) TakeReleased(ctx context.Context, digest Digest) (held *Held, err error) {
	err = s.runLocked(ctx, func() error {
		name, lock, err := s.lockReleased(getFileName(digest, ""))
		if lock != nil {
			held = s.newHeld(name, lock)
		}
		return err
	})
	return held, err
}

func (s directoryStore) AddKey(ctx context.Context, digest Digest, key string) (*Held, error) {
	var lock io.Closer
	name := getFileName(digest, key)
	err := s.runLocked(ctx, func() (err error) {
		lock, err = vfs.OS.Lock(filepath.Join(s.path, name))
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := vfs.OS.SyncDirectory(s.path); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return s.newHeld(name, lock), nil
}

func getFileName(digest Digest, key string) string { return fmt.Sprintf("%x-%s", digest, key) }

func (s directoryStore) newHeld(name string, lock io.Closer) *Held {
	path := filepath.Join(s.path, name)
	_, key, _ := strings.Cut(name, "-")
	// Without the new time, Lifetime only counts from an earlier one.
	renewLifetime := func() { _ = os.Chtimes(path, time.Time{}, time.Now()) }
	renewLifetime()
	return &Held{
		Key: key,
		Release: func() {
			renewLifetime()
			lock.Close()
		},
		Delete: func() error {
			defer lock.Close()
			err := s.runLocked(context.Background(), func() error {
				return errors.Join(lock.Close(), vfs.RemoveIfExists(vfs.OS, path)) // Windows deletes no open file.
			})
			return errors.Join(err, vfs.OS.SyncDirectory(s.path))
		},
	}
}
