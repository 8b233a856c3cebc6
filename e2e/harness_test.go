package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// executable is the static binary that TestMain builds.
var executable string

func TestMain(m *testing.M) {
	flag.StringVar(&executable, "executable", "", "absolute path of a colonnade binary to test, instead of one built from this source tree")
	if flag.Parse(); executable != "" {
		m.Run()
		return
	}
	directory, err := os.MkdirTemp("", "colonnade-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "colonnade")
	if err := buildExecutable(executable); err != nil {
		panic(err)
	}
	m.Run()
}

func buildExecutable(path string, flags ...string) error {
	build := exec.Command("go", slices.Concat([]string{"build", "-o", path}, flags, []string{"../cmd/colonnade"})...)
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

func runCommand(t testing.TB, arguments ...string) commandResult {
	ctx, cancel := context.WithTimeout(t.Context(), 2*devnettest.Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Stdout, command.Stderr, command.Dir = &stdout, &stderr, t.TempDir()
	require.NoError(t, command.Start())
	_ = command.Wait() // The exit code is the result.
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// requireSuccess runs a command and returns its standard output.
func requireSuccess(t testing.TB, arguments ...string) string {
	t.Helper()
	result := runCommand(t, arguments...)
	require.Zero(t, result.exitCode, "%v\n%s%s", arguments, result.stdout, result.stderr)
	return strings.TrimSpace(result.stdout)
}

// startBackground starts argv. stop sends SIGTERM and requires exit status 0.
func startBackground(t testing.TB, argv ...string) (stop func()) {
	var output bytes.Buffer
	command := exec.Command(argv[0], argv[1:]...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	stop = sync.OnceFunc(func() {
		assert.NoError(t, command.Process.Signal(syscall.SIGTERM))
		assert.NoError(t, command.Wait())
		t.Logf("%v:\n%s", argv[1:], &output)
	})
	t.Cleanup(stop)
	return stop
}

func startDevnet(t *testing.T, directory string, arguments ...string) (manifest devnet.Manifest, stop func()) {
	stop = startBackground(t, append([]string{executable, "devnet", "--dir", directory}, arguments...)...)
	return waitForManifest(t, directory), stop
}

func waitForManifest(t *testing.T, directory string) (manifest devnet.Manifest) {
	devnettest.WaitUntil(t, "devnet.json exists", func() bool {
		text, err := os.ReadFile(filepath.Join(directory, devnet.ManifestFileName))
		return err == nil && json.Unmarshal(text, &manifest) == nil
	})
	return manifest
}

func isRunning(described devnet.Node) bool { return syscall.Kill(described.PID, 0) == nil }

func killNode(t *testing.T, described devnet.Node) {
	require.NoError(t, syscall.Kill(described.PID, syscall.SIGKILL))
	devnettest.WaitUntil(t, described.Name+" has exited", func() bool { return !isRunning(described) })
}

// waitForStatus returns the first status that a node replies with.
func waitForStatus(t *testing.T, described devnet.Node) (status node.Status) {
	devnettest.WaitUntil(t, described.Name+" answers", func() bool {
		var err error
		status, err = described.GetClient().GetNode(t.Context())
		return err == nil
	})
	return status
}

// isLaunchDue reports whether a publisher awaits a launch, and all voters have answered it.
func isLaunchDue(status node.Status) bool {
	return status.Publisher != nil && status.Publisher.PendingLaunch != nil && len(status.Publisher.PendingLaunch.SilentVoters) == 0
}

// launchNetwork runs 'network launch' once all voters have answered publisher.
func launchNetwork(t *testing.T, networkFile string, publisher devnet.Node) {
	t.Helper()
	devnettest.WaitUntil(t, "a launch is pending", func() bool { return isLaunchDue(waitForStatus(t, publisher)) })
	requireSuccess(t, "network", "launch", "--yes", "--network", networkFile, "--api", publisher.APIURL, "--token-file", publisher.TokenFile)
}
