//go:build !linux

package vfs

// FindMountRoot returns "", because only Linux reports the root of a mount.
func FindMountRoot(string) string { return "" }

// IsBlockDeviceMount returns false, because only Linux reports the source of a mount.
func IsBlockDeviceMount(string) bool { return false }

func isMountPoint(path, parent string) bool { return !isSameDevice(path, parent) }
