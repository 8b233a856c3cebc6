package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

// maxLinkCount is Linux's limit on the symbolic links in one path.
const maxLinkCount = 40

// descriptorPattern matches the path of an open descriptor. Its groups are the process ID, if any, and the descriptor.
var descriptorPattern = regexp.MustCompile(`^(?:/|(?:\.\./)+)(?:dev|proc/(\d+)(?:/task/\d+)?)/fd/(\d+)$`)

// WriteOutputFile gives the file at path the content that write produces, or
// leaves path as it was if write fails. A replaced file keeps its mode and owner. A device or pipe cannot be replaced, so
// it is written directly. So is an open descriptor, such as /dev/stdout.
func WriteOutputFile(path string, write func(io.Writer) error) error {
	path, err := resolveOutputPath(path)
	if err != nil {
		return err
	}
	if descriptorPattern.MatchString(path) {
		file, err := openDescriptor(path)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	existing, err := os.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return replaceFile(vfs.OS, path, nil, write)
	case err != nil:
		return err
	case existing.Mode().IsRegular():
		return replaceFile(vfs.OS, path, existing, write)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// resolveOutputPath follows symbolic links, also to a file that does not exist yet. It
// stops at a descriptor, whose link only describes the open file.
func resolveOutputPath(path string) (string, error) {
	for range maxLinkCount {
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", fmt.Errorf("create %s: %w", path, cmp.Or(errors.Unwrap(err), err))
		}
		path = filepath.Join(directory, name)
		switch target, _ := os.Readlink(path); { // It fails unless path is a link.
		case target == "" || descriptorPattern.MatchString(path):
			return path, nil
		case filepath.IsAbs(target):
			path = target
		default:
			path = directory + string(filepath.Separator) + target // Join would resolve ".." before links.
		}
	}
	return "", fmt.Errorf("create %s: more than %d levels of symbolic links", path, maxLinkCount)
}

// openDescriptor opens a path that matches descriptorPattern. A descriptor of this
// process is duplicated, so that it shares its offset with the shell's other commands.
func openDescriptor(path string) (*os.File, error) {
	match := descriptorPattern.FindStringSubmatch(path)
	ownID, _ := os.Readlink("/proc/self") // Without /proc, no path has a process ID.
	descriptor, err := strconv.Atoi(match[2])
	if err != nil || match[1] != "" && match[1] != ownID {
		return os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	return duplicateDescriptor(descriptor, path)
}

// replaceFile returns once the new content survives power loss. existing is nil if path does not exist.
func replaceFile(fileSystem vfs.FS, path string, existing fs.FileInfo, write func(io.Writer) error) error {
	temporaryPath, mode := filepath.Join(filepath.Dir(path), ".colonnade-"+rand.Text()+".tmp"), fs.FileMode(0o666)
	if existing != nil {
		mode = 0o600
	}
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
	}
	if existing != nil {
		_ = file.Chmod(copyOwner(file, existing)) // File systems such as FAT have one mode for all files.
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	// A directory that may be written but not read cannot be synced, nor can those of some network file systems.
	err = fileSystem.SyncDirectory(filepath.Dir(path))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
