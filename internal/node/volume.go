package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// volumeFileName holds the mount point of the store, if that is not the data directory's.
// If vfs.FindMountRoot has a result, a second line holds that, and mountMarker follows.
const volumeFileName = "store-volume"

// mountMarker is missing in the records of earlier releases, which took a btrfs subvolume for a mount.
const mountMarker = "\nmounted"

// checkStoreVolume refuses a store whose volume is not mounted. Backfill would otherwise fill the disk below
// the mount point, and an old store there has outdated votes. An empty store on that volume is a wiped one.
func (n *Node) checkStoreVolume() error {
	recordPath, storePath := filepath.Join(n.DataDirectory, volumeFileName), filepath.Join(n.DataDirectory,
		StoreDirectoryName)
	text, err := os.ReadFile(recordPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	record, isMarked := strings.CutSuffix(strings.TrimSuffix(string(text), "\n"), mountMarker)
	recorded, recordedRoot, _ := strings.Cut(record, "\n")
	if !isMarked && recorded != "" && vfs.IsSubvolume(recorded) {
		recorded, recordedRoot = "", ""
	}
	current := vfs.FindMountPoint(storePath)
	if current == vfs.FindMountPoint(n.DataDirectory) && current != recorded {
		current = ""
	}
	currentRoot := vfs.FindMountRoot(current)
	entries, _ := os.ReadDir(storePath) // A missing store is empty, and store.Open reports other errors.
	switch {
	case current == "" && len(text) == 0, current != "" && current == recorded && (currentRoot == "" || currentRoot == recordedRoot && isMarked):
		return nil
	case current == recorded && currentRoot != recordedRoot && !isRootChangeAllowed(recordedRoot, currentRoot, len(entries) == 0):
		return fmt.Errorf("store %s is now bound to directory %s of a disk, so its volume is not mounted at %s; "+
			"mount it, or delete %s to use this directory", storePath, currentRoot, recorded, recordPath)
	case recorded != "" && current != recorded && len(entries) == 0:
		return fmt.Errorf("store %s is empty, and its volume is not mounted at %s; "+
			"mount it, or delete %s to download the columns again",
			storePath, recorded, recordPath)
	case recorded != "" && vfs.IsBelowMountPoint(storePath, recorded):
		return fmt.Errorf("store %s may be an old one, because its volume is not mounted at %s; mount it, or delete %s to use this store",
			storePath, recorded, recordPath)
	case current == "":
		err = vfs.RemoveIfExists(vfs.OS, recordPath)
	case currentRoot != "":
		err = vfs.WriteFile(vfs.OS, recordPath, []byte(current+"\n"+currentRoot+mountMarker+"\n"))
	default:
		err = vfs.WriteFile(vfs.OS, recordPath, []byte(current+"\n"))
	}
	if err != nil {
		n.Logger.Warn("cannot record the store's volume", "error", err)
	}
	return nil
}

// isRootChangeAllowed reports whether a mount whose root differs from recordedRoot still has its volume.
// A bind mount of /mnt/disk/store has the root /store while a volume is mounted at /mnt/disk, and
// otherwise /mnt/disk/store. Only the root of a file system cannot be the directory below a mount point.
func isRootChangeAllowed(recordedRoot, currentRoot string, isStoreEmpty bool) bool {
	isRootRecorded := strings.HasPrefix(recordedRoot, "/") // Earlier releases recorded no root.
	return currentRoot == "/" || !isRootRecorded && !isStoreEmpty
}
