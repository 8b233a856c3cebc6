//go:build darwin || freebsd

package vfs

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func getFileID(path string) (string, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return fmt.Sprintf("%d:%d.%09d", status.Ino, status.Btim.Sec, status.Btim.Nsec), err
}
