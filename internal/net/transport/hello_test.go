package transport

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

func TestHelloOfALaterVersionIsReadWhole(t *testing.T) {
	expected := hello{incarnation: 1, observedAddress: netip.MustParseAddrPort("203.0.113.1:9"), flags: 1 << 7, parametersDigest: round.Hash{2}}
	expected.relayOffer = relayOffer{addresses: dualStackTargets, isReliable: true}
	encoded := append(expected.encode(), "new fieldnext"...)
	binary.BigEndian.PutUint16(encoded, uint16(len(encoded)-2-len("next")))
	stream := bytes.NewBuffer(encoded)
	parsed, err := readHello(stream)
	require.NoError(t, err)
	require.Equal(t, expected, parsed)
	require.Equal(t, "next", stream.String())
}

func TestSessionSurvivesUnknownTypesFieldsAndEnumValues(t *testing.T) {
	node, newer := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	connectPair(t, newer, node)

	unknownType, pingWithField15 := []byte{3, 254, 255, 255}, []byte{5, 7, 1 << 3, 9, 15 << 3, 1}
	frames, err := wire.AppendFrame(append(unknownType, pingWithField15...), &wire.ColumnResult{Status: 99})
	require.NoError(t, err)
	_, err = newer.getReportedSession(node.nodeID).stream.Write(frames)
	require.NoError(t, err)
	require.EqualValues(t, 254, expectEvent[core.MessageReceived](t, node).Message.(*wire.Unknown).Type)
	require.EqualValues(t, 9, expectEvent[core.MessageReceived](t, node).Message.(*wire.Ping).Nonce)
	require.EqualValues(t, 99, expectEvent[core.MessageReceived](t, node).Message.(*wire.ColumnResult).Status)
	exchangePings(t, node, newer)
}

func TestDifferentParametersGiveNoSession(t *testing.T) {
	node := openTestTransport(t, 1, Options{ParametersDigest: round.Hash{1}})
	edited := openTestTransport(t, 2, Options{ParametersDigest: round.Hash{2}})
	for _, pair := range [][2]*Transport{{edited, node}, {node, edited}} {
		pair[0].Perform(newDial(pair[1]))
		expectEvent[core.DialFailed](t, pair[0])
		require.EqualValues(t, 1, pair[0].GetStatus().ParameterMismatchCount)
	}
	connectPair(t, openTestTransport(t, 3, Options{ParametersDigest: round.Hash{1}}), node)
}
