package datagram

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func buildExamplePacket() *Packet {
	return &Packet{Number: 7, RequestsAck: true, Ack: Ack{Largest: 300, Missing: 0b100, IsTailMissing: true}, Fragments: []Fragment{
		{Message{Lane: LaneControl, Sequence: 2, Bytes: 2, Data: []byte{0xaa, 0xbb}}, 0, 2},
		{Message{Lane: LaneBulk, Sequence: 3, Bytes: 200, Data: []byte{0xcc}}, 199, 200},
	}}
}

func TestPayloadHasTheDocumentedFormat(t *testing.T) {
	require.Equal(t, "07"+"ac0204"+"04020002aabb"+"07c801c70101cc", hex.EncodeToString(buildExamplePacket().appendPayload(nil)))
}

func TestOnlyTheEncryptedPacketIsAuthentic(t *testing.T) {
	cipher, err := NewCipher([SecretBytes]byte{0xff, 1, 2, 3, 4})
	require.NoError(t, err)
	other, err := NewCipher([SecretBytes]byte{0xff, 1, 2, 3, 5})
	require.NoError(t, err)
	encrypted := cipher.EncryptPacket([]byte("prefix"), buildExamplePacket())[len("prefix"):]
	require.Equal(t, "1f01020300000007", hex.EncodeToString(encrypted[:headerBytes]))

	var opened Packet
	require.NoError(t, cipher.DecryptPacket(bytes.Clone(encrypted), &opened))
	require.Equal(t, buildExamplePacket(), &opened)
	require.ErrorIs(t, other.DecryptPacket(bytes.Clone(encrypted), &opened), ErrNotAuthentic)
	for bit := range 8 * len(encrypted) {
		modified := bytes.Clone(encrypted)
		modified[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, cipher.DecryptPacket(modified, &opened), ErrNotAuthentic)
		require.ErrorIs(t, cipher.DecryptPacket(bytes.Clone(encrypted[:bit/8]), &opened), ErrNotAuthentic)
	}
}

func TestQUICPacketsHaveNoConnectionID(t *testing.T) {
	for firstByte := range 256 {
		_, ok := ParseConnectionID(bytes.Repeat([]byte{byte(firstByte)}, 100))
		require.Equal(t, firstByte&0xe0 == 0, ok)
	}
}

func FuzzParsePayload(f *testing.F) {
	f.Add(buildExamplePacket().appendPayload(nil))
	f.Add([]byte{0, 0, 1, 1, 1, 0})
	f.Fuzz(func(t *testing.T, payload []byte) {
		var parsed, reparsed Packet
		if err := parsed.parsePayload(payload); err != nil {
			require.ErrorIs(t, err, ErrViolation)
			return
		}
		for _, fragment := range parsed.Fragments {
			require.True(t, 0 <= fragment.Start && fragment.Start < fragment.End && fragment.End <= fragment.Bytes && fragment.Bytes <= MaxMessageBytes)
			require.Len(t, fragment.Data, fragment.End-fragment.Start)
		}
		encoded := parsed.appendPayload(nil)
		require.Len(t, encoded, parsed.CountBytes()-headerBytes-tagBytes)
		require.NoError(t, reparsed.parsePayload(encoded))
		require.Equal(t, parsed, reparsed)
	})
}

// FuzzReceivePackets gives a sending connection any authentic packets. Each record of
// script is a packet number, a delay in milliseconds, a length and a payload.
func FuzzReceivePackets(f *testing.F) {
	f.Add([]byte{1, 0, 3, 6, 5, 2, 2, 100, 6, 1, 1, 2, 1, 1, 9, 3, 0, 6, 1, 1, 2, 0, 1, 9})
	f.Add([]byte{200, 255, 3, 2, 26, 127, 100, 255, 6, 0, 2, 1, 0, 1, 9, 201, 1, 6, 0, 0, 1, 0, 1, 9})
	f.Fuzz(func(t *testing.T, script []byte) {
		network, peer, _ := newTestPair(t)
		peer.dropPackets(dropAll)
		peer.isStreamAlive = true
		peer.sendMessages(LaneControl, 2, 2000)
		peer.sendMessages(LaneBulk, 2, chunkBytes)
		for len(script) >= 3 && len(script) >= 3+int(script[2]) {
			packet, end := Packet{Number: uint32(script[0])}, 3+int(script[2])
			network.runFor(time.Duration(script[1]) * time.Millisecond)
			if packet.parsePayload(script[3:end]) == nil {
				peer.ReceivePacket(network.now, &packet, 0)
			}
			script = script[end:]
			require.LessOrEqual(t, peer.reassembly.pendingBytes, UntrustedBufferBytes+2*(MaxMessageBytes+pendingOverheadBytes))
			require.GreaterOrEqual(t, min(peer.flightBytes[LaneControl], peer.flightBytes[LaneBulk], peer.reassembly.pendingBytes), 0)
		}
		network.runFor(time.Minute)
		require.Zero(t, peer.endpoint.flightBytes)
		isDelivered := map[[2]uint32]bool{}
		for _, message := range peer.delivered {
			name := [2]uint32{uint32(message.Lane), message.Sequence}
			require.False(t, isDelivered[name])
			require.Len(t, message.Data, message.Bytes)
			isDelivered[name] = true
		}
	})
}
