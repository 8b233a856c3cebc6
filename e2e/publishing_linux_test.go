package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// startOnSmallDisk runs a node whose data directory is a 40 MiB tmpfs in its own
// mount namespace, and returns the path by which this process reaches that.
func startOnSmallDisk(t *testing.T, described devnet.Node) string {
	if err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).Run(); err != nil {
		t.Skipf("cannot mount a tmpfs in a user namespace: %v", err)
	}
	// The working directory stays the one under the mount.
	const script = `cd "$1" && mount -t tmpfs -o size=40m,mode=700 tmpfs "$1" && cp -p ./* "$1" && echo -n $$ > "$2" && exec "$0" node --data-dir "$1"`
	pidPath := filepath.Join(t.TempDir(), "pid")
	startBackground(t, "unshare", "-rm", "sh", "-c", script, executable, described.DataDirectory, pidPath)
	waitForStatus(t, described)
	pid, err := os.ReadFile(pidPath)
	require.NoError(t, err)
	return fmt.Sprintf("/proc/%s/root%s", pid, described.DataDirectory)
}

func TestSmallOrFullDiskAtThePublisherDoesNotStopRounds(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 0)
	publisher := network.Nodes[0]
	startBackground(t, executable, "node", "--data-dir", network.Nodes[1].DataDirectory)
	volume := startOnSmallDisk(t, publisher)
	launchNetwork(t, network.NetworkFile, publisher)

	// 20 MB fit the disk, but their rounds of 46 MB do not.
	_, err := newOperatorClient(t, publisher).Publish(t.Context(), bytes.NewReader(make([]byte, 20_000_000)))
	require.ErrorContains(t, err, "queue_full")

	// Another program fills the disk under a submission that did fit.
	data, result := commitmenttest.GeneratePayload(1, 8_000_000), make(chan commandResult)
	path := writeInputFile(t, data)
	go func() {
		result <- runCommand(t, "publish", path, "--api", publisher.APIURL, "--token-file", publisher.TokenFile)
	}()
	devnettest.WaitUntil(t, "the submission is queued", func() bool {
		status, err := publisher.GetClient().GetPublisher(t.Context())
		return err == nil && status.QueuedCount > 0
	})
	require.ErrorIs(t, os.WriteFile(filepath.Join(volume, "filler"), make([]byte, 40<<20), 0o600), syscall.ENOSPC)
	published := <-result
	require.Zero(t, published.exitCode, published.stderr)
	require.Contains(t, published.stderr, "reduced durability", "only a full-custody node holds the data")
	requireFetchedData(t, network.NetworkFile, published.stdout, data)
}
