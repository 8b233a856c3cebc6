//go:build !linux

package vfs

// FindMountRoot returns "", because only Linux reports the root of a mount.
func FindMountRoot(string) string { return "" }

func isBindMount(string, string) bool { return false }
