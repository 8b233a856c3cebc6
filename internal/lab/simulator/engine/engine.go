// Package engine runs the product's protocol.Machine on many nodes in virtual
// time. It is the driver that package protocol describes, with netmodel in place
// of sockets, and metered models in place of the commitment scheme and the disk.
//
// A run depends only on Options.Seed and the sequence of calls. Nodes run in
// parallel inside Engine.Run; between runs, one goroutine may inspect and
// change any node. A small test looks like this:
//
//	network, err := engine.NewNetwork(engine.NewOptions(1), 48, 2)
//	network.Run(30 * time.Second) // Connect.
//	header, err := network.Release(48)
//	network.Run(12 * time.Second)
//	verdict, err := network.Nodes[5].Store.ReadVerdict(header.ID)
//
// The engine holds the registry key. Unless Options.HasDirectoryExchange is set,
// nodes share one registry, and each gets the directory of all signed records after its own delay.
package engine

import (
	"crypto/ed25519"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/signature"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// StartTime is the wall-clock time at virtual time 0.
var StartTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Options configure an Engine. Start from NewOptions.
type Options struct {
	netmodel.Options
	// Parameters are the network's constants. New sets PublisherKey.
	Parameters round.Parameters
	// Network, if not nil, supplies the keys and the network file, and replaces Parameters.
	Network *provision.Network
	// HasDirectoryExchange makes each node keep its own registry and directory and
	// exchange them with its peers. That costs memory and time in proportion to the
	// square of the node count, so it is off by default. See journal/decisions/lab-faults.md.
	HasDirectoryExchange bool
	Design               core.Design
	// Costs are the initial Node.Costs.
	Costs Costs
}

// Engine is a simulated network.
type Engine struct {
	// Nodes holds the nodes in the order added.
	Nodes []*Node
	// Registry is the newest registry, and Directory has each node's newest record.
	Registry  *membership.Registry
	Directory *membership.Directory
	// Headers holds the chain that Release and Preload have built.
	Headers []*round.Header

	options                   Options
	network                   *netmodel.Network
	random                    *rand.ChaCha8
	file                      *network.File
	publisherKey, registryKey ed25519.PrivateKey
	nodesByID                 map[identity.NodeID]*Node
	// nodeIDs is Node.ID by index. It is compact because every event reads it.
	nodeIDs []identity.NodeID
	// payloads is modelScheme.payloads.
	payloads sync.Map

	// firstRegistry and firstDirectory are those of the first run.
	firstRegistry     *membership.Registry
	firstDirectory    *membership.Directory
	isRegistryChanged bool
}

// New returns an engine without nodes.
func New(options Options) *Engine {
	signature.EnableCache()
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], options.Seed)
	e := &Engine{
		Directory: membership.NewDirectory(nil), options: options, network: netmodel.New(options.Options),
		random: rand.NewChaCha8(seed), nodesByID: map[identity.NodeID]*Node{},
	}
	if given := options.Network; given != nil {
		file := *given.File
		e.file, e.publisherKey, e.registryKey = &file, given.PublisherKey, given.RegistryKey
	} else {
		e.publisherKey, e.registryKey = e.generateKey(), ed25519.NewKeyFromSeed(seed[:])
		e.file = &network.File{Parameters: options.Parameters, RegistryKey: identity.GetPublicKey(e.registryKey), StakePerGroup: network.DefaultStakePerGroup}
		e.file.PublisherKey = identity.GetPublicKey(e.publisherKey)
	}
	e.options.Parameters = e.file.Parameters
	return e
}

// Now returns the virtual time. Call it between runs.
func (e *Engine) Now() time.Duration { return e.network.Now() }

// GetParameters returns the network's constants.
func (e *Engine) GetParameters() round.Parameters { return e.options.Parameters }

// GetRegistryKey returns the first registry key.
func (e *Engine) GetRegistryKey() ed25519.PrivateKey { return e.registryKey }

// SignUpdate applies change to the network file of the nodes that start from now on.
func (e *Engine) SignUpdate(change network.Change) error {
	updated, err := e.file.SignUpdate(e.registryKey, change)
	if err == nil {
		e.file, e.options.Parameters = updated, updated.Parameters
	}
	return err
}

// GetNetworkFile returns the network file, which the caller must not modify.
func (e *Engine) GetNetworkFile() *network.File { return e.file }

// AddComputer adds a computer for NodeOptions.Computer.
func (e *Engine) AddComputer(options netmodel.ComputerOptions) *netmodel.Computer {
	return e.network.AddComputer(options)
}

// GetNode returns the node with the given ID, or nil.
func (e *Engine) GetNode(id identity.NodeID) *Node { return e.nodesByID[id] }

// Interrupt makes the current Run return before any other node can see an effect
// of the caller's step. Node.Observe may call it.
func (e *Engine) Interrupt() { e.network.Interrupt() }

// Run advances virtual time by duration, or until Interrupt.
func (e *Engine) Run(duration time.Duration) {
	for end := e.Now() + duration; e.Now() < end; {
		e.publishMembership()
		e.network.RunUntil(min(end, e.Now().Truncate(DirectoryDelay)+DirectoryDelay))
		if e.network.IsInterrupted() {
			return
		}
	}
}

// RunUntil runs in steps of 100 ms until isDone returns true or timeout has
// passed, and returns the last result of isDone.
func (e *Engine) RunUntil(timeout time.Duration, isDone func() bool) bool {
	for end := e.Now() + timeout; !isDone(); e.Run(100 * time.Millisecond) {
		if e.Now() >= end {
			return false
		}
	}
	return true
}

func (e *Engine) drawSeed() (seed [32]byte) {
	_, _ = e.random.Read(seed[:]) // ChaCha8.Read never fails.
	return seed
}

func (e *Engine) generateKey() ed25519.PrivateKey {
	seed := e.drawSeed()
	return ed25519.NewKeyFromSeed(seed[:])
}
