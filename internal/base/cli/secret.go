package cli

import (
	"fmt"
	"io"
	"io/fs"
)

// RestrictOutput makes output private to its owner if it is a regular file. A command calls it before
// it prints a secret, because a shell creates the target of a redirection readable by all users.
func RestrictOutput(output io.Writer) error {
	file, isFile := output.(interface {
		Stat() (fs.FileInfo, error)
		Chmod(fs.FileMode) error
	})
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err == nil && info.Mode().IsRegular() && info.Mode().Perm()&0o077 != 0 {
		err = file.Chmod(info.Mode().Perm() &^ 0o077)
	}
	if err != nil {
		return fmt.Errorf("cannot make the output file private, which only its owner can do: %w; remove the file, run 'umask 077' in your shell, and repeat the command", err)
	}
	return nil
}
