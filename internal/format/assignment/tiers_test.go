package assignment_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

func TestFirstHalfOfAReleaseHasHalfOfEveryStripeAndNoWholeColumn(t *testing.T) {
	for stripeCount := 1; stripeCount <= 9; stripeCount++ {
		isUsed, stripeCounts := map[int]bool{}, make([]int, stripeCount)
		for column := range round.ColumnCount {
			earlyCount := 0
			for stripe := range stripeCount {
				index := assignment.GetReleaseIndex(round.AllColumns(), stripeCount, column, stripe)
				require.Less(t, index, stripeCount*round.ColumnCount)
				require.False(t, isUsed[index])
				if isUsed[index] = true; index < stripeCount*round.DataColumnCount {
					stripeCounts[stripe]++
					earlyCount++
				}
			}
			require.Less(t, earlyCount, max(2, stripeCount))
		}
		require.Equal(t, slices.Repeat([]int{round.DataColumnCount}, stripeCount), stripeCounts)
	}
}

func TestMemberRelaysEverySixthChunkInReleaseOrder(t *testing.T) {
	records := appendRecords(appendRecords(nil, 14, round.ColumnCount, 1e9), 2000, 8, 25e6)
	forest := planForest(records)
	for _, record := range records[14:100] {
		phases := map[int]int{}
		for _, tree := range listTrees(forest, record) {
			index := assignment.GetReleaseIndex(record.Columns, assignment.LaneCount, tree.GetColumn(), int(tree)%assignment.LaneCount)
			phases[index%assignment.LaneCount]++
		}
		require.Len(t, phases, 1)
	}
}

func TestTiersFitTheUplinksWithAnyNumberOfHubs(t *testing.T) {
	const memberCount, hubRate, memberRate = 6000, 1e9, 25e6
	// A hub needs half of a member's download time for this many chunks.
	const maxHubChunkCount = 8 * assignment.LaneCount * hubRate / memberRate
	records, previousChunkCount := appendRecords(appendRecords(nil, memberCount, 8, memberRate), 40, round.ColumnCount, hubRate), -1
	for _, hubCount := range []int{0, 1, 4, 10, 20, 40} {
		t.Run(fmt.Sprint(hubCount, " hubs"), func(t *testing.T) {
			directory := membership.NewDirectory(records[:memberCount+hubCount])
			forest, hubChunkCount := assignment.NewForest(directory, nil), 0
			for tree := range assignment.Tree(assignment.TreeCount) {
				firstTierSize := checkTiers(t, forest, directory.ListCustodians(tree.GetColumn()), tree)
				if forest.IsFedByHub(tree) {
					require.GreaterOrEqual(t, firstTierSize, 5)
					hubChunkCount += firstTierSize
				} else {
					require.Equal(t, 1, firstTierSize)
				}
			}
			require.LessOrEqual(t, hubChunkCount, hubCount*maxHubChunkCount)
			require.Greater(t, hubChunkCount, previousChunkCount)
			require.InDelta(t, 1280*hubCount, forest.HubsPerMember*memberCount, 1)
			previousChunkCount = hubChunkCount
		})
	}
}

// checkTiers checks that each relay of a later tier has a parent with capacity, and returns the size of the first tier.
func checkTiers(t *testing.T, forest *assignment.Forest, custodians []*membership.Record, tree assignment.Tree) (firstTierSize int) {
	relays := slices.DeleteFunc(slices.Clone(custodians), func(record *membership.Record) bool { return !forest.IsRelay(record, tree) })
	for record, hash := range forest.IterateRelays(tree, 7) {
		require.Same(t, relays[0], record)
		require.Equal(t, assignment.HashNode(record.NodeID, 7), hash)
		relays = relays[1:]
	}
	require.Empty(t, relays)
	childCounts := map[*membership.Record]int{}
	for _, record := range custodians {
		switch tier := forest.GetTier(record, tree); {
		case tier == 1:
			firstTierSize++
		case tier > 1:
			parent := forest.ListTierParents(record, tree)[0]
			childCounts[parent]++
			require.Equal(t, tier-1, forest.GetTier(parent, tree))
			require.LessOrEqual(t, childCounts[parent], assignment.TierFanout)
		}
	}
	return firstTierSize
}

func TestOnlyAChangeOfRolesReplansAColumn(t *testing.T) {
	records := appendRecords(nil, 6001, 8, 25e6)
	// The member with the highest node ID is not among those that define the means.
	slices.SortFunc(records, func(a, b *membership.Record) int { return a.NodeID.Compare(b.NodeID) })
	countSteps := func(forest *assignment.Forest) int {
		count := 1
		for !forest.PlanColumns(round.AllColumns()) {
			count++
		}
		return count
	}
	directory := membership.NewDirectory(records[:6000])
	forest := assignment.NewForest(directory, nil)
	require.Equal(t, 3, countSteps(forest))

	var moved []*membership.Record
	for _, original := range records[:6000] {
		record := *original
		record.Addresses = []string{"/ip4/192.0.2.1/udp/1/quic-v1"}
		moved = append(moved, &record)
	}
	directory = directory.WithRecords(moved)
	forest = assignment.NewForest(directory, forest)
	require.Equal(t, 1, countSteps(forest))

	directory = directory.WithRecords(records[6000:])
	forest = assignment.NewForest(directory, forest)
	require.Equal(t, 1, countSteps(forest))
	expected := assignment.NewForest(directory, nil)
	for column := range round.ColumnCount {
		tree := assignment.GetTree(column, 0)
		require.Equal(t, expected.GetMeanFanout(tree), forest.GetMeanFanout(tree))
		for _, record := range directory.ListCustodians(column) {
			require.True(t, slices.Equal(expected.ListTierParents(record, tree), forest.ListTierParents(record, tree)))
		}
	}
}

// BenchmarkPlanStep measures the longest step of a member's first plan among 50,000 members.
func BenchmarkPlanStep(b *testing.B) {
	records := appendRecords(appendRecords(nil, 50_000, 8, 25e6), 40, round.ColumnCount, 1e9)
	directory := membership.NewDirectory(records)
	for b.Loop() {
		assignment.NewForest(directory, nil).PlanColumns(round.AllColumns())
	}
}

func TestAnyClaimedRatesGiveEveryRelayAnEarlierParent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	rates := []int64{0, 1, 1e3, 25e6, 1e9, 1e12, math.MaxInt64}
	for iteration := range 24 {
		var records []*membership.Record
		for range 1 + random.IntN(6) {
			groupCount := []int{8, 8, round.ColumnCount - 1, round.ColumnCount}[random.IntN(4)]
			records = appendRecords(records, 1+random.IntN(1<<random.IntN(9)), groupCount, rates[random.IntN(len(rates))])
		}
		directory := membership.NewDirectory(records)
		forest := assignment.NewForest(directory, nil)
		require.True(t, forest.RelayShare > 0 && forest.RelayShare <= 1 && forest.GetHubChunkShare() >= 0, "iteration %d", iteration)
		require.Equal(t, len(directory.ListFullCustody()) > 0, len(forest.Hubs) > 0, "iteration %d", iteration)
		for range 32 {
			tree := assignment.Tree(random.IntN(assignment.TreeCount))
			checkTiers(t, forest, directory.ListCustodians(tree.GetColumn()), tree)
			require.Positive(t, forest.CountMeanTiers(tree))
		}
	}
}

func TestFifthThatClaimsFastLinksLeavesTheOthersRelays(t *testing.T) {
	records := appendRecords(appendRecords(nil, 400, 8, 25e6), 100, 8, 1e9)
	forest := assignment.NewForest(membership.NewDirectory(records), nil)
	require.InDelta(t, 1/1.6, forest.GetWeight(25e6), 0.01)
	for _, record := range records[:400] {
		relayCount := 0
		for column := range record.Columns.All() {
			for lane := range assignment.LaneCount {
				if forest.GetRank(record, assignment.GetTree(column, lane)) <= forest.RelayShare {
					relayCount++
				}
			}
		}
		require.Equal(t, 8, relayCount)
	}
	fewFast := assignment.NewForest(membership.NewDirectory(records[:410]), nil)
	require.InDelta(t, 8, fewFast.GetWeight(1e9)/fewFast.GetWeight(25e6), 0.01)
}
