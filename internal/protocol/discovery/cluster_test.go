package discovery_test

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

const (
	oneWayDelay     = 35 * time.Millisecond
	dialTimeout     = 5 * time.Second
	linkRate        = 25_000_000
	interval        = 4 * time.Second
	retentionRounds = 10
)

type task struct {
	at       time.Duration
	sequence int
	run      func()
}

type taskQueue []task

func (q *taskQueue) Len() int       { return len(*q) }
func (q *taskQueue) Swap(i, j int)  { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *taskQueue) Push(value any) { *q = append(*q, value.(task)) }

func (q *taskQueue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.at < b.at || a.at == b.at && a.sequence < b.sequence
}

func (q *taskQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// cluster runs discovery components in virtual time, over encoded messages.
type cluster struct {
	t testing.TB
	*provision.Network
	nodes     []*testNode
	byID      map[identity.NodeID]*testNode
	random    *rand.Rand
	now       time.Duration
	tasks     taskQueue
	taskCount int
	// newestRound is the last round that releaseRound announced.
	newestRound round.Number
	// filterMessage, if set, may replace a message, or drop it by returning nil.
	filterMessage func(sender *testNode, message wire.Message) wire.Message
	// cutOff holds one side of a partition. Dials between the sides fail.
	cutOff []*testNode
}

type testNode struct {
	cluster *cluster
	config  core.Config
	address string
	store   *storetest.Memory
	// context is nil while the node is down.
	context    *core.Context
	service    *discovery.Service
	peers      []*testNode
	wakeUpAt   time.Duration
	jobDelay   time.Duration
	clockError time.Duration

	receivedBytes, recordsReceived, dialCount int
	banned                                    []identity.NodeID
	notices                                   []core.Event
	// checkStep, if set, runs after each step.
	checkStep func(actions []core.Action)
}

// newCluster returns stopped nodes. The first ones are the bootstrap nodes, and
// only they have the registry.
func newCluster(t testing.TB, nodeCount, bootstrapCount int) *cluster {
	options := provision.Options{Seed: provision.NewSeed(1), Settings: network.Settings{Interval: interval, Retention: retentionRounds * interval}}
	for index := range nodeCount {
		options.Nodes = append(options.Nodes, provision.NodeOptions{
			Addresses: []string{formatAddress(index)}, IsBootstrap: index < bootstrapCount, UplinkBitsPerSecond: linkRate,
		})
	}
	provisioned, err := provision.Generate(options)
	require.NoError(t, err)
	c := &cluster{t: t, Network: provisioned, byID: map[identity.NodeID]*testNode{}, random: rand.New(rand.NewPCG(1, 2))}
	for index, node := range provisioned.Nodes {
		n := &testNode{cluster: c, address: node.Addresses[0], store: storetest.NewMemory(), jobDelay: 2 * time.Millisecond, config: core.Config{
			Parameters: c.File.Parameters, Network: c.File, PrivateKey: node.PrivateKey, NodeID: node.NodeID, UplinkBitsPerSecond: linkRate,
		}}
		if index < bootstrapCount {
			n.storeRegistry(c.Registry)
		}
		c.nodes, c.byID[node.NodeID] = append(c.nodes, n), n
	}
	return c
}

// startCluster returns a converged network.
func startCluster(t testing.TB, nodeCount, bootstrapCount int) *cluster {
	c := newCluster(t, nodeCount, bootstrapCount)
	startNodes(c.nodes...)
	c.waitForConvergence()
	c.runFor(5 * time.Second)
	return c
}

func formatAddress(index int) string { return fmt.Sprintf("/ip4/127.0.0.1/udp/%d/quic-v1", 1024+index) }

func (c *cluster) schedule(delay time.Duration, run func()) {
	c.taskCount++
	heap.Push(&c.tasks, task{at: c.now + delay, sequence: c.taskCount, run: run})
}

func (c *cluster) runFor(duration time.Duration) {
	end := c.now + duration
	for len(c.tasks) > 0 && c.tasks[0].at <= end {
		next := heap.Pop(&c.tasks).(task)
		c.now = next.at
		next.run()
	}
	c.now = end
}

// waitUntil returns the virtual time that condition took to hold.
func (c *cluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for !condition() {
		require.Less(c.t, c.now-start, 90*time.Second, "timeout waiting for %s", description)
		c.runFor(50 * time.Millisecond)
	}
	return c.now - start
}

// waitForConvergence waits until each running member has the current record of each.
func (c *cluster) waitForConvergence() time.Duration {
	c.t.Helper()
	running := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n.context == nil || !c.Registry.HasMember(n.config.NodeID) })
	return c.waitUntil("convergence", func() bool {
		for _, owner := range running {
			status := owner.service.GetStatus()
			for _, n := range running {
				record := n.context.Directory.GetRecord(owner.config.NodeID)
				if record == nil || status.IsCustodyProvisional || status.RequiredGroupCount < status.StakeGroupCount ||
					status.RegistryVersion != c.Registry.GetHead().Version ||
					record.Sequence != status.RecordSequence || record.Addresses[0] != owner.address || !slices.Equal(record.Custody, owner.context.Custody) {
					return false
				}
			}
		}
		return true
	})
}

// releaseRound announces a round and runs for one interval.
func (c *cluster) releaseRound() {
	c.newestRound++
	for _, n := range c.nodes {
		n.activateRound(c.newestRound)
	}
	c.runFor(interval)
}

// signRegistry makes the next version, in which n has stake for groupCount
// groups, or is no member if that is negative.
func (c *cluster) signRegistry(n *testNode, groupCount int) {
	members := slices.DeleteFunc(slices.Clone(c.Registry.ListMembers()), func(m membership.Member) bool { return m.NodeID == n.config.NodeID })
	if groupCount >= 0 {
		members = append(members, membership.Member{NodeID: n.config.NodeID, Stake: uint64(groupCount) * c.File.StakePerGroup})
	}
	var err error
	c.Registry, err = membership.SignRegistry(c.RegistryKey, c.File.NetworkID, c.Registry.GetHead().Version+1, members)
	require.NoError(c.t, err)
}

// publishRegistry restarts the first node with the cluster's registry.
func (c *cluster) publishRegistry() {
	c.nodes[0].stop()
	c.nodes[0].storeRegistry(c.Registry)
	startNodes(c.nodes[0])
}

func (n *testNode) storeRegistry(registry *membership.Registry) {
	require.NoError(n.cluster.t, n.store.WriteState("registry", registry.EncodeUpdate(nil)))
}

// listSegmentKeys returns the keys of the stored directory.
func (n *testNode) listSegmentKeys() (keys []string) {
	for key := "directory"; ; key = fmt.Sprint("directory-", len(keys)) {
		if _, err := n.store.ReadState(key); err != nil {
			return keys
		}
		keys = append(keys, key)
	}
}

// copyState returns a store with the node's current membership state.
func (n *testNode) copyState() *storetest.Memory {
	copied := storetest.NewMemory()
	for _, key := range append(n.listSegmentKeys(), "registry", "advertisement") {
		if value, err := n.store.ReadState(key); err == nil {
			require.NoError(n.cluster.t, copied.WriteState(key, value))
		}
	}
	return copied
}

func startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		config := n.config
		config.Seed = provision.NewSeed(n.cluster.random.Uint64())
		initial, err := discovery.LoadInitialState(&config, n.store)
		require.NoError(n.cluster.t, err)
		n.context, n.wakeUpAt = core.NewContext(&config, initial), 0
		scheduler := upload.NewScheduler(n.context)
		n.service = discovery.NewService(n.context, scheduler, initial)
		n.service.SetFloorSource(func() round.Number { return max(n.context.NewestRound, retentionRounds) - retentionRounds + 1 })
		n.context.AddComponents(scheduler, n.service)
		n.step(core.Started{})
		n.step(core.AddressesChanged{Addresses: []string{n.address}})
	}
}

// stop kills the node. Jobs that have not run are lost.
func (n *testNode) stop() {
	n.context = nil
	for _, peer := range slices.Clone(n.peers) {
		n.disconnect(peer)
	}
}

func (n *testNode) restart() {
	n.stop()
	startNodes(n)
}

func (n *testNode) activateRound(number round.Number) {
	if n.context != nil {
		n.context.NewestRound, n.context.NewestRoundSeenAt = number, n.cluster.now
		n.step(core.RoundActivated{Header: &round.Header{ID: round.ID{Number: number}}})
	}
}

func (n *testNode) offerCustody(groupCount int) (err error) {
	isFinished := false
	n.step(discovery.CustodyOffered{GroupCount: groupCount, OnFinished: func(result error) { isFinished, err = true, result }})
	n.cluster.waitUntil("the offer's result", func() bool { return isFinished })
	return err
}

// scheduleWhileUp drops run if the node stops first.
func (n *testNode) scheduleWhileUp(delay time.Duration, run func()) {
	context := n.context
	n.cluster.schedule(delay, func() {
		if context != nil && n.context == context {
			run()
		}
	})
}

func (n *testNode) step(event core.Event) {
	c := n.cluster
	actions := slices.Clone(n.context.Step(core.Clock{Now: c.now, Wall: time.Unix(1_800_000_000, 0).Add(c.now + n.clockError)}, event))
	if n.checkStep != nil {
		n.checkStep(actions)
	}
	for _, action := range actions {
		n.performAction(action)
	}
	if deadline, ok := n.context.GetDeadline(); ok && deadline != n.wakeUpAt {
		n.wakeUpAt = deadline
		n.scheduleWhileUp(deadline-c.now, func() {
			if n.wakeUpAt == deadline {
				n.step(core.TimerExpired{})
			}
		})
	}
}

func (n *testNode) performAction(action core.Action) {
	c := n.cluster
	switch action := action.(type) {
	case core.Send:
		n.sendMessage(c.byID[action.Peer], action.Message)
		if action.ReportsSent {
			n.scheduleWhileUp(0, func() { n.step(core.ChunkSent{Peer: action.Peer}) })
		}
	case core.Dial:
		n.dialCount++
		n.scheduleWhileUp(4*oneWayDelay, func() {
			target := c.byID[action.Peer]
			if target.context != nil && slices.Contains(c.cutOff, n) == slices.Contains(c.cutOff, target) && slices.Contains(action.Addresses, target.address) {
				n.connect(target)
			} else {
				n.scheduleWhileUp(dialTimeout, func() { n.step(core.DialFailed{Peer: action.Peer}) })
			}
		})
	case core.Disconnect:
		if action.IsBan {
			n.banned = append(n.banned, action.Peer)
		}
		n.scheduleWhileUp(0, func() { n.disconnect(c.byID[action.Peer]) })
	case core.RunJob:
		n.scheduleWhileUp(n.jobDelay, func() {
			action.Job.Run(core.Resources{Store: n.store})
			n.scheduleWhileUp(n.jobDelay, func() { n.step(core.JobFinished{ID: action.ID}) })
		})
	case core.Notice:
		if _, isDirectory := action.Event.(core.DirectoryChanged); !isDirectory {
			n.notices = append(n.notices, action.Event)
		}
	}
}

// encodeMessage returns a frame without its length.
func encodeMessage(t testing.TB, message wire.Message) []byte {
	frame, err := wire.AppendFrame(nil, message)
	require.NoError(t, err)
	_, lengthBytes := binary.Uvarint(frame)
	return frame[lengthBytes:]
}

func (n *testNode) sendMessage(receiver *testNode, message wire.Message) {
	c := n.cluster
	if c.filterMessage != nil {
		message = c.filterMessage(n, message)
	}
	if message == nil || !slices.Contains(n.peers, receiver) {
		return
	}
	decoded, err := wire.Decode(encodeMessage(c.t, message))
	require.NoError(c.t, err)
	receiver.scheduleWhileUp(oneWayDelay, func() {
		if slices.Contains(receiver.peers, n) {
			receiver.receivedBytes += wire.GetFrameBytes(decoded)
			if page, isPage := decoded.(*wire.RecordsPage); isPage {
				receiver.recordsReceived += len(page.Records)
			}
			receiver.step(core.MessageReceived{Peer: n.config.NodeID, Message: decoded})
		}
	})
}

func (n *testNode) connect(other *testNode) {
	if !slices.Contains(n.peers, other) {
		n.peers, other.peers = append(n.peers, other), append(other.peers, n)
		n.step(core.PeerConnected{Peer: other.config.NodeID})
		other.step(core.PeerConnected{Peer: n.config.NodeID})
	}
}

func (n *testNode) disconnect(other *testNode) {
	for _, pair := range [][2]*testNode{{n, other}, {other, n}} {
		pair[0].peers = slices.DeleteFunc(pair[0].peers, func(peer *testNode) bool { return peer == pair[1] })
		if pair[0].context != nil {
			pair[0].step(core.PeerDisconnected{Peer: pair[1].config.NodeID})
		}
	}
}
