package node_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/memnet"
)

// headerReceived is an event that makes a headerObserver observe header.
type headerReceived struct {
	core.EventMarker
	header *round.Header
}

type headerObserver struct{ *protocol.Machine }

func (o headerObserver) HandleEvent(event core.Event) {
	if received, isReceived := event.(headerReceived); isReceived {
		o.ObserveHeader(received.header)
	}
}

func TestReadByNumberWaitsForAMissingParent(t *testing.T) {
	t.Parallel()
	memnet.Test(t, func(t *testing.T) {
		network := devnettest.Create(t, 1, 1)
		publisher, stopPublisher := network.StartNode(network.GetOptions(0))
		_, stopHub := network.StartNode(network.GetOptions(1))
		options := network.GetOptions(2)
		options.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			machine.AddComponents(headerObserver{machine})
			return machine
		}
		member, _ := network.StartNode(options)
		devnettest.WaitForAcceptance(t, network.Nodes[2], 1)
		var config core.Config
		require.NoError(t, publisher.Inspect(t.Context(), func(machine *protocol.Machine) { config = *machine.Config }))
		stopPublisher()
		stopHub()

		signHeader := func(parent round.ID, counter uint64) *round.Header {
			fields := round.HeaderFields{NetworkID: config.NetworkID, Parent: parent, ReleasedAt: time.Now(), Term: round.Term{Counter: counter}}
			header, err := fields.Sign(config.PublisherPrivateKey)
			require.NoError(t, err)
			return header
		}
		shared := signHeader(round.ID{Number: 100, Hash: round.Hash{1}}, 100)
		superseded, parent := signHeader(shared.ID, 100), signHeader(shared.ID, 101)
		require.NoError(t, member.Store.Commit(store.Batch{Header: shared}, store.Batch{Header: superseded}))
		require.NoError(t, member.Inject(t.Context(), headerReceived{header: signHeader(parent.ID, 101)}))
		devnettest.WaitUntil(t, "the shared round is unproven", func() (isUnproven bool) {
			require.NoError(t, member.Inspect(t.Context(), func(machine *protocol.Machine) { isUnproven = len(machine.Headers.ListUnprovenRounds()) > 0 }))
			return isUnproven
		})

		// A confirmed launch may have given up a round with a verdict, but that round is not pending.
		require.NoError(t, member.Store.Commit(store.Batch{Header: superseded, Verdict: &store.Verdict{AcceptedAt: time.Now()}}))
		_, err := member.GetRound(t.Context(), superseded.Number)
		require.ErrorIs(t, err, node.ErrBackfilling)

		byNumber := round.ID{Number: shared.Number}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err = member.ReadHeader(ctx, byNumber)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		time.AfterFunc(100*time.Millisecond, func() { _ = member.Inject(t.Context(), headerReceived{header: parent}) })
		column, err := member.ReadColumn(t.Context(), byNumber, 0)
		require.NoError(t, err)
		require.Equal(t, shared.ID, column.Round)
	})
}
