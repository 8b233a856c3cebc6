package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/link"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// dialUntilClosed returns once a dial has failed or its session has ended.
func dialUntilClosed(t *testing.T, dialer, target *Transport) {
	t.Helper()
	dialer.Perform(newDial(target))
	if _, isConnected := waitForEvent(t, dialer).(core.PeerConnected); isConnected {
		expectEvent[core.PeerDisconnected](t, dialer)
	}
}

func TestOlderOfTwoProcessesWithOneIdentityKeepsItsSession(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, keys := range map[string][2]int{"first key order": {1, 2}, "second key order": {2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			openOnLink := func(keyIndex int) *Transport {
				return openTestTransport(t, keyIndex, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
			}
			peer, older := openOnLink(keys[0]), openOnLink(keys[1])
			connectPair(t, older, peer)
			time.Sleep(time.Second)
			younger := openOnLink(keys[1])
			// Each replacement looks like a restart to the peer, and informs the replaced process.
			for _, pair := range [][2]*Transport{{younger, older}, {older, younger}} {
				pair[0].Perform(newDial(peer))
				expectEvent[core.PeerConnected](t, pair[0])
				expectEvent[core.PeerDisconnected](t, pair[1])
				expectEvent[core.PeerDisconnected](t, peer)
				expectEvent[core.PeerConnected](t, peer)
				waitUntil(t, "the duplicate is reported", func() bool { return pair[1].GetStatus().DuplicateAddress == pair[0].endpoint.localAddress })
			}

			older.mutex.Lock()
			older.duplicateReportedAt = time.Now().Add(-2 * duplicateReportPeriod)
			older.mutex.Unlock()
			require.Zero(t, older.GetStatus().DuplicateAddress)
			for range 3 {
				dialUntilClosed(t, younger, peer)
				exchangePings(t, older, peer)
			}
			waitUntil(t, "the report is renewed", func() bool { return older.GetStatus().DuplicateAddress.IsValid() })

			closeSilently(t, older)
			dialUntilClosed(t, younger, peer)
			expectEvent[core.PeerDisconnected](t, peer)
			connectPair(t, younger, peer)
			exchangePings(t, younger, peer)
		})
	}
}

func TestRepeatedRestartsAreNoDuplicates(t *testing.T) {
	peer := openTestTransport(t, 1, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
	for index := range 4 {
		restarted := openTestTransport(t, 2, Options{PacketConn: listenOnLink(t, 0, link.Profile{})})
		restarted.Perform(newDial(peer))
		expectEvent[core.PeerConnected](t, restarted)
		if index > 0 {
			expectEvent[core.PeerDisconnected](t, peer)
		}
		expectEvent[core.PeerConnected](t, peer)
		exchangePings(t, restarted, peer)
		require.Zero(t, restarted.GetStatus().DuplicateAddress)
		closeSilently(t, restarted)
	}
}

func TestYoungerOfTwoProcessesWithOneIdentityGetsNoOtherPeer(t *testing.T) {
	peer, older := openTestTransport(t, 1, Options{}), openTestTransport(t, 2, Options{})
	younger := openTestTransport(t, 2, Options{})
	connectPair(t, younger, peer)
	older.Perform(newDial(peer))
	expectEvent[core.PeerDisconnected](t, younger)
	waitUntil(t, "the duplicate is reported", func() bool { return younger.GetStatus().DuplicateAddress.IsValid() })
	younger.Perform(newDial(openTestTransport(t, 3, Options{})))
	event := waitForEvent(t, younger)
	knownbug.ExpectFailure(t, "P20", func(t testing.TB) { require.IsType(t, core.DialFailed{}, event) })
}
