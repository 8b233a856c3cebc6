package transport

import (
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
)

const (
	// maxHandshakeCount bounds unfinished inbound QUIC handshakes.
	maxHandshakeCount = 256
	// retryHandshakeCount is the number of unfinished handshakes from which a peer
	// must first prove its source address with a QUIC Retry.
	retryHandshakeCount = 32
	// subnetShare limits one public IPv4 address or IPv6 /56 to this fraction of
	// the handshakes and of the client connections.
	subnetShare = 4
	// Unregistered nodes have their own limit, which is this fraction of the clients'.
	unregisteredShare = 2
	// minUnregisteredLifetime is the age from which a new unregistered node may replace
	// another's session. It suffices to download the registry and the directory.
	minUnregisteredLifetime = 30 * time.Second
)

var errEvicted = errors.New("a newer unregistered node needs the connection's capacity")

// admission decides which inbound connections to accept.
type admission struct {
	handshakes, members, clients, unregistered quota
	pauses                                     pauseDetector

	// mutex guards the fields from which the limits of the quotas follow.
	mutex            sync.Mutex
	limits           Limits
	isClientLoadHigh bool
}

func newAdmission(limits Limits) *admission {
	a := &admission{
		handshakes:   quota{name: "handshakes", limit: maxHandshakeCount},
		members:      quota{name: "member connections"},
		clients:      quota{name: "client connections"},
		unregistered: quota{name: "connections of unregistered nodes"},
	}
	a.updateQuotas(func() { a.limits = limits })
	return a
}

// updateQuotas calls change with a.mutex held, and applies the resulting limits. Open connections stay open.
func (a *admission) updateQuotas(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change()
	clientLimit := a.limits.GetClientLimit(a.isClientLoadHigh)
	a.members.setLimit(a.limits.MemberConnections)
	a.clients.setLimit(clientLimit)
	a.unregistered.setLimit(max(1, clientLimit/unregisteredShare))
}

// isRetryRequired reports whether a dialer must first answer a QUIC Retry, which
// is one small packet and leaves no state.
func (a *admission) isRetryRequired() bool {
	handshakeCount, _ := a.handshakes.getCounts()
	return handshakeCount >= retryHandshakeCount || a.pauses.checkBacklog(time.Now())
}

// admitPeer takes capacity for one connection. Members are authenticated, so
// any number of them may share an address.
func (a *admission) admitPeer(isMember bool, address netip.Addr) (charged *quota, release func(), err error) {
	charged = &a.clients
	if isMember {
		charged, address = &a.members, netip.Addr{}
	}
	release, err = charged.acquire(address)
	return charged, release, err
}

// admitNodeLocked moves an unregistered node's connection out of the clients' quota,
// because a node never closes it.
func (s *session) admitNodeLocked() error {
	c, a := s.connection, s.transport.admission
	if c.quota != &a.clients || !s.peerHello.hasFlag(flagNode) {
		return nil
	}
	var evicted *session
	if a.unregistered.isFull() {
		evicted = s.transport.findEvictableSessionLocked()
	}
	if evicted != nil {
		evicted.closeLocked(network.ConnResourceLimitExceeded, errEvicted)
		evicted.connection.releaseSlot()
	}
	releaseSlot, err := a.unregistered.acquire(c.getRemoteAddress().Addr())
	if err != nil {
		return err
	}
	if evicted != nil {
		evicted.connection.releaseSlot = c.releaseSlot // Its queued events still count.
	} else {
		c.releaseSlot()
	}
	c.quota, c.releaseSlot = &a.unregistered, releaseSlot
	return nil
}

// findEvictableSessionLocked returns the oldest session of an unregistered node, or nil
// if that is younger than minUnregisteredLifetime.
func (t *Transport) findEvictableSessionLocked() (oldest *session) {
	openedAt := time.Now().Add(-minUnregisteredLifetime)
	for _, state := range t.peers {
		if s := state.current; s != nil && s.connection.quota == &t.admission.unregistered && s.openedAt.Before(openedAt) {
			oldest, openedAt = s, s.openedAt
		}
	}
	return oldest
}

// updateQuota moves the connection of a peer that has been registered since its handshake to the members' quota.
func (s *session) updateQuota() {
	t, c := s.transport, s.connection
	t.mutex.Lock()
	defer t.mutex.Unlock()
	members := &t.admission.members
	if c.quota == nil || c.quota == members || !s.isOpenLocked() || !t.options.IsMember(c.nodeID) {
		return
	}
	if !members.isFull() {
		if releaseSlot, err := members.acquire(netip.Addr{}); err == nil {
			c.releaseSlot()
			c.quota, c.releaseSlot = members, releaseSlot
		}
	}
}

// SetClientLoad selects the limit of Limits.GetClientLimit.
func (t *Transport) SetClientLoad(isHigh bool) {
	t.admission.updateQuotas(func() { t.admission.isClientLoadHigh = isHigh })
}

// SetLimits replaces Options.Limits for new connections. The relay keeps its number of reservations.
func (t *Transport) SetLimits(limits Limits) {
	t.admission.updateQuotas(func() { t.admission.limits = limits })
}

// GetLimits returns the limits in force.
func (t *Transport) GetLimits() Limits {
	t.admission.mutex.Lock()
	defer t.admission.mutex.Unlock()
	return t.admission.limits
}

// HadInboundPeerWithin reports whether a connection that a peer dialed was open during the last period.
func (t *Transport) HadInboundPeerWithin(period time.Duration) bool {
	return t.admission.members.wasUsedWithin(period) || t.admission.clients.wasUsedWithin(period) ||
		t.admission.unregistered.wasUsedWithin(period)
}

// getPublicSubnet returns an IPv4 address or an IPv6 /56, or the zero value unless address is public.
func getPublicSubnet(address netip.Addr) netip.Prefix {
	if !isPublicAddress(address) {
		return netip.Prefix{}
	}
	return netip.PrefixFrom(address, min(address.BitLen(), 56)).Masked()
}

// quota counts the uses of a bounded resource, in total and by public subnet.
type quota struct {
	name string

	mutex        sync.Mutex
	limit        int
	usedCount    int
	refusedCount uint64
	bySubnet     map[netip.Prefix]int
	releasedAt   time.Time
}

// acquire takes one unit. release may be called more than once.
func (q *quota) acquire(address netip.Addr) (release func(), err error) {
	subnet := getPublicSubnet(address)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.usedCount >= q.limit || (subnet.IsValid() && q.bySubnet[subnet] >= max(1, q.limit/subnetShare)) {
		q.refusedCount++
		return nil, fmt.Errorf("%d of %d %s are in use, %d from the peer's subnet", q.usedCount, q.limit, q.name, q.bySubnet[subnet])
	}
	if q.bySubnet == nil {
		q.bySubnet = map[netip.Prefix]int{}
	}
	q.usedCount++
	q.bySubnet[subnet]++
	return sync.OnceFunc(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.releasedAt = time.Now()
		q.usedCount--
		q.bySubnet[subnet]--
		if q.bySubnet[subnet] == 0 {
			delete(q.bySubnet, subnet)
		}
	}), nil
}

func (q *quota) setLimit(limit int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.limit = limit
}

func (q *quota) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.usedCount >= q.limit
}

func (q *quota) wasUsedWithin(period time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.usedCount > 0 || time.Since(q.releasedAt) < period
}

func (q *quota) getCounts() (usedCount int, refusedCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.usedCount, q.refusedCount
}
