package cli_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/cli"
)

// foreignFile belongs to another user, like the target of a redirection under sudo.
type foreignFile struct{ *os.File }

func (foreignFile) Chmod(fs.FileMode) error { return fs.ErrPermission }

func TestOutputFileOfAnotherUserMustBePrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("files have no mode")
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "token"))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Chmod(0o644))
	require.ErrorContains(t, cli.RestrictOutput(foreignFile{file}), "umask 077")
	require.NoError(t, file.Chmod(0o600))
	require.NoError(t, cli.RestrictOutput(foreignFile{file}))
}
