// Package dissemination plans, between rounds, the connections and
// subscriptions over which the next round travels. Package confirmation moves
// the chunks.
//
// Every design keeps a few custodians of each column connected, as sources of
// samples and repairs. They differ in how a node gets its own columns:
//
//   - gossipsub: from the libp2p mesh of each column's topic.
//   - pull: neighbors announce chunks, and each is requested once.
//   - forest: one parent per tree pushes chunks, and pull repairs.
package dissemination

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	maintenancePeriod = 700 * time.Millisecond
	// reactionDelay coalesces the maintenance that connections and rejections trigger.
	reactionDelay = 50 * time.Millisecond
)

// design is the part of the overlay that differs between dissemination designs.
type design interface {
	// maintain moves this node's connections and subscriptions toward the design's.
	maintain()
	// getNeighborTarget returns how many custodians of an own column to keep connected.
	getNeighborTarget() int
}

// Overlay is the core.Component that owns a node's position in the network.
type Overlay struct {
	context   *core.Context
	scheduler *upload.Scheduler
	design    design
	// columns is this node's custody for the next round.
	columns   round.ColumnSet
	laneCount int
	capacity  Capacity

	sources       sourceIndex
	dialer        dialer
	upstream      upstream
	downstream    downstream
	cover         coverState
	avoidedUntil  map[identity.NodeID]time.Duration
	reactionTimer *core.Timer
}

// NewOverlay returns the overlay of the configured design.
func NewOverlay(context *core.Context, scheduler *upload.Scheduler) *Overlay {
	config := context.Config
	o := &Overlay{
		context:      context,
		scheduler:    scheduler,
		laneCount:    min(wire.MaxLaneCount, max(1, config.CountStripes(config.MaxRows))),
		dialer:       dialer{context: context},
		upstream:     upstream{subscriptions: map[*core.Peer]*subscription{}, parents: map[Tree]*parentState{}},
		downstream:   downstream{children: map[Tree][]Child{}, paddedBytes: map[identity.NodeID]int{}},
		avoidedUntil: map[identity.NodeID]time.Duration{},
	}
	switch config.Design {
	case core.DesignForest:
		o.design = forest{o}
	case core.DesignPull:
		o.design = pull{o}
	default:
		o.design = &gossipsub{overlay: o}
	}
	return o
}

// HandleEvent implements core.Component.
func (o *Overlay) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		o.maintain()
		o.context.Every(min(maintenancePeriod, o.context.Config.Interval/3), o.maintainIfIdle)
	case core.PeerConnected, core.DirectoryChanged, core.CustodyChanged:
		o.sources.isStale = true
		o.scheduleMaintenance()
	case core.PeerDisconnected:
		o.sources.isStale = true
		o.removeSubscriber(event.Peer)
		delete(o.downstream.paddedBytes, event.Peer)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.Subscribe:
			o.handleSubscribe(o.context.Peers.Get(event.Peer), message)
		case *wire.SubscribeReply:
			o.handleSubscribeReply(o.context.Peers.Get(event.Peer), message)
		}
	}
}

func (o *Overlay) scheduleMaintenance() {
	if !o.reactionTimer.IsPending() {
		o.reactionTimer = o.context.After(reactionDelay, o.maintainIfIdle)
	}
}

func (o *Overlay) maintainIfIdle() {
	if o.context.IsBetweenRounds() {
		o.maintain()
	}
}

func (o *Overlay) maintain() {
	for id, until := range o.avoidedUntil {
		if until <= o.context.Now {
			delete(o.avoidedUntil, id)
		}
	}
	o.columns = o.context.GetCustodyColumns(o.context.NewestRound + 1)
	o.capacity = estimateCapacity(o.context, o.laneCount)
	o.dialer.removeFinished()
	o.dropFailedSubscriptions()
	o.design.maintain()
	o.maintainCoverage()
	o.maintainHeaderSources()
	o.sendSubscriptions()
	for _, subscriber := range o.downstream.subscribers {
		if subscriber.Peer.Record != nil {
			o.context.Peers.Hold(subscriber.Peer)
			o.warmUpConnection(subscriber)
		}
	}
}

// GetCapacity returns the current estimate of the network's upload capacity.
func (o *Overlay) GetCapacity() Capacity { return o.capacity }

// Avoid stops this node from choosing peer as a parent or a planned source for
// roundCount rounds. It is no ban: the peer is still served and still repairs.
func (o *Overlay) Avoid(peer *core.Peer, roundCount int) {
	until := o.context.Now + time.Duration(roundCount)*o.context.Config.Interval
	o.avoidedUntil[peer.ID] = max(o.avoidedUntil[peer.ID], until)
}

// IsAvoided reports whether Avoid is in force for a peer.
func (o *Overlay) IsAvoided(id identity.NodeID) bool { return o.avoidedUntil[id] > o.context.Now }

func (o *Overlay) isFullCustody() bool { return o.columns == round.AllColumns() }
