package report

import (
	"fmt"
	"slices"
	"sort"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

const (
	// floorOverhead is the ratio of bytes on a link to column bytes that a floor allows.
	// With it, 16 columns of 48 rows take 0.55 s at 25 Mbit/s.
	floorOverhead = 1.064
	// The target for a wait is targetFloorFactor times its floor plus targetMargin.
	targetFloorFactor         = 1.5
	targetMargin      Seconds = 0.2
)

// Floors compares waits with the floors of their members. A member's floor in a round
// is the longer of its own download and all members' downloads over the total uplink.
type Floors struct {
	Seconds Distribution `json:"seconds"`
	// ExcessSeconds is each wait minus its floor.
	ExcessSeconds Distribution `json:"excess_seconds"`
	// WithinTargetShare is the share of the waits within 1.5 times their floor plus 0.2 s.
	WithinTargetShare float64 `json:"within_target_share"`
}

func (f Floors) String() string {
	return fmt.Sprintf("%s within 1.5 floors + 0.2 s; floor p50 %v, max %v; above it by %v", f.FormatShare(), f.Seconds.P50, f.Seconds.Max, f.ExcessSeconds)
}

// FormatShare returns WithinTargetShare as a percentage.
func (f Floors) FormatShare() string { return fmt.Sprintf("%.1f%%", 100*f.WithinTargetShare) }

// waitSet collects waits and their floors.
type waitSet struct {
	waits, floors, excesses []Seconds
	withinTargetCount       int
	// timelyRowCount sums the rows of the waits that end within one interval.
	timelyRowCount int
}

func (s *waitSet) addWait(wait, floor Seconds) {
	s.waits, s.floors, s.excesses = append(s.waits, wait), append(s.floors, floor), append(s.excesses, wait-floor)
	if wait <= targetFloorFactor*floor+targetMargin {
		s.withinTargetCount++
	}
}

// summarizeWaits sorts s.waits.
func (s *waitSet) summarizeWaits() (Distribution, Floors) {
	return NewDistribution(s.waits), Floors{
		Seconds: NewDistribution(s.floors), ExcessSeconds: NewDistribution(s.excesses),
		WithinTargetShare: divide(float64(s.withinTargetCount), float64(len(s.waits))),
	}
}

func (b *builder) describeLinks() {
	for index := range b.nodes {
		node := &b.nodes[index]
		node.linkChanges = []history.LinkChange{{Conditions: access.Conditions{
			Uplink: access.Load{BitsPerSecond: node.UplinkBitsPerSecond}, Downlink: access.Load{BitsPerSecond: node.DownlinkBitsPerSecond},
		}}}
	}
	for _, change := range b.history.LinkChanges {
		b.nodes[change.Node].linkChanges = append(b.nodes[change.Node].linkChanges, change)
	}
}

// listLinkChanges returns the change that is in force at start, and all later ones.
func (n *nodeState) listLinkChanges(start history.Time) []history.LinkChange {
	laterIndex := sort.Search(len(n.linkChanges), func(index int) bool { return n.linkChanges[index].At > start })
	return n.linkChanges[max(0, laterIndex-1):]
}

// getDownloadBits returns the size of the node's custody and sampled columns of a release.
// A fall of the custody count is ignored, because it is held for a retention window.
func (b *builder) getDownloadBits(node *nodeState, release history.Release) float64 {
	groupCount := node.GroupCount
	for _, change := range node.custodyChanges {
		if change.End <= release.At {
			groupCount = max(groupCount, change.GroupCount)
		}
	}
	columnCount := min(round.ColumnCount, groupCount+sampling.SampleCount)
	return 8 * floorOverhead * float64(columnCount*b.CountRows(&release)*(round.CellBytes+b.ProofBytes))
}

// getDownloadTime returns how long bits take from start on, at the downlink rates in force.
func (n *nodeState) getDownloadTime(bits float64, start history.Time) Seconds {
	changes, at := n.listLinkChanges(start), start
	for ; len(changes) > 1; changes = changes[1:] {
		capacityBits := float64(changes[0].Downlink.BitsPerSecond) * changes[1].At.Sub(at).Seconds()
		if capacityBits >= bits {
			break
		}
		bits, at = bits-capacityBits, changes[1].At
	}
	return Seconds(at.Sub(start).Seconds() + divide(bits, float64(changes[0].Downlink.BitsPerSecond)))
}

// getNetworkFloor divides the live honest members' downloads by the total uplink at the
// release. It omits the publisher, whose uplink does not shrink with the member count.
func (b *builder) getNetworkFloor(release history.Release) Seconds {
	var downloadBits, uplinkBitsPerSecond float64
	for index := range b.nodes {
		node := &b.nodes[index]
		if node.Role == scenario.RolePublisher || node.Behavior != scenario.BehaviorHonest || !node.isLive(release.At, release.At) {
			continue
		}
		uplinkBitsPerSecond += float64(node.listLinkChanges(release.At)[0].Uplink.BitsPerSecond)
		if node.Role == scenario.RoleMember {
			downloadBits += b.getDownloadBits(node, release)
		}
	}
	return Seconds(divide(downloadBits, uplinkBitsPerSecond))
}

// listLinkGroups names the conditions of the node's link within floor after start.
func (n *nodeState) listLinkGroups(start history.Time, floor Seconds) (names []string) {
	changes := n.listLinkChanges(start)
	changes = changes[:sort.Search(len(changes), func(index int) bool { return Seconds(changes[index].At.Sub(start).Seconds()) > floor })]
	if slices.ContainsFunc(changes, history.LinkChange.HasCrossTraffic) {
		names = append(names, "link with cross traffic")
	}
	if slices.ContainsFunc(changes, func(change history.LinkChange) bool { return change.BurstLossProbability > 0 }) {
		names = append(names, "link with burst loss")
	}
	if len(names) == 0 {
		return []string{"link otherwise idle"}
	}
	return names
}
