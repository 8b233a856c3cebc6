package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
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

func TestClientSendsLittleToASilentAddress(t *testing.T) {
	t.Parallel()
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	receivedBytes := make(chan int)
	go func() {
		totalBytes := 0
		for buffer := make([]byte, 2048); ; {
			readBytes, _, err := silent.ReadFrom(buffer)
			if err != nil {
				receivedBytes <- totalBytes
				return
			}
			totalBytes += readBytes
		}
	}()
	client, dial := openTestTransport(t, 2, Options{IsDialOnly: true}), newDial(openTestTransport(t, 1, Options{}))
	dial.Addresses = []string{FormatAddress(toAddrPort(silent.LocalAddr()))}
	client.Perform(dial)
	expectEvent[core.DialFailed](t, client)
	require.NoError(t, silent.Close())
	totalBytes := <-receivedBytes
	t.Logf("the silent address received %d bytes", totalBytes)
	require.Less(t, totalBytes, 48_000)
}
