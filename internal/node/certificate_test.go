package node_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func TestDamagedCertificateAndSealAreRepairedUnasked(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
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
			devnettest.WaitUntil(t, "the log has the "+name+" again", func() bool { return findItem(item) >= 0 })
		}
	})
}
