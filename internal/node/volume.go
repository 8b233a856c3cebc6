package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// volumeFileName holds the mount point of the store, if that is not the data directory's.
// If vfs.FindMountRoot has a result, a second line holds that, and mountMarker follows. The generation may come last.
const volumeFileName = "store-volume"

// mountMarker is missing in the records of earlier releases, which took a btrfs subvolume for a mount.
const mountMarker = "\nmounted"

// The root of a volume that is no block device, such as a virtual machine's share, is the same whether or not its host
// has mounted the disk. So each start writes a random generation to generationFileName of that store, and then after generationMarker in the record.
const generationFileName, generationMarker = "generation", "\ngeneration "

// checkStoreVolume refuses a store whose volume is not mounted. Backfill would otherwise fill the disk below
// the mount point, and an old store there has outdated votes. An empty store on that volume is a wiped one.
func (n *Node) checkStoreVolume() error {
	recordPath, storePath := filepath.Join(n.DataDirectory, volumeFileName), filepath.Join(n.DataDirectory,
		StoreDirectoryName)
	text, err := os.ReadFile(recordPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	record, recordedGeneration, _ := strings.Cut(strings.TrimSuffix(string(text), "\n"), generationMarker)
	record, isMarked := strings.CutSuffix(record, mountMarker)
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
	// Only the root of a file system cannot be the directory below a mount point. A bind mount of /mnt/disk/store
	// has the root /store while a volume is mounted at /mnt/disk, and otherwise /mnt/disk/store.
	isRootChanged := current == recorded && currentRoot != recordedRoot && currentRoot != "/"
	switch {
	case current == "" && len(text) == 0, current != "" && current == recorded && currentRoot == "":
		return nil
	case isRootChanged && !strings.HasPrefix(recordedRoot, "/"): // Release 0.4.0 recorded no root.
		return fmt.Errorf("store %s is bound to directory %s of a disk, which may mean that its volume is not mounted at %s; "+
			"make sure that it is mounted, and delete %s", storePath, currentRoot, recorded, recordPath)
	case isRootChanged:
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
	case currentRoot == "":
		err = vfs.WriteFile(vfs.OS, recordPath, []byte(current+"\n"))
	default:
		updated := current + "\n" + currentRoot + mountMarker
		if !vfs.IsBlockDeviceMount(current) {
			var generation string
			if generation, err = renewGeneration(storePath, recordedGeneration); errors.Is(err, errOtherGeneration) {
				return fmt.Errorf("store %s is older than at the last start, or another one, so the volume that is shared as %s was not mounted on its host now or then; "+
					"mount it, and if this is the right store, delete %s", storePath, current, recordPath)
			}
			updated += generationMarker + generation
		}
		if updated += "\n"; updated != string(text) {
			err = errors.Join(err, vfs.WriteFile(vfs.OS, recordPath, []byte(updated)))
		}
	}
	if err != nil {
		n.Logger.Warn("cannot record the store's volume", "error", err)
	}
	return nil
}

var errOtherGeneration = errors.New("store has another generation than its record")

// renewGeneration returns the generation to record for the store at storePath, with any error but errOtherGeneration.
// The store keeps recordedGeneration too, in case the record is not replaced. A counter would let two stores collide.
func renewGeneration(storePath, recordedGeneration string) (string, error) {
	path := filepath.Join(storePath, generationFileName)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return recordedGeneration, err
	}
	isKnown := slices.Contains(strings.Fields(string(text)), recordedGeneration)
	if recordedGeneration != "" && !isKnown && store.Exists(storePath) {
		return "", errOtherGeneration
	}
	renewed := rand.Text()
	if err = vfs.MakeDirectories(vfs.OS, storePath); err == nil {
		err = vfs.WriteFile(vfs.OS, path, fmt.Appendln(nil, renewed, recordedGeneration))
	}
	switch {
	case err == nil:
		return renewed, nil
	case isKnown:
		return recordedGeneration, err
	default:
		return "", err
	}
}
