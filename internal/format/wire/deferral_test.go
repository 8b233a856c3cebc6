package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAChunkControlWithoutEntriesIsAckDeferrable(t *testing.T) {
	require.False(t, IsAckDeferrable(&Ping{}))
	require.True(t, IsAckDeferrable(&ChunkControl{Round: 7, HashPrefix: 9, Backlog: 3}))
	fields := new(ChunkControl).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field, control := fields.Get(index), new(ChunkControl); field.IsList() {
			list := control.ProtoReflect().Mutable(field).List()
			list.Append(list.NewElement())
			require.False(t, IsAckDeferrable(control), field.Name())
		}
	}
}
