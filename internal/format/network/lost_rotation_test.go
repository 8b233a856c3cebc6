package network

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestNodeWithALostRotationFollowsALaterLaunch(t *testing.T) {
	s := newBranchSigner(t)
	lost := s.signUpdate(s.root, clockVersion, Change{PublisherKey: identity.GetPublicKey(deriveKey(3)), HasBase: true})
	launched := s.signUpdate(s.root, clockVersion+1, Change{LaunchNonce: "launch"})
	knownbug.ExpectFailure(t, "H715", func(t testing.TB) { require.True(t, lost.IsSupersededBy(launched, AllVersions)) })
}

func TestNodeWithALostRotationFollowsItsRepetition(t *testing.T) {
	s := newBranchSigner(t)
	listRotations := func(seed byte) []Change {
		key := identity.GetPublicKey(deriveKey(seed))
		return []Change{{PublisherKey: key, HasBase: true}, {OperatorKey: round.Hash{seed}}, {RegistryKey: key}}
	}
	launched := s.signUpdate(s.root, clockVersion+1, Change{LaunchNonce: "launch"})
	for lostIndex, lost := range listRotations(3) {
		for index, repeated := range listRotations(4) {
			isSuperseded := s.signUpdate(s.root, clockVersion, lost).IsSupersededBy(s.signUpdate(launched, clockVersion+2, repeated), AllVersions)
			require.Equal(t, index == lostIndex && lost.RegistryKey == nil, isSuperseded, "lost rotation %d, later rotation %d", lostIndex, index)
		}
	}
}
