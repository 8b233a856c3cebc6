package backfill_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

// promiseLedger remembers the highest count that a node advertised for each round.
type promiseLedger map[round.Number]int

// checkAnswers verifies that every column ever advertised for a retained round
// is still advertised, and is served or refused as backfilling. It returns the
// number of refusals.
func (l promiseLedger) checkAnswers(t *testing.T, network *protocoltest.Network, node *engine.Node) (refusalCount int) {
	t.Helper()
	view, newest := node.Machine.Serving.GetView(), network.GetNewestID().Number
	for number := newest - min(newest, network.GetParameters().RetentionRounds) + 1; number <= newest; number++ {
		count := node.Machine.Custody.GetCount(number)
		require.GreaterOrEqual(t, count, l[number], "round %d at %v", number, network.Now())
		l[number] = count
		for column := range custody.GetColumns(node.ID, count).All() {
			result := view.ReadColumn(node.Store, round.ID{Number: number}, column)
			if result.Status == wire.ColumnStatus_COLUMN_STATUS_BACKFILLING {
				refusalCount++
				continue
			}
			require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_SERVED, result.Status, "round %d at %v", number, network.Now())
			require.True(t, network.IsReleasedData(result.Column.Chunk()))
		}
	}
	return refusalCount
}

func TestAnySequenceOfRisesFallsAndCrashesKeepsCustody(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			network := protocoltest.NewNetwork(t, 8, 1, func(o *engine.Options) { o.Seed, o.Parameters.RetentionRounds = seed, 5 })
			network.Run(5 * time.Second)
			member, ledger, random := network.Members[0], promiseLedger{}, rand.New(rand.NewPCG(seed, 0))
			for range 30 {
				header, err := network.Release(1)
				require.NoError(t, err)
				for range 4 {
					network.Run(protocoltest.Interval / 4)
					if member.IsRunning() {
						ledger.checkAnswers(t, network, member)
					}
					switch choice := random.IntN(24); {
					case !member.IsRunning() && choice < 12:
						member.GroupCount = 8 + random.IntN(24)
						member.Start()
					case choice < 2:
						member.Inject(discovery.CustodyOffered{GroupCount: 8 << random.IntN(3)})
						network.Run(time.Duration(random.IntN(20)) * time.Millisecond)
						if random.IntN(2) == 0 {
							member.Kill()
						}
					case choice < 3:
						member.Kill()
					case choice < 4:
						member.Store.DamageColumn(header.ID, custody.GetColumns(member.ID, 1).List()[0])
					}
				}
			}
			if !member.IsRunning() {
				member.Start()
			}
			network.Run(3 * protocoltest.Interval)
			require.Zero(t, ledger.checkAnswers(t, network, member))
		})
	}
}
