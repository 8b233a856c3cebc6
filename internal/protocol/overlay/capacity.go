package overlay

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// hubHeadStart is how much earlier than a member a hub can start uploading, as
	// a share of Capacity.UploadTime.
	hubHeadStart = 0.25
	// A member with over minEarlyWeight relays so many trees that it has the same head start.
	minEarlyWeight = 1.5
	// memberLoadFactor plans members for slightly more than their share, because a
	// hub runs out of CPU before it runs out of uplink.
	memberLoadFactor = 1.05
	// treeSlack is how far a node's children may exceed its fair share of them.
	treeSlack = 1.2
	// uploadSlack is how far all of a node's uploads may exceed its fair share.
	uploadSlack = 1.08
	// forwardingTime is what a node needs to read, verify and send a chunk.
	forwardingTime = 10 * time.Millisecond
	// minRoundTripCount peers give a usable median.
	minRoundTripCount = 8
	// minBudgetTime is the least time of its uplink that a node offers.
	minBudgetTime = 250 * time.Millisecond
)

// Capacity divides the uploads of one round among the nodes in proportion to
// their uplinks. Amounts are in columns of a round with the maximum row count.
type Capacity struct {
	// UploadTime is how long all uplinks together need to carry the round.
	UploadTime time.Duration
	// HopTime is the typical time from one node's receiving a chunk to the next one's.
	HopTime time.Duration
	// FullSampleShare is the share of samples that hubs serve.
	FullSampleShare float64
	// HasLostFullCustody is set if most hubs do not respond.
	HasLostFullCustody bool
	// AreHubCopiesAwaited is set if most samples at hubs need a copy from another hub.
	AreHubCopiesAwaited bool
	// UploadBudget is the amount that this node commits to send.
	UploadBudget float64

	// maxChildCount bounds this node's children in all trees together.
	maxChildCount int
	roundTime     time.Duration
	lostHubs      []identity.NodeID
}

// estimateCapacity takes the typical roundTrip between two random nodes.
func estimateCapacity(context *core.Context, plan *assignment.Forest, roundTrip time.Duration, previous Capacity) Capacity {
	config := context.Config
	columnBits := 8 * upload.WireOverhead * float64(config.GetChunkBytes(max(1, config.MaxRows)))
	memberCount := float64(plan.MemberCount)
	liveShare, lostHubs := assessHubs(context, plan, previous.lostHubs)
	demand := memberCount * (plan.MeanColumnCount + sampling.SampleCount)
	if len(plan.Hubs) > fullTarget {
		// Members also sample at hubs that must first get the chunk from another.
		demand += liveShare * float64(len(plan.Hubs)*round.ColumnCount)
	}
	uploadSeconds := demand * columnBits / (memberCount*plan.MeanUplink + liveShare*plan.HubRate*(1+hubHeadStart))
	c := Capacity{UploadTime: time.Duration(min(uploadSeconds, config.Interval.Seconds()) * float64(time.Second)), HasLostFullCustody: liveShare < 0.5}
	c.lostHubs = lostHubs

	downloadSeconds := (plan.MeanColumnCount + sampling.SampleCount) * columnBits / float64(plan.MedianDownlink)
	c.roundTime = time.Duration(min(max(uploadSeconds, downloadSeconds), time.Hour.Seconds()) * float64(time.Second))
	c.HopTime = roundTrip/2 + forwardingTime
	meanUpload, meanTreeUpload := uploadSeconds*plan.MeanUplink/columnBits, plan.MeanColumnCount*(1-plan.GetHubChunkShare())
	if liveShare*plan.HubRate > 0 {
		c.FullSampleShare = min(1, max(0, 1-(memberLoadFactor*meanUpload-meanTreeUpload)/sampling.SampleCount))
	}
	// A member is connected to the hubs of this share of the trees.
	headShare := min(1, min(fullTarget+2, plan.HubsPerMember)/float64(len(plan.Hubs)))
	c.AreHubCopiesAwaited = c.FullSampleShare > 1.5*headShare
	uplink := context.Link.GetUplink()
	// Leaves choose their relays by the records, so the record also decides how many are admitted.
	plannedUplink := uplink
	if own := context.Directory.GetRecord(config.NodeID); own != nil && own.HasTypicalRates {
		plannedUplink = plan.GetUplink(own)
		if !context.Link.IsUplinkKnown() {
			uplink = min(uplink, plannedUplink)
		}
	}
	share, treeShare := meanUpload*plan.GetWeight(uplink), meanTreeUpload*plan.GetWeight(plannedUplink)
	if plan.GetWeight(uplink) > minEarlyWeight {
		share *= 1 + hubHeadStart
	}
	// Where the uplinks are not the limit, tight budgets would only lengthen the paths.
	slack := max(1, minBudgetTime.Seconds()/uploadSeconds)
	share, treeShare = slack*share, slack*treeShare
	if plan.IsHub(config.NodeID) {
		share = slack * uploadSeconds * (1 + hubHeadStart) * float64(uplink) / columnBits
		// A hub also takes the leaves that find no relay.
		treeShare = plan.GetHubChunkShare() * memberCount * plan.MeanColumnCount * float64(uplink) / plan.HubRate
		if plan.AreHubsSufficient {
			treeShare = max(treeShare, share/2)
		}
	}
	c.UploadBudget, c.maxChildCount = share*uploadSlack, max(1, int(treeShare*treeSlack*float64(countLanes(config))))
	return c
}

// GetSeedTime returns GetSeedTimeAt the publisher's advertised uplink, or 0 if no publisher is known.
func (o *Overlay) GetSeedTime(rowCount int) time.Duration {
	publisher := o.context.GetPublisher()
	if publisher == nil {
		return 0
	}
	return GetSeedTimeAt(o.context.Config, rowCount, max(1, publisher.UplinkBitsPerSecond))
}

// GetSeedTimeAt returns how long an uplink needs for one copy of every chunk of a round with rowCount rows.
func GetSeedTimeAt(config *core.Config, rowCount int, bitsPerSecond int64) time.Duration {
	columnBytes := config.GetChunkBytes(rowCount) + config.CountStripes(rowCount)*upload.ChunkOverheadBytes
	return upload.GetTransferTime(round.ColumnCount*columnBytes, bitsPerSecond)
}

// CanRelyOnHubs reports whether the hubs respond, and have the uplinks to replace some members.
func (o *Overlay) CanRelyOnHubs() bool {
	return o.plan.AreHubsSufficient && !o.capacity.HasLostFullCustody &&
		slices.ContainsFunc(o.getSources().full, func(hub *core.Peer) bool { return !hub.IsSuspect })
}

// assessHubs returns the share of hubs that respond among those that this node tried, and the others.
// A hub in previouslyLost stays lost until it is connected again, also before its first redial fails.
func assessHubs(
	context *core.Context, plan *assignment.Forest, previouslyLost []identity.NodeID,
) (liveShare float64, lost []identity.NodeID) {
	liveCount := 0
	for _, hub := range plan.Hubs {
		id := hub.Record.NodeID
		isConnected := context.Peers.Get(id) != nil || id == context.Config.NodeID
		if isLost(context.Peers, id) || !isConnected && slices.Contains(previouslyLost, id) {
			lost = append(lost, id)
		} else if isConnected {
			liveCount++
		}
	}
	if len(lost) == 0 {
		return 1, nil
	}
	return float64(liveCount) / float64(liveCount+len(lost)), lost
}

// countLanes returns the number of a column's trees that can carry a stripe.
func countLanes(config *core.Config) int {
	return min(assignment.LaneCount, max(1, config.CountStripes(config.MaxRows)))
}

// getTypicalRoundTrip returns the median round trip to the members that are no
// parent or child of this node. Those were chosen for their short round trips.
func (o *Overlay) getTypicalRoundTrip() time.Duration {
	all, others := []time.Duration{0}, []time.Duration(nil)
	for _, peer := range o.context.Peers.List() {
		if peer.Record == nil {
			continue
		}
		all = append(all, peer.RoundTrip)
		if peer.Record.IsFullCustody() || o.upstream.subscriptions[peer] == nil && o.downstream.subscriberByID[peer.ID] == nil {
			others = append(others, peer.RoundTrip)
		}
	}
	if o.isFullCustody() || len(others) < minRoundTripCount {
		others = all
	}
	slices.Sort(others)
	return others[len(others)/2]
}
