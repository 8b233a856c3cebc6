package engine

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// NodeOptions describe a node. They may be changed while the node is stopped.
type NodeOptions struct {
	// Key is the node's identity. Nil draws one from the engine's seed.
	Key ed25519.PrivateKey
	// GroupCount is the custody count in the configuration. 0 makes a client, which has no
	// record and needs NewClient.
	GroupCount int
	// Stake and MaxGroupCount are the node's entry in the registry. See Node.SetStake. Its
	// first record has GroupCount even if that exceeds MaxGroupCount.
	Stake         uint64
	MaxGroupCount int
	IsPublisher   bool
	Link          netmodel.Link
	// IsLinkUncapped leaves the rates of Link out of the configuration, so the node must measure them.
	IsLinkUncapped bool
	CoreCount      int
	// Computer and IsSingleThreaded are those of netmodel.HostOptions.
	Computer         *netmodel.Computer
	IsSingleThreaded bool
	// WrapMachine, if not nil, returns the stepper to drive in place of the machine.
	WrapMachine func(*protocol.Machine) protocol.Stepper
	// NewClient returns the stepper of a client.
	NewClient func(*core.Config, core.InitialState) protocol.Stepper
}

// Step is one call of a machine.
type Step struct {
	Now   time.Duration
	Event core.Event
	// Actions is valid only during the call of Node.Observe.
	Actions []core.Action
	// For core.MessageReceived, MessageBytes is the frame's size and SentAt the
	// time of the peer's action.
	MessageBytes int
	SentAt       time.Duration
}

// MessageRefused is the Step.Event for a malformed message. The machine does
// not see it, and the connection is closed.
type MessageRefused struct {
	core.EventMarker
	Peer    identity.NodeID
	Message wire.Message
	Err     error
}

// Node is one simulated machine with its disk.
type Node struct {
	NodeOptions
	Index int
	ID    identity.NodeID
	// Host has the link, the traffic counters, and the pause and partition faults.
	Host  *netmodel.Host
	Store *storetest.Memory
	// Machine is the running machine, or the last one. It is nil for a client, and
	// from Start until the next run.
	Machine *protocol.Machine
	// StartError is why the last start failed, which leaves the node stopped.
	StartError error
	// Record is the node's entry in the directory: nil for a client and before Join.
	Record *membership.Record

	Costs Costs
	// DiskDelay is added to every read and write of the store.
	DiskDelay time.Duration
	// ClockOffset is the error of the node's wall clock.
	ClockOffset time.Duration
	// Observe, if not nil, sees each step before its actions are performed. It
	// runs concurrently with other nodes and must not use their state.
	Observe func(Step)

	engine                                 *Engine
	process                                *process
	address                                string
	port                                   int
	startCount                             int
	isRegistered, isRecordChanged, hasLeft bool
}

// AddNode adds a node that is stopped and not yet in the directory.
func (e *Engine) AddNode(options NodeOptions) *Node {
	if options.Key == nil {
		options.Key = e.generateKey()
	}
	n := &Node{
		NodeOptions: options, Index: len(e.Nodes), ID: identity.GetNodeID(options.Key),
		Store: storetest.NewMemory(), Costs: e.options.Costs, engine: e,
	}
	if options.GroupCount > 0 {
		options.GroupCount = n.GetRequiredGroupCount()
	}
	n.Host = e.network.AddHost(getHostOptions(options, &n.Costs))
	n.ChangeAddress()
	e.Nodes, e.nodeIDs, e.nodesByID[n.ID] = append(e.Nodes, n), append(e.nodeIDs, n.ID), n
	return n
}

// Start joins, and starts a new machine on the node's store. The node must be stopped.
func (n *Node) Start() {
	e := n.engine
	n.startCount, n.hasLeft = n.startCount+1, false
	n.collectRecord()
	if e.options.HasDirectoryExchange && e.firstRegistry != nil {
		n.Register()
	} else {
		n.Join()
	}
	config := &core.Config{
		Parameters: e.options.Parameters, ProofBytes: n.Costs.ProofBytes, PrivateKey: n.Key, NodeID: n.ID,
		IsPublisher: n.IsPublisher, Design: cmp.Or(e.options.Design, core.DesignForest), CoreCount: n.Host.CoreCount,
		UplinkBitsPerSecond: n.getRateCaps().Uplink, DownlinkBitsPerSecond: n.getRateCaps().Downlink,
		OfferedGroupCount: n.GroupCount, Seed: e.drawSeed(),
		Network: e.file, IsDirectorySupplied: !e.options.HasDirectoryExchange, PublisherPrivateKey: n.getPublisherKey(),
	}
	isLaunch := n.IsPublisher && n.startCount == 1
	p := &process{node: n}
	p.onTimer, n.process, n.Machine = p.handleTimer, p, nil
	n.Host.Start(p)
	// The machine is built in the next run, with the directory of that time and in
	// parallel with other nodes.
	n.Host.After(0, func() {
		p.stepper, n.StartError = n.newStepper(config)
		if n.StartError != nil {
			n.Kill()
			return
		}
		p.step(core.Started{})
		p.step(core.AddressesChanged{Addresses: []string{n.address}})
		if isLaunch {
			p.step(election.LaunchConfirmed{})
		}
	})
}

func (n *Node) getRateCaps() core.LinkRates {
	if n.IsLinkUncapped {
		return core.LinkRates{}
	}
	return core.LinkRates{Uplink: n.Link.UplinkBitsPerSecond, Downlink: n.Link.DownlinkBitsPerSecond}
}

func (n *Node) newStepper(config *core.Config) (protocol.Stepper, error) {
	if n.GroupCount == 0 {
		return n.NewClient(config, core.InitialState{Directory: n.engine.Directory, Registry: n.engine.Registry}), nil
	}
	initial, err := n.loadInitialState(config)
	if err != nil {
		return nil, err
	}
	n.Machine = protocol.NewMachine(config, initial)
	if n.WrapMachine != nil {
		return n.WrapMachine(n.Machine), nil
	}
	return n.Machine, nil
}

// Kill stops the node without a word to its peers. Jobs that have started stay
// in effect and waiting jobs are lost, as after SIGKILL or a power loss.
func (n *Node) Kill() {
	n.Host.Stop()
	n.process = nil
}

// Shutdown closes the node's connections and stops it.
func (n *Node) Shutdown() {
	n.Host.CloseConnections()
	n.Kill()
}

// IsRunning reports whether the node was started and not stopped since.
func (n *Node) IsRunning() bool { return n.process != nil }

// Inject gives event to the machine in the next run. A stopped node ignores it.
func (n *Node) Inject(event core.Event) {
	if p := n.process; p != nil {
		n.Host.After(0, func() { p.step(event) })
	}
}

// InspectAfter calls read once delay has passed, when the machine's clock is
// current, unless the node stops first. read runs like Observe.
func (n *Node) InspectAfter(delay time.Duration, read func()) {
	if p := n.process; p != nil {
		n.Host.After(delay, func() {
			p.step(core.TimerExpired{})
			read()
		})
	}
}

// Connect has the node dial peer, whether or not its machine would.
func (n *Node) Connect(peer *Node) { n.Host.Dial(peer.Host) }

// ChangeAddress moves the node to a new address. Its connections go silent, and
// dials fail until the new record has spread.
func (n *Node) ChangeAddress() {
	n.port++
	n.address = fmt.Sprintf("/ip4/127.%d.%d.%d/udp/%d/quic-v1", n.Index>>16, n.Index>>8&0xff, n.Index&0xff, n.port)
	n.Host.ChangeAddress()
	n.Inject(core.AddressesChanged{Addresses: []string{n.address}})
}

// GetWallTime returns the node's wall clock.
func (n *Node) GetWallTime() time.Time { return StartTime.Add(n.Host.Now() + n.ClockOffset) }

// HasAccepted reports whether the node's store has a verdict for a round.
func (n *Node) HasAccepted(id round.ID) bool {
	_, err := n.Store.ReadVerdict(id)
	return err == nil
}

func (n *Node) getPublisherKey() ed25519.PrivateKey {
	if n.IsPublisher {
		return n.engine.publisherKey
	}
	return nil
}

// ReplaceRecord puts an earlier record of a stopped node back into Engine.Directory.
func (n *Node) ReplaceRecord(record *membership.Record) {
	n.Record, n.isRecordChanged, n.Machine = record, true, nil
}
