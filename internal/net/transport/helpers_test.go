package transport

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const eventTimeout = 30 * time.Second

func acceptAllMembers(identity.NodeID) bool { return true }

func deriveTestKey(index int) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Append(nil, index))
	return ed25519.NewKeyFromSeed(seed[:])
}

// openTestTransport opens a transport on loopback and consumes its first AddressesChanged.
func openTestTransport(t testing.TB, keyIndex int, options Options) *Transport {
	t.Helper()
	options.PrivateKey = deriveTestKey(keyIndex)
	if options.ListenAddress == "" {
		options.ListenAddress = "127.0.0.1:0"
	}
	transport, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, transport.Close()) })
	if !options.IsDialOnly {
		expectEvent[core.AddressesChanged](t, transport)
	}
	return transport
}

func isProbe(event core.Event) bool {
	received, _ := event.(core.MessageReceived)
	padding, isPadding := received.Message.(*wire.Padding)
	return isPadding && len(padding.Zeros) == 0
}

func isLinkSample(event core.Event) bool {
	_, isSample := event.(core.LinkSampled)
	_, isRefusal := event.(core.ConnectionRefused)
	return isSample || isRefusal
}

// waitForEvent returns the next event other than a probe or a link sample, which any delay can cause, or the report of a refusal.
func waitForEvent(t testing.TB, transport *Transport) core.Event {
	t.Helper()
	timeout := time.After(eventTimeout)
	for {
		select {
		case <-transport.Ready():
			if event := transport.NextEvent(); event != nil && !isProbe(event) && !isLinkSample(event) {
				return event
			}
		case <-timeout:
			t.Fatalf("no event within %s", eventTimeout)
		}
	}
}

func expectEvent[T core.Event](t testing.TB, transport *Transport) T {
	t.Helper()
	event := waitForEvent(t, transport)
	require.IsType(t, *new(T), event)
	return event.(T)
}

func newDial(target *Transport) core.Dial {
	return core.Dial{Peer: target.nodeID, PublicKey: target.options.PrivateKey.Public().(ed25519.PublicKey), Addresses: target.GetAddresses()}
}

func connectPair(t testing.TB, dialer, target *Transport) {
	t.Helper()
	dialer.Perform(newDial(target))
	require.Equal(t, target.nodeID, expectEvent[core.PeerConnected](t, dialer).Peer)
	require.Equal(t, dialer.nodeID, expectEvent[core.PeerConnected](t, target).Peer)
}

// exchangePings checks that the next event of each side is a Ping from the other.
func exchangePings(t testing.TB, first, second *Transport) {
	t.Helper()
	first.Perform(core.Send{Peer: second.nodeID, Message: &wire.Ping{Nonce: 1}})
	second.Perform(core.Send{Peer: first.nodeID, Message: &wire.Ping{Nonce: 2}})
	require.EqualValues(t, 1, expectEvent[core.MessageReceived](t, second).Message.(*wire.Ping).Nonce)
	require.EqualValues(t, 2, expectEvent[core.MessageReceived](t, first).Message.(*wire.Ping).Nonce)
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, eventTimeout, 5*time.Millisecond, description)
}

// runEventLoop passes each event to handleEvent until Close.
func runEventLoop(transport *Transport, handleEvent func(core.Event)) {
	for {
		select {
		case <-transport.context.Done():
			return
		case <-transport.Ready():
			if event := transport.NextEvent(); event != nil {
				handleEvent(event)
			}
		}
	}
}

// startResponder answers each Ping until Close, and returns the other events.
func startResponder(transport *Transport) <-chan core.Event {
	events := make(chan core.Event, 1<<10)
	go runEventLoop(transport, func(event core.Event) {
		received, _ := event.(core.MessageReceived)
		if ping, isPing := received.Message.(*wire.Ping); isPing {
			transport.Perform(core.Send{Peer: received.Peer, Message: &wire.Pong{Nonce: ping.Nonce}})
		} else {
			events <- event
		}
	})
	return events
}
