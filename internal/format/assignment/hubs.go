package assignment

import (
	"cmp"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// rateSpread bounds the effect of unusual records: a rate counts as at most
// rateSpread times the median, and a hub has 1/rateSpread of the fastest one's.
const rateSpread = 8

// usualRateSpread is the ratio within which a rate counts as the usual one.
const usualRateSpread = 1.7

// quotaWaves are the numbers of waves after which each hub has at most its quota. Only the
// first waves decide when downlinks fill, and each further bound moves more trees when a hub joins.
var quotaWaves = [...]int{1, 2, LaneCount}

// Hub is a full-custody node that heads trees.
type Hub struct {
	Record *membership.Record
	// Rate is the uplink that it counts with, in bits per second.
	Rate int64
}

// listHubs returns the full-custody nodes that are fast enough to be hubs. A rate above
// sufficientRate always is, or one inflated record would remove half of the hubs or more.
func listHubs(directory *membership.Directory, sufficientRate int64) []Hub {
	var hubs []Hub
	var rates []int64
	for _, record := range directory.ListFullCustody() {
		rate := boundRate(min(directory.GetUplink(record), directory.GetDownlink(record)))
		hubs, rates = append(hubs, Hub{record, rate}), append(rates, rate)
	}
	if len(hubs) == 0 {
		return nil
	}
	highest := min(getRateLimit(rates), slices.Max(rates))
	for index := range hubs {
		hubs[index].Rate = min(hubs[index].Rate, highest)
	}
	return slices.DeleteFunc(hubs, func(hub Hub) bool { return rateSpread*hub.Rate <= highest && hub.Rate <= sufficientRate })
}

// getRateClass returns the exponent of the power of two that stands for a ratio to the usual
// rate. Class 0 is wider than the others, so that errors of measurement move no role.
func getRateClass(ratio float64) int {
	if ratio > 1/usualRateSpread && ratio < usualRateSpread {
		return 0
	}
	_, exponent := math.Frexp(ratio / math.Sqrt2)
	return exponent
}

// quantizeHubs returns hubs, which must not be empty, with each rate replaced by the weight of its class.
func quantizeHubs(hubs []Hub) []Hub {
	const medianWeight = 1 << 10
	byRate := slices.SortedFunc(slices.Values(hubs), func(a, b Hub) int { return cmp.Compare(a.Rate, b.Rate) })
	median, quantized := float64(byRate[len(hubs)/2].Rate), slices.Clone(hubs)
	for index, hub := range hubs {
		quantized[index].Rate = max(1, int64(math.Ldexp(medianWeight, getRateClass(float64(hub.Rate)/median))))
	}
	return quantized
}

func isSameHub(a, b Hub) bool { return a.Record.NodeID == b.Record.NodeID && a.Rate == b.Rate }

// maxRate keeps the sums and products of advertised rates from overflowing.
const maxRate = 1e12

func boundRate(bitsPerSecond int64) int64 { return min(max(bitsPerSecond, 1), maxRate) }

func getRateLimit(rates []int64) int64 {
	slices.Sort(rates)
	return rateSpread * rates[(len(rates)-1)/2]
}

// AssignHubs returns the index in hubs, which must not be empty, of each tree's hub.
// It is rendezvous hashing with bounded loads, for each of quotaWaves: in the order of their hashes,
// each pair of a tree and a hub is matched unless the tree has a hub or the hub has its
// quota of the waves so far, which is in proportion to its rate and rounded up. Plain
// rendezvous hashing would give some of 40 hubs twice their share of the first wave.
func AssignHubs(hubs []Hub) (assigned [TreeCount]int) {
	var totalRate int64
	for _, hub := range hubs {
		totalRate += hub.Rate
	}
	var scores [TreeCount]uint64
	earlierCounts := make([]int, len(hubs))
	startWave := 0
	for _, endWave := range quotaWaves {
		// Deferred acceptance gives that matching without sorting all pairs.
		held := make([][]Tree, len(hubs))
		for tree := range Tree(TreeCount) {
			for unmatched := tree; tree.getWave() >= startWave && tree.getWave() < endWave; {
				index := findNextHub(hubs, unmatched, scores[unmatched])
				assigned[unmatched], scores[unmatched] = index, getHubScore(hubs, index, unmatched)
				held[index] = append(held[index], unmatched)
				if int64(earlierCounts[index]+len(held[index])-1)*totalRate < int64(endWave)*round.ColumnCount*hubs[index].Rate {
					break
				}
				unmatched = slices.MaxFunc(held[index], func(a, b Tree) int { return cmp.Compare(scores[a], scores[b]) })
				held[index] = slices.DeleteFunc(held[index], func(other Tree) bool { return other == unmatched })
			}
		}
		for index, trees := range held {
			earlierCounts[index] += len(trees)
		}
		startWave = endWave
	}
	return assigned
}

// getHubScore is positive. Its low bits are the hub's index, which breaks ties.
func getHubScore(hubs []Hub, index int, tree Tree) uint64 {
	return HashNode(hubs[index].Record.NodeID, hubSalt+uint64(tree))<<32 | uint64(index+1)
}

// findNextHub returns the index of the hub with the lowest score above previous, or -1.
func findNextHub(hubs []Hub, tree Tree, previous uint64) int {
	best, bestScore := -1, uint64(0)
	for index := range hubs {
		if score := getHubScore(hubs, index, tree); score > previous && (best < 0 || score < bestScore) {
			best, bestScore = index, score
		}
	}
	return best
}
