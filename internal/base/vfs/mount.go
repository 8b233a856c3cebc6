package vfs

import "path/filepath"

// FindMountPoint returns the root of the volume or bind mount that holds path, or "" if path cannot be resolved.
func FindMountPoint(path string) string {
	path = resolvePath(path)
	for path != "" {
		parent := filepath.Dir(path)
		if parent == path || isMountPoint(path, parent) {
			break
		}
		path = parent
	}
	return path
}

// IsSubvolume reports whether path has its own device number although nothing is mounted there, as a btrfs subvolume does.
func IsSubvolume(path string) bool {
	return resolvePath(path) == path && !isSameDevice(path, filepath.Dir(path)) && !isMountPoint(path, filepath.Dir(path))
}

// IsBelowMountPoint reports whether path exists in the directory mountPoint while nothing is mounted there or nearer to path.
func IsBelowMountPoint(path, mountPoint string) bool {
	return isWithin(resolvePath(path), mountPoint) && !isWithin(FindMountPoint(path), mountPoint)
}

func isWithin(path, directory string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}

// resolvePath returns an absolute path without symbolic links, or "" after an error.
func resolvePath(path string) string {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return ""
	}
	return path
}
