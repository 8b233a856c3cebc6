package registrar

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/read/reader/readertest"
)

func TestRepeatedRemovalChecksItsHazards(t *testing.T) {
	n := readertest.StartNetwork(t, network.Settings{Scheme: "sha256"}, 64, 64, 64, 64, 128)
	file := *n.File
	file.Path = filepath.Join(t.TempDir(), network.FileName)
	require.NoError(t, identity.WriteKeyFile(file.GetSiblingPath(network.RegistryKeyFileName), n.RegistryKey))
	require.NoError(t, network.WriteRegistry(file.GetSiblingPath(network.RegistryFileName), n.Registry))
	removedIDs := []identity.NodeID{n.Nodes[4].NodeID}
	describeHazards := func() string {
		online := &Registrar{Network: &file, Progress: io.Discard}
		change, err := online.EditRegistry(t.Context(), Edit{RemovedIDs: removedIDs, IsDryRun: true})
		require.NoError(t, err)
		return strings.Join(change.Impact.Hazards, "\n")
	}
	const expectedHazard = "every full-custody node"
	require.Contains(t, describeHazards(), expectedHazard)

	// IsOffline leaves the same files as an interruption before the registry is sent.
	offline := &Registrar{Network: &file, IsOffline: true, Progress: io.Discard}
	_, err := offline.EditRegistry(t.Context(), Edit{RemovedIDs: removedIDs, Confirm: func(Change) bool { return true }})
	require.NoError(t, err)
	hazards := describeHazards()
	require.Contains(t, hazards, expectedHazard)
}
