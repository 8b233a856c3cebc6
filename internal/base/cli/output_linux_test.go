package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeText(path, text string) error {
	return WriteOutputFile(path, func(output io.Writer) error {
		_, err := io.WriteString(output, text)
		return err
	})
}

func TestOutputToADescriptorContinuesItsFile(t *testing.T) {
	for _, flag := range []int{0, os.O_APPEND} {
		path, link := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "stdout")
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, 0o600)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, os.Symlink(fmt.Sprint("/proc/self/fd/", file.Fd()), link))
		fmt.Fprint(file, "1")
		require.NoError(t, writeText(fmt.Sprint("/dev/fd/", file.Fd()), "2"))
		require.NoError(t, writeText(link, "3"))
		require.NoError(t, writeText(fmt.Sprint("/proc/thread-self/fd/", file.Fd()), "4"))
		fmt.Fprint(file, "5")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "12345", string(content))
		_, err = os.Readlink(link)
		require.NoError(t, err)
	}
}

func TestOutputNeverReplacesALink(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, errors.Join(os.MkdirAll("parent/child", 0o700), os.Symlink("parent/child", "directory"),
		os.Symlink("directory/../target", "link"), os.Symlink("loop", "loop")))
	for _, text := range []string{"created", "replaced"} {
		require.NoError(t, writeText("link", text))
		content, err := os.ReadFile("parent/target")
		require.NoError(t, err)
		require.Equal(t, text, string(content))
	}
	require.ErrorContains(t, writeText("loop", "text"), "symbolic links")
}
