package vfs_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
)

func TestHangingFileFailsAtOnceUntilItsCallReturnsOrItIsRenamed(t *testing.T) {
	for _, kind := range []faultfs.Kind{faultfs.KindOpen, faultfs.KindRead} {
		synctest.Test(t, func(t *testing.T) {
			const timeout = 10 * time.Second
			inner, released := faultfs.New(), make(chan struct{})
			fileSystem, path := vfs.WithReadTimeout(inner, func() time.Duration { return timeout }), filepath.Join(t.TempDir(), "log")
			requireRead := func(path string, expectedErr error, expectedDuration time.Duration) {
				startedAt := time.Now()
				_, err := vfs.ReadFile(fileSystem, path)
				require.ErrorIs(t, err, expectedErr)
				require.Equal(t, expectedDuration, time.Since(startedAt))
			}
			require.NoError(t, vfs.WriteFile(fileSystem, path, []byte("old")))
			inner.SetHook(func(operation faultfs.Operation) error {
				if operation.Kind == kind {
					<-released
				}
				return nil
			})
			requireRead(path, vfs.ErrReadTimeout, timeout)
			inner.SetHook(nil)
			requireRead(path, vfs.ErrReadTimeout, 0)

			require.NoError(t, fileSystem.Rename(path, path+".old"))
			require.NoError(t, vfs.WriteFile(fileSystem, path, []byte("new")))
			requireRead(path, nil, 0)
			requireRead(path+".old", vfs.ErrReadTimeout, 0)
			close(released)
			synctest.Wait()
			requireRead(path+".old", nil, 0)
		})
	}
}
