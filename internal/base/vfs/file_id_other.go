//go:build !linux && !darwin && !freebsd && !windows

package vfs

func getFileID(string) (string, error) { return "", nil }
