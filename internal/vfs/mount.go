package vfs

import "path/filepath"

// FindMountPoint returns the root of the volume that holds path, or "" if path cannot be resolved.
func FindMountPoint(path string) string {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return ""
	}
	for parent := filepath.Dir(path); parent != path && isSameDevice(path, parent); parent = filepath.Dir(path) {
		path = parent
	}
	return path
}
