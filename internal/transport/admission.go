package transport

import (
	"fmt"
	"net/netip"
	"sync"
	"time"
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
)

// admission decides which inbound connections to accept.
type admission struct {
	handshakes, members, clients quota
	pauses                       pauseDetector
}

func newAdmission(limits Limits) *admission {
	return &admission{
		handshakes: quota{name: "handshakes", limit: maxHandshakeCount},
		members:    quota{name: "member connections", limit: limits.MemberConnections},
		clients:    quota{name: "client connections", limit: limits.ClientConnections},
	}
}

// isRetryRequired reports whether a dialer must first answer a QUIC Retry, which
// is one small packet and leaves no state.
func (a *admission) isRetryRequired() bool {
	handshakeCount, _ := a.handshakes.getCounts()
	return handshakeCount >= retryHandshakeCount || a.pauses.checkBacklog(time.Now())
}

// admitPeer takes capacity for one connection. Members are authenticated, so
// any number of them may share an address.
func (a *admission) admitPeer(isMember bool, address netip.Addr) (release func(), err error) {
	if isMember {
		return a.members.acquire(netip.Addr{})
	}
	return a.clients.acquire(address)
}

// SetClientLoad selects the limit of Limits.GetClientLimit. Open connections stay open.
func (t *Transport) SetClientLoad(isHigh bool) {
	clients := &t.admission.clients
	clients.mutex.Lock()
	defer clients.mutex.Unlock()
	clients.limit = t.options.Limits.GetClientLimit(isHigh)
}

// HadInboundPeerWithin reports whether a connection that a peer dialed was open during the last period.
func (t *Transport) HadInboundPeerWithin(period time.Duration) bool {
	return t.admission.members.wasUsedWithin(period) || t.admission.clients.wasUsedWithin(period)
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
