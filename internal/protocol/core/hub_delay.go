package core

import (
	"math"
	"slices"
	"time"
)

// A hub that is taken for failed leaves its work to the other hubs and the publisher. If most hubs are only busy,
// that overloads the rest, so a publisher's timeouts follow their delays. journal/decisions/busy-hubs.md has the measurements.
const (
	// Hubs are busy once the peak delay of most of them exceeds busyHubDelay, the least margin of a publisher's checks.
	busyHubDelay = 70 * time.Millisecond
	// hubDelayHalfLife outlasts the small rounds that follow an overload.
	hubDelayHalfLife = 30 * time.Second
)

// peakDelay is the decayed peak of the queueing delays of one hub's replies.
type peakDelay struct{ peak, peakAt time.Duration }

func (d *peakDelay) getDecayed(now time.Duration) time.Duration {
	return time.Duration(float64(d.peak) * math.Exp2(float64(d.peakAt-now)/float64(hubDelayHalfLife)))
}

func (d *peakDelay) addSample(now, delay time.Duration) {
	if delay = min(delay, maxExtension/tailDelayRatio); delay > d.getDecayed(now) {
		d.peak, d.peakAt = delay, now
	}
}

// isSupervisedHub reports whether this node is a publisher and peer is a full-custody node.
func (t *PeerTable) isSupervisedHub(peer *Peer) bool {
	return t.context.Config.IsPublisher && peer.Record != nil && peer.Record.IsFullCustody() && !peer.Record.IsPublisher
}

// getHubExtension returns what a publisher adds to its timeouts for hubs. It is 0 unless most connected
// hubs, and at least two, have lately answered late, so neither a failed hub nor a slow minority raises it.
func (t *PeerTable) getHubExtension() time.Duration {
	var delays []time.Duration
	for _, record := range t.context.Directory.ListFullCustody() {
		if peer := t.byID[record.NodeID]; peer != nil && t.isSupervisedHub(peer) {
			delays = append(delays, peer.replyDelay.getDecayed(t.context.Now))
		}
	}
	if slices.Sort(delays); len(delays) < 2 || delays[(len(delays)-1)/2] <= busyHubDelay {
		return 0
	}
	return tailDelayRatio * delays[(len(delays)-1)/2]
}

// AreHubsBusy reports whether most hubs have lately answered this publisher late. It is false on other nodes.
func (t *PeerTable) AreHubsBusy() bool { return t.getHubExtension() > 0 }
