package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// fixedIDFS gives the file "vote" and its directory the two parts of currentID.
type fixedIDFS struct {
	vfs.FS
	currentID string
}

func (f fixedIDFS) GetFileID(path string) (string, error) {
	directoryID, fileID, _ := strings.Cut(f.currentID, "/")
	if filepath.Base(path) == "vote" {
		return fileID, nil
	}
	return directoryID, nil
}

func getOrigin(t *testing.T, writtenID, currentID string) store.StateOrigin {
	disk, err := store.Open(fixedIDFS{vfs.OS, currentID}, t.TempDir(), store.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	origin, err := disk.GetStateOrigin("vote", writtenID)
	require.NoError(t, err)
	return origin
}

func TestStateOriginFollowsTheFileIDs(t *testing.T) {
	const written = "10:100.000000001/11:200.000000002" // The form of releases 0.4.0 and 0.5.0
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
		require.Equal(t, isCopied, getOrigin(t, written, current) == store.OriginCopied, current)
	}
	require.Equal(t, store.OriginWritten, getOrigin(t, written+"#10:1/12:3#7", written), "an ID with an obsolete suffix")
	require.Equal(t, store.OriginUnknown, getOrigin(t, "", written))
	require.Equal(t, store.OriginWritten, getOrigin(t, "", ""))
}

func TestBackupFromBeforeTheUpgradeThatIsLinkedBackIsACopy(t *testing.T) {
	const fileID = "10:100.000000001/11:200.000000002"
	votes := openVoteStore(t, fixedIDFS{vfs.OS, fileID}, t.TempDir())
	require.NoError(t, votes.disk.WriteState("vote", []byte(fileID)))
	require.Error(t, votes.disk.WriteStateWithID("vote", func(string) ([]byte, error) { return nil, unix.EIO }))
	require.False(t, votes.isCopied(), "a failed write replaced nothing")
	require.NoError(t, votes.disk.WriteStateWithID("vote", func(string) ([]byte, error) { return []byte(fileID), nil }))
	require.True(t, votes.isCopied())
}

func TestRenumberedFilesAreNoCopy(t *testing.T) {
	isCopied := getOrigin(t, "10:100.000000001/11:200.000000002", "20:100.000000001/21:200.000000002") == store.OriginCopied
	knownbug.ExpectFailure(t, "H85", func(t testing.TB) { require.False(t, isCopied) })
}

// voteStore is a store whose value "vote" is its own state ID.
type voteStore struct {
	t         *testing.T
	disk      *store.Disk
	directory string
}

func openVoteStore(t *testing.T, fileSystem vfs.FS, directory string) voteStore {
	if fileID, _ := fileSystem.GetFileID(directory); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	disk, err := store.Open(fileSystem, directory, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = disk.Close() }) // The test may have closed it.
	return voteStore{t, disk, filepath.Join(directory, "state")}
}

func encodeStateID(stateID string) ([]byte, error) { return []byte(stateID), nil }

func (v voteStore) writeVote() {
	require.NoError(v.t, v.disk.WriteStateWithID("vote", encodeStateID))
}

func (v voteStore) isCopied() bool {
	writtenID, err := v.disk.ReadState("vote")
	require.NoError(v.t, err)
	origin, err := v.disk.GetStateOrigin("vote", string(writtenID))
	require.NoError(v.t, err)
	return origin == store.OriginCopied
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
			origin, err := disk.GetStateOrigin("vote", writtenID)
			require.NoError(t, err)
			require.Equal(t, isCopied, origin == store.OriginCopied, "%s, written as %s", name, writtenID)
		})
	}
}
