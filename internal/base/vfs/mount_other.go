//go:build !linux

package vfs

// FindMountRoot returns "", because only Linux reports the root of a mount.
func FindMountRoot(string) string { return "" }

func isMountPoint(path, parent string) bool { return !isSameDevice(path, parent) }
