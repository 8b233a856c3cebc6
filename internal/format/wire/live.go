package wire

import (
	"crypto/ed25519"
	"errors"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// TreeCount is the number of trees.
	TreeCount = assignment.TreeCount
	// MaxNeighborCount bounds the members in a NeighborsReply.
	MaxNeighborCount = 16
	// MaxFailedHubCount bounds each list of hubs in an OutageReport or a HubComplaint.
	MaxFailedHubCount = 512
	// HubPrefixBytes is the part of a node ID by which it names one.
	HubPrefixBytes = 8

	maxChunkCount = round.ColumnCount * round.RowCountLimit
)

func init() {
	register[HeaderPush](16)
	register[HeaderQuery](17)
	register[Subscribe](18)
	register[SubscribeReply](19)
	register[ChunkControl](20)
	register[Padding](21)
	register[NeighborsRequest](22)
	register[NeighborsReply](23)
	register[OutageReport](27)
	register[HubComplaint](28)
}

func (*HeaderPush) isControl()       {}
func (*HeaderQuery) isControl()      {}
func (*Subscribe) isControl()        {}
func (*SubscribeReply) isControl()   {}
func (*ChunkControl) isControl()     {}
func (*Padding) isControl()          {}
func (*NeighborsRequest) isControl() {}
func (*NeighborsReply) isControl()   {}
func (*OutageReport) isControl()     {}
func (*HubComplaint) isControl()     {}

// checkIndexes checks that lists hold at most limit entries in all, each below limit.
func checkIndexes(field string, limit uint32, lists ...[]uint32) error {
	entryCount := 0
	for _, list := range lists {
		entryCount += len(list)
		for _, index := range list {
			if index >= limit {
				return checkRange(field, index, 0, limit-1)
			}
		}
	}
	return checkRange(field+" count", entryCount, 0, int(limit))
}

// Validate implements Message.
func (*HeaderPush) Validate() error { return nil }

// Validate implements Message.
func (*Padding) Validate() error { return nil }

// Validate implements Message.
func (*HeaderQuery) Validate() error { return nil }

// Validate implements Message.
func (m *Subscribe) Validate() error {
	return checkIndexes("tree", TreeCount, m.RelayTrees, m.LeafTrees)
}

// Validate implements Message.
func (m *SubscribeReply) Validate() error { return checkIndexes("tree", TreeCount, m.RejectedTrees) }

// Validate implements Message.
func (*NeighborsRequest) Validate() error { return nil }

// Validate implements Message.
func (m *NeighborsReply) Validate() error {
	count := len(m.RoundTripMilliseconds)
	return errors.Join(checkRange("round_trip_milliseconds count", count, 0, MaxNeighborCount), checkLength("node_ids", m.NodeIds, count*len(identity.NodeID{})))
}

func checkHubPrefixes(field string, prefixes []byte) error {
	count := len(prefixes) / HubPrefixBytes
	return errors.Join(checkRange(field+" count", count, 0, MaxFailedHubCount), checkLength(field, prefixes, count*HubPrefixBytes))
}

// Validate implements Message.
func (m *OutageReport) Validate() error {
	return errors.Join(
		checkRange("round", m.Round, 1, maxRound), checkHubPrefixes("hub_prefixes", m.HubPrefixes),
		checkHubPrefixes("late_hub_prefixes", m.LateHubPrefixes), checkLength("signature", m.Signature, ed25519.SignatureSize),
	)
}

// Validate implements Message.
func (m *HubComplaint) Validate() error {
	return errors.Join(checkRange("round", m.Round, 1, maxRound), checkHubPrefixes("hub_prefixes", m.HubPrefixes))
}

// Validate implements Message.
func (m *ChunkControl) Validate() error {
	errs := []error{
		checkRange("round", m.Round, 1, maxRound),
		checkRange("reserve_delays count", len(m.ReserveDelays), len(m.Reserve), len(m.Reserve)),
	}
	for _, list := range [][]uint32{m.Reserve, m.Request, m.Watch, m.Cancel, m.Have, m.Decline} {
		errs = append(errs, checkIndexes("chunk", maxChunkCount, list))
	}
	return errors.Join(errs...)
}
