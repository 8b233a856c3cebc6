package discovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestMembersDialVotersFromTheirOwnIDOnward(t *testing.T) {
	voters := []identity.NodeID{{10}, {20}, {30}}
	for own, expected := range map[byte][]identity.NodeID{5: voters, 15: {{20}, {30}, {10}}, 20: {{30}, {10}, {20}}, 35: voters} {
		e := exchange{context: &core.Context{Config: &core.Config{NodeID: identity.NodeID{own}}}}
		require.Equal(t, expected, e.rotateVoters(voters), "own=%d", own)
	}
}
