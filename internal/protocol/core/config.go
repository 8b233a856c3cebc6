package core

import (
	"crypto/ed25519"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Design names a dissemination design.
type Design string

// The dissemination designs.
const (
	DesignGossipsub Design = "gossipsub"
	DesignPull      Design = "pull"
	DesignForest    Design = "forest"
	// DefaultDesign is the design of a node that configures none.
	DefaultDesign = DesignForest
)

// Config holds a machine's settings. It is immutable: a change replaces
// Context.Config and raises ConfigurationChanged.
type Config struct {
	round.Parameters
	// ProofBytes is the proof size of the network's commitment scheme.
	ProofBytes int

	PrivateKey  ed25519.PrivateKey
	NodeID      identity.NodeID
	IsPublisher bool
	// PublisherPrivateKey countersigns the publisher's record. It is nil on other nodes.
	PublisherPrivateKey ed25519.PrivateKey
	Network             *network.File
	// IsDirectorySupplied is set if the driver supplies the registry and the
	// directory as events, as a large simulation does. The machine then exchanges neither.
	IsDirectorySupplied bool
	// OfferedGroupCount is the custody capacity in the configuration; 0 means none.
	OfferedGroupCount int

	Design Design
	// SoftwareVersion goes into the node's record.
	SoftwareVersion string

	// UplinkBitsPerSecond and DownlinkBitsPerSecond cap Context.Link; 0 means no cap.
	UplinkBitsPerSecond   int64
	DownlinkBitsPerSecond int64
	// AreLinkRatesFixed makes both caps the rates of Context.Link, without a measurement.
	AreLinkRatesFixed bool
	Budget            Budget
	// CoreCount is the number of cores that jobs may use.
	CoreCount int
	// Seed seeds Context.Random. A node draws it from the operating system.
	Seed [32]byte
}

// GetChunkBytes returns the size of a chunk's data.
func (c *Config) GetChunkBytes(rowCount int) int { return rowCount * (round.CellBytes + c.ProofBytes) }

// minVerdictTimeout keeps a short interval from making healthy rounds unavailable.
const minVerdictTimeout = 5 * time.Second

// GetVerdictTimeout returns how long a node tries a round before it is unavailable.
func (c *Config) GetVerdictTimeout() time.Duration { return max(minVerdictTimeout, c.Interval) }

// minBackgroundInterval keeps a short interval from filling the CPU with work that no round needs.
const minBackgroundInterval = time.Second

// GetBackgroundInterval returns the interval for periodic work that goes on whether or not rounds
// are released. The publisher cannot shed that load by releasing fewer.
func (c *Config) GetBackgroundInterval() time.Duration { return max(minBackgroundInterval, c.Interval) }

// InitialState is what the driver reads from the store before it starts a machine.
type InitialState struct {
	// Directory is not nil; it is empty on a first start.
	Directory *membership.Directory
	// StoredSegments has the records of each segment of the directory on the disk.
	StoredSegments [][]*membership.Record
	Custody        custody.History
	// Registry is nil until the node has learned one.
	Registry *membership.Registry
	// Advertisement is the state behind Custody. If it is zero, Custody's current
	// count is taken as the operator's offer.
	Advertisement membership.Advertisement
	// OldestRound and NewestRound are the store's bounds.
	OldestRound, NewestRound round.Number
}
