// Package provision creates a whole network in one call: keys, network file,
// registry, and identities that cover the columns evenly. Equal options give
// equal results on any machine.
package provision

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// defaultBootstrapCount is the number of bootstrap nodes if no node is marked as one.
const defaultBootstrapCount = 32

// NodeOptions describes one node.
type NodeOptions struct {
	// Name is the name of the node's data directory.
	Name string
	// GroupCount is the custody count that the node's stake requires. 0 means
	// the minimum, or all columns for the publisher.
	GroupCount int
	// MaxGroupCount is the registry's consent. 0 means all columns.
	MaxGroupCount int
	IsPublisher   bool
	// IsBootstrap lists the node in the network file. If no node has it, up to
	// 32 nodes with addresses are listed, spread evenly over Options.Nodes.
	IsBootstrap bool
	// IsUnregistered leaves the node out of the registry and the directory.
	IsUnregistered bool
	// Addresses may be empty, except for a bootstrap node.
	Addresses           []string
	UplinkBitsPerSecond int64
	// HasTypicalRates is that of the node's first record.
	HasTypicalRates bool
}

// Options describes a network.
type Options struct {
	network.Settings
	Seed  Seed
	Nodes []NodeOptions
	// HasPreloadedDirectory makes Write store the signed records of all nodes
	// with addresses, so that nodes know each other from the start.
	HasPreloadedDirectory bool
	// HasRandomIdentities leaves the coverage of the columns to chance.
	HasRandomIdentities bool
	// SpareCandidateCount, if not 0, lowers the number of keys generated beyond the node count.
	SpareCandidateCount int
}

// Node is a provisioned node. Its GroupCount is never 0.
type Node struct {
	NodeOptions
	PrivateKey ed25519.PrivateKey
	NodeID     identity.NodeID
}

// NewRecord returns the node's first record, unsigned.
func (n *Node) NewRecord() *membership.Record {
	record := membership.NewRecord(identity.GetPublicKey(n.PrivateKey), n.Addresses, n.UplinkBitsPerSecond, custody.NewHistory(n.GroupCount))
	record.IsPublisher, record.HasTypicalRates = n.IsPublisher, n.HasTypicalRates
	return record
}

// Network is a provisioned network.
type Network struct {
	File         *network.File
	PublisherKey ed25519.PrivateKey
	RegistryKey  ed25519.PrivateKey
	Registry     *membership.Registry
	// Nodes are in the order of Options.Nodes.
	Nodes []Node

	hasPreloadedDirectory bool
}

// Generate returns a network without touching the disk.
func Generate(options Options) (*Network, error) {
	seed := options.Seed
	n := &Network{
		PublisherKey: seed.deriveKey("publisher", 0), RegistryKey: seed.deriveKey("registry", 0),
		hasPreloadedDirectory: options.HasPreloadedDirectory,
	}
	var err error
	n.File, err = network.New(seed.deriveBytes("network", 0), identity.GetPublicKey(n.PublisherKey), identity.GetPublicKey(n.RegistryKey), options.Settings)
	if err != nil {
		return nil, err
	}
	n.Nodes, err = generateNodes(seed, options.Nodes, options.HasRandomIdentities, options.SpareCandidateCount)
	if err != nil {
		return nil, err
	}
	var members []membership.Member
	for _, node := range n.Nodes {
		if !node.IsUnregistered {
			members = append(members, membership.Member{
				NodeID: node.NodeID, Stake: uint64(node.GroupCount) * n.File.StakePerGroup,
				MaxGroupCount: max(node.GroupCount, cmp.Or(node.MaxGroupCount, round.ColumnCount)),
			})
		}
	}
	n.Registry, err = membership.SignRegistry(n.RegistryKey, n.File.NetworkID, 1, members)
	if err != nil {
		return nil, err
	}
	for _, node := range selectBootstrapNodes(n.Nodes) {
		if err := n.File.SetBootstrapNode(network.BootstrapNode{PublicKey: identity.GetPublicKey(node.PrivateKey), Addresses: node.Addresses}); err != nil {
			return nil, fmt.Errorf("bootstrap node %q: %w", node.Name, err)
		}
	}
	return n, nil
}

func generateNodes(seed Seed, options []NodeOptions, hasRandomIdentities bool, spareCount int) ([]Node, error) {
	if len(options) == 0 {
		return nil, nil
	}
	nodes, groupCounts := make([]Node, len(options)), make([]int, len(options))
	for index, node := range options {
		node.GroupCount = cmp.Or(node.GroupCount, custody.MinGroupCount)
		if node.IsPublisher {
			node.GroupCount = round.ColumnCount
		}
		if err := custody.NewHistory(node.GroupCount).Validate(); err != nil {
			return nil, fmt.Errorf("node %q: %w", node.Name, err)
		}
		nodes[index].NodeOptions, groupCounts[index] = node, node.GroupCount
	}
	var keys []ed25519.PrivateKey
	if hasRandomIdentities {
		keys = generateKeys(seed, len(nodes))
	} else {
		keys = chooseKeys(seed, groupCounts, min(cmp.Or(spareCount, spareCandidateCount), spareCandidateCount))
	}
	for index, key := range keys {
		nodes[index].PrivateKey, nodes[index].NodeID = key, identity.GetNodeID(key)
	}
	return nodes, nil
}

func selectBootstrapNodes(nodes []Node) []Node {
	var selected, candidates []Node
	for _, node := range nodes {
		if node.IsBootstrap {
			selected = append(selected, node)
		} else if len(node.Addresses) > 0 && !node.IsUnregistered {
			candidates = append(candidates, node)
		}
	}
	if len(selected) == 0 {
		count := min(len(candidates), defaultBootstrapCount)
		for index := range count {
			selected = append(selected, candidates[index*len(candidates)/count])
		}
	}
	return selected
}

// NewDirectory returns the unsigned first records of all registered nodes.
func (n *Network) NewDirectory() *membership.Directory {
	var records []*membership.Record
	for index := range n.Nodes {
		if node := &n.Nodes[index]; !node.IsUnregistered {
			records = append(records, node.NewRecord())
		}
	}
	return membership.NewDirectory(records)
}

// SignRecords returns the signed first records of the registered nodes that have addresses.
func (n *Network) SignRecords() ([]*membership.Record, error) {
	var nodes []Node
	for _, node := range n.Nodes {
		if !node.IsUnregistered && len(node.Addresses) > 0 {
			nodes = append(nodes, node)
		}
	}
	records, errs := make([]*membership.Record, len(nodes)), make([]error, len(nodes))
	runParallel(len(nodes), func(index int) {
		var publisherKey ed25519.PrivateKey
		if nodes[index].IsPublisher {
			publisherKey = n.PublisherKey
		}
		records[index], errs[index] = nodes[index].NewRecord().Sign(n.File.NetworkID, nodes[index].PrivateKey, publisherKey)
	})
	return records, errors.Join(errs...)
}

// Create generates a network and writes it to outputDirectory, with a data
// directory for every node.
func Create(outputDirectory string, options Options) (*Network, error) {
	n, err := Generate(options)
	if err != nil {
		return nil, err
	}
	if err := n.Write(outputDirectory); err != nil {
		return nil, err
	}
	errs := make([]error, len(n.Nodes))
	runParallel(len(n.Nodes), func(index int) {
		errs[index] = identity.Create(GetDataDirectory(outputDirectory, n.Nodes[index].Name), n.File.NetworkID, n.Nodes[index].PrivateKey)
	})
	return n, cmp.Or(errs...)
}

// GetDataDirectory returns the data directory that Create makes for a node.
func GetDataDirectory(outputDirectory, name string) string {
	return filepath.Join(outputDirectory, "nodes", name)
}

// Write stores the network's shared files, under the names in package network,
// and sets File.Path. It fails if outputDirectory already has a network. Data
// directories are made by identity.Create.
func (n *Network) Write(outputDirectory string) error {
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for _, name := range []string{network.FileName, network.PublisherKeyFileName, network.RegistryKeyFileName, network.RegistryFileName} {
		if _, err := os.Lstat(filepath.Join(outputDirectory, name)); err == nil {
			return fmt.Errorf("%s already has a network: %s: %w", outputDirectory, name, os.ErrExist)
		}
	}
	n.File.Path = filepath.Join(outputDirectory, network.FileName)
	err := errors.Join(
		identity.WriteKeyFile(n.File.GetSiblingPath(network.PublisherKeyFileName), n.PublisherKey),
		identity.WriteKeyFile(n.File.GetSiblingPath(network.RegistryKeyFileName), n.RegistryKey),
		network.WriteRegistry(n.File.GetSiblingPath(network.RegistryFileName), n.Registry))
	if err == nil && n.hasPreloadedDirectory {
		var records []*membership.Record
		records, err = n.SignRecords()
		if err == nil {
			err = n.File.WritePreloadedRecords(records)
		}
	}
	if err != nil {
		return err
	}
	return n.File.Save()
}
