//go:build unix

package objects_test

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/read/archive/objects"
)

func TestListFollowsLinksAndKeepsDanglingOnes(t *testing.T) {
	t.Parallel()
	root, other := t.TempDir(), t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, "a/1"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(other, "5"), []byte("moved"), 0o600))
	for key, target := range map[string]string{"a/1/1": other + "/5", "a/1/2": "absent", "a/2": other, "a/loop": "."} {
		require.NoError(t, os.Symlink(target, filepath.Join(root, key)))
	}
	keys, err := listKeys(t.Context(), openStore(t, root), "")
	require.NoError(t, err)
	require.Equal(t, []string{"a/1/1", "a/1/2", "a/2/5", "a/loop"}, keys)
	require.NoError(t, os.RemoveAll(other))
	_, err = listKeys(t.Context(), openStore(t, root), "")
	require.Error(t, err, "a directory on a volume that is not mounted is not empty")
}

// Opening a FIFO blocks like any call on a file system without its server.
func TestBlockedReadsTimeOutAndHoldFewThreads(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	path := filepath.Join(root, "blocked")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(root, "file"), []byte("a"), 0o600))
	store, err := objects.OpenWithTimeout(root, 10*time.Millisecond)
	require.NoError(t, err)
	for range 2 * objects.MaxReadCount {
		_, err := store.ReadRange(context.Background(), "blocked", 0, 1)
		require.ErrorIs(t, err, objects.ErrStalled)
	}
	_, err = store.ReadRange(t.Context(), "file", 0, 1)
	require.ErrorIs(t, err, objects.ErrStalled, "no further thread is started")
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	require.Eventually(t, func() bool {
		_, err := store.ReadRange(t.Context(), "file", 0, 1)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestPutLocksADirectoryThatHasReplacedTheRootAndCreatesNone(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "archive")
	store := openStore(t, root)
	lock, err := store.Lock(t.Context())
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, os.Rename(root, root+".hidden"))
	require.ErrorIs(t, store.Put(t.Context(), "a/1/1", 1, strings.NewReader("a")), fs.ErrNotExist)
	otherLock, err := openStore(t, root).Lock(t.Context())
	require.NoError(t, err)
	require.ErrorIs(t, store.Put(t.Context(), "a/1/1", 1, strings.NewReader("a")), vfs.ErrLocked)
	require.NoError(t, otherLock.Close())
	require.NoError(t, store.Put(t.Context(), "a/1/1", 1, strings.NewReader("a")))
}
