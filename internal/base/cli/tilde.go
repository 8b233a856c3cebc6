package cli

import (
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"
)

// HasTilde reports whether path starts with the shell's name for the home directory, which no program expands.
func HasTilde(path string) bool {
	return path == "~" || strings.HasPrefix(filepath.ToSlash(path), "~/")
}

// checkTildes refuses such a value of any text flag. It includes defaults, which can come from the environment.
func checkTildes(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if value := flag.Value.String(); HasTilde(value) {
			err = NewUsageError("--%s is %q, but the shell has not expanded the ~; write the full path, or $HOME", flag.Name, value)
		}
	})
	return err
}
