package engine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
)

// DirectoryDelay bounds the time from a change of a record until it is in Engine.Directory.
const DirectoryDelay = time.Second

// must returns value. An error means that the caller of the engine broke its contract.
func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprint("invalid simulated network: ", err))
	}
	return value
}

// Register puts a member into the registry.
func (n *Node) Register() {
	if !n.isRegistered && n.GroupCount > 0 {
		n.isRegistered, n.engine.isRegistryChanged = true, true
	}
}

// Join registers a member and puts its first record into the directory.
func (n *Node) Join() {
	n.Register()
	if n.Record == nil && n.GroupCount > 0 {
		record := membership.NewRecord(identity.GetPublicKey(n.Key), []string{n.address}, cmp.Or(n.getRateCaps().Uplink, core.InitialLinkRate), custody.NewHistory(n.GetRequiredGroupCount()))
		record.DownlinkBitsPerSecond = cmp.Or(n.getRateCaps().Downlink, core.InitialLinkRate)
		record.HasTypicalRates = n.getRateCaps().Uplink == 0
		n.Record, n.isRecordChanged = must(record.Sign(n.engine.file.NetworkID, n.Key, n.getPublisherKey())), true
	}
}

// Leave removes the node's record from Engine.Directory until its next start.
func (n *Node) Leave() { n.Record, n.isRecordChanged, n.hasLeft = nil, true, true }

// SetStake changes the node's stake in the next version of the registry.
func (n *Node) SetStake(stake uint64) {
	n.Stake, n.engine.isRegistryChanged = stake, true
	if n.MaxGroupCount > 0 {
		n.MaxGroupCount = max(n.MaxGroupCount, custody.GetStakeGroupCount(stake, n.engine.file.StakePerGroup))
	}
}

// SetConsent changes the node's MaxGroupCount in the next version of the registry.
func (n *Node) SetConsent(groupCount int) {
	n.MaxGroupCount, n.engine.isRegistryChanged = groupCount, true
}

// GetRequiredGroupCount returns the custody count from the node's configuration and stake.
func (n *Node) GetRequiredGroupCount() int {
	return max(n.GroupCount, custody.GetStakeGroupCount(n.Stake, n.engine.file.StakePerGroup))
}

// ListAsBootstrap puts the node's current address into the network file.
func (n *Node) ListAsBootstrap() error {
	return n.engine.file.SetBootstrapNode(network.BootstrapNode{PublicKey: identity.GetPublicKey(n.Key), Addresses: []string{n.address}})
}

// collectRecord takes the record that the node's machine has signed, if it is newer.
func (n *Node) collectRecord() {
	if n.Machine == nil || n.hasLeft {
		return
	}
	if record := n.Machine.Discovery.GetOwnRecord(); record != nil && record != n.Record && record.Supersedes(n.Record) {
		n.Record, n.isRecordChanged = record, true
	}
}

// loadInitialState gives a node with a new disk the registry and the records
// that the network had at its start, as the files beside a network file do.
func (n *Node) loadInitialState(config *core.Config) (core.InitialState, error) {
	e := n.engine
	if config.IsDirectorySupplied {
		return discovery.LoadSuppliedState(config, n.Store, e.Registry, e.Directory)
	}
	directory := e.firstDirectory
	if n.startCount > 1 || directory.GetRecord(n.ID) == nil {
		directory = nil
	}
	if err := discovery.PreloadMembership(config, n.Store, e.firstRegistry, directory); err != nil {
		return core.InitialState{}, err
	}
	return discovery.LoadInitialState(config, n.Store)
}

// publishMembership signs a changed registry and collects changed records. Without
// the exchange, it gives both to all running members.
func (e *Engine) publishMembership() {
	if e.isRegistryChanged {
		e.publishRegistry()
	}
	e.publishDirectory()
	if e.firstRegistry == nil {
		e.firstRegistry, e.firstDirectory = e.Registry, e.Directory
	}
}

func (e *Engine) publishRegistry() {
	var members []membership.Member
	for _, node := range e.Nodes {
		if node.isRegistered {
			members = append(members, membership.Member{NodeID: node.ID, Stake: node.Stake, MaxGroupCount: node.MaxGroupCount})
		}
	}
	e.isRegistryChanged = false
	e.Registry = must(membership.SignRegistry(e.registryKey, e.file.NetworkID, e.Registry.GetHead().Version+1, members))
	for _, node := range e.Nodes {
		if node.isMembershipSupplied() {
			node.Inject(discovery.RegistryChanged{Registry: e.Registry})
		}
		if known := e.Directory.GetRecord(node.ID); known != nil && node.MaxGroupCount > 0 && known.Custody.GetCount(0) != min(node.MaxGroupCount, known.GetUnlimited().Custody.GetCount(0)) {
			node.isRecordChanged = true
		}
	}
}

func (e *Engine) publishDirectory() {
	var records []*membership.Record
	difference := membership.NoDifference
	for _, node := range e.Nodes {
		node.collectRecord()
		if node.Record != nil {
			records = append(records, node.Record.ApplyLimit(cmp.Or(node.MaxGroupCount, round.ColumnCount)))
		}
		if node.isRecordChanged && node.Record == nil {
			difference = membership.MajorDifference
		} else if node.isRecordChanged {
			difference = max(difference, membership.MinorDifference, records[len(records)-1].CompareContent(e.Directory.GetRecord(node.ID)))
		}
		node.isRecordChanged = false
	}
	if difference == membership.NoDifference {
		return
	}
	e.Directory = membership.NewDirectory(records)
	for _, node := range e.Nodes {
		if node.isMembershipSupplied() {
			node.supplyDirectory(discovery.GetPublishInterval(len(records), difference))
		}
	}
}

// isMembershipSupplied is true for clients, and for members that have no exchange.
func (n *Node) isMembershipSupplied() bool {
	return n.GroupCount == 0 || !n.engine.options.HasDirectoryExchange
}

// supplyDirectory gives the machine the newest directory at the next multiple of period
// after the node's own phase. So nodes disagree for as long as the product's batching makes them.
func (n *Node) supplyDirectory(period time.Duration) {
	p := n.process
	if p == nil {
		return
	}
	phase := time.Duration(binary.BigEndian.Uint64(n.ID[8:]) % uint64(period))
	n.Host.After(period-(n.engine.Now()+phase)%period, func() {
		if directory := n.engine.Directory; n.Machine == nil || n.Machine.Directory != directory {
			p.step(core.DirectoryChanged{Directory: directory})
		}
	})
}
