package discovery_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/health"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func signLimitUpdate(t *testing.T, file *network.File, key ed25519.PrivateKey) *network.File {
	updated, err := file.SignUpdate(key, network.Change{MaxRows: 64})
	require.NoError(t, err)
	return updated
}

// isBannedAfterBadItem reports whether verifier has banned sender, delay after one of its items failed verification.
func isBannedAfterBadItem(verifier, sender *testNode, delay time.Duration) bool {
	verifier.context.RejectInput(sender.config.NodeID, membership.ErrInvalidCommittee)
	verifier.cluster.runFor(delay)
	return verifier.context.Peers.IsBanned(sender.config.NodeID)
}

// Each side of a conflict verifies the other's committees and headers with the wrong keys or limits.
func TestFailedVerificationBansNoMemberWithAConflictingUpdate(t *testing.T) {
	for name, otherUpdateCount := range map[string]int{"same version": 1, "later version": 2} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4, 1)
			verifier, others, conflicting := c.nodes[0], c.nodes[2:], c.File
			for range otherUpdateCount {
				conflicting = signLimitUpdate(t, conflicting, c.RegistryKey)
			}
			for _, n := range others {
				n.stop()
				n.config.Network = conflicting
			}
			c.rotateRegistryKey()
			c.waitForConfiguration(1)
			startNodes(others...)
			c.runFor(20 * time.Second)

			for _, sender := range others {
				require.False(t, isBannedAfterBadItem(verifier, sender, time.Minute))
			}
			require.True(t, health.HasProblem(others[0].context.CollectProblems(), health.ConfigurationConflict.Code))

			repaired := others[0]
			repaired.stop()
			repaired.config.Network = verifier.context.Config.Network
			startNodes(repaired)
			c.runFor(time.Minute)
			require.True(t, isBannedAfterBadItem(verifier, repaired, 5*time.Second))
		})
	}
}

func TestFalseClaimOfAConflictPreventsNoBan(t *testing.T) {
	for name, tested := range map[string]struct {
		filterReply func(reply *wire.UpdatesReply, forged []byte) wire.Message
		banDelay    time.Duration
	}{
		"equal updates": {func(reply *wire.UpdatesReply, _ []byte) wire.Message { return reply }, 5 * time.Second},
		"no reply":      {func(*wire.UpdatesReply, []byte) wire.Message { return nil }, 33 * time.Second},
		"withheld updates": {func(reply *wire.UpdatesReply, _ []byte) wire.Message {
			return &wire.UpdatesReply{RequestId: reply.RequestId, NewestVersion: 2}
		}, 33 * time.Second},
		"invalid signature": {func(reply *wire.UpdatesReply, forged []byte) wire.Message {
			return &wire.UpdatesReply{RequestId: reply.RequestId, Updates: forged, NewestVersion: 1}
		}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 2, 1)
			verifier, sender := c.nodes[0], c.nodes[1]
			forged := signLimitUpdate(t, c.File, c.RegistryKey).EncodeUpdates()
			forged[len(forged)-1] ^= 1
			c.publishUpdate(network.Change{MaxRows: 2})
			c.waitForConfiguration(1)
			c.filterMessage = func(n *testNode, message wire.Message) wire.Message {
				if summary, isSummary := message.(*wire.DirectorySummary); isSummary && n == sender {
					summary.ConfigurationHash++
				}
				if reply, isReply := message.(*wire.UpdatesReply); isReply && n == sender {
					return tested.filterReply(reply, forged)
				}
				return message
			}
			c.runFor(20 * time.Second)
			require.True(t, isBannedAfterBadItem(verifier, sender, tested.banDelay))
		})
	}
}

func TestNodeWithoutUpdatesBansAtOnce(t *testing.T) {
	c := startCluster(t, 2, 1)
	require.True(t, isBannedAfterBadItem(c.nodes[0], c.nodes[1], 0))
}
