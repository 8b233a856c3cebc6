package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/quic-go/quic-go"
)

const (
	// codeDuplicateIdentity closes a connection for a duplicateIdentityError, with its address as the reason.
	codeDuplicateIdentity network.ConnErrorCode = 0x4302
	// duplicateReportPeriod exceeds the machine's longest dial backoff, so reports
	// overlap for as long as both processes run.
	duplicateReportPeriod = 90 * time.Second
)

// duplicateIdentityError ends a connection because another process with the peer's
// identity is connected from address. After a restart the old process is gone and
// never sees it, so a process that does has a duplicate.
type duplicateIdentityError struct{ address netip.AddrPort }

func (e duplicateIdentityError) Error() string {
	return fmt.Sprintf("another process with the peer's identity is connected from %s", e.address)
}

// replacePreviousLocked closes previous, a session with the same identity, or
// returns the reason to close s instead.
func (s *session) replacePreviousLocked(previous *session, isDeciding bool) error {
	isSameProcess := previous.peerHello.incarnation == s.peerHello.incarnation
	switch {
	case isSameProcess && isDeciding && time.Since(previous.openedAt) < duplicateWindow:
		return errDuplicate
	case isSameProcess:
		previous.closeLocked(network.ConnSupplanted, errReplaced)
	case s.peerHello.hasFlag(flagDuplicate) && s.peerHello.uptime < previous.peerHello.uptime+time.Since(previous.openedAt):
		// All peers prefer the process that started first, so that one keeps working.
		s.transport.startGoroutineLocked(func() { previous.reportDuplicate(s.connection.getRemoteAddress()) })
		return duplicateIdentityError{previous.connection.getRemoteAddress()}
	default:
		previous.closeLocked(codeDuplicateIdentity, duplicateIdentityError{s.connection.getRemoteAddress()})
	}
	return nil
}

// reportDuplicate closes s if its process is gone, which admits the other one.
func (s *session) reportDuplicate(address netip.AddrPort) {
	if _, err := s.callPeer(protocolDuplicate, appendAddress(nil, address)); err != nil {
		s.close(network.ConnNoError, err)
	}
}

func (s *session) handleDuplicateCall(request []byte) ([]byte, bool) {
	if len(request) < addressBytes {
		return nil, false
	}
	s.transport.recordDuplicate(s.connection, decodeAddress(request))
	return nil, true
}

// checkCloseReason must be called after c has closed.
func (t *Transport) checkCloseReason(c *connection) {
	closed, ok := errors.AsType[*quic.ApplicationError](context.Cause(c.quic.Context()))
	if !ok || !closed.Remote || closed.ErrorCode != quic.ApplicationErrorCode(codeDuplicateIdentity) {
		return
	}
	if address, err := netip.ParseAddrPort(closed.ErrorMessage); err == nil && address.Addr().Zone() == "" {
		t.recordDuplicate(c, address)
	}
}

// recordDuplicate ignores clients, because anyone can be one.
func (t *Transport) recordDuplicate(reporter *connection, address netip.AddrPort) {
	if getConnectionState(reporter.quic).isTrusted.Load() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.duplicateAddress, t.duplicateReportedAt = address, time.Now()
	}
}

// getDuplicateAddressLocked returns the zero value unless a peer has recently reported a duplicate.
func (t *Transport) getDuplicateAddressLocked() netip.AddrPort {
	if time.Since(t.duplicateReportedAt) > duplicateReportPeriod {
		return netip.AddrPort{}
	}
	return t.duplicateAddress
}
