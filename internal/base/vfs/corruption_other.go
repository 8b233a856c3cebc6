//go:build !linux

package vfs

// corruptionErrors is empty, because the other systems report damaged metadata as syscall.EIO.
var corruptionErrors []error
