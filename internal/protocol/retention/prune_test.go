package retention_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	networkfile "github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// signEmptyRound returns a header that only the holder of the publisher key could send.
func signEmptyRound(t *testing.T, network *protocoltest.Network, number round.Number, releasedAt time.Time) *round.Header {
	t.Helper()
	built, err := network.BuildRound(round.ID{Number: number - 1}, 0, releasedAt)
	require.NoError(t, err)
	return built.Header
}

func pushHeader(network *protocoltest.Network, header *round.Header) {
	network.ConnectClients(network.Members[0], 1)[0].Send(&wire.EquivocationEvidence{FirstHeader: header.Encode(), SecondHeader: header.Encode()})
	network.Run(time.Second)
}

func TestBackdatedRoundAndAHighNumberPruneNothing(t *testing.T) {
	for _, highNumber := range []round.Number{300 + windowRounds, 1 << 50} {
		network := newNetwork(t)
		network.Run(5 * time.Second)
		network.RunRounds(3, 1)
		pushHeader(network, signEmptyRound(t, network, 300, engine.StartTime.Add(-19*24*time.Hour)))
		pushHeader(network, signEmptyRound(t, network, highNumber, engine.StartTime.Add(network.Now())))
		network.Run(4 * protocoltest.Interval)
		require.Equal(t, highNumber, network.Members[0].Machine.NewestRound)
		for _, node := range network.Members {
			require.EqualValues(t, 1, getOldestRound(node))
			require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, node.Machine.Serving.GetView().ClassifyMissingHeader(4))
		}
		require.True(t, network.HasCustody(network.Members...))

		network.Run(windowRounds * protocoltest.Interval)
		require.EqualValues(t, 301, getOldestRound(network.Members[0]))
	}
}

func TestAgeOfLiveRoundsRunsFromStorageAcrossARestart(t *testing.T) {
	for name, offset := range map[string]time.Duration{"backdated": -1000 * time.Hour, "postdated": 1000 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(t)
			network.Run(5 * time.Second)
			for _, number := range []round.Number{1, 2 + windowRounds} {
				pushHeader(network, signEmptyRound(t, network, number, engine.StartTime.Add(offset)))
			}
			member := network.Members[0]
			network.Run(2 * protocoltest.Interval)
			member.Kill()
			member.Start()
			network.Run((windowRounds - 3) * protocoltest.Interval)
			require.EqualValues(t, 1, getOldestRound(member))

			network.Run(3 * protocoltest.Interval)
			require.EqualValues(t, 2, getOldestRound(member))
		})
	}
}

func TestClockThatIsOrWasAheadDoesNotStopPruning(t *testing.T) {
	for _, laterOffset := range []time.Duration{0, 1000 * time.Hour} {
		network := newNetwork(t)
		network.Run(5 * time.Second)
		member := network.Members[0]
		for _, offset := range []time.Duration{1000 * time.Hour, 0} {
			for _, node := range network.Nodes {
				node.ClockOffset = offset
			}
			protocoltest.RestartWithDisk(member, member.Store)
			network.RunRounds(3, 1)
		}
		member.ClockOffset = laterOffset
		network.RunRounds(windowRounds+6, 1)
		require.GreaterOrEqual(t, getOldestRound(member), round.Number(10), "laterOffset=%v", laterOffset)
	}
}

func TestRestartsAfterAClockStepDoNotStopPruning(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	member := network.Members[0]
	for _, member.ClockOffset = range []time.Duration{1000 * time.Hour, 0, 0, 0} {
		protocoltest.RestartWithDisk(member, member.Store)
		network.RunRounds(windowRounds/2, 1)
	}
	require.InDelta(t, getOldestRound(network.Members[1]), getOldestRound(member), 1)
}

func TestClockThatWasBehindDoesNotHastenThePruningOfABackdatedRound(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * protocoltest.Interval)
	for _, number := range []round.Number{1, 2 + windowRounds} {
		pushHeader(network, signEmptyRound(t, network, number, engine.StartTime.Add(-1000*time.Hour)))
	}
	member := network.Members[0]
	require.True(t, member.Machine.Headers.HasComparedClocks())
	for _, member.ClockOffset = range []time.Duration{-1000 * time.Hour, 0} {
		network.Run(2 * protocoltest.Interval)
	}
	require.EqualValues(t, 1, getOldestRound(member))
}

func TestClocksThatWereAllBehindDoNotHastenThePruningOfAPostdatedRound(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	for _, number := range []round.Number{1, 2 + windowRounds} {
		pushHeader(network, signEmptyRound(t, network, number, engine.StartTime.Add(time.Minute)))
	}
	member := network.Members[0]
	network.Run(protocoltest.Interval)
	for _, offset := range []time.Duration{-1000 * time.Hour, 0} {
		for _, node := range network.Nodes {
			node.ClockOffset = offset
		}
		protocoltest.RestartWithDisk(member, member.Store)
		network.Run(3 * protocoltest.Interval)
		require.True(t, member.Machine.Headers.HasComparedClocks())
	}
	require.EqualValues(t, 1, getOldestRound(member))
}

func TestChangeOfTheIntervalPrunesNothingEarlyEvenWithAFastClock(t *testing.T) {
	for _, interval := range []time.Duration{protocoltest.Interval / 2, 5 * protocoltest.Interval} {
		network := newNetwork(t)
		network.PreloadAll(windowRounds, 1)
		member := network.Members[0]
		member.ClockOffset = 1000 * time.Hour
		network.Run(time.Second)
		file := *network.GetNetworkFile()
		file.Scheme, file.RegistryKey = "kzg", identity.GetPublicKey(member.Key)
		updated, err := file.SignUpdate(member.Key, networkfile.Change{NewestRound: windowRounds, Interval: interval})
		require.NoError(t, err)
		member.Machine.SetNetwork(updated)
		network.Run(2 * windowRounds * protocoltest.Interval)
		require.Equal(t, interval, member.Machine.Config.Interval)
		require.EqualValues(t, 1, getOldestRound(member))
	}
}

func TestForgedRoundNumberDoesNotStopTheRepairOfOlderRounds(t *testing.T) {
	for _, forgedNumber := range []round.Number{200_000, 1 << 50, math.MaxInt64, math.MaxUint64} {
		network := protocoltest.NewNetwork(t, 2, 1)
		network.PreloadAll(70, 1)
		network.Run(5 * time.Second)
		pushHeader(network, signEmptyRound(t, network, forgedNumber, engine.StartTime.Add(network.Now())))
		damaged, id := network.Members[0], network.Headers[4].ID
		column := damaged.Machine.GetCustodyColumns(id.Number).List()[0]
		damaged.Store.DamageColumn(id, column)
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, network.ConnectClients(damaged, 1)[0].ReadColumn(id.Number, column))
		protocoltest.RestartWithDisk(network.Members[1], storetest.NewMemory())
		network.WaitForCustody(protocoltest.Interval, network.Members...)
	}
}

func TestMembersThatSolicitRequestsCannotRaiseTheFloor(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	network.RunRounds(1, 1)
	pushHeader(network, signEmptyRound(t, network, 1000, engine.StartTime.Add(network.Now())))
	member := network.Members[0]
	replyCount := 0
	member.Observe = func(step engine.Step) {
		received, _ := step.Event.(core.MessageReceived)
		if _, isSolicitation := received.Message.(*wire.EquivocatedRounds); !isSolicitation {
			return
		}
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if request, isRequest := send.Message.(*wire.HeadersRequest); isRequest {
				replyCount++
				member.Inject(core.MessageReceived{Peer: send.Peer, Message: &wire.HeadersReply{RequestId: request.RequestId, OldestRound: 900}})
			}
		}
	}
	for _, sender := range network.Members[1:] {
		member.Inject(core.MessageReceived{Peer: sender.ID, Message: &wire.EquivocatedRounds{Rounds: []round.Number{1}}})
	}
	network.Run(time.Second)
	require.Equal(t, 3, replyCount)
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, member.Machine.Serving.GetView().ClassifyMissingHeader(2))
}

func TestOnlyKnownMemberCannotRaiseTheFloorOfALargerRegistry(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	member := network.Members[0]
	network.Run(5 * time.Second)
	network.RunRounds(1, 1)
	pushHeader(network, signEmptyRound(t, network, 1_000_000, engine.StartTime.Add(network.Now())))
	member.Machine.MemberCount = 20
	replyCount := 0
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if request, isRequest := send.Message.(*wire.HeadersRequest); isRequest {
				replyCount++
				member.Inject(core.MessageReceived{Peer: send.Peer, Message: &wire.HeadersReply{RequestId: request.RequestId, OldestRound: 900}})
			}
		}
	}
	network.Run(3 * protocoltest.Interval)
	require.Positive(t, replyCount)
	require.EqualValues(t, 1, member.Machine.Headers.GetFloorRound())
}

// Round 1 looks postdated, and gets a storage time that is over a window old once the clock is corrected.
func TestRoundStoredWithASlowClockIsKeptByItsReleaseTime(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	member := network.Members[0]
	member.ClockOffset = -1000 * time.Hour
	for _, number := range []round.Number{1, 2 + windowRounds} {
		pushHeader(network, signEmptyRound(t, network, number, engine.StartTime))
	}
	network.Run(protocoltest.Interval)
	member.ClockOffset = 0
	network.Run(5 * protocoltest.Interval)
	require.True(t, member.Machine.Headers.HasComparedClocks())
	require.EqualValues(t, 1, getOldestRound(member))
	network.Run(windowRounds * protocoltest.Interval)
	require.EqualValues(t, 2, getOldestRound(member))
}

func TestClockThatStaysBehindDoesNotStopPruning(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	member := network.Members[0]
	member.ClockOffset = -1000 * time.Hour
	network.RunRounds(windowRounds+10, 1)
	require.Greater(t, getOldestRound(member), round.Number(5))
}

// Each release time passes before the preceding one is a window old.
func TestStaggeredReleaseTimesDoNotStopPruning(t *testing.T) {
	const staggeredCount, window = 8, windowRounds * protocoltest.Interval
	network := newNetwork(t)
	network.Run(5 * time.Second)
	for number := round.Number(1); number <= staggeredCount; number++ {
		pushHeader(network, signEmptyRound(t, network, number, engine.StartTime.Add(time.Duration(number)*window*3/4)))
	}
	pushHeader(network, signEmptyRound(t, network, staggeredCount+1+windowRounds, engine.StartTime))
	network.Run(4 * window)
	knownbug.ExpectFailure(t, "S34", func(t testing.TB) {
		require.Greater(t, getOldestRound(network.Members[0]), round.Number(staggeredCount))
	})
}

func TestPostdatedRoundStoredWithASlowClockIsNotPrunedEarly(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	member := network.Members[0]
	member.ClockOffset = -1000 * time.Hour
	for _, number := range []round.Number{1, 2 + windowRounds} {
		pushHeader(network, signEmptyRound(t, network, number, engine.StartTime.Add(1000*time.Hour)))
	}
	network.Run(protocoltest.Interval)
	member.ClockOffset = 0
	network.Run(5 * protocoltest.Interval)
	require.EqualValues(t, 1, getOldestRound(member))
}
