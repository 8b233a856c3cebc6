package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// helloBytes is the size of the fields before the relay offer.
	helloBytes    = 8 + addressBytes + 32 + 8 + 1 + 1
	maxHelloBytes = 4 << 10
	// codeParameterMismatch closes a connection between different network files.
	// libp2p reserves the codes from 0x1000 to 0x1fff.
	codeParameterMismatch network.ConnErrorCode = 0x4301
)

// ErrParameterMismatch reports a peer with another Options.ParametersDigest.
var ErrParameterMismatch = errors.New("the network file differs from the peer's in more than its bootstrap list")

// The flags of a hello. Unknown ones are ignored.
const (
	// flagNode is set unless the sender is a client.
	flagNode = 1 << iota
	// flagDatagrams is set if the sender offers the datagram path.
	flagDatagrams
	// flagDuplicate is set if the sender knows of another process with its identity.
	flagDuplicate
)

// hello is encoded, with big-endian integers, as the length of the rest (2 bytes), incarnation (8),
// IP address (16), port (2), parameters digest (32), uptime in nanoseconds (8), flags (1), and the
// length (1) and encoding of relayOffer. Further bytes are fields of later versions, and are ignored.
type hello struct {
	incarnation uint64
	// observedAddress is the receiver's address as the sender sees it.
	observedAddress  netip.AddrPort
	parametersDigest round.Hash
	uptime           time.Duration
	flags            byte
	relayOffer       relayOffer
}

func (h hello) hasFlag(flag byte) bool { return h.flags&flag != 0 }

func (s *session) newHello() hello {
	t := s.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := hello{
		incarnation: t.incarnation, observedAddress: s.connection.getRemoteAddress(),
		parametersDigest: t.options.ParametersDigest, uptime: time.Since(t.startedAt), relayOffer: t.location.relayOffer,
	}
	if !t.options.IsDialOnly {
		own.flags |= flagNode
	}
	if s.datagrams != nil {
		own.flags |= flagDatagrams
	}
	if t.getDuplicateAddressLocked().IsValid() {
		own.flags |= flagDuplicate
	}
	return own
}

func (h hello) encode() []byte {
	offer := h.relayOffer.encode()
	encoded := binary.BigEndian.AppendUint16(nil, uint16(helloBytes+len(offer)))
	encoded = appendAddress(binary.BigEndian.AppendUint64(encoded, h.incarnation), h.observedAddress)
	encoded = binary.BigEndian.AppendUint64(append(encoded, h.parametersDigest[:]...), uint64(h.uptime))
	return append(append(encoded, h.flags, byte(len(offer))), offer...)
}

func readHello(reader io.Reader) (hello, error) {
	var length uint16
	if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	if length < helloBytes || length > maxHelloBytes {
		return hello{}, fmt.Errorf("hello has %d bytes, expected %d to %d", length, helloBytes, maxHelloBytes)
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return hello{}, fmt.Errorf("read hello: %w", err)
	}
	offerEnd := helloBytes + int(encoded[helloBytes-1])
	if offerEnd > len(encoded) {
		return hello{}, fmt.Errorf("hello has %d bytes, expected at least %d", length, offerEnd)
	}
	offer, err := parseRelayOffer(encoded[helloBytes:offerEnd])
	if err != nil {
		return hello{}, err
	}
	return hello{
		incarnation: binary.BigEndian.Uint64(encoded), observedAddress: decodeAddress(encoded[8:]),
		parametersDigest: round.Hash(encoded[26:]), uptime: time.Duration(binary.BigEndian.Uint64(encoded[58:])),
		flags: encoded[66], relayOffer: offer,
	}, nil
}

// checkParameters returns ErrParameterMismatch if both hellos have a digest and those differ.
func (h hello) checkParameters(other hello) error {
	if h.parametersDigest != other.parametersDigest && h.parametersDigest != (round.Hash{}) && other.parametersDigest != (round.Hash{}) {
		return ErrParameterMismatch
	}
	return nil
}

// isParameterMismatch reports whether either side ended a handshake for ErrParameterMismatch.
func isParameterMismatch(err error) bool {
	closed, isClosed := errors.AsType[*network.ConnError](err)
	return errors.Is(err, ErrParameterMismatch) || isClosed && closed.ErrorCode == codeParameterMismatch
}

// recordParameterMismatch counts only the connections that this node dialed,
// because anyone can open one with any digest.
func (t *Transport) recordParameterMismatch(connection *connection) {
	if connection.Stat().Direction == network.DirOutbound && t.parameterMismatchCount.Add(1) == 1 {
		t.options.Logger.Warn("connection refused", "peer", connection.nodeID, "error", ErrParameterMismatch)
	}
}
