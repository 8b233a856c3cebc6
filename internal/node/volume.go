package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/vfs"
)

// volumeFileName holds the mount point of the store, if that is not the data directory's.
const volumeFileName = "store-volume"

// bindMountSuffix follows the mount point in that file if it is on its parent's device.
const bindMountSuffix = "\nbind"

// checkStoreVolume refuses a store whose volume is not mounted. Backfill would otherwise fill the disk below
// the mount point, and an old store there has outdated votes. An empty store on that volume is a wiped one.
func (n *Node) checkStoreVolume() error {
	recordPath, storePath := filepath.Join(n.DataDirectory, volumeFileName), filepath.Join(n.DataDirectory,
		StoreDirectoryName)
	text, err := os.ReadFile(recordPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	recorded, wasBindMount := strings.CutSuffix(strings.TrimSuffix(string(text), "\n"), bindMountSuffix)
	current := vfs.FindMountPoint(storePath)
	isBindMount := current != "" && !vfs.HasOwnDevice(current)
	if current == vfs.FindMountPoint(n.DataDirectory) && current != recorded {
		current, isBindMount = "", false
	}
	entries, _ := os.ReadDir(storePath) // A missing store is empty, and store.Open reports other errors.
	switch {
	case current == recorded && isBindMount == wasBindMount:
		return nil
	case current == recorded && isBindMount:
		return fmt.Errorf("store %s is bound to a directory of the parent's disk, so its volume is not mounted at %s; "+
			"mount it, or delete %s to use this disk", storePath, recorded, recordPath)
	case recorded != "" && current != recorded && len(entries) == 0:
		return fmt.Errorf("store %s is empty, and its volume is not mounted at %s; "+
			"mount it, or delete %s to download the columns again",
			storePath, recorded, recordPath)
	case recorded != "" && vfs.IsBelowMountPoint(storePath, recorded):
		return fmt.Errorf("store %s may be an old one, because its volume is not mounted at %s; mount it, or delete %s to use this store",
			storePath, recorded, recordPath)
	case current == "":
		err = vfs.RemoveIfExists(vfs.OS, recordPath)
	case isBindMount:
		err = vfs.WriteFile(vfs.OS, recordPath, []byte(current+bindMountSuffix+"\n"))
	default:
		err = vfs.WriteFile(vfs.OS, recordPath, []byte(current+"\n"))
	}
	if err != nil {
		n.Logger.Warn("cannot record the store's volume", "error", err)
	}
	return nil
}
