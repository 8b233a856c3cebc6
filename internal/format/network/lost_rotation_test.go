package network

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestNodeWithALostRotationFollowsALaterLaunch(t *testing.T) {
	s := newBranchSigner(t)
	lost := s.signUpdate(s.root, clockVersion, Change{PublisherKey: identity.GetPublicKey(deriveKey(3)), HasBase: true})
	launched := s.signUpdate(s.root, clockVersion+1, Change{LaunchNonce: "launch"})
	knownbug.ExpectFailure(t, "H715", func(t testing.TB) { require.True(t, lost.IsSupersededBy(launched, AllVersions)) })
}
