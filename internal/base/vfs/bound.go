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
// after its volume was detached, the result creates nothing, and reports no file as missing.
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

// explainAbsence returns err, unless that reports a missing file only because the directory was replaced.
func (b *boundFS) explainAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(b.checkDirectory(), err)
	}
	return err
}

func (b *boundFS) OpenFile(path string, flag int) (File, error) {
	if flag != os.O_RDONLY {
		if err := b.checkDirectory(); err != nil {
			return nil, err
		}
	}
	file, err := b.FS.OpenFile(path, flag)
	return file, b.explainAbsence(err)
}

func (b *boundFS) MakeDirectory(path string) error {
	if err := b.checkDirectory(); err != nil {
		return err
	}
	return b.FS.MakeDirectory(path)
}

func (b *boundFS) ListDirectory(path string) ([]fs.FileInfo, error) {
	entries, err := b.FS.ListDirectory(path)
	return entries, b.explainAbsence(err)
}

func (b *boundFS) Remove(path string) error { return b.explainAbsence(b.FS.Remove(path)) }
