// Package readertest runs mock nodes that answer a client's requests from memory, correctly or with a chosen
// fault. Their sockets are in memory within memnet.Test, and on the loopback interface otherwise.
package readertest

import (
	"crypto/sha256"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// provisionMutex serializes provision.Generate, which uses all cores. Parallel tests would
// otherwise all miss its key cache, and starve the networks that are already running.
var provisionMutex sync.Mutex

// Owner is the part of testing.TB that a Network needs. Examples have no testing.TB.
type Owner interface {
	require.TestingT
	Cleanup(func())
}

// Network is a set of mock nodes that share their rounds. All are bootstrap nodes.
type Network struct {
	*provision.Network
	Mocks   []*Node
	Records []*membership.Record
	// ServedBytes counts the cells and proofs that the nodes sent.
	ServedBytes atomic.Int64
	// RegistryRequestCount counts the downloads of the whole directory.
	RegistryRequestCount atomic.Int64
	// IsHidden, if set, reports whether node leaves record out of its directory. Set it before the first request.
	IsHidden func(node *Node, record *membership.Record) bool
	// NextRegistry, if set, answers the next request for the registry.
	NextRegistry atomic.Pointer[membership.Registry]
	// Updated, if set, has the configuration updates that the nodes supply.
	Updated atomic.Pointer[network.File]
	// Floor is the oldest round of every node, and the floor of the proofs that are signed from now on.
	Floor atomic.Uint64

	t     Owner
	codec commitment.Codec
	// committed has the rounds of CommitEntries.
	committed []round.ID

	mutex  sync.Mutex
	rounds []commitmenttest.Round
	newest round.ID
	// withheld columns are refused by every node.
	withheld round.ColumnSet
}

// StartNetwork starts one node for each custody count, until the test ends. The
// network file is at File.Path.
func StartNetwork(t Owner, settings network.Settings, groupCounts ...int) *Network {
	return StartNetworkWithSockets(t, func() net.PacketConn {
		if socket := OpenVirtualSocket(t); socket != nil {
			return socket
		}
		socket, err := transport.ListenUDP("127.0.0.1:0")
		require.NoError(t, err)
		return socket
	}, settings, groupCounts...)
}

// OpenVirtualSocket returns a value for reader.Options.PacketConn: a new socket within memnet.Test, and otherwise nil.
func OpenVirtualSocket(t Owner) net.PacketConn {
	virtual := memnet.Get(t)
	if virtual == nil {
		return nil
	}
	socket, err := virtual.ListenUDP("127.0.0.1:0")
	require.NoError(t, err)
	return socket
}

// StartNetworkWithSockets is StartNetwork with each node's socket from openSocket.
func StartNetworkWithSockets(t Owner, openSocket func() net.PacketConn, settings network.Settings, groupCounts ...int) *Network {
	options := provision.Options{Settings: settings, Seed: provision.NewSeed(1)}
	var sockets []net.PacketConn
	for index, groupCount := range groupCounts {
		socket := openSocket()
		sockets = append(sockets, socket)
		options.Nodes = append(options.Nodes, provision.NodeOptions{
			Name: fmt.Sprint("node-", index), GroupCount: groupCount, IsBootstrap: true,
			Addresses: []string{transport.FormatAddress(socket.LocalAddr().(*net.UDPAddr).AddrPort())},
		})
	}
	n := NewNetwork(t, options)
	for index, socket := range sockets {
		n.Mocks = append(n.Mocks, n.StartNode(index, socket))
	}
	return n
}

// NewNetwork returns a network without Mocks, whose nodes StartNode starts.
func NewNetwork(t Owner, options provision.Options) *Network {
	provisionMutex.Lock()
	provisioned, err := provision.Generate(options)
	provisionMutex.Unlock()
	require.NoError(t, err)
	directory, err := os.MkdirTemp("", "readertest")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	require.NoError(t, provisioned.Write(directory))
	n := &Network{Network: provisioned, t: t}
	n.Records, err = provisioned.SignRecords()
	require.NoError(t, err)
	n.codec, err = schemes.New(n.File.Scheme)
	require.NoError(t, err)
	return n
}

func (n *Network) getFloor() round.Number { return max(1, n.Floor.Load()) }

// GetNewestRound returns the tip of the chain.
func (n *Network) GetNewestRound() round.ID {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.newest
}

// Release adds a round with payload as a child of parent, and makes it the tip.
func (n *Network) Release(parent round.ID, payload []byte) *round.Header {
	return n.addRound(commitmenttest.BuildRound(n.t, n.codec, n.PublisherKey, n.File.NetworkID, parent, payload))
}

// ReleaseInTerm is Release for a round of term.
func (n *Network) ReleaseInTerm(parent round.ID, term round.Term, payload ...byte) *round.Header {
	return n.ReleaseFields(round.HeaderFields{Parent: parent, Term: term}, payload)
}

// ReleaseFields is Release for any header. It sets the network ID and the commitments.
func (n *Network) ReleaseFields(fields round.HeaderFields, payload []byte) *round.Header {
	rows, err := n.codec.EncodeRows(round.PackRows(payload))
	require.NoError(n.t, err)
	fields.NetworkID, fields.Commitments = n.File.NetworkID, commitment.ListCommitments(rows)
	header, err := fields.Sign(n.PublisherKey)
	require.NoError(n.t, err)
	columns, err := n.codec.AssembleColumns(header, rows)
	require.NoError(n.t, err)
	return n.addRound(commitmenttest.Round{Header: header, Columns: columns})
}

func (n *Network) addRound(built commitmenttest.Round) *round.Header {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rounds, n.newest = append(n.rounds, built), built.Header.ID
	return built.Header
}

// Publish releases data in as many rounds as it needs, starting at offset.
func (n *Network) Publish(offset int, data []byte) round.Reference {
	reference := round.Reference{Offset: offset, Length: int64(len(data)), Digest: sha256.Sum256(data)}
	for payload := append(make([]byte, offset), data...); len(payload) > 0; {
		length := min(len(payload), n.File.MaxRows*round.RowPayloadBytes)
		if header := n.Release(n.GetNewestRound(), payload[:length]); reference.Round.Number == 0 {
			reference.Round = header.ID
		}
		payload = payload[length:]
	}
	return reference
}

// Withhold makes every node answer "backfilling" for columns, and only for those.
func (n *Network) Withhold(columns round.ColumnSet) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.withheld = columns
}
