package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// The only voter must store the suspension, and then the proof with which the next term starts.
func TestVoterWithAFullDiskStopsNeitherARotationNorTheNextTerm(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	network := devnettest.Create(t, 1, 0)
	publisher, voter := network.Nodes[0], network.Nodes[1]
	volume := startOnSmallDisk(t, voter)
	startBackground(t, executable, "node", "--data-dir", publisher.DataDirectory)
	launchNetwork(t, network.NetworkFile, publisher)
	requireSuccess(t, "publish", writeInputFile(t, []byte{1}), "--api", publisher.APIURL, "--token-file", publisher.TokenFile)
	// A file that the voter replaces during a fill frees its blocks afterwards.
	for _, name := range []string{"filler1", "filler2", "filler3"} {
		require.ErrorIs(t, os.WriteFile(filepath.Join(volume, name), make([]byte, 40<<20), 0o600), syscall.ENOSPC)
	}

	requireSuccess(t, "network", "update", "--network", network.NetworkFile, "--rotate-publisher-key")
	rotatedRound := waitForStatus(t, voter).LatestRound
	devnettest.WaitUntil(t, "the new key has signed rounds", func() bool { return waitForStatus(t, voter).LatestRound > rotatedRound+1 })
}
