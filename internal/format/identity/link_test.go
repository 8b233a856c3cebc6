package identity

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyFileIsCreatedOnceWithoutHardLinks(t *testing.T) {
	directory := t.TempDir()
	source, target := filepath.Join(directory, "temporary"), filepath.Join(directory, KeyFileName)
	refuseLink := func(string, string) error { return syscall.EPERM }
	require.NoError(t, os.WriteFile(source, []byte("first"), 0o600))
	require.NoError(t, linkExclusively(source, target, refuseLink))
	require.NoError(t, os.WriteFile(source, []byte("second"), 0o600))
	require.ErrorIs(t, linkExclusively(source, target, refuseLink), fs.ErrExist)
	content, err := os.ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
}
