package discovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// FuzzLoadInitialState replaces one stored value of a member. The member must
// refuse to start, or start with a valid custody history.
func FuzzLoadInitialState(f *testing.F) {
	keys := []string{"advertisement", "registry", "directory"}
	member := startCluster(f, 3, 1).nodes[1]
	values := make([][]byte, len(keys))
	for index, key := range keys {
		values[index], _ = member.store.ReadState(key) // A value that is not written yet is empty.
		f.Add(uint(index), values[index])
	}
	f.Fuzz(func(t *testing.T, replacedIndex uint, replacement []byte) {
		disk := storetest.NewMemory()
		for index, key := range keys {
			require.NoError(t, disk.WriteState(key, values[index]))
		}
		require.NoError(t, disk.WriteState(keys[replacedIndex%uint(len(keys))], replacement))
		if initial, err := discovery.LoadInitialState(&member.config, disk); err == nil {
			require.NoError(t, initial.Custody.Validate())
		}
	})
}
