package vfs

import "strings"

// A file ID is "INODE:BIRTH_TIME", except on Windows. Two file systems do not preserve both parts.
const (
	// unstableInode replaces the inode number of a directory on overlayfs. That changes at each
	// mount if the layers are on different file systems, unless the option xino is on.
	unstableInode = "?"
	// lostBirthSecond begins the birth time that btrfs before Linux 6.16.2 gives a file when it
	// replays its log after a power cut. No new file has it, and so no copy.
	lostBirthSecond = "0."
)

// IsSameFile reports whether currentID, a result of FS.GetFileID, is that of the file that had recordedID.
// If the file system has lost one part of the ID, the other decides.
func IsSameFile(recordedID, currentID string) bool {
	recordedInode, recordedBirthTime, _ := strings.Cut(recordedID, ":")
	currentInode, currentBirthTime, _ := strings.Cut(currentID, ":")
	if recordedInode == unstableInode || currentInode == unstableInode {
		return recordedBirthTime == currentBirthTime
	}
	return recordedInode == currentInode && (recordedBirthTime == currentBirthTime || strings.HasPrefix(currentBirthTime, lostBirthSecond))
}
