package history

import (
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// LinkChange gives the true conditions of a node's link from At on.
type LinkChange struct {
	At   Time `json:"at"`
	Node int  `json:"node"`
	access.Conditions
}

// LinkSample is taken from each running node after each live round.
type LinkSample struct {
	At   Time `json:"at"`
	Node int  `json:"node"`
	// The measured rates are the node's own estimates at At.
	MeasuredUplinkBitsPerSecond   int64 `json:"measured_uplink_bits_per_second"`
	MeasuredDownlinkBitsPerSecond int64 `json:"measured_downlink_bits_per_second"`
	// Pings covers the time since the previous sample.
	Pings access.Pings `json:"pings"`
}

// ListLinkChanges returns the records of a node's link schedule. origin is the plan's time 0.
func ListLinkChanges(node *scenario.Node, origin Time) (changes []LinkChange) {
	for _, change := range node.Link.Schedule.Changes {
		changes = append(changes, LinkChange{At: origin.Add(change.At), Node: node.Index, Conditions: change.Conditions})
	}
	return changes
}
