package transport

import "github.com/cobalt-relay/colonnade/internal/wire"

// Traffic counts the frames of one message type since Open.
type Traffic struct {
	SentBytes     uint64 `json:"sent_bytes"`
	SentCount     uint64 `json:"sent_count"`
	ReceivedBytes uint64 `json:"received_bytes"`
	ReceivedCount uint64 `json:"received_count"`
}

// Status is a snapshot of a Transport.
type Status struct {
	Addresses       []string `json:"addresses"`
	ConnectionCount int      `json:"connection_count"`
	// InboundMemberCount and InboundClientCount are the connections that count toward Limits.
	InboundMemberCount int `json:"inbound_member_count"`
	InboundClientCount int `json:"inbound_client_count"`
	// RefusedCount is the number of handshakes and connections refused for capacity.
	RefusedCount uint64 `json:"refused_count"`
	// Traffic is keyed by wire.GetTypeName.
	Traffic map[string]Traffic `json:"traffic"`
}

// trafficCounters is guarded by Transport.mutex.
type trafficCounters struct{ byType map[string]*Traffic }

func (c *trafficCounters) getTraffic(message wire.Message) *Traffic {
	name := wire.GetTypeName(message)
	traffic := c.byType[name]
	if traffic == nil {
		if c.byType == nil {
			c.byType = map[string]*Traffic{}
		}
		traffic = &Traffic{}
		c.byType[name] = traffic
	}
	return traffic
}

func (c *trafficCounters) countSent(message wire.Message, frameBytes int) {
	traffic := c.getTraffic(message)
	traffic.SentBytes += uint64(frameBytes)
	traffic.SentCount++
}

func (c *trafficCounters) countReceived(message wire.Message, frameBytes int) {
	traffic := c.getTraffic(message)
	traffic.ReceivedBytes += uint64(frameBytes)
	traffic.ReceivedCount++
}

// GetStatus returns the current addresses, connection counts and traffic.
func (t *Transport) GetStatus() Status {
	_, refusedHandshakeCount := t.admission.handshakes.getCounts()
	memberCount, refusedMemberCount := t.admission.members.getCounts()
	clientCount, refusedClientCount := t.admission.clients.getCounts()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	status := Status{
		Addresses: t.addresses, ConnectionCount: len(t.connections),
		InboundMemberCount: memberCount, InboundClientCount: clientCount,
		RefusedCount: refusedHandshakeCount + refusedMemberCount + refusedClientCount,
		Traffic:      make(map[string]Traffic, len(t.traffic.byType)),
	}
	for name, traffic := range t.traffic.byType {
		status.Traffic[name] = *traffic
	}
	return status
}
