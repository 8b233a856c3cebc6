package devnet

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/provision"
)

const (
	layoutFileName = "layout.json"
	// loopbackMbit is the fixed rate of every node. A probe of loopback would measure
	// only how the host schedules the processes.
	loopbackMbit = 1000
)

// Layout is what is fixed when a devnet's directory is created.
type Layout struct {
	MemberCount int           `json:"members"`
	FullCount   int           `json:"full"`
	HasStandby  bool          `json:"standby,omitzero"`
	Scheme      string        `json:"scheme"`
	Interval    time.Duration `json:"round_interval_nanoseconds"`
	Retention   time.Duration `json:"retention_nanoseconds"`
	MaxRows     int           `json:"max_blobs"`
}

// LoadLayout returns the layout of the devnet in directory, or nil if it has none.
func LoadLayout(directory string) (*Layout, error) {
	path := filepath.Join(directory, layoutFileName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	layout := new(Layout)
	if err == nil {
		err = json.Unmarshal(text, layout)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return layout, nil
}

func (l Layout) getSettings() network.Settings {
	return network.Settings{Scheme: l.Scheme, MaxRows: l.MaxRows, Interval: l.Interval, Retention: l.Retention}
}

// listNodes returns each node's name and role, the publisher first and the standby last.
func (l Layout) listNodes() []Node {
	nodes := []Node{{Name: "publisher", Role: node.RolePublisher}}
	for index := range l.FullCount {
		nodes = append(nodes, Node{Name: fmt.Sprintf("full-%d", index), Role: node.RoleFull})
	}
	for index := range l.MemberCount {
		nodes = append(nodes, Node{Name: fmt.Sprintf("member-%d", index), Role: node.RoleMember})
	}
	if l.HasStandby {
		nodes = append(nodes, Node{Name: "standby", Role: node.RolePublisher})
	}
	return nodes
}

// createNetwork writes the network and every node's data directory, and the layout last.
func createNetwork(directory string, layout Layout, locks PortLocks) error {
	nodes := layout.listNodes()
	addresses, err := locks.lockFreeAddresses(len(nodes))
	if err != nil {
		return err
	}
	// A few members find disjoint columns among few keys.
	options := provision.Options{Settings: layout.getSettings(), SpareCandidateCount: 1 + 32*layout.MemberCount*layout.MemberCount}
	rand.Read(options.Seed[:])
	for index, described := range nodes {
		nodeOptions := provision.NodeOptions{
			Name: described.Name, IsPublisher: described.Role == node.RolePublisher,
			Addresses: []string{transport.FormatAddress(addresses[index])},
		}
		if described.Role == node.RoleFull {
			nodeOptions.GroupCount = round.ColumnCount
		}
		options.Nodes = append(options.Nodes, nodeOptions)
	}
	if _, err := provision.Create(directory, options); err != nil {
		return err
	}
	operatorToken := []byte(rand.Text() + "\n") // All publishers share it.
	for index, described := range nodes {
		dataDirectory, config := provision.GetDataDirectory(directory, described.Name), newConfig(described.Role, addresses[index])
		err := node.WriteConfig(dataDirectory, config)
		if err == nil && described.Role == node.RolePublisher {
			err = vfs.WriteFile(vfs.OS, filepath.Join(dataDirectory, config.TokenFile), operatorToken)
		}
		if err != nil {
			return err
		}
	}
	return writeJSONFile(filepath.Join(directory, layoutFileName), layout)
}

// newConfig uses relative paths, so that the devnet's directory can be moved.
func newConfig(role node.Role, address netip.AddrPort) node.Config {
	config := node.DefaultConfig()
	config.NetworkFile = filepath.Join("..", "..", network.FileName)
	config.ListenAddress, config.APIAddress = address.String(), address.String()
	config.UplinkMbit, config.DownlinkMbit, config.IsLinkMeasured = loopbackMbit, loopbackMbit, false
	if role == node.RolePublisher {
		config.PublisherKeyFile = filepath.Join("..", "..", network.PublisherKeyFileName)
	}
	return config
}

func writeJSONFile(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS, path, append(text, '\n'))
}
