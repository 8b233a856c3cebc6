package joining

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/invitation"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

var (
	startTime   = time.Unix(2_000_000_000, 0)
	registryKey = createKey(0)
)

func createKey(number int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), uint64(number)))
}

// fixture drives a holder in virtual time.
type fixture struct {
	*Holder
	t            *testing.T
	file         *network.File
	now          time.Duration
	sessionCount int
}

func newFixture(t *testing.T) *fixture {
	file, err := network.New(round.Hash{1}, identity.GetPublicKey(createKey(1)), identity.GetPublicKey(registryKey), network.Settings{})
	require.NoError(t, err)
	context := core.NewContext(&core.Config{Parameters: file.Parameters, Network: file, UplinkBitsPerSecond: 1e9, DownlinkBitsPerSecond: 1e9, AreLinkRatesFixed: true},
		core.InitialState{Directory: membership.NewDirectory(nil), Custody: custody.History{{GroupCount: custody.MinGroupCount}}})
	scheduler := upload.NewScheduler(context)
	f := &fixture{Holder: NewHolder(context, scheduler), t: t, file: file}
	context.AddComponents(scheduler, f.Holder)
	f.stepContext(core.Started{})
	return f
}

func (f *fixture) stepContext(event core.Event) []core.Action {
	return f.context.Step(core.Clock{Now: f.now, Wall: startTime.Add(f.now)}, event)
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.stepContext(core.TimerExpired{})
}

func (f *fixture) openSession() identity.NodeID {
	f.sessionCount++
	peer := identity.NodeID{byte(f.sessionCount), byte(f.sessionCount >> 8)}
	f.stepContext(core.PeerConnected{Peer: peer})
	return peer
}

// sendMessage returns the reply, or the core.Disconnect.
func (f *fixture) sendMessage(peer identity.NodeID, message wire.Message) any {
	f.now += time.Millisecond
	for _, action := range f.stepContext(core.MessageReceived{Peer: peer, Message: message}) {
		switch action := action.(type) {
		case core.Send:
			return action.Message
		case core.Disconnect:
			return action
		}
	}
	return nil
}

func (f *fixture) signRequest(key ed25519.PrivateKey, index, nodeNumber int) invitation.Request {
	id := invitation.ID{Batch: invitation.Batch{ExpiresAt: uint64(startTime.Add(24 * time.Hour).Unix())}, Index: uint32(index)}
	return invitation.NewCode(key, f.file, id, 0, nil).SignRequest(identity.GetPublicKey(createKey(nodeNumber)))
}

// submitRequest returns the reply's repeat time. nodeKey may be nil.
func (f *fixture) submitRequest(request invitation.Request, nodeKey ed25519.PrivateKey) uint32 {
	peer, message := f.openSession(), &wire.JoinRequest{Request: request.Encode()}
	defer f.stepContext(core.PeerDisconnected{Peer: peer})
	if nodeKey != nil {
		message.Presence = invitation.SignPresence(nodeKey, f.file.NetworkID, peer)
	}
	reply, isReply := f.sendMessage(peer, message).(*wire.JoinReply)
	require.True(f.t, isReply)
	return reply.RepeatSeconds
}

// listRequests returns whether each held node is running.
func (f *fixture) listRequests() map[identity.NodeID]bool {
	isRunning := map[identity.NodeID]bool{}
	for message := new(wire.JoinListRequest); ; {
		reply, isReply := f.sendMessage(f.openSession(), message).(*wire.JoinListReply)
		require.True(f.t, isReply)
		require.NoError(f.t, reply.Validate())
		for _, held := range reply.Requests {
			request, err := invitation.DecodeRequest(held.Request)
			require.NoError(f.t, err)
			require.NotContains(f.t, isRunning, request.GetNodeID())
			isRunning[request.GetNodeID()], message.After = held.IsRunning, held.Request
		}
		if reply.IsLast {
			return isRunning
		}
	}
}

func TestInvalidRequestsLeaveNoStateAndGetOneCheck(t *testing.T) {
	f := newFixture(t)
	valid := f.signRequest(registryKey, 0, 10)
	require.Zero(t, f.submitRequest(f.signRequest(createKey(9), 0, 10), createKey(10)), "another registry key")
	require.Zero(t, f.submitRequest(valid, createKey(11)), "another node's presence")
	require.Empty(t, f.sessions)

	peer := f.openSession()
	require.Equal(t, &wire.JoinReply{}, f.sendMessage(peer, &wire.JoinRequest{Request: []byte("garbage")}))
	require.IsType(t, core.Disconnect{}, f.sendMessage(peer, &wire.JoinRequest{Request: valid.Encode()}))
	peer = f.openSession()
	require.IsType(t, &wire.NetworkFileReply{}, f.sendMessage(peer, &wire.NetworkFileRequest{}))
	require.IsType(t, core.Disconnect{}, f.sendMessage(peer, &wire.NetworkFileRequest{}))

	f.advanceTime(24 * time.Hour)
	require.Zero(t, f.submitRequest(valid, createKey(10)), "expired")
	require.Empty(t, f.requests)
}

func TestOnlyItsNodeKeepsARequestRunning(t *testing.T) {
	f := newFixture(t)
	request := f.signRequest(registryKey, 0, 10)
	requireRunning := func(expected bool) {
		t.Helper()
		require.Equal(t, map[identity.NodeID]bool{request.GetNodeID(): expected}, f.listRequests())
	}
	require.EqualValues(t, 5, f.submitRequest(request, nil))
	requireRunning(false)
	f.submitRequest(request, createKey(10))
	f.advanceTime(2 * MinRepeatInterval)
	f.submitRequest(request, nil) // An observer's replay neither ends nor extends it.
	requireRunning(true)
	f.advanceTime(MinRepeatInterval)
	requireRunning(false)
	f.advanceTime(retentionPeriod + prunePeriod)
	require.Empty(t, f.listRequests())
}

func TestOneCodeHoldsAtMostTwoNodes(t *testing.T) {
	f := newFixture(t)
	for nodeNumber := 10; nodeNumber < 20; nodeNumber++ {
		require.Positive(t, f.submitRequest(f.signRequest(registryKey, 0, nodeNumber), nil))
	}
	expected := map[identity.NodeID]bool{}
	for nodeNumber := 20; nodeNumber < 30; nodeNumber++ {
		request := f.signRequest(registryKey, 0, nodeNumber)
		if f.submitRequest(request, createKey(nodeNumber)) > 0 {
			expected[request.GetNodeID()] = true
		}
	}
	require.Equal(t, map[identity.NodeID]bool{identity.GetNodeID(createKey(20)): true, identity.GetNodeID(createKey(21)): true}, expected)
	require.Equal(t, expected, f.listRequests())
}

func TestManyRequestsArePagedAndRepeatedLessOften(t *testing.T) {
	const requestCount = 300
	f := newFixture(t)
	var repeatSeconds uint32
	for index := range requestCount {
		repeatSeconds = f.submitRequest(f.signRequest(registryKey, index*7%requestCount, 10+index), nil)
	}
	require.EqualValues(t, 15, repeatSeconds)
	require.Len(t, f.listRequests(), requestCount)
}

// A code that is printed again has the same ID, and the new key's signature.
func TestRequestOfARotatedKeyIsReplacedByTheNewOne(t *testing.T) {
	f := newFixture(t)
	require.NotZero(t, f.submitRequest(f.signRequest(registryKey, 0, 10), createKey(10)))
	rotated, err := f.file.SignUpdate(registryKey, network.Change{RegistryKey: identity.GetPublicKey(createKey(2))})
	require.NoError(t, err)
	f.context.Config.Network = rotated
	renewed := f.signRequest(createKey(2), 0, 10)
	require.NotZero(t, f.submitRequest(renewed, createKey(10)))
	reply, _ := f.sendMessage(f.openSession(), &wire.JoinListRequest{}).(*wire.JoinListReply)
	require.Len(t, reply.GetRequests(), 1)
	require.Equal(t, renewed.Encode(), reply.Requests[0].Request)
}
