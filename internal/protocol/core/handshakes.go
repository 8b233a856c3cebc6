package core

import "time"

const (
	// HandshakeBytes is the traffic of opening a connection, in each direction:
	// TLS with an ML-KEM key share, the hello and the first directory summary.
	HandshakeBytes = 6000
	// handshakePercent is the share of the slower link direction that handshakes may take.
	handshakePercent = 50
	// handshakeBurst is how far dials may run ahead of that share. Their first
	// flights then fill about half of a router's queue of 100 ms.
	handshakeBurst = 200 * time.Millisecond
	// maxHandshakeDebt bounds how long inbound connections can delay dials.
	maxHandshakeDebt = time.Second
)

// HasDialCapacity reports whether the link has capacity for another handshake.
// Handshakes share no congestion control, so a burst of them overflows the
// router's queue for every connection. Connect does not enforce this budget:
// components that dial many peers must check it.
func (t *PeerTable) HasDialCapacity() bool { return t.handshakesEndAt-t.context.Now <= handshakeBurst }

// HasSpareDialCapacity is HasDialCapacity for downloads of stored rounds. It
// leaves half of a burst to the dials that the next round needs.
func (t *PeerTable) HasSpareDialCapacity() bool {
	return t.handshakesEndAt-t.context.Now <= handshakeBurst/2
}

// chargeHandshake accounts for one outbound or inbound handshake.
func (t *PeerTable) chargeHandshake() {
	config, now := t.context.Config, t.context.Now
	if bitsPerSecond := min(config.UplinkBitsPerSecond, config.DownlinkBitsPerSecond) * handshakePercent / 100; bitsPerSecond > 0 {
		duration := HandshakeBytes * 8 * time.Second / time.Duration(bitsPerSecond)
		t.handshakesEndAt = min(max(t.handshakesEndAt, now)+duration, now+maxHandshakeDebt)
	}
}
