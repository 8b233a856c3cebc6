package node_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

func TestStoreVolumeMustBeMounted(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		options := devnettest.Create(t, 0, 1).GetOptions(1)
		storePath := filepath.Join(options.DataDirectory, node.StoreDirectoryName)
		mountPoint := storePath
		if isLinked {
			mountPoint = t.TempDir()
			require.NoError(t, os.Symlink(mountPoint, storePath))
		}
		require.NoError(t, os.MkdirAll(mountPoint, 0o700))
		for range 2 { // The second volume is a wiped one.
			if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, ""); err != nil {
				t.Skipf("cannot mount a tmpfs: %v", err)
			}
			err := openAndClose(options)
			require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
			require.NoError(t, err)
			for range 2 {
				require.ErrorContains(t, openAndClose(options), "not mounted at "+mountPoint)
			}
		}
		require.NoError(t, os.Remove(filepath.Join(options.DataDirectory, "store-volume")))
		require.NoError(t, openAndClose(options))
	}
}

func TestBindMountMustNotExposeAnEmptyOrOldStore(t *testing.T) {
	for _, hasOldStore := range []bool{false, true} {
		options := devnettest.Create(t, 0, 1).GetOptions(1)
		storePath, volumePath := filepath.Join(options.DataDirectory, node.StoreDirectoryName), t.TempDir()
		require.NoError(t, os.MkdirAll(storePath, 0o700))
		openWithBindMount := func(source string) error {
			if err := unix.Mount(source, storePath, "", unix.MS_BIND, ""); err != nil {
				t.Skipf("cannot bind %s: %v", source, err)
			}
			defer func() { require.NoError(t, unix.Unmount(storePath, unix.MNT_DETACH)) }()
			return openAndClose(options)
		}
		if hasOldStore {
			require.NoError(t, openWithBindMount(storePath))
			require.NoError(t, openAndClose(options), "a directory that is bound to itself is no volume")
		}
		require.NoError(t, openWithBindMount(volumePath))
		require.ErrorContains(t, openAndClose(options), "not mounted at "+storePath)
		require.ErrorContains(t, openWithBindMount(storePath), "not mounted at "+storePath)
		require.NoError(t, openWithBindMount(volumePath))

		require.NoError(t, os.RemoveAll(storePath))
		require.NoError(t, os.Symlink(volumePath, storePath))
		require.NoError(t, openAndClose(options), "the store has moved")
	}
}

// A container runtime creates the source of a bind mount on the root disk if its volume is missing.
func TestBindMountOfAnUnmountedVolumeIsRefused(t *testing.T) {
	options := devnettest.Create(t, 0, 1).GetOptions(1)
	storePath := filepath.Join(options.DataDirectory, node.StoreDirectoryName)
	require.NoError(t, os.MkdirAll(storePath, 0o700))
	openWithMount := func(source, fileSystemType string, flags uintptr) error {
		if err := unix.Mount(source, storePath, fileSystemType, flags, ""); err != nil {
			t.Skipf("cannot mount %s: %v", source, err)
		}
		defer func() { require.NoError(t, unix.Unmount(storePath, unix.MNT_DETACH)) }()
		return openAndClose(options)
	}
	require.NoError(t, openWithMount("tmpfs", "tmpfs", 0))
	require.ErrorContains(t, openWithMount(t.TempDir(), "", unix.MS_BIND), "not mounted at "+storePath)
	require.NoError(t, openWithMount("tmpfs", "tmpfs", 0))
}

// In a container, the data directory is on another device than both the volume and the disk below its mount point.
func TestBindMountOfAnUnmountedVolumeIsRefusedOnAnyDevice(t *testing.T) {
	for name, subdirectory := range map[string]string{"whole volume": "", "subdirectory": "member store"} {
		t.Run(name, func(t *testing.T) {
			options, hostDisk := devnettest.Create(t, 0, 1).GetOptions(1), t.TempDir()
			storePath, volumePath := filepath.Join(options.DataDirectory, node.StoreDirectoryName), filepath.Join(hostDisk, "volume")
			recordPath, source := filepath.Join(options.DataDirectory, "store-volume"), filepath.Join(volumePath, subdirectory)
			require.NoError(t, os.MkdirAll(storePath, 0o700))
			openWithBindMount := func() error {
				require.NoError(t, os.MkdirAll(source, 0o700))
				require.NoError(t, unix.Mount(source, storePath, "", unix.MS_BIND, ""))
				defer func() { require.NoError(t, unix.Unmount(storePath, unix.MNT_DETACH)) }()
				return openAndClose(options)
			}
			openWithNewVolume := func() error {
				defer mountEmptyVolume(t, volumePath)()
				return openWithBindMount()
			}
			defer mountEmptyVolume(t, hostDisk)()

			require.NoError(t, openWithNewVolume())
			require.ErrorContains(t, openWithBindMount(), "not mounted at "+storePath)
			require.NoError(t, openWithNewVolume(), "a replaced disk")

			require.NoError(t, os.WriteFile(recordPath, []byte(storePath+"\n"), 0o600))
			require.ErrorContains(t, openWithBindMount(), "not mounted at "+storePath, "an earlier release's record and an empty store")
			require.NoError(t, os.Remove(recordPath))
			require.NoError(t, openWithBindMount(), "the operator chose the host's disk")
			require.NoError(t, os.WriteFile(recordPath, []byte(storePath+"\n"), 0o600))
			require.ErrorContains(t, openWithBindMount(), "not mounted at "+storePath, "an earlier release's record cannot confirm a store")
			require.NoError(t, os.Remove(recordPath))
			require.NoError(t, openWithBindMount(), "the operator confirmed the store")
			require.NoError(t, os.RemoveAll(source))
			require.NoError(t, openWithBindMount(), "a wiped store")

			if subdirectory != "" {
				require.ErrorContains(t, openWithNewVolume(), "not mounted at "+storePath, "an unmounted volume can also leave a suffix of the root")
				require.NoError(t, os.Remove(recordPath))
			}
			require.NoError(t, openWithNewVolume(), "a disk that is added at the same path")
			require.ErrorContains(t, openWithBindMount(), "not mounted at "+storePath, "an old store below the mount point")
		})
	}
}

func mountEmptyVolume(t *testing.T, mountPoint string) (unmountVolume func()) {
	require.NoError(t, os.MkdirAll(mountPoint, 0o700))
	if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, ""); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	return func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) }
}

func openAndClose(options node.Options) error {
	opened, err := node.Open(options)
	if err != nil {
		return err
	}
	return opened.Close()
}

func TestBtrfsSubvolumeIsNoVolume(t *testing.T) {
	options, root := devnettest.Create(t, 0, 1).GetOptions(1), t.TempDir()
	dataDirectory := filepath.Join(root, "disk", "member")
	storePath, recordPath := filepath.Join(dataDirectory, node.StoreDirectoryName), filepath.Join(dataDirectory, "store-volume")
	command := exec.Command("sh", "-ec", "mkdir disk; truncate -s 200M image; mkfs.btrfs -q image; mount -o loop image disk")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		t.Skipf("cannot mount a btrfs volume: %v: %s", err, output)
	}
	defer func() { require.NoError(t, unix.Unmount(filepath.Join(root, "disk"), unix.MNT_DETACH)) }()
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(options.DataDirectory)))
	require.NoError(t, os.Chmod(filepath.Join(dataDirectory, identity.KeyFileName), 0o600))
	require.NoError(t, os.RemoveAll(storePath))
	require.NoError(t, exec.Command("btrfs", "subvolume", "create", storePath).Run())
	options.Config.NetworkFile = node.ResolvePath(options.DataDirectory, options.Config.NetworkFile)
	options.DataDirectory = dataDirectory

	for _, boundPath := range []string{dataDirectory, storePath} { // systemd's StateDirectory and ReadWritePaths
		for _, hasEarlierRecord := range []bool{false, true} {
			require.NoError(t, openAndClose(options))
			if hasEarlierRecord {
				require.NoError(t, os.WriteFile(recordPath, []byte(storePath+"\n/\n"), 0o600))
			}
			require.NoError(t, unix.Mount(boundPath, boundPath, "", unix.MS_BIND, ""))
			err := openAndClose(options)
			require.NoError(t, unix.Unmount(boundPath, unix.MNT_DETACH))
			require.NoError(t, err)
			require.NoFileExists(t, recordPath)
		}
	}

	unmountVolume := mountEmptyVolume(t, storePath)
	require.NoError(t, openAndClose(options))
	unmountVolume()
	require.ErrorContains(t, openAndClose(options), "not mounted at "+storePath, "a subvolume below a missing volume")
}
