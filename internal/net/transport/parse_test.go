package transport

import (
	"bufio"
	"bytes"
	"net/netip"
	"testing"

	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// FuzzReadFrame checks that no stream crashes the reader, and that every
// accepted message survives a round trip.
func FuzzReadFrame(f *testing.F) {
	for _, message := range []wire.Message{
		&wire.Ping{Nonce: 1}, &wire.HeadersReply{Headers: [][]byte{{1}}},
		&wire.Chunk{Round: 1, HeaderHash: make([]byte, 32), RowCount: 1, Data: []byte{1}},
		&wire.ColumnsRequest{RequestId: 1, FirstRound: 1, RoundCount: 1, Columns: bytes.Repeat([]byte{1}, 16)},
	} {
		frame, err := wire.AppendFrame(nil, message)
		require.NoError(f, err)
		f.Add(frame)
	}
	for typeByte := range byte(64) {
		f.Add([]byte{3, typeByte, 8, 1})
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		for reader := bufio.NewReader(bytes.NewReader(stream)); ; {
			message, _, err := readFrame(reader)
			if err != nil {
				return
			}
			if chunk, isChunk := message.(*wire.Chunk); isChunk {
				chunk.ToChunk()
			}
			frame, err := wire.AppendFrame(nil, message)
			require.NoError(t, err)
			decoded, frameBytes, err := readFrame(bufio.NewReader(bytes.NewReader(frame)))
			require.NoError(t, err)
			require.Equal(t, len(frame), frameBytes)
			require.True(t, proto.Equal(message, decoded))
		}
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add(hello{incarnation: 1, observedAddress: netip.MustParseAddrPort("203.0.113.1:9"), relayOffer: relayOffer{addresses: dualStackTargets}}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := readHello(bytes.NewReader(encoded)); err == nil {
			require.True(t, bytes.HasPrefix(encoded[2:], parsed.encode()[2:]))
			_, err := multiaddr.NewMultiaddr(FormatAddress(parsed.observedAddress))
			require.NoError(t, err)
		}
	})
}

func TestAddressOptions(t *testing.T) {
	transport := openTestTransport(t, 1, Options{
		ListenAddress:       "/ip4/127.0.0.1/udp/0/quic-v1",
		AdvertisedAddresses: []string{"203.0.113.1:9", "[2001:db8::1]:9", "node.example:9", "/ip4/203.0.113.2/udp/9/quic-v1"},
	})
	require.Equal(t, []string{
		"/ip4/203.0.113.1/udp/9/quic-v1", "/ip6/2001:db8::1/udp/9/quic-v1", "/dns/node.example/udp/9/quic-v1", "/ip4/203.0.113.2/udp/9/quic-v1",
	}, transport.GetAddresses())

	for expected, options := range map[string]Options{
		`listen address "/ip4/1"`:   {ListenAddress: "/ip4/1"},
		`listen address "no port"`:  {ListenAddress: "no port"},
		`advertised address "none"`: {ListenAddress: "127.0.0.1:0", AdvertisedAddresses: []string{"none"}},
		"address already in use":    {ListenAddress: transport.endpoint.localAddress.String()},
	} {
		_, err := Open(options)
		require.ErrorContains(t, err, expected)
	}
}

func TestElectAddresses(t *testing.T) {
	newObservation := func(observer, address string) observation {
		return observation{observer: netip.MustParseAddr(observer), address: netip.MustParseAddrPort(address)}
	}
	observations := []observation{
		newObservation("203.0.113.1", "198.51.100.9:2"), newObservation("203.0.113.1", "198.51.100.9:2"),
		newObservation("203.0.113.2", "198.51.100.9:1"), newObservation("2001:db8::1", "[2001:db8::9]:1"),
	}
	require.Equal(t, []electedAddress{
		{netip.MustParseAddrPort("198.51.100.9:1"), false}, {netip.MustParseAddrPort("[2001:db8::9]:1"), true},
	}, electAddresses(observations, nil))
	observations = append(observations, newObservation("203.0.113.3", "198.51.100.9:2"))
	require.Equal(t, electedAddress{netip.MustParseAddrPort("198.51.100.9:2"), true}, electAddresses(observations, nil)[0])
}

func TestElectionBehindSymmetricNATFollowsTheIPAddress(t *testing.T) {
	var observations []observation
	for index, address := range []string{"198.51.100.1:1", "198.51.100.1:2", "198.51.100.9:3", "198.51.100.9:4", "198.51.100.9:5"} {
		observations = append(observations, observation{observer: netip.AddrFrom4([4]byte{203, 0, 113, byte(index)}), address: netip.MustParseAddrPort(address)})
	}
	minority, majority := []netip.Addr{netip.MustParseAddr("198.51.100.1")}, []netip.Addr{netip.MustParseAddr("198.51.100.9")}
	require.Equal(t, majority, listElectedIPs(electAddresses(observations, nil)))
	require.Equal(t, minority, listElectedIPs(electAddresses(observations, minority)))
	require.Equal(t, majority, listElectedIPs(electAddresses(observations[1:], minority)))
}
