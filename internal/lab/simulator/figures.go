package simulator

import (
	"cmp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/report"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
)

// Figures are what only a simulation can observe. Counts run from the first release.
type Figures struct {
	// Roles describes the honest nodes that no fault hit, by role.
	Roles []RoleFigures `json:"roles"`
	// Messages is what such a member receives in a round, by descending size.
	Messages []MessageFigures `json:"member_messages_per_round"`
	Trace
}

// RoleFigures describe the nodes of one role. Values are per node and round,
// except for Connections, which is per node at the end of the run.
type RoleFigures struct {
	Role                scenario.Role `json:"role"`
	Connections         Spread        `json:"connections"`
	SentBytes           Spread        `json:"sent_bytes"`
	ReceivedBytes       Spread        `json:"received_bytes"`
	UplinkDropCount     Spread        `json:"uplink_drop_count"`
	DownlinkDropCount   Spread        `json:"downlink_drop_count"`
	RetransmissionCount Spread        `json:"retransmission_count"`
	HandshakeCount      Spread        `json:"handshake_count"`
	RefusedCount        Spread        `json:"refused_connection_count"`
	CPUSeconds          Spread        `json:"cpu_seconds"`
}

// MessageFigures are the mean count and frame bytes of one message type.
type MessageFigures struct {
	Type  string  `json:"type"`
	Count float64 `json:"count"`
	Bytes float64 `json:"bytes"`
}

// Spread summarizes values by their mean and nearest-rank percentiles.
type Spread struct {
	Mean float64 `json:"mean"`
	P50  float64 `json:"p50"`
	P90  float64 `json:"p90"`
	P99  float64 `json:"p99"`
	Max  float64 `json:"max"`
}

// samples collects the values of a Spread.
type samples []report.Seconds

func (s *samples) addValue(value float64) { *s = append(*s, report.Seconds(value)) }

func (s *samples) summarize() Spread {
	distribution, mean := report.NewDistribution(*s), 0.0
	for _, value := range *s {
		mean += float64(value) / float64(len(*s))
	}
	return Spread{mean, float64(distribution.P50), float64(distribution.P90), float64(distribution.P99), float64(distribution.Max)}
}

func (s *simulation) resetCounters() {
	for _, node := range s.nodes {
		node.Host.Counters, node.received = netmodel.Counters{}, nil
	}
}

// recordTraffic fixes the traffic figures, so that later checks do not add to them.
func (s *simulation) recordTraffic() {
	for _, node := range s.nodes {
		counters := node.Host.Counters
		traffic := history.Traffic{
			Node: node.Index, ReceivedBytes: counters.Downlink.Bytes, SentBytes: counters.Uplink.Bytes, CPUSeconds: counters.CPUTime.Seconds(),
			DroppedPacketCount: counters.Uplink.DropCount + counters.Downlink.DropCount, ReceivedByType: map[string]int64{},
		}
		for _, received := range node.received {
			traffic.ReceivedByType[received.name] = received.bytes
		}
		s.history.Traffic = append(s.history.Traffic, traffic)
	}
	for _, role := range []scenario.Role{scenario.RoleMember, scenario.RoleFull, scenario.RolePublisher} {
		if nodes := s.listUndisturbed(role); len(nodes) > 0 {
			s.figures.Roles = append(s.figures.Roles, s.describeRole(role, nodes))
		}
	}
	s.figures.Messages = s.describeMessages(s.listUndisturbed(scenario.RoleMember))
}

func (s *simulation) listUndisturbed(role scenario.Role) []*nodeState {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *nodeState) bool { return n.planned.Role != role || !n.isHonest() || n.isDisturbed })
}

func (s *simulation) describeRole(role scenario.Role, nodes []*nodeState) RoleFigures {
	var connectionCounts samples
	for _, node := range nodes {
		connectionCounts.addValue(float64(node.Host.CountConnections()))
	}
	perRound := func(getValue func(*netmodel.Counters) float64) Spread {
		var values samples
		for _, node := range nodes {
			values.addValue(getValue(&node.Host.Counters) / float64(len(s.plan.Rounds)))
		}
		return values.summarize()
	}
	return RoleFigures{
		Role: role, Connections: connectionCounts.summarize(),
		SentBytes:           perRound(func(c *netmodel.Counters) float64 { return float64(c.Uplink.Bytes) }),
		ReceivedBytes:       perRound(func(c *netmodel.Counters) float64 { return float64(c.Downlink.Bytes) }),
		UplinkDropCount:     perRound(func(c *netmodel.Counters) float64 { return float64(c.Uplink.DropCount) }),
		DownlinkDropCount:   perRound(func(c *netmodel.Counters) float64 { return float64(c.Downlink.DropCount) }),
		RetransmissionCount: perRound(func(c *netmodel.Counters) float64 { return float64(c.RetransmissionCount) }),
		HandshakeCount:      perRound(func(c *netmodel.Counters) float64 { return float64(c.HandshakeCount) }),
		RefusedCount:        perRound(func(c *netmodel.Counters) float64 { return float64(c.RefusedCount) }),
		CPUSeconds:          perRound(func(c *netmodel.Counters) float64 { return c.CPUTime.Seconds() }),
	}
}

func (s *simulation) describeMessages(nodes []*nodeState) []MessageFigures {
	var messages []MessageFigures
	memberRoundCount := float64(len(nodes) * len(s.plan.Rounds))
	for _, node := range nodes {
		for _, received := range node.received {
			index := slices.IndexFunc(messages, func(m MessageFigures) bool { return m.Type == received.name })
			if index < 0 {
				index, messages = len(messages), append(messages, MessageFigures{Type: received.name})
			}
			messages[index].Count += float64(received.count) / memberRoundCount
			messages[index].Bytes += float64(received.bytes) / memberRoundCount
		}
	}
	slices.SortStableFunc(messages, func(a, b MessageFigures) int { return cmp.Compare(b.Bytes, a.Bytes) })
	return messages
}
