// Package access models one access link in virtual time: a drop-tail queue in
// each direction that a node shares with its household's traffic. The simulator
// and the link emulator of real processes both pass every packet through it.
//
// A Link has no timer and no goroutine. Each call first replays the schedule,
// the cross traffic and the pings up to the time that it is given.
package access

import "time"

const (
	// MTU is the largest IP packet.
	MTU = 1500
	// OverheadBytes are the IPv4 and UDP headers, which count toward rates and MTU.
	OverheadBytes = 28
)

// Profile describes a link.
type Profile struct {
	// UplinkBitsPerSecond and DownlinkBitsPerSecond apply until the first entry
	// of Schedule. 0 is unlimited.
	UplinkBitsPerSecond, DownlinkBitsPerSecond int64
	// QueueDelay is the longest that a packet waits in either queue.
	QueueDelay time.Duration
	// Jitter is the largest extra delay in each direction. It never reorders packets.
	Jitter time.Duration
	// LossProbability applies to each packet of the node in each direction.
	LossProbability float64
	Reordering      Reordering
	NAT             NAT
	Schedule        Schedule
}

// Reordering holds packets back after the queue, so that later ones overtake them.
type Reordering struct {
	// Probability applies to each packet of the node in each direction.
	Probability float64
	// MaxDelay bounds the uniformly random time for which a packet is held.
	MaxDelay time.Duration
}

// Schedule is what happens to a link. Times are relative to the origin given to Link.Start.
type Schedule struct {
	// Changes is sorted by time.
	Changes []Change
	// PingEnd is when the household's pings end. They begin at time 0.
	PingEnd time.Duration
}

// Change replaces a link's conditions.
type Change struct {
	At time.Duration
	Conditions
}

// Conditions are the properties of a link that vary during a run.
type Conditions struct {
	Uplink   Load `json:"uplink"`
	Downlink Load `json:"downlink"`
	// BurstLossProbability replaces Profile.LossProbability if it is higher.
	BurstLossProbability float64 `json:"burst_loss,omitempty"`
}

// Load is the rate of one direction, and the cross traffic that shares it.
type Load struct {
	BitsPerSecond int64 `json:"bits_per_second"`
	// BurstBitsPerSecond is offered regardless of loss and delay.
	BurstBitsPerSecond int64 `json:"burst_bits_per_second,omitempty"`
	// HasTCPFlow is set while a bulk transfer with CUBIC congestion control runs.
	HasTCPFlow bool `json:"has_tcp_flow,omitempty"`
}

// HasCrossTraffic reports whether the household uses either direction.
func (c Conditions) HasCrossTraffic() bool {
	return c.Uplink.HasTCPFlow || c.Downlink.HasTCPFlow || c.Uplink.BurstBitsPerSecond+c.Downlink.BurstBitsPerSecond > 0
}

// NAT is the kind of address translation in front of a node. Both kinds admit
// packets only from addresses and ports to which the node has sent.
type NAT string

// The kinds of NAT.
const (
	NATNone NAT = ""
	// NATPortPreserving uses the node's port for every destination.
	NATPortPreserving NAT = "port_preserving"
	// NATSymmetric uses another port for each destination.
	NATSymmetric NAT = "symmetric"
)

// GetTransmissionTime returns 0 for an unlimited link, whose bitsPerSecond is 0.
func GetTransmissionTime(packetBytes int, bitsPerSecond int64) time.Duration {
	if bitsPerSecond <= 0 {
		return 0
	}
	return time.Duration(int64(packetBytes) * 8 * int64(time.Second) / bitsPerSecond)
}
