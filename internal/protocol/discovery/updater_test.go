package discovery_test

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

// publishUpdate restarts the first node with one more update beside its network file.
func (c *cluster) publishUpdate(change network.Change) {
	first := c.nodes[0]
	updated, err := first.config.Network.SignUpdate(c.RegistryKey, change)
	require.NoError(c.t, err)
	first.config.Network = updated
	first.restart()
}

func (c *cluster) waitForConfiguration(version uint64) {
	c.t.Helper()
	c.waitUntil("the configuration", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool {
			return n.context != nil && n.context.Config.GetConfigurationVersion() != version
		})
	})
	for _, n := range c.nodes {
		require.Empty(c.t, n.banned)
	}
}

func TestUpdatesReachRunningStoppedAndEmptyNodesAndSurviveARestart(t *testing.T) {
	c := startCluster(t, 20, 2)
	stopped, emptied := c.nodes[10], c.nodes[11]
	stopped.stop()
	emptied.stop()
	emptied.store = storetest.NewMemory()
	c.publishUpdate(network.Change{MaxRows: 64})
	c.waitForConfiguration(1)
	c.publishUpdate(network.Change{Interval: 2 * interval})
	startNodes(stopped, emptied)
	c.waitForConfiguration(2)
	for _, n := range c.nodes {
		n.stop()
	}
	startNodes(emptied)
	require.Equal(t, []any{64, 2 * interval}, []any{emptied.context.Config.MaxRows, emptied.context.Config.Interval})
}

// readReportedVersion returns the version that a key rotation would take as stored by n.
func (n *testNode) readReportedVersion() uint64 {
	const requestID = math.MaxUint64
	var reply *wire.UpdatesReply
	n.cluster.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if sent, _ := message.(*wire.UpdatesReply); sent.GetRequestId() == requestID {
			reply = sent
		}
		return message
	}
	n.peers[0].sendMessage(n, &wire.UpdatesRequest{RequestId: requestID, KnownVersion: math.MaxUint64})
	n.cluster.waitUntil("the reply", func() bool { return reply != nil })
	return reply.NewestVersion
}

// rotateRegistryKey publishes an update with a new registry key, and a registry of that key.
func (c *cluster) rotateRegistryKey() {
	key := newKey(2)
	registry, err := membership.SignRegistry(key, c.File.NetworkID, 2, c.Registry.ListMembers())
	require.NoError(c.t, err)
	c.Registry = registry
	c.nodes[0].storeRegistry(registry)
	c.publishUpdate(network.Change{RegistryKey: identity.GetPublicKey(key)})
}

func TestUpdateOnAFullDiskIsAdoptedButReportedOnlyOnceItIsDurable(t *testing.T) {
	for name, publishUpdate := range map[string]func(*cluster){
		"limit":        func(c *cluster) { c.publishUpdate(network.Change{MaxRows: 64}) },
		"registry key": (*cluster).rotateRegistryKey,
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 4, 1)
			n := c.nodes[2]
			n.store.SetWriteError(syscall.ENOSPC)
			publishUpdate(c)
			c.runFor(20 * time.Second)
			require.EqualValues(t, 1, n.context.Config.GetConfigurationVersion())
			require.Zero(t, n.readReportedVersion())
			require.ErrorIs(t, n.service.GetStatus().StoreError, syscall.ENOSPC)

			n.store.SetWriteError(nil)
			c.waitUntil("the writes", func() bool { return n.service.GetStatus().StoreError == nil })
			require.EqualValues(t, 1, n.readReportedVersion())
			for _, other := range c.nodes {
				other.stop()
			}
			startNodes(n)
			require.EqualValues(t, 1, n.context.Config.GetConfigurationVersion())
		})
	}
}

func TestNodeThatLostItsUpdatesStartsAfterARegistryKeyRotation(t *testing.T) {
	c := startCluster(t, 4, 1)
	c.rotateRegistryKey()
	c.waitForConfiguration(1)
	n := c.nodes[2]
	n.stop()
	require.NoError(t, n.store.WriteState("configuration-updates", nil))
	startNodes(n)
	c.waitForConfiguration(1)
	require.EqualValues(t, 2, n.service.GetStatus().RegistryVersion)
}

func TestNewRegistryKeyReplacesAnyRegistryOfTheOldKey(t *testing.T) {
	c := startCluster(t, 12, 2)
	key, members, stopped := newKey(1), c.Registry.ListMembers(), c.nodes[5]
	stolen, err := membership.SignRegistry(c.RegistryKey, c.File.NetworkID, math.MaxUint64, members)
	require.NoError(t, err)
	c.Registry = stolen
	c.publishRegistry()
	c.waitForConvergence()
	stopped.stop()

	for _, n := range c.nodes {
		n.checkStep = func([]core.Action) {
			require.Equal(t, n.context.Config.GetConfigurationVersion() == 1, n.service.GetStatus().RegistryVersion == 2)
		}
	}
	c.Registry, err = membership.SignRegistry(key, c.File.NetworkID, 2, members)
	require.NoError(t, err)
	c.nodes[0].storeRegistry(c.Registry)
	c.publishUpdate(network.Change{RegistryKey: identity.GetPublicKey(key)})
	c.waitForConfiguration(1)
	startNodes(stopped)
	c.waitForConfiguration(1)
}

func TestNodeWithAConflictingUpdateReportsItAndIsNotBanned(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	n.stop()
	c.rotateRegistryKey()
	c.waitForConfiguration(1)
	conflicting, err := c.File.SignUpdate(c.RegistryKey, network.Change{MaxRows: 64})
	require.NoError(t, err)
	n.config.Network = conflicting
	startNodes(n)
	c.runFor(20 * time.Second)
	c.waitForConfiguration(1)
	require.Len(t, n.context.CollectProblems(), 1)
	require.Empty(t, c.nodes[0].context.CollectProblems(), "one member's claim")
}

// A key rotation takes two updates, so the two sides have different versions.
func TestConflictingUpdateOfAnEarlierVersionIsReported(t *testing.T) {
	c := startCluster(t, 4, 1)
	behind := c.nodes[2:]
	conflicting, err := c.File.SignUpdate(c.RegistryKey, network.Change{MaxRows: 64})
	require.NoError(t, err)
	for _, n := range behind {
		n.stop()
	}
	for version := range uint64(2) {
		c.publishUpdate(network.Change{MaxRows: 2})
		c.waitForConfiguration(1 + version)
	}
	for _, n := range behind {
		n.config.Network = conflicting
	}
	startNodes(behind...)
	c.runFor(20 * time.Second)
	require.True(t, health.HasProblem(c.nodes[0].context.CollectProblems(), health.ConfigurationConflict.Code))
}

func TestRevokedKeyMakesNoPublisher(t *testing.T) {
	c := newCluster(t, 6, 2)
	old, successor, observer, key := c.nodes[3], c.nodes[4], c.nodes[5], newKey(1)
	old.config.IsPublisher, old.config.PublisherPrivateKey = true, c.PublisherKey
	successor.config.IsPublisher, successor.config.PublisherPrivateKey = true, key
	isPublisher := func(n *testNode) bool { return observer.context.Directory.GetRecord(n.config.NodeID).IsPublisher }
	startNodes(c.nodes...)
	c.waitForConvergence()
	require.True(t, isPublisher(old) && !isPublisher(successor))

	old.stop()
	c.publishUpdate(network.Change{PublisherKey: identity.GetPublicKey(key), HasBase: true})
	c.waitForConfiguration(1)
	c.runFor(10 * time.Second)
	require.True(t, !isPublisher(old) && isPublisher(successor))
	observer.restart()
	require.True(t, !isPublisher(old) && isPublisher(successor))
}

func TestEditedNetworkFileIsRefusedOnceAPeerHasAcceptedTheOriginal(t *testing.T) {
	c := newCluster(t, 2, 1)
	n := c.nodes[0]
	for expected, edit := range map[string]func(*network.File){
		"has retention 4s, but the data directory is bound to retention 40s": func(f *network.File) { f.RetentionRounds = 1 },
		"has max_blobs 2, but the data directory is bound to max_blobs 48":   func(f *network.File) { f.MaxRows = 2 },
	} {
		config, edited := n.config, *c.File
		edit(&edited)
		config.Network, n.store = &edited, n.copyState()
		_, err := discovery.LoadInitialState(&config, n.store)
		require.NoError(t, err)

		startNodes(c.nodes...)
		c.runFor(5 * time.Second)
		n.stop()
		c.nodes[1].stop()
		_, err = discovery.LoadInitialState(&config, n.store)
		require.ErrorContains(t, err, expected)
	}
}

// encodeLaterRecord returns a record of version 3, with one more flag and field than n's.
func (n *testNode) encodeLaterRecord() []byte {
	record := *n.service.GetOwnRecord()
	record.Sequence, record.SoftwareVersion = record.Sequence+1, "v9.0.0"
	signed, err := record.Sign(n.config.NetworkID, n.config.PrivateKey, nil)
	require.NoError(n.cluster.t, err)
	body := slices.Concat([]byte{3, 0x80}, signed.Encode()[2:len(signed.Encode())-ed25519.SignatureSize], []byte("new field"))
	return append(body, ed25519.Sign(n.config.PrivateKey, slices.Concat([]byte("colonnade/record/v1"), n.config.NetworkID[:], body))...)
}

func TestNodesLiveBesideAPeerWithLaterMessageTypesAndFormats(t *testing.T) {
	c := startCluster(t, 30, 2)
	newer, joiner := c.nodes[0], c.nodes[29]
	laterRecord, unreadable := newer.encodeLaterRecord(), []byte{200, 1, 2, 3}
	c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
		if page, isPage := message.(*wire.RecordsPage); isPage && sender == newer {
			page.Records = slices.Insert(page.Records, 0, unreadable)
		}
		return message
	}
	receiver := newer.peers[0]
	newer.sendMessage(receiver, &wire.Unknown{Type: 254})
	newer.sendMessage(receiver, &wire.DirectorySummary{RegistryHead: unreadable, SenderRecord: unreadable, ConfigurationVersion: 7})
	newer.sendMessage(receiver, &wire.DirectorySummary{SenderRecord: laterRecord})
	c.runFor(oneWayDelay)
	require.Contains(t, receiver.peers, newer)
	newer.stop()
	c.waitUntil("the later record in every directory", func() bool {
		return !slices.ContainsFunc(c.nodes[1:], func(n *testNode) bool {
			record := n.context.Directory.GetRecord(newer.config.NodeID)
			return record.SoftwareVersion != "v9.0.0" || !bytes.Equal(record.Encode(), laterRecord)
		})
	})

	c.nodes[1].stop()
	joiner.stop()
	joiner.store = storetest.NewMemory()
	startNodes(newer, joiner)
	c.waitForConvergence()
	c.waitForConfiguration(0)
}
