package history

import (
	"time"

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

// LinkTimeline is the changes of one node's link, in order.
type LinkTimeline []LinkChange

// GetFloodedTime returns how long, from start to end, cross traffic left the link no capacity.
func (l LinkTimeline) GetFloodedTime(start, end Time) (total time.Duration) {
	for index, change := range l {
		until := end
		if index+1 < len(l) {
			until = min(end, l[index+1].At)
		}
		if change.IsFlooded() && until > max(start, change.At) {
			total += until.Sub(max(start, change.At))
		}
	}
	return total
}

// ExtendDeadline returns the time by which the link has had capacity for as long as from start to
// deadline. The result exceeds limit if that does not happen by limit.
func (l LinkTimeline) ExtendDeadline(start, deadline, limit Time) Time {
	for start < deadline && deadline <= limit {
		start, deadline = deadline, deadline.Add(l.GetFloodedTime(start, deadline))
	}
	return deadline
}

// IsMostlyFlooded reports whether the link had no capacity for over half of a request's time.
func (l LinkTimeline) IsMostlyFlooded(request Request) bool {
	return 2*l.GetFloodedTime(request.At, request.End) > request.End.Sub(request.At)
}
