package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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
		written + "#10:1/12:3#1":             true, // A backup from before the upgrade that is linked back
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

// voteStore is a store on the real file system whose value "vote" is its own state ID.
type voteStore struct {
	t         *testing.T
	disk      *store.Disk
	directory string
}

func openVoteStore(t *testing.T) voteStore {
	directory := t.TempDir()
	disk, err := store.Open(vfs.OS, directory, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	return voteStore{t, disk, filepath.Join(directory, "state")}
}

func (v voteStore) writeVote() {
	require.NoError(v.t, v.disk.WriteStateWithID("vote", func(stateID string) ([]byte, error) { return []byte(stateID), nil }))
}

func (v voteStore) isCopied() bool {
	writtenID, err := v.disk.ReadState("vote")
	require.NoError(v.t, err)
	currentID, err := v.disk.GetStateID("vote")
	require.NoError(v.t, err)
	return store.IsCopied(string(writtenID), currentID)
}

// linkFiles acts like "cp -alf source/. target".
func linkFiles(t *testing.T, source, target string) {
	entries, err := os.ReadDir(source)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(target, entry.Name())))
		require.NoError(t, os.Link(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())))
	}
}

func TestBackupThatIsLinkedIntoTheOriginalDirectoryIsACopy(t *testing.T) {
	original, backupDirectory := openVoteStore(t), t.TempDir()
	original.writeVote()
	linkFiles(t, original.directory, backupDirectory)
	require.False(t, original.isCopied())
	original.writeVote()
	require.False(t, original.isCopied())
	linkFiles(t, backupDirectory, original.directory)
	require.True(t, original.isCopied())
	original.writeVote()
	require.False(t, original.isCopied())
}

func TestWritesToALinkedCopyAreNoRestoreOfTheOriginal(t *testing.T) {
	original, linked := openVoteStore(t), openVoteStore(t)
	original.writeVote()
	linkFiles(t, original.directory, linked.directory)
	linked.writeVote()
	linked.writeVote()
	require.False(t, original.isCopied())
}

// A power loss can leave any earlier contents in the marker, including those before it was damaged.
func TestOutdatedOrDamagedGenerationMarkerIsNoRestore(t *testing.T) {
	votes := openVoteStore(t)
	markerPath := filepath.Join(votes.directory, "vote.generation")
	markers := [][]byte{nil, []byte("damaged marker")}
	for index := range 6 {
		if index == 3 {
			require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
		}
		votes.writeVote()
		newest, err := os.ReadFile(markerPath)
		require.NoError(t, err)
		markers = append(markers, newest)
		for _, marker := range markers {
			require.NoError(t, os.WriteFile(markerPath, marker, 0o600))
			require.False(t, votes.isCopied(), "write %d, marker %q", index, marker)
		}
	}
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
