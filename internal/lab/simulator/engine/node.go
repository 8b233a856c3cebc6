package engine

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// NodeOptions describe a node. They may be changed while the node is stopped.
type NodeOptions struct {
	// Key is the node's identity. Nil draws one from the engine's seed.
	Key ed25519.PrivateKey
	// GroupCount is the custody count in the configuration. 0 makes a client, which has no
	// record and needs NewClient.
	GroupCount  int
	IsPublisher bool
	Link        netmodel.Link
	CoreCount   int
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

	engine          *Engine
	process         *process
	address         string
	port            int
	isRecordChanged bool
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
	n.Host = e.network.AddHost(getHostOptions(options, &n.Costs))
	n.ChangeAddress()
	e.Nodes, e.nodeIDs, e.nodesByID[n.ID] = append(e.Nodes, n), append(e.nodeIDs, n.ID), n
	return n
}

// Join puts a member's record into the directory, unless it is there.
func (n *Node) Join() {
	if n.Record == nil && n.GroupCount > 0 {
		n.advertiseCustody(custody.NewHistory(n.GroupCount))
	}
}

// Leave removes the node's record from the directory.
func (n *Node) Leave() { n.Record, n.isRecordChanged = nil, true }

// Start joins, and starts a new machine on the node's store. The node must be stopped.
func (n *Node) Start() {
	n.Join()
	e := n.engine
	config := &core.Config{
		Parameters: e.options.Parameters, ProofBytes: n.Costs.ProofBytes, PrivateKey: n.Key, NodeID: n.ID,
		IsPublisher: n.IsPublisher, Design: cmp.Or(e.options.Design, core.DesignForest), CoreCount: n.Host.CoreCount,
		UplinkBitsPerSecond: n.Link.UplinkBitsPerSecond, DownlinkBitsPerSecond: n.Link.DownlinkBitsPerSecond,
		OfferedGroupCount: n.GroupCount, Seed: e.drawSeed(),
	}
	p := &process{node: n}
	p.onTimer, n.process, n.Machine = p.handleTimer, p, nil
	n.Host.Start(p)
	// The machine is built in the next run, with the directory of that time and in
	// parallel with other nodes.
	n.Host.After(0, func() {
		if p.stepper, n.StartError = n.newStepper(config); n.StartError != nil {
			n.Kill()
			return
		}
		p.step(core.Started{})
		p.step(core.AddressesChanged{Addresses: []string{n.address}})
	})
}

func (n *Node) newStepper(config *core.Config) (protocol.Stepper, error) {
	if n.GroupCount == 0 {
		return n.NewClient(config, core.InitialState{Directory: n.engine.Directory}), nil
	}
	initial, err := discovery.LoadInitialState(config, n.Store)
	if err != nil {
		return nil, err
	}
	initial.Directory = n.engine.Directory
	if !slices.Equal(n.Record.Custody.Merge(initial.Custody), n.Record.Custody) {
		n.advertiseCustody(n.Record.Custody.Merge(initial.Custody))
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
	if n.Record != nil {
		n.advertiseCustody(n.Record.Custody)
		n.Inject(core.AddressesChanged{Addresses: []string{n.address}})
	}
}

// GetWallTime returns the node's wall clock.
func (n *Node) GetWallTime() time.Time { return StartTime.Add(n.Host.Now() + n.ClockOffset) }

// HasAccepted reports whether the node's store has a verdict for a round.
func (n *Node) HasAccepted(id round.ID) bool {
	_, err := n.Store.ReadVerdict(id)
	return err == nil
}

// advertiseCustody replaces the node's record, if history or its address changed.
func (n *Node) advertiseCustody(history custody.History) {
	record := membership.NewRecord(n.Key.Public().(ed25519.PublicKey), []string{n.address}, n.Link.UplinkBitsPerSecond, history)
	record.IsPublisher = n.IsPublisher
	if n.Record != nil {
		if slices.Equal(n.Record.Custody, history) && n.Record.Addresses[0] == n.address {
			return
		}
		record.Sequence = n.Record.Sequence + 1
	}
	n.Record, n.isRecordChanged = record, true
}
