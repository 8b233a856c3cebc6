package transport

import (
	"net"
	"testing"
)

// floodedSocket drops the next dropCount packets that it reads.
type floodedSocket struct {
	net.PacketConn
	dropCount int
}

func (s *floodedSocket) ReadFrom(payload []byte) (int, net.Addr, error) {
	for ; s.dropCount > 0; s.dropCount-- {
		if _, _, err := s.PacketConn.ReadFrom(payload); err != nil {
			return 0, nil, err
		}
	}
	return s.PacketConn.ReadFrom(payload)
}

func TestClientConnectsAfterMoreLossesThanQUICRetransmits(t *testing.T) {
	node := openTestTransport(t, 1, Options{PacketConn: &floodedSocket{listenFiltered(t), 20}})
	client := openTestTransport(t, 2, Options{IsDialOnly: true})
	connectPair(t, client, node)
	exchangePings(t, client, node)
}
