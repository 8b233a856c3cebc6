package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/windows"
)

// A rename fails while another handle to its target is open, such as a virus scanner's.
const renameTimeout, renameRetryInterval = 2 * time.Second, 10 * time.Millisecond

// diskFullErrors are the system's errors for a volume without space, besides syscall.ENOSPC.
var diskFullErrors = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL}

// openFile uses os.Root because, unlike os.OpenFile, it sets FILE_SHARE_DELETE.
// Without that, a reader of a segment would prevent its removal.
func openFile(path string, flag int) (*os.File, error) {
	directory, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	file, err := directory.OpenFile(filepath.Base(path), flag, privateFileMode)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		pathError.Path = path
	}
	return file, err
}

// openDirectory requests write access, which FlushFileBuffers needs.
func openDirectory(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
}

func renameFile(oldPath, newPath string) error {
	deadline := time.Now().Add(renameTimeout)
	for {
		err := os.Rename(oldPath, newPath)
		isInUse := errors.Is(err, windows.ERROR_ACCESS_DENIED) || errors.Is(err, windows.ERROR_SHARING_VIOLATION)
		if !isInUse || time.Now().After(deadline) {
			return err
		}
		time.Sleep(renameRetryInterval)
	}
}

func lockFile(file *os.File) error {
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	err := windows.LockFileEx(windows.Handle(file.Fd()), flags, 0, 1, 0, new(windows.Overlapped))
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}

// unlockFile does nothing, because no child inherits the handle.
func unlockFile(*os.File) {}

func getFreeBytes(path string) (int64, error) {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	var freeBytes uint64
	err = windows.GetDiskFreeSpaceEx(name, &freeBytes, nil, nil)
	return int64(freeBytes), err
}

// isSameDevice is called for a path and its parent, so only drives count as volumes.
func isSameDevice(string, string) bool { return true }

// IsOwnDirectory reports whether path is a directory, and no link. Each user has a private temporary directory here.
func IsOwnDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir()
}
