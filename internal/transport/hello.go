package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"

	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// helloBytes is the size of the fields that this version knows.
	helloBytes    = 8 + addressBytes + 8 + 32 + 8 + 1
	maxHelloBytes = 4 << 10
	// codeParameterMismatch closes a connection between different network files.
	// libp2p reserves the codes from 0x1000 to 0x1fff.
	codeParameterMismatch network.ConnErrorCode = 0x4301
)

// ErrParameterMismatch reports a peer with another Options.ParametersDigest.
var ErrParameterMismatch = errors.New("the network file differs from the peer's in more than its bootstrap list")

// hello is encoded, with big-endian integers, as the length of the rest (2 bytes),
// incarnation (8), IP address (16), port (2), capabilities (8), parameters digest (32),
// uptime in nanoseconds (8) and hasDuplicate (1). Further bytes are fields of later
// versions, and are ignored.
type hello struct {
	incarnation uint64
	// observedAddress is the receiver's address as the sender sees it.
	observedAddress  netip.AddrPort
	capabilities     wire.Capabilities
	parametersDigest round.Hash
	uptime           time.Duration
	// hasDuplicate is set if the sender knows of another process with its identity.
	hasDuplicate bool
}

func (s *session) newHello() hello {
	t := s.transport
	own := hello{
		incarnation: t.incarnation, observedAddress: s.connection.getRemoteAddress(),
		capabilities: t.options.Capabilities, parametersDigest: t.options.ParametersDigest, uptime: time.Since(t.startedAt),
	}
	if t.isRelay.Load() {
		own.capabilities |= wire.CapabilityRelay
	}
	if s.datagrams != nil {
		own.capabilities |= wire.CapabilityDatagrams | wire.CapabilityFloodReports
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRelay.Load() && t.location.ipv4Address.IsValid() {
		own.capabilities |= wire.CapabilityIPv4Relay
	}
	own.hasDuplicate = t.getDuplicateAddressLocked().IsValid()
	return own
}

func (h hello) encode() []byte {
	encoded := binary.BigEndian.AppendUint16(make([]byte, 0, 2+helloBytes), helloBytes)
	encoded = appendAddress(binary.BigEndian.AppendUint64(encoded, h.incarnation), h.observedAddress)
	encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(h.capabilities)), h.parametersDigest[:]...)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(h.uptime))
	if h.hasDuplicate {
		return append(encoded, 1)
	}
	return append(encoded, 0)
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
	if encoded[74] > 1 {
		return hello{}, fmt.Errorf("hello has the duplicate flag %d, expected 0 or 1", encoded[74])
	}
	return hello{
		incarnation:     binary.BigEndian.Uint64(encoded),
		observedAddress: decodeAddress(encoded[8:]),
		capabilities:    wire.Capabilities(binary.BigEndian.Uint64(encoded[26:])), parametersDigest: round.Hash(encoded[34:]),
		uptime: time.Duration(binary.BigEndian.Uint64(encoded[66:])), hasDuplicate: encoded[74] == 1,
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
