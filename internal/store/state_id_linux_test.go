package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

func TestIsCopied(t *testing.T) {
	const written = "10:100.000000001/11:200.000000002" // The form that every release with state IDs stores.
	for current, isCopied := range map[string]bool{
		written:                              false,
		"?:100.000000001/11:200.000000002":   false, // overlayfs
		"10:100.000000001/11:0.000000000":    false, // btrfs after a power cut
		"10:0.000000000/11:0.000000002":      false,
		"10:100.000000001/11:300.000000000":  true, // A restored file with a reused inode
		"10:100.000000001/12:200.000000002":  true, // A copy that preserves birth times
		"10:100.000000001/12:0.000000000":    true,
		"20:300.000000000/11:200.000000002":  true, // A backup of hard links
		"20:100.000000001/11:200.000000002":  true,
		"?:300.000000000/11:200.000000002":   true,
		"?:0.000000000/11:200.000000002":     true,
		"10:100.000000001/11:200.000000002/": true,
		"":                                   true,
	} {
		require.Equal(t, isCopied, store.IsCopied(written, current), current)
	}
	require.False(t, store.IsCopied("", written))
}

func TestRenumberedFilesAreNoCopy(t *testing.T) {
	isCopied := store.IsCopied("10:100.000000001/11:200.000000002", "20:100.000000001/21:200.000000002")
	knownbug.ExpectFailure(t, "H85", func(t testing.TB) { require.False(t, isCopied) })
}

func TestBackupThatIsLinkedIntoTheOriginalDirectoryIsACopy(t *testing.T) {
	directory := t.TempDir()
	disk, err := store.Open(vfs.OS, directory, store.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	encodeID := func(stateID string) ([]byte, error) { return []byte(stateID), nil }
	votePath, backupPath := filepath.Join(directory, "state", "vote"), filepath.Join(directory, "backup")
	require.NoError(t, disk.WriteStateWithID("vote", encodeID))
	require.NoError(t, os.Link(votePath, backupPath))
	require.NoError(t, disk.WriteStateWithID("vote", encodeID))
	require.NoError(t, os.Rename(backupPath, votePath))
	writtenID, err := disk.ReadState("vote")
	require.NoError(t, err)
	currentID, err := disk.GetStateID("vote")
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "W130", func(t testing.TB) { require.True(t, store.IsCopied(string(writtenID), currentID)) })
}

func TestStateIDSurvivesARemountOfAnOverlay(t *testing.T) {
	root := t.TempDir()
	getPath := func(name string) string { return filepath.Join(root, name) }
	for _, name := range []string{"lower", "volume", "merged"} {
		require.NoError(t, os.Mkdir(getPath(name), 0o700))
	}
	if err := unix.Mount("tmpfs", getPath("volume"), "tmpfs", 0, ""); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	defer func() { require.NoError(t, unix.Unmount(getPath("volume"), unix.MNT_DETACH)) }()
	require.NoError(t, os.Mkdir(getPath("volume/upper"), 0o700))
	require.NoError(t, os.Mkdir(getPath("volume/work"), 0o700))
	accessStore := func(name string, access func(store.Store)) {
		options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,xino=off", getPath("lower"), getPath("volume/upper"), getPath("volume/work"))
		if err := unix.Mount("overlay", getPath("merged"), "overlay", 0, options); err != nil {
			t.Skipf("cannot mount an overlay: %v", err)
		}
		defer func() { require.NoError(t, unix.Unmount(getPath("merged"), 0)) }()
		disk, err := store.Open(vfs.OS, filepath.Join(root, "merged", name), store.Options{})
		require.NoError(t, err)
		access(disk)
		require.NoError(t, disk.Close())
	}
	var writtenID string
	accessStore("original", func(disk store.Store) {
		require.NoError(t, disk.WriteStateWithID("vote", func(stateID string) ([]byte, error) {
			writtenID = stateID
			return []byte(stateID), nil
		}))
	})
	if writtenID == "" {
		t.Skip("the file system provides no file IDs")
	}
	require.NoError(t, os.CopyFS(getPath("volume/upper/copy"), os.DirFS(getPath("volume/upper/original"))))
	for name, isCopied := range map[string]bool{"original": false, "copy": true} {
		accessStore(name, func(disk store.Store) {
			currentID, err := disk.GetStateID("vote")
			require.NoError(t, err)
			require.Equal(t, isCopied, store.IsCopied(writtenID, currentID), "%s: %s, written as %s", name, currentID, writtenID)
		})
	}
}
