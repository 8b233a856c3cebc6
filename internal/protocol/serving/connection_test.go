package serving_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

func TestDisconnectedClientsDoNotDelayOtherReaders(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, 8)
	network.Run(5 * time.Second)
	server := network.Members[0]
	refused := &wire.ColumnsRequest{RequestId: 1, FirstRound: 1000, RoundCount: wire.MaxRoundsPerRequest, Columns: round.AllColumns().Encode()}
	for index := range 4000 {
		id := identity.NodeID{byte(index), byte(index >> 8), 1}
		server.Inject(core.PeerConnected{Peer: id})
		server.Inject(core.MessageReceived{Peer: id, Message: refused})
		network.Run(5 * time.Millisecond)
		server.Inject(core.PeerDisconnected{Peer: id})
	}
	client := network.ConnectClients(server, 1)[0]
	client.RequestColumns(1000, 1, getCustody(server))
	client.WaitForResults(8, time.Second)
	client.RequestColumns(1, 1, getCustody(server))
	client.WaitForResults(16, time.Second)
}

func TestConnectionIsIdleOnlyAfterItsLastReply(t *testing.T) {
	const roundCount = 16
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(roundCount, network.GetParameters().MaxRows)
	network.Run(5 * time.Second)
	server, startedAt := network.Members[0], network.Now()
	clients := network.ConnectClients(server, 24)
	for _, client := range clients {
		client.RequestColumns(1, roundCount, getCustody(server))
	}
	for _, client := range clients {
		client.WaitForResults(roundCount*getCustody(server).Len(), 5*time.Minute)
	}
	require.Greater(t, network.Now()-startedAt, 90*time.Second, "the replies must outlast the idle timeout")
	network.Run(65 * time.Second)
	for _, client := range clients {
		require.True(t, client.IsDisconnected)
	}
}

func TestClientsThatFillTheUplinkLowerTheConnectionLimit(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, network.GetParameters().MaxRows)
	network.Run(5 * time.Second)
	server := network.Members[0]
	clients := network.ConnectClients(server, transport.GetMemberLimits().GetClientLimit(true)+1)
	late, columns := clients[0], round.NewColumnSet(getCustody(server).List()[:2]...)
	late.Node.Host.Disconnect(server.Host)
	for _, client := range clients[1:] {
		client.RequestColumns(1, 1, columns)
	}
	for _, isRefused := range []bool{true, false} {
		network.Run(3 * time.Second)
		late.Node.Connect(server)
		network.Run(10 * time.Second)
		require.Equal(t, isRefused, late.Node.Host.WasRefusedBy(server.Host))
	}
	for _, client := range clients[1:] {
		client.WaitForResults(columns.Len(), time.Second)
	}
}

func TestIdleClientsLeaveCapacityForNewOnes(t *testing.T) {
	for _, readsData := range []bool{false, true} {
		network := protocoltest.NewNetwork(t, 1, 0)
		network.PreloadAll(1, 1)
		network.Run(5 * time.Second)
		server := network.Members[0]
		column := getCustody(server).List()[0]
		clients := network.ConnectClients(server, transport.GetMemberLimits().ClientConnections)
		for range 10 {
			for _, client := range clients {
				if client.Send(&wire.HeadersRequest{RequestId: 1, RoundCount: 1}); readsData {
					client.RequestColumns(1, 1, round.NewColumnSet(column))
				}
			}
			network.Run(time.Second)
		}
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, network.ConnectClients(server, 1)[0].ReadColumn(1, column))
	}
}

func TestClientsThatAwaitRepliesAreNotEvicted(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, network.GetParameters().MaxRows)
	network.Run(5 * time.Second)
	server := network.Members[0]
	clients := network.ConnectClients(server, transport.GetMemberLimits().ClientConnections)
	for _, client := range clients {
		client.RequestColumns(1, 1, getCustody(server))
	}
	for _, client := range clients {
		client.WaitForResults(getCustody(server).Len(), 5*time.Minute)
	}
}

func TestIdleClientsLeaveCapacityInTheirSubnetAndUnderHighLoad(t *testing.T) {
	limits := transport.GetMemberLimits()
	for name, test := range map[string]struct {
		address                    netip.Addr
		uplink                     int64
		clientCount, expectedCount int
	}{
		"one address":             {netip.MustParseAddr("203.0.113.1"), 25e6, 32, 4},
		"below the limit":         {netip.MustParseAddr("203.0.113.1"), 25e6, 31, 0},
		"rounds on a slow uplink": {netip.Addr{}, 5e6, 70, 28},
	} {
		network := protocoltest.NewNetwork(t, 1, 0)
		options := engine.NewNodeOptions(8)
		options.Link.UplinkBitsPerSecond = test.uplink
		server, evictedCount := network.AddNode(options), 0
		server.Start()
		network.Run(5 * time.Second)
		server.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				if closed, isClosed := action.(core.Disconnect); isClosed && strings.Contains(closed.Reason, "new clients") {
					evictedCount++
				}
			}
		}
		for index := range test.clientCount {
			server.Inject(core.PeerConnected{Peer: identity.NodeID{byte(index), 1}, Quota: limits.GetClientQuota(test.address)})
		}
		for range 8 {
			_, err := network.Release(1)
			require.NoError(t, err)
			network.Run(time.Second)
		}
		require.Equal(t, test.expectedCount, evictedCount, name)
	}
}

// follower reads a column from server in a loop, with requestCount requests outstanding.
type follower struct {
	replyCount, failureCount int
}

func startFollower(network *protocoltest.Network, server *engine.Node, requestCount int, pause time.Duration) *follower {
	var fetcher *fetch.Engine
	options, result := engine.NewNodeOptions(0), &follower{}
	options.NewClient = func(config *core.Config, initial core.InitialState) protocol.Stepper {
		initial.Directory = network.Directory
		context := core.NewContext(config, initial)
		fetcher = fetch.NewEngine(context)
		context.AddComponents(fetcher)
		return context
	}
	var startQuery func()
	startQuery = func() {
		query, isSent := &fetch.Query{Sources: fetch.NewSources(server.Record), ReplyBytes: 1 << 17, WorkTime: time.Minute}, false
		query.BuildMessage = func(requestID uint64) wire.Control {
			isSent = true
			return &wire.ColumnsRequest{RequestId: requestID, FirstRound: 1, RoundCount: 1, Columns: round.NewColumnSet(getCustody(server).List()[0]).Encode()}
		}
		query.OnReply = func(identity.NodeID, []wire.Message) {
			result.replyCount++
			query.Cancel()
			fetcher.GetContext().After(pause, startQuery)
		}
		query.OnFailed = func() {
			if isSent {
				result.failureCount++
			}
			fetcher.GetContext().After(10*time.Second, startQuery)
		}
		fetcher.StartQuery(query)
	}
	client := network.AddNode(options)
	client.Start()
	for range requestCount {
		client.Inject(fetch.Call{Function: func(*fetch.Engine) { startQuery() }})
	}
	return result
}

func TestSteadyReadersLeaveCapacityForNewClientsAndLoseNoRequest(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount int
		pause        time.Duration
	}{"with pauses": {1, 2 * time.Second}, "always with an open request": {2, 0}} {
		network := protocoltest.NewNetwork(t, 1, 0)
		network.PreloadAll(1, network.GetParameters().MaxRows)
		network.Run(5 * time.Second)
		server := network.Members[0]
		late := network.ConnectClients(server, 1)[0]
		late.Node.Host.Disconnect(server.Host)
		var followers []*follower
		for range transport.GetMemberLimits().GetClientLimit(true) + 4 {
			followers = append(followers, startFollower(network, server, test.requestCount, test.pause))
		}
		network.Run(10 * time.Second)
		for range 3 {
			isAdmitted := false
			for dialCount := 0; dialCount < 8 && !isAdmitted; dialCount++ {
				late.Node.Connect(server)
				network.Run(time.Second)
				isAdmitted = !late.Node.Host.WasRefusedBy(server.Host)
			}
			require.True(t, isAdmitted, name)
			late.Node.Host.Disconnect(server.Host)
			network.Run(5 * time.Second)
		}
		for _, follower := range followers {
			require.Positive(t, follower.replyCount, name)
			require.Zero(t, follower.failureCount, name)
		}
	}
}

func TestClientsThatAlwaysHaveARequestOpenLeaveCapacityForANewOne(t *testing.T) {
	const roundCount = 4
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(roundCount, network.GetParameters().MaxRows)
	network.Run(5 * time.Second)
	server := network.Members[0]
	clients := network.ConnectClients(server, transport.GetMemberLimits().GetClientLimit(true)+1)
	late := clients[0]
	late.Node.Host.Disconnect(server.Host)
	for _, client := range clients[1:] {
		client.RequestColumns(1, roundCount, getCustody(server))
	}
	isAdmitted := false
	for range 3 {
		network.Run(3 * time.Second)
		late.Node.Connect(server)
		network.Run(7 * time.Second)
		isAdmitted = isAdmitted || !late.Node.Host.WasRefusedBy(server.Host)
	}
	knownbug.ExpectFailure(t, "H733", func(t testing.TB) { require.True(t, isAdmitted) })
}
