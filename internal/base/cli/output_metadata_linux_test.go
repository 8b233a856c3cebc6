package cli

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// replaceTestFile creates a file, applies setMetadata to it, and replaces it with WriteOutputFile.
func replaceTestFile(t *testing.T, setMetadata func(path string)) fs.FileInfo {
	path := filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	setMetadata(path)
	require.NoError(t, WriteOutputFile(path, func(output io.Writer) error {
		_, err := io.WriteString(output, "new")
		return err
	}))
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info
}

// The umask belongs to the process, so this test must not be parallel.
func TestReplacedOutputFileKeepsItsMode(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	const mode fs.FileMode = 0o660
	info := replaceTestFile(t, func(path string) { require.NoError(t, os.Chmod(path, mode)) })
	knownbug.ExpectFailure(t, "P722", func(t testing.TB) { require.Equal(t, mode.String(), info.Mode().String()) })
}

func TestReplacedOutputFileKeepsItsOwner(t *testing.T) {
	ownerID := os.Getuid() + 1
	info := replaceTestFile(t, func(path string) {
		if err := os.Chown(path, ownerID, -1); err != nil {
			t.Skipf("cannot change the owner of a file: %v", err)
		}
	})
	knownbug.ExpectFailure(t, "P722", func(t testing.TB) { require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid) })
}
