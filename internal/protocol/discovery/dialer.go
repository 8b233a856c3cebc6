package discovery

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// neighborCount is the number of random members that a node keeps for the
	// exchange. Random choice keeps the graph connected and its diameter small.
	neighborCount = 4
	// neighborLifetime is the mean time to a neighbor's replacement, by which a healed partition merges.
	// There is no minimum, because a start or a partition makes all nodes draw their neighbors at once.
	neighborLifetime = 4 * time.Minute
	// pollInterval is the time between two idle exchanges, each with the next neighbor.
	pollInterval = 2 * time.Second
	// An isolated node dials joinDialCount further bootstrap nodes, and as many
	// members, each joinInterval, without waiting for earlier dials to fail.
	joinInterval  = 500 * time.Millisecond
	joinDialCount = 3
	// A bootstrap node takes joinBurstCount joiners at once, and each further one in
	// joinServiceTime, which is a handshake and the first records on a link of 3 Mbit/s.
	joinBurstCount  = 16
	joinServiceTime = 50 * time.Millisecond
	maxJoinWindow   = 10 * time.Second
	// drawsPerDial bounds the random draws for one usable record.
	drawsPerDial = 16
	// Above minMembersPerBootstrap members per bootstrap node, those are not neighbors.
	minMembersPerBootstrap = 8
)

type neighbor struct {
	peer      identity.NodeID
	expiresAt time.Duration
	// directorySize is the record count when the neighbor was drawn. A draw from
	// a much smaller directory favors the bootstrap nodes and is repeated.
	directorySize int
}

// dialer joins the network and keeps the neighbors.
type dialer struct {
	*exchange
	bootstrap   []*membership.Record
	isBootstrap map[identity.NodeID]bool
	neighbors   []neighbor
	pollCount   int
	// nextJoinAt is the earliest time of the next dial to a bootstrap node.
	nextJoinAt       time.Duration
	joinAttemptCount int
}

func newDialer(e *exchange) dialer {
	d := dialer{exchange: e}
	d.loadBootstrapNodes()
	return d
}

func (d *dialer) loadBootstrapNodes() {
	d.bootstrap, d.isBootstrap = nil, map[identity.NodeID]bool{}
	for _, node := range d.context.Config.Network.Bootstrap {
		id := node.GetNodeID()
		d.bootstrap = append(d.bootstrap, &membership.Record{NodeID: id, PublicKey: node.PublicKey, Addresses: node.Addresses})
		d.isBootstrap[id] = true
	}
}

func (d *dialer) isBootstrapNode() bool { return d.isBootstrap[d.context.Config.NodeID] }

func (d *dialer) hasFullCustody() bool {
	return d.context.Custody.GetCurrentCount() == round.ColumnCount
}

// markIfBusy marks a new connection if joiners may be filling the link of either end.
func (d *dialer) markIfBusy(peer *core.Peer) {
	if d.isBootstrap[peer.ID] || d.isBootstrapNode() && !d.hasFullCustody() {
		peer.BusyUntil = 2 * d.getJoinWindow()
	}
}

// isSharedBootstrap reports whether peer is a bootstrap node that many joiners use.
func (d *dialer) isSharedBootstrap(peer identity.NodeID) bool {
	return d.isBootstrap[peer] && d.context.MemberCount > minMembersPerBootstrap*len(d.bootstrap)
}

// isConstrained reports whether peer exchanges changes only with the neighbors that it chooses.
func (d *dialer) isConstrained(peer identity.NodeID) bool {
	return d.context.IsConstrained(d.context.Directory.GetRecord(peer))
}

func (d *dialer) isNeighbor(peer identity.NodeID) bool {
	return slices.ContainsFunc(d.neighbors, func(n neighbor) bool { return n.peer == peer })
}

func (d *dialer) runMaintenance() {
	d.selectNeighbors()
	d.recovery.checkCompletion()
	d.riseCheck.checkCompletion()
	d.updater.checkRivalBranch()
	d.updater.adoptNewest()
	delay := pollInterval
	if d.isIsolated() {
		delay = joinInterval
		// A node with a directory tries its neighbors alone first, so that a
		// restart of many nodes does not load the bootstrap nodes.
		if d.pollCount > 0 || len(d.neighbors) < neighborCount {
			d.endOneBackoff()
			d.dialBootstrapNodes()
			d.dialRandom(d.context.Directory.ListRecords(), joinDialCount)
		}
	} else {
		// A bootstrap node without a record may be part of a group that formed
		// separately at the network's first start. While records arrive, its own may follow.
		unknown := slices.DeleteFunc(slices.Clone(d.bootstrap), func(record *membership.Record) bool { return d.replica.getRecord(record.NodeID) != nil })
		isSettled := d.puller.active == nil && !d.puller.isGrowing()
		if (d.isBootstrapNode() || isSettled) && !d.context.Link.IsUplinkCongested() {
			d.dialRandom(unknown, 1)
		}
		if d.context.Load.TrySpendSpare(core.CostPoll) {
			d.pollPeer()
		}
		d.puller.start.requestRun()
	}
	d.pollCount++
	d.context.AfterCoarse(delay, func() { d.context.After(getQuietDelay(d.context), d.runMaintenance) })
}

// getJoinWindow returns the time that the bootstrap nodes need if all members join at once.
func (d *dialer) getJoinWindow() time.Duration {
	joinerCount := d.context.MemberCount / max(1, len(d.bootstrap))
	return min(time.Duration(max(0, joinerCount-joinBurstCount))*joinServiceTime, maxJoinWindow)
}

// dialBootstrapNodes spreads the first dials of a large network over the join window, and then
// dials one node at a time. Handshakes beyond a link's capacity would make each other fail.
func (d *dialer) dialBootstrapNodes() {
	now, window := d.context.Now, d.getJoinWindow()
	if window == 0 || d.isBootstrapNode() {
		d.dialRandom(d.bootstrap, joinDialCount)
		return
	}
	// Every member's plan needs the records of the full-custody nodes.
	if d.nextJoinAt == 0 && !d.hasFullCustody() {
		d.nextJoinAt = now + time.Duration(1+d.context.Random.Int64N(int64(window)))
		d.context.After(d.nextJoinAt-now, func() {
			if d.isIsolated() {
				d.dialBootstrapNodes()
			}
		})
	}
	if now >= d.nextJoinAt {
		d.dialRandom(d.bootstrap, min(1+d.joinAttemptCount/2, joinDialCount))
		d.nextJoinAt, d.joinAttemptCount = now+pollInterval, d.joinAttemptCount+1
	}
}

// endOneBackoff keeps an isolated node dialing, so that it notices the end of an outage.
// The backoffs stay where the joiners could overload the bootstrap nodes.
func (d *dialer) endOneBackoff() {
	if len(d.bootstrap) > 0 && d.getJoinWindow() == 0 && d.drawRecord(d.bootstrap, d.isConnectedOrDialing) == nil {
		d.context.Peers.ResetDialBackoff(d.bootstrap[d.context.Random.IntN(len(d.bootstrap))].NodeID)
	}
}

func (d *dialer) isIsolated() bool {
	return !slices.ContainsFunc(d.orderedPeers, func(remote *peerState) bool {
		isSilent := d.isReplyAwaited(remote) && d.context.Now-remote.awaitedSince >= stallTimeout
		return remote.isNode && !isSilent && d.isTrusted(remote.peer) && d.context.Peers.IsReachable(remote.peer)
	})
}

func (d *dialer) pollPeer() {
	var target *peerState
	if len(d.neighbors) > 0 {
		target = d.peerStates[d.neighbors[d.pollCount%len(d.neighbors)].peer]
	}
	if target == nil {
		target = d.orderedPeers[d.context.Random.IntN(len(d.orderedPeers))]
	}
	// While nothing changes, every second poll of a neighbor is left out.
	isUnchanged := target.listedCount == d.replica.totalCount && target.digest == d.replica.getDigest()
	if !isUnchanged || target.polledUntil-d.context.Now < pollLifetime/2 {
		d.sendSummary(target, true)
	}
}

// drawRecord returns a random reachable record that isExcluded does not exclude, or nil.
func (d *dialer) drawRecord(records []*membership.Record, isExcluded func(identity.NodeID) bool) *membership.Record {
	if len(records) == 0 {
		return nil
	}
	start := d.context.Random.IntN(len(records))
	for offset := range min(len(records), drawsPerDial) {
		record := records[(start+offset)%len(records)]
		if d.context.Peers.IsReachable(record.NodeID) && !d.context.Peers.NeedsRelay(record.NodeID) && !isExcluded(record.NodeID) {
			return record
		}
	}
	return nil
}

func (d *dialer) isConnectedOrDialing(peer identity.NodeID) bool {
	return d.context.Peers.Get(peer) != nil || d.context.Peers.IsDialing(peer)
}

func (d *dialer) dialRandom(records []*membership.Record, count int) {
	for range count {
		if record := d.drawRecord(records, d.isConnectedOrDialing); record != nil {
			d.dialRecord(record)
		}
	}
}

func (d *dialer) dialRecord(record *membership.Record) {
	d.context.Peers.ConnectDirectly(d.mergeAddresses(record))
}

// mergeAddresses gives a bootstrap node both the directory's and the network file's
// addresses, since either may be out of date.
func (d *dialer) mergeAddresses(record *membership.Record) *membership.Record {
	if stored := d.replica.getRecord(record.NodeID); stored != nil && d.isBootstrap[record.NodeID] {
		index := slices.IndexFunc(d.bootstrap, func(node *membership.Record) bool { return node.NodeID == record.NodeID })
		addresses := slices.Concat(stored.Addresses, d.bootstrap[index].Addresses)
		slices.Sort(addresses)
		record = &membership.Record{NodeID: record.NodeID, PublicKey: record.PublicKey, Addresses: slices.Compact(addresses)}
	}
	return record
}

// dialEssential dials a member whose reply this node needs before it accepts any round, if it has a record.
func (d *dialer) dialEssential(id identity.NodeID) {
	if record := d.replica.getRecord(id); record != nil {
		d.context.Peers.ConnectEssential(d.mergeAddresses(record))
	}
}

// dialSampleMember dials a member of the record check's sample, if it has a record.
// With isOverdue, the dial may use a relay, and exceed the handshake budget while verdicts wait.
func (d *dialer) dialSampleMember(id identity.NodeID, isOverdue bool) {
	switch record, peers := d.replica.getRecord(id), d.context.Peers; {
	case record == nil:
	case !peers.HasSpareDialCapacity() && (!isOverdue || !d.context.CustodyState.DefersAcceptance() || !peers.TrySpendExtraDial(id)):
	case isOverdue && peers.NeedsRelay(id):
		peers.Connect(record)
	default:
		d.dialRecord(record)
	}
}

// listNeighborCandidates spares a congested uplink the handshakes. The other members keep the graph random.
func (d *dialer) listNeighborCandidates() (records []*membership.Record) {
	if !d.context.Link.IsUplinkCongested() || d.isIsolated() {
		return d.context.Directory.ListRecords()
	}
	for _, peer := range d.context.Peers.List() {
		if peer.Record != nil {
			records = append(records, peer.Record)
		}
	}
	return records
}

func (d *dialer) selectNeighbors() {
	records := d.context.Directory.ListRecords()
	d.neighbors = slices.DeleteFunc(d.neighbors, func(n neighbor) bool {
		return n.expiresAt <= d.context.Now || len(records) > 8*n.directorySize || d.replica.getRecord(n.peer) == nil ||
			!d.isConnectedOrDialing(n.peer) || !d.context.Peers.IsReachable(n.peer) || d.isConstrained(n.peer)
	})
	// A joiner's first records are those of bootstrap nodes, which are the busiest.
	for len(d.neighbors) < neighborCount {
		record := d.drawRecord(d.listNeighborCandidates(), func(peer identity.NodeID) bool {
			return d.isNeighbor(peer) || d.isSharedBootstrap(peer) || d.isConstrained(peer)
		})
		if record == nil {
			return
		}
		lifetime := time.Duration(1 + d.context.Random.Int64N(int64(2*neighborLifetime)))
		d.neighbors = append(d.neighbors, neighbor{peer: record.NodeID, expiresAt: d.context.Now + lifetime, directorySize: len(records)})
		d.dialRecord(record)
	}
}
