package node_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

func (m *observedMember) checkAcceptsNewRound() {
	_, publication := m.network.Publish(round.RowPayloadBytes)
	devnettest.WaitForAcceptance(m.t, m.Node, publication.Round)
}

func TestWrongClockIsReportedUntilItIsCorrected(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, initialOffset := range map[string]time.Duration{"1970": time.Unix(0, 0).Sub(memnet.StartTime), "ahead": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memnet.Test(t, func(t *testing.T) {
				var offset atomic.Int64
				offset.Store(int64(initialOffset))
				member := startObservedMember(t, func(options *node.Options) {
					options.Now = func() time.Time { return time.Now().Round(0).Add(time.Duration(offset.Load())) }
				})
				devnettest.WaitUntil(t, "clock_offset is logged", func() bool { return member.hasLogged("msg=problem code=clock_offset") })
				member.checkAcceptsNewRound()
				offset.Store(0)
				devnettest.WaitUntil(t, "the end is logged", func() bool { return member.hasLogged(`msg="problem ended" code=clock_offset`) })
				member.checkAcceptsNewRound()
			})
		})
	}
}

func TestBothNodesWithOneIdentityReportIt(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		member := startObservedMember(t, func(*node.Options) {})
		options := member.network.GetOptions(3)
		key, err := os.ReadFile(filepath.Join(options.DataDirectory, identity.KeyFileName))
		require.NoError(t, err)
		options.Config.NetworkFile = node.ResolvePath(options.DataDirectory, options.Config.NetworkFile)
		options.DataDirectory, options.PacketConn = t.TempDir(), nil
		options.Config.ListenAddress, options.Config.APIAddress, options.Config.AnnounceAddresses = "127.0.0.1:0", "127.0.0.1:0", nil
		require.NoError(t, os.WriteFile(filepath.Join(options.DataDirectory, identity.KeyFileName), key, 0o600))
		duplicate, _ := devnettest.StartNode(t, options)

		devnettest.WaitUntil(t, "the first node logs the cause", func() bool { return member.hasLogged("msg=problem code=duplicate_identity") })
		devnettest.WaitUntil(t, "the second node fails for that cause", func() bool {
			status, err := duplicate.GetStatus(t.Context())
			require.NoError(t, err)
			require.False(t, health.HasProblem(status.Problems, health.NoPeers.Code))
			return status.Health == health.StateFailing && status.Problems[0].Code == health.DuplicateIdentity.Code
		})
		member.checkAcceptsNewRound()
		member.waitUntilReady()
	})
}
