package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

func signBranch(t *testing.T, config *core.Config, counter uint64, parent round.ID, length int) (branch []store.Batch) {
	fields := round.HeaderFields{NetworkID: config.NetworkID, Parent: parent, ReleasedAt: engine.StartTime, Term: round.Term{Counter: counter}}
	for range length {
		header, err := fields.Sign(config.PublisherPrivateKey)
		require.NoError(t, err)
		branch, fields.Parent = append(branch, store.Batch{Header: header}), header.ID
	}
	return branch
}

// The member restarts with an accepted round 1, rounds 2 to 400 of a superseded term, and the chain from round 401 on.
func TestRoundsBelowAMissingParentAreMissingUntilTheChainReplacesThem(t *testing.T) {
	const supersededCount = 399
	network := protocoltest.NewNetwork(t, 4, 0)
	network.Run(time.Millisecond)
	member, peers, config := network.Members[0], network.Members[1:], network.Publisher.Machine.Config
	protocoltest.KillAll(network.Nodes...)
	shared := signBranch(t, config, 1, round.ID{}, 1)[0]
	shared.Verdict = &store.Verdict{AcceptedAt: engine.StartTime}
	chain := signBranch(t, config, 2, shared.Header.ID, 1000)
	require.NoError(t, member.Store.Commit(append(signBranch(t, config, 1, shared.Header.ID, supersededCount), chain[supersededCount:]...)...))
	for _, peer := range peers {
		require.NoError(t, peer.Store.Commit(chain...))
	}
	for _, node := range network.Members {
		require.NoError(t, node.Store.Commit(shared))
		node.Start()
	}
	missingCount := supersededCount
	for missingCount > 0 && network.Now() < 2*protocoltest.Interval {
		network.Run(100 * time.Millisecond)
		require.Equal(t, shared.Header.ID, readOwnColumn(member, round.ID{Number: 1}).Round)
		missingCount = 0
		for index := 0; index < supersededCount; index += 7 {
			id := chain[index].Header.ID
			if result := readOwnColumn(member, round.ID{Number: id.Number}); result.Round != id {
				require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, result.Status, "round %d at %v", id.Number, network.Now())
				missingCount++
			}
		}
		require.GreaterOrEqual(t, member.Machine.Backfill.GetStatus().MissingColumnCount, missingCount)
	}
	require.Zero(t, missingCount)
}

// Both branches share the unsealed round 1. The member lacks the chain's round 2, which would show that.
func TestSharedRoundBelowAMissingParentIsServedByNumber(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 0)
	network.Run(time.Millisecond)
	member, peer, config := network.Members[0], network.Members[1], network.Publisher.Machine.Config
	protocoltest.KillAll(network.Nodes...)
	superseded := signBranch(t, config, 1, round.ID{}, 2)
	shared := superseded[0]
	chain := signBranch(t, config, 2, shared.Header.ID, 2)
	require.NoError(t, member.Store.Commit(shared, superseded[1], chain[1]))
	require.NoError(t, peer.Store.Commit(shared, chain[0], chain[1]))
	requireServed := func(t testing.TB, id round.ID) {
		require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, readOwnColumn(member, id).Status)
	}
	member.Start()
	network.Run(time.Second)
	requireServed(t, shared.Header.ID)
	knownbug.ExpectFailure(t, "P32", func(t testing.TB) { requireServed(t, round.ID{Number: 1}) })

	peer.Start()
	network.Run(protocoltest.Interval)
	requireServed(t, round.ID{Number: 1})
}
