package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestStandbyThatStartsAtPeakLoadKeepsUpWithTheRounds(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 2, func(options *engine.Options) {
		options.Parameters.Interval, options.Parameters.MaxRows = time.Second, 64
	})
	network.Run(10 * time.Second)
	network.RunRounds(1, 64)
	options := engine.NewNodeOptions(round.ColumnCount)
	options.IsPublisher, options.IsLinkUncapped = true, true
	standby := network.AddNode(options)
	standby.Start()
	network.RunRounds(5, 64)
	for _, header := range network.Headers[3:5] {
		require.Equal(t, round.AllColumns(), protocoltest.ListStoredColumns(standby, header.ID), "round %d", header.Number)
	}
	require.Greater(t, standby.Machine.Link.GetUplink(), int64(300e6), "it would seed a round within half of the interval")
}

func TestOnlyAPublisherThatNeedsMoreAssumesAHigherInitialRate(t *testing.T) {
	config := core.Config{Parameters: engine.NewOptions(1).Parameters, ProofBytes: 48, IsPublisher: true}
	require.EqualValues(t, core.InitialLinkRate, config.GetInitialLinkRate())
	config.Interval = time.Second
	require.InEpsilon(t, 412e6, config.GetInitialLinkRate(), 0.01)
	config.IsPublisher = false
	require.EqualValues(t, core.InitialLinkRate, config.GetInitialLinkRate())
}

func TestPublisherThatAssumesTooMuchMeasuresItsLink(t *testing.T) {
	for _, rate := range []int64{20e6, 100e6, 300e6} {
		network := protocoltest.NewNetwork(t, 24, 2, func(options *engine.Options) { options.Parameters.Interval = time.Second })
		rates := core.LinkRates{Uplink: rate, Downlink: rate}
		setRates(network.Publisher, rates)
		network.Run(30 * time.Second)
		assertMeasuredRates(t, network.Publisher, rates)
	}
}
