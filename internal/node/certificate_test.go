package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
)

func TestDamagedCertificateAndSealAreRepairedUnasked(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 1, 0)
	network.StartNode(network.GetOptions(0))
	full, _ := network.StartNode(network.GetOptions(1))
	_, publication := network.Publish(1)
	reference, err := round.ParseReference(publication.Reference)
	require.NoError(t, err)
	encodedCertificate, err := full.Store.ReadCertificate(reference.Round)
	require.NoError(t, err)
	var encodedSeal []byte
	devnettest.WaitUntil(t, "the round is accepted", func() bool {
		_, err := full.Store.ReadVerdict(reference.Round)
		encodedSeal, _ = full.Store.ReadSeal(reference.Round)
		return err == nil
	})
	paths, err := filepath.Glob(filepath.Join(network.Nodes[1].DataDirectory, node.StoreDirectoryName, "segments", "*.log"))
	require.NoError(t, err)
	log, err := os.OpenFile(paths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer log.Close()
	findItem := func(item []byte) int {
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		return bytes.Index(content, item)
	}
	for name, item := range map[string][]byte{"certificate": encodedCertificate, "seal": encodedSeal} {
		_, err = log.WriteAt([]byte{^item[0]}, int64(findItem(item)))
		require.NoError(t, err)
		// A node that is short of CPU time suspends its scrub, so that time does not count.
		for deadline := time.Now().Add(devnettest.Timeout); findItem(item) < 0; {
			require.True(t, time.Now().Before(deadline), "timeout while waiting until the log has the %s again", name)
			startedAt, isStarved := time.Now(), false
			time.Sleep(25 * time.Millisecond)
			require.NoError(t, full.Inspect(t.Context(), func(machine *protocol.Machine) { isStarved = machine.Load.IsStarved() }))
			if isStarved {
				deadline = deadline.Add(time.Since(startedAt))
			}
		}
	}
}
