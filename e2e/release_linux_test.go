package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// mockGo reports MOCK_GO_VERSION, and builds an empty file.
const mockGo = `#!/bin/sh
[ "$1" = build ] || exec echo "$MOCK_GO_VERSION"
while [ "$1" != -o ]; do shift; done
install -D /dev/null "$2/colonnade"
`

func TestReleaseNeedsAFixedToolchain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "go"), []byte(mockGo), 0o700))
	buildRelease := func(toolchain string) (string, error) {
		command := exec.Command("../scripts/release.sh", directory, "linux/amd64")
		command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "MOCK_GO_VERSION="+toolchain)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	output, err := buildRelease("go1.26.8")
	require.Error(t, err)
	require.Contains(t, output, "a release needs go1.")

	if exec.Command("sh", "-c", "command -v dpkg-deb && git rev-parse HEAD").Run() != nil {
		t.Skip("a package needs dpkg-deb and a Git checkout")
	}
	output, err = buildRelease("go1.100.0")
	require.NoError(t, err, output)
	contents, err := exec.Command("sh", "-c", `dpkg-deb --contents "$0"/*.deb`, directory).Output()
	require.NoError(t, err)
	require.Contains(t, string(contents), "./usr/lib/systemd/system/colonnade.service")
	require.Contains(t, string(contents), "./usr/lib/sysctl.d/30-colonnade.conf")
}
