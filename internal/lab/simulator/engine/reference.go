package engine

import (
	"math/rand/v2"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/net/datagram"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
)

// NewOptions returns the options of the reference network: kzg, up to 48 rows
// every 12 s, and round trips of 20 to 120 ms.
func NewOptions(seed uint64) Options {
	const minDelay, maxDelay = 10 * time.Millisecond, 60 * time.Millisecond
	costs, _ := GetCosts("kzg") // The name is valid.
	getDelay := func(from, to int) time.Duration {
		pair := rand.NewPCG(seed, uint64(min(from, to))<<32|uint64(max(from, to)))
		return minDelay + time.Duration(pair.Uint64()%uint64(maxDelay-minDelay))
	}
	return Options{
		Options:    netmodel.Options{Seed: seed, MinDelay: minDelay, GetDelay: getDelay},
		Parameters: round.Parameters{MaxRows: 48, StripeRows: 8, Interval: 12 * time.Second, RetentionRounds: 129_600},
		Costs:      costs,
	}
}

// NewNodeOptions returns a node of the reference network: 2 cores on 25 Mbit/s,
// or 8 cores on 1 Gbit/s if groupCount is round.ColumnCount.
func NewNodeOptions(groupCount int) NodeOptions {
	coreCount, bitsPerSecond := 2, int64(25e6)
	if groupCount == round.ColumnCount {
		coreCount, bitsPerSecond = 8, 1e9
	}
	link := netmodel.Link{UplinkBitsPerSecond: bitsPerSecond, DownlinkBitsPerSecond: bitsPerSecond, QueueDelay: 100 * time.Millisecond}
	return NodeOptions{GroupCount: groupCount, CoreCount: coreCount, Link: link}
}

// NewNetwork returns an engine whose nodes have NewNodeOptions, cover the columns
// evenly and start in the first run: the publisher, then fullCount full-custody
// nodes, then memberCount members.
func NewNetwork(options Options, memberCount, fullCount int) (*Engine, error) {
	request := provision.Options{Seed: provision.NewSeed(options.Seed), Nodes: make([]provision.NodeOptions, 1+fullCount+memberCount)}
	for index := range 1 + fullCount {
		request.Nodes[index] = provision.NodeOptions{GroupCount: round.ColumnCount, IsPublisher: index == 0}
	}
	provisioned, err := provision.Generate(request)
	if err != nil {
		return nil, err
	}
	e := New(options)
	for _, identity := range provisioned.Nodes {
		node := NewNodeOptions(identity.GroupCount)
		node.Key, node.IsPublisher = identity.PrivateKey, identity.IsPublisher
		e.AddNode(node).Start()
	}
	return e, nil
}

func getHostOptions(node NodeOptions, costs *Costs) netmodel.HostOptions {
	host := netmodel.HostOptions{Link: node.Link, Computer: node.Computer, CoreCount: max(1, node.CoreCount), IsSingleThreaded: node.IsSingleThreaded, Costs: costs.Transport}
	if node.GroupCount > 0 && transport.IsDatagramPathEnabled() {
		host.GetLane = func(payload any) (datagram.Lane, bool) { return wire.GetLane(payload.(wire.Message)) }
	}
	if node.GroupCount == 0 {
		host.PeerClass = netmodel.ClassClient
	}
	limits := node.getLimits()
	host.InboundLimits[netmodel.ClassMember], host.InboundLimits[netmodel.ClassClient] = limits.MemberConnections, limits.ClientConnections
	return host
}

func (o *NodeOptions) getLimits() transport.Limits {
	if o.GroupCount == round.ColumnCount {
		return transport.GetFullCustodyLimits()
	}
	return transport.GetMemberLimits()
}
