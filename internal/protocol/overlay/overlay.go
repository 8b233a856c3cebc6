package overlay

import (
	"maps"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	maintenancePeriod = 700 * time.Millisecond
	// A delay coalesces the maintenance that connections and rejections trigger. It grows with its cost.
	minReactionDelay, reactionDelayPerPeer = 50 * time.Millisecond, 400 * time.Microsecond
	// The overlay waits until the directory has filledDirectoryShare of the
	// members, or has not grown by directoryGrowthRatio for directoryStallTimeout.
	filledDirectoryShare  = 0.95
	directoryGrowthRatio  = 1.02
	directoryStallTimeout = 10 * time.Second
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
	context *core.Context
	design  design
	// columns is this node's custody for the next round.
	columns  round.ColumnSet
	plan     *assignment.Forest
	capacity Capacity

	sources       sourceIndex
	dialer        dialer
	upstream      upstream
	downstream    downstream
	thin          thinColumnState
	neighbors     neighborSearch
	outages       outageState
	monitor       outageMonitor
	avoidedUntil  map[identity.NodeID]time.Duration
	reactionTimer *core.Timer
	// The last two runs of maintain called KeepAlive at these times.
	maintainedAt, previousMaintenanceAt time.Duration
	maintainedInputs                    inputs
	// hasFullSource is set while a node with every column is connected and alive.
	hasFullSource bool
	history       directoryHistory
	// shortageRoundCount is the number of consecutive rounds in which this member has lacked CPU time.
	shortageRoundCount int
	// isUnsettled is set by an event that needs maintenance, and by maintenance that changes or lacks something.
	isUnsettled bool
	// The directory last grew by directoryGrowthRatio to grownRecordCount.
	grownRecordCount int
	fillingUntil     time.Duration
}

// NewOverlay returns the overlay of the configured design.
func NewOverlay(context *core.Context) *Overlay {
	config := context.Config
	o := &Overlay{
		context:          context,
		dialer:           dialer{context: context, directory: context.Directory, earlierDirectory: context.Directory},
		upstream:         upstream{hubAvoidRounds: map[identity.NodeID]int{}, subscriptions: map[*core.Peer]*subscription{}, parents: map[assignment.Tree]*parentState{}},
		downstream:       downstream{children: map[assignment.Tree][]Child{}, subscriberByID: map[identity.NodeID]*Subscriber{}},
		thin:             thinColumnState{expiresAt: map[int]time.Duration{}, dialAt: map[int]time.Duration{}},
		neighbors:        neighborSearch{queries: map[identity.NodeID]neighborQuery{}},
		monitor:          outageMonitor{faults: hubFaults{histories: map[identity.NodeID]*hubHistory{}}},
		grownRecordCount: len(context.Directory.ListRecords()),
		avoidedUntil:     map[identity.NodeID]time.Duration{},
	}
	o.updatePlan()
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
		if o.context.Config.IsPublisher {
			o.pollPeers()
		}
		o.context.Every(min(maintenancePeriod, o.context.Config.GetBackgroundInterval()/3), o.maintainIfDue)
	case core.PeerConnected, core.DirectoryChanged, core.CustodyChanged:
		o.sources.isStale = true
		o.dialer.observeDirectory()
		o.scheduleMaintenance()
	case core.PeerDisconnected:
		o.sources.isStale, o.isUnsettled = true, true
		o.removeSubscriber(event.Peer)
	case core.TermStarted:
		o.monitor.faults.committee = event.Committee
	case core.PeerSuspected:
		o.scheduleOutageReview()
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.Subscribe:
			o.handleSubscribe(o.context.Peers.Get(event.Peer), message)
		case *wire.NeighborsRequest:
			o.handleNeighborsRequest(o.context.Peers.Get(event.Peer))
		case *wire.NeighborsReply:
			o.handleNeighborsReply(o.context.Peers.Get(event.Peer), message)
		case *wire.OutageReport:
			o.handleOutageReport(o.context.Peers.Get(event.Peer), message)
		case *wire.HubComplaint:
			o.handleHubComplaint(o.context.Peers.Get(event.Peer), message)
		case *wire.SubscribeReply:
			o.handleSubscribeReply(o.context.Peers.Get(event.Peer), message)
		}
	}
}

func (o *Overlay) scheduleMaintenance() {
	o.isUnsettled = true
	if !o.reactionTimer.IsPending() {
		delay := max(minReactionDelay, time.Duration(len(o.context.Peers.List()))*reactionDelayPerPeer)
		o.reactionTimer = o.context.After(delay, o.maintainIfDue)
	}
}

func (o *Overlay) maintain() {
	maps.DeleteFunc(o.avoidedUntil, func(_ identity.NodeID, until time.Duration) bool { return until <= o.context.Now })
	o.columns = o.context.GetCustodyColumns(o.context.NewestRound + 1)
	o.updatePlan()
	o.capacity = estimateCapacity(o.context, o.plan, o.getTypicalRoundTrip(), o.capacity)
	o.context.FullRoundTime = o.capacity.roundTime
	if o.isUnsettled = o.isDirectoryFilling(); o.isUnsettled {
		return
	}
	o.dialer.hasDirectory = len(o.context.Directory.ListRecords()) > 0
	if !o.isFullCustody() && !o.plan.PlanColumns(o.columns) {
		o.scheduleMaintenance()
		return
	}
	o.dialer.removeFinished()
	o.updateFullSource()
	o.history.rotateIfDue(o.context)
	o.dropFailedSubscriptions()
	o.shedChildren()
	o.design.maintain()
	if o.context.Now > o.maintainedAt {
		o.previousMaintenanceAt, o.maintainedAt = o.maintainedAt, o.context.Now
	}
	o.keepSubscriptionsAlive()
	o.maintainCoverage()
	o.seekNearerParents()
	o.maintainHeaderSources()
	o.sendSubscriptions()
	o.maintainedInputs = o.readInputs()
}

// keepSubscriptionsAlive calls KeepAlive for each member with a subscription in either direction.
func (o *Overlay) keepSubscriptionsAlive() {
	for _, entry := range o.upstream.ordered {
		if !entry.isEmpty() {
			o.context.Peers.KeepAlive(entry.peer)
		}
	}
	for _, subscriber := range o.downstream.subscribers {
		if subscriber.Peer.Record != nil {
			o.context.Peers.KeepAlive(subscriber.Peer)
		}
	}
}

func (o *Overlay) updatePlan() {
	if plan := assignment.NewForest(o.context.Directory, o.plan, o.listFailedHubs()...); plan != o.plan {
		o.plan, o.sources.isStale = plan, true
	}
}

// GetPlan returns the roles for which the overlay is built.
func (o *Overlay) GetPlan() *assignment.Forest { return o.plan }

// isDirectoryFilling reports whether many records are missing and still
// arriving. The members whose records spread first would otherwise become
// everyone's peers, and fill the full-custody nodes' connections.
func (o *Overlay) isDirectoryFilling() bool {
	recordCount, memberCount := len(o.context.Directory.ListRecords()), o.context.MemberCount
	if float64(recordCount) > directoryGrowthRatio*float64(o.grownRecordCount) {
		o.grownRecordCount, o.fillingUntil = recordCount, o.context.Now+directoryStallTimeout
	}
	return memberCount > round.ColumnCount && float64(recordCount) < filledDirectoryShare*float64(memberCount) && o.context.Now < o.fillingUntil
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
