package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// ErrDirectoryReplaced reports that a path no longer leads to the directory of BindDirectory.
var ErrDirectoryReplaced = errors.New("is no longer the directory that was opened; mount its volume and restart")

// boundFS is the result of BindDirectory.
type boundFS struct {
	FS
	path string
	info fs.FileInfo
}

// BindDirectory returns fileSystem for the files below path. While path is another directory than now, as
// after its volume was detached, every operation on a path fails.
func BindDirectory(fileSystem FS, path string) (FS, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return &boundFS{FS: fileSystem, path: path, info: info}, nil
}

func (b *boundFS) checkDirectory() error {
	current, err := os.Stat(b.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(b.info, current) {
		return fmt.Errorf("%s %w", b.path, ErrDirectoryReplaced)
	}
	return err
}

func (b *boundFS) OpenFile(path string, flag int) (File, error) {
	if err := b.checkDirectory(); err != nil {
		return nil, err
	}
	file, err := b.FS.OpenFile(path, flag)
	if errors.Is(err, fs.ErrNotExist) { // The volume may have been detached since the check.
		err = cmp.Or(b.checkDirectory(), err)
	}
	return file, err
}

func (b *boundFS) MakeDirectory(path string) error {
	if err := b.checkDirectory(); err != nil {
		return err
	}
	return b.FS.MakeDirectory(path)
}

func (b *boundFS) ListDirectory(path string) ([]fs.FileInfo, error) {
	if err := b.checkDirectory(); err != nil {
		return nil, err
	}
	return b.FS.ListDirectory(path)
}

func (b *boundFS) Rename(oldPath, newPath string) error {
	if err := b.checkDirectory(); err != nil {
		return err
	}
	return b.FS.Rename(oldPath, newPath)
}

func (b *boundFS) Remove(path string) error {
	if err := b.checkDirectory(); err != nil {
		return err
	}
	return b.FS.Remove(path)
}
