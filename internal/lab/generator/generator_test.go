package generator_test

import (
	"bytes"
	"crypto/sha256"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/lab/generator"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// createNetwork returns a stopped network with a generated chain.
func createNetwork(t *testing.T, options generator.Options) *devnettest.Network {
	network := devnettest.Create(t, 1, 3)
	stops := network.StartAll()
	_, publication := network.Publish(1)
	for _, described := range network.Nodes {
		devnettest.WaitForAcceptance(t, described, publication.Round)
	}
	options.Directory = filepath.Dir(network.NetworkFile)
	require.Error(t, generator.Generate(t.Context(), options), "the nodes are running")
	for _, stop := range stops {
		stop()
	}
	require.NoError(t, generator.Generate(t.Context(), options))
	return network
}

// requirePublished compares the list of each namespace, and the bytes of each entry, with the manifest.
func requirePublished(t *testing.T, network *devnettest.Network, expectedCounts map[string]int) {
	reader, err := client.Open(network.NetworkFile, client.Options{})
	require.NoError(t, err)
	defer reader.Close()
	for namespace, expectedCount := range expectedCounts {
		expected, err := generator.ListPublished(filepath.Dir(network.NetworkFile), namespace)
		require.NoError(t, err)
		require.Len(t, expected, expectedCount)
		var listed []client.Reference
		_, err = reader.List(t.Context(), namespace, client.ListOptions{}, func(entry client.Entry) error {
			listed = append(listed, entry.Reference)
			return nil
		})
		require.NoError(t, err)
		require.Len(t, listed, expectedCount)
		for index, reference := range listed {
			require.Equal(t, expected[index].String(), reference.String())
			var data bytes.Buffer
			require.NoError(t, reader.Fetch(t.Context(), reference, &data))
			require.EqualValues(t, expected[index].Digest, sha256.Sum256(data.Bytes()))
			document, err := reader.GetCertificates(t.Context(), reference)
			require.NoError(t, err)
			_, err = client.VerifyCertificates(network.NetworkFile, document)
			require.NoError(t, err)
		}
	}
}

func TestNetworkContinuesGeneratedChain(t *testing.T) {
	network := createNetwork(t, generator.Options{RoundCount: 600, DataPeriod: 19, RowCount: 1, SparsePeriod: 10})
	network.StartAll()
	_, publication := network.Publish(2)
	require.Greater(t, publication.Round, uint64(600))
	requirePublished(t, network, map[string]int{generator.BusyNamespace: 32, generator.SparseNamespace: 4})
}
