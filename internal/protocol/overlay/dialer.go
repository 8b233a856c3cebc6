package overlay

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// slowDialTimeout is how long the overlay waits for a dial before it also
	// tries another peer.
	slowDialTimeout = 1500 * time.Millisecond
	// maxDialCount bounds the dials in progress that are not yet slow. Every
	// slowDialWeight slow ones, and each queueingDelayPerDial of the peers' queueing delay,
	// take one of them, because handshakes add to an overload.
	maxDialCount         = 16
	slowDialWeight       = 4
	queueingDelayPerDial = 20 * time.Millisecond
	// redialPeriod paces dials to peers whose last dial failed.
	redialPeriod = time.Second
)

// dialer bounds the overlay's dials.
type dialer struct {
	context *core.Context
	// pending holds the dials in progress that are not yet slow.
	pending      []*membership.Record
	slow         []*membership.Record
	nextRedialAt time.Duration
	// wasRequested is set if a dial was needed since removeFinished, even if it had to wait.
	wasRequested bool
	// earlierDirectory is the directory before it grew at grownAt.
	directory, earlierDirectory *membership.Directory
	grownAt                     time.Duration
	// hasDirectory is set once the directory has been filled. The members in it then are new only to this node.
	hasDirectory bool
}

// earlierDirectoryLifetime outlasts every dial jitter. An old directory keeps all its records in memory.
const earlierDirectoryLifetime = time.Minute

func (d *dialer) observeDirectory() {
	if d.hasDirectory && len(d.context.Directory.ListRecords()) > len(d.directory.ListRecords()) {
		d.earlierDirectory, d.grownAt = d.directory, d.context.Now
	} else if !d.hasDirectory || d.context.Now-d.grownAt > earlierDirectoryLifetime {
		d.earlierDirectory = d.context.Directory
	}
	d.directory = d.context.Directory
}

func (d *dialer) removeFinished() {
	peers := d.context.Peers
	d.wasRequested = false
	d.slow = slices.DeleteFunc(d.slow, func(record *membership.Record) bool { return !peers.IsDialing(record.NodeID) })
	d.pending = slices.DeleteFunc(d.pending, func(record *membership.Record) bool {
		isSlow := peers.GetDialDuration(record.NodeID) > slowDialTimeout
		if isSlow {
			d.slow = append(d.slow, record)
		}
		return isSlow || !peers.IsDialing(record.NodeID)
	})
}

func (d *dialer) isBusy() bool { return d.wasRequested || len(d.pending)+len(d.slow) > 0 }

// isDialable reports whether a dial to record would start.
func (d *dialer) isDialable(record *membership.Record) bool {
	peers, id := d.context.Peers, record.NodeID
	hasGrown := len(d.directory.ListRecords()) > len(d.earlierDirectory.ListRecords())
	if hasGrown && d.earlierDirectory.GetRecord(id) == nil && d.context.Now < d.grownAt+peers.GetDialJitter(id) {
		return false // All members learn of a new one together.
	}
	return peers.Get(id) == nil && !peers.IsDialing(id) && peers.IsReachable(id) && !peers.NeedsRelay(id) &&
		(!peers.HasFailedDial(id) || d.context.Now >= d.nextRedialAt)
}

// dial connects to record unless too many dials are in progress, or the link has
// no capacity for a handshake.
func (d *dialer) dial(record *membership.Record) {
	limit := max(1, maxDialCount-int(d.context.Peers.GetQueueingDelay()/queueingDelayPerDial)) - len(d.slow)/slowDialWeight
	d.wasRequested = d.wasRequested || d.isDialable(record)
	hasCapacity := len(d.pending) < limit && d.context.Peers.HasDialCapacity()
	if !hasCapacity && !d.context.Peers.IsFirstFullSource(record) || !d.isDialable(record) {
		return
	}
	if d.context.Peers.HasFailedDial(record.NodeID) {
		d.nextRedialAt = d.context.Now + redialPeriod
	} else {
		d.pending = append(d.pending, record)
	}
	d.context.Peers.ConnectDirectly(record)
}

// dialRandom dials up to count dialable records, from a random starting index.
func (d *dialer) dialRandom(records []*membership.Record, count int, dial func(*membership.Record)) {
	if len(records) == 0 {
		return
	}
	start := d.context.Random.IntN(len(records))
	for offset := 0; offset < len(records) && count > 0; offset++ {
		if record := records[(start+offset)%len(records)]; d.isDialable(record) {
			dial(record)
			count--
		}
	}
}

// isLost reports whether a peer is suspect or behind a NAT relay, or a direct dial to it failed or is slow.
func isLost(peers *core.PeerTable, id identity.NodeID) bool {
	if peer := peers.Get(id); peer != nil {
		return peer.IsSuspect || peer.IsRelayed
	}
	return peers.HasFailedDial(id) || peers.NeedsRelay(id) || peers.GetDialDuration(id) > slowDialTimeout || peers.IsBanned(id)
}
