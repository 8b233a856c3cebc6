//go:build !linux

package vfs

func isBindMount(string, string) bool { return false }
