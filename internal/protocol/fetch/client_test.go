package fetch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

const rowCount = 48

// readRound has a new client, which does not know its link, ask eight bootstrap nodes for
// the header and then read the round. It returns the virtual time and the chunk bytes per cell byte.
func readRound(t testing.TB, network *protocoltest.Network, mbit int64) (time.Duration, float64) {
	var fetcher *fetch.Engine
	options := engine.NewNodeOptions(0)
	options.Link.UplinkBitsPerSecond, options.Link.DownlinkBitsPerSecond, options.IsLinkUncapped, options.CoreCount = mbit*1e6, mbit*1e6, true, 4
	options.NewClient = func(config *core.Config, initial core.InitialState) protocol.Stepper {
		initial.Directory = network.Directory
		context := core.NewContext(config, initial)
		fetcher = fetch.NewEngine(context)
		context.AddComponents(fetcher)
		return context
	}
	client, startedAt, finishedAt := network.AddNode(options), network.Now(), time.Duration(0)
	request := &fetch.Request{
		Header: network.Headers[0], Columns: round.DataColumns(), Priority: fetch.PriorityRead, Mode: fetch.ModeDecode, IsRead: true,
	}
	request.OnFinished = func() {
		if request.IsComplete() {
			finishedAt = client.Host.Now()
		} else {
			fetcher.GetContext().After(time.Second, func() { request.Retry(request.Unsourced) })
		}
	}
	var bootstrap []*membership.Record
	for _, member := range network.Members[len(network.Members)-8:] {
		bootstrap = append(bootstrap, member.Record)
	}
	query := &fetch.Query{
		Sources: fetch.NewSources(bootstrap...), ExtraDialCount: 7,
		BuildMessage: func(requestID uint64) wire.Control {
			return &wire.HeadersRequest{RequestId: requestID, FirstRound: 1, RoundCount: 1}
		},
		OnReply: func(identity.NodeID, []wire.Message) { fetcher.Start(request) },
	}
	client.Start()
	client.Inject(fetch.Call{Function: func(*fetch.Engine) { fetcher.StartQuery(query) }})
	require.True(t, network.RunUntil(3*time.Minute, func() bool { return finishedAt > 0 }))
	require.True(t, request.IsComplete())
	client.Kill()
	return finishedAt - startedAt, float64(fetcher.GetStatus().ReadBytes) / (round.DataColumnCount * rowCount * (round.CellBytes + 48))
}

func newStoredNetwork(t testing.TB, fullCount, deadCount int) *protocoltest.Network {
	network := protocoltest.NewNetwork(t, 64, fullCount)
	network.PreloadAll(1, rowCount)
	network.Run(10 * time.Second)
	network.Publisher.Kill()
	protocoltest.KillAll(network.Members[:deadCount]...)
	return network
}

func TestLinkThatIsSlowerThanAssumedCausesFewHedges(t *testing.T) {
	network := newStoredNetwork(t, 0, 0)
	_, amplification := readRound(t, network, 5)
	require.Less(t, amplification, 1.1)
}

// BenchmarkNewClient reports virtual time.
func BenchmarkNewClient(b *testing.B) {
	for _, counts := range [][2]int{{2, 0}, {0, 0}, {0, 32}} {
		network := newStoredNetwork(b, counts[0], counts[1])
		for _, mbit := range []int64{1, 5, 25, 100} {
			b.Run(fmt.Sprintf("full=%d/dead=%d/%dMbit", counts[0], counts[1], mbit), func(b *testing.B) {
				var seconds, amplification float64
				for b.Loop() {
					duration, ratio := readRound(b, network, mbit)
					seconds, amplification = seconds+duration.Seconds(), amplification+ratio
				}
				b.ReportMetric(100*8*rowCount*round.RowPayloadBytes*float64(b.N)/seconds/float64(mbit*1e6), "payload-%-of-downlink")
				b.ReportMetric(amplification/float64(b.N), "chunk-B/B")
			})
		}
	}
}
