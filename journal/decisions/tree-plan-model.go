//go:build ignore

// Command model estimates when a member's downlink becomes full, for several tree plans.
// It moves custody chunks only. Times are milliseconds.
package main

import (
	"cmp"
	"container/heap"
	"flag"
	"fmt"
	"math"
	"math/rand"
	"slices"
	"sort"
)

var (
	memberCount = flag.Int("members", 6000, "member count")
	hubCount    = flag.Int("hubs", 40, "hub count")
	maxDelay    = flag.Float64("max-delay", 60, "largest one-way delay")
	evenHubs    = flag.Bool("even-hubs", false, "deal the release order to the hubs in turn")
	evenRelays  = flag.Int("even-relays", 0, "1: spread a member's relayed chunks over the waves; 2: over the release order")
	relayCount  = flag.Int("relays", 8, "trees that a member relays")
	choiceCount = flag.Int("choices", 1, "a leaf takes the nearest of this many relays")
	byDeadline  = flag.Bool("deadline", false, "relays send by the receivers' slots")
	nearFirst   = flag.Int("near-first", 0, "1: a member relays the first-wave tree of its nearest hub; 2: of the shortest path")
	slack       = flag.Float64("slack", 1.2, "fanout limit relative to the mean")
	hubFanout   = flag.Int("hub-fanout", 0, "relays that a hub serves in a tree; the others form tiers (default: all)")
	tierFanout  = flag.Int("tier-fanout", 8, "relays that a relay serves")
	headedShare = flag.Float64("headed", 1, "share of the trees that have a hub; the publisher serves one member in the others")
	seed        = flag.Int64("seed", 1, "random seed")
)

const chunkTime, hubChunkTime, verifyTime = 5.72, 0.143, 4.0

type item struct {
	key      float64
	to, tree int
}
type items []item

func (q items) Len() int           { return len(q) }
func (q items) Less(i, j int) bool { return q[i].key < q[j].key }
func (q items) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *items) Push(x any)        { *q = append(*q, x.(item)) }
func (q *items) Pop() any          { x := (*q)[len(*q)-1]; *q = (*q)[:len(*q)-1]; return x }

type node struct {
	x, y, sendTime, downFreeAt, start float64
	isSending                         bool
	queue                             items
	trees                             []int
	children                          map[int][]item
	ranks                             map[int]float64
	upStart                           float64
	sentCount                         int
	receivedCount                     int
}

func getDelay(a, b *node) float64 { return 10 + (*maxDelay-10)*min(1, math.Hypot(a.x-b.x, a.y-b.y)) }

func main() {
	flag.Parse()
	random := rand.New(rand.NewSource(*seed))
	nodes := make([]*node, 1+*hubCount+*memberCount)
	for i := range nodes {
		nodes[i] = &node{x: random.Float64(), y: random.Float64(), sendTime: chunkTime, children: map[int][]item{}}
		if i <= *hubCount {
			nodes[i].sendTime = hubChunkTime
		}
	}
	// A tree's number is its release position: wave*128 + column.
	hubs := make([]int, 768)
	for tree := range hubs {
		hubs[tree] = 1 + tree%*hubCount
	}
	if !*evenHubs {
		random.Shuffle(768, func(i, j int) { hubs[i], hubs[j] = hubs[j], hubs[i] })
	}
	var relays, leaves [768][]int
	for i := 1 + *hubCount; i < len(nodes); i++ {
		n, columns := nodes[i], random.Perm(128)[:8]
		if *nearFirst > 0 {
			cost := func(c int) float64 {
				return getDelay(nodes[hubs[c]], n) + float64(*nearFirst-1)*getDelay(nodes[0], nodes[hubs[c]])
			}
			sort.Slice(columns, func(a, b int) bool { return cost(columns[a]) < cost(columns[b]) })
		}
		for _, c := range columns {
			for wave := range 6 {
				n.trees = append(n.trees, wave*128+c)
			}
		}
		isRelay := map[int]bool{}
		switch *evenRelays {
		case 0:
			for k := range *relayCount {
				isRelay[random.Intn(6)*128+columns[k%8]] = true
			}
		case 1:
			for k := range *relayCount {
				wave := k
				if k >= 6 {
					wave = 1 + random.Intn(5)
				}
				isRelay[wave*128+columns[k%8]] = true
			}
		case 2:
			sort.Ints(n.trees)
			offset := random.Float64()
			n.ranks = map[int]float64{}
			shift, fraction := random.Intn(*relayCount), random.Float64()
			for k := range *relayCount {
				tree := n.trees[int((float64(k)+offset)*48/float64(*relayCount))]
				isRelay[tree], n.ranks[tree] = true, float64((k*5+shift)%*relayCount)+fraction
			}
		}
		sort.Ints(n.trees)
		for _, tree := range n.trees {
			if isRelay[tree] {
				relays[tree] = append(relays[tree], i)
			} else {
				leaves[tree] = append(leaves[tree], i)
			}
		}
	}
	leafDelay, leafCount := 0.0, 0.0
	for tree := range 768 {
		source, firstCount := hubs[tree], cmp.Or(*hubFanout, len(relays[tree]))
		if random.Float64() < *headedShare {
			nodes[0].children[tree] = []item{{float64(tree), source, tree}}
		} else {
			source, firstCount = 0, 1
		}
		// A member's ranks are evenly spaced, so it is in the upper tiers of about as many trees as any other.
		slices.SortFunc(relays[tree], func(a, b int) int { return cmp.Compare(nodes[a].ranks[tree], nodes[b].ranks[tree]) })
		for index, r := range relays[tree] {
			parent, key := source, float64(tree)
			if index >= firstCount {
				parent, key = relays[tree][(index-firstCount) / *tierFanout], key-1e4
			}
			nodes[parent].children[tree] = append(nodes[parent].children[tree], item{key, r, tree})
		}
		fanouts := map[int]int{}
		limit := 1 + int(*slack*float64(len(leaves[tree]))/float64(len(relays[tree])))
		for _, l := range leaves[tree] {
			best, tried := -1, 0
			for _, k := range random.Perm(len(relays[tree])) {
				r := relays[tree][k]
				if tried >= *choiceCount && best >= 0 {
					break
				}
				tried++
				if fanouts[r] < limit && (best < 0 || getDelay(nodes[r], nodes[l]) < getDelay(nodes[best], nodes[l])) {
					best = r
				}
			}
			fanouts[best]++
			key := float64(tree)
			if *byDeadline {
				key = float64(sort.SearchInts(nodes[l].trees, tree))*chunkTime - getDelay(nodes[best], nodes[l])
			}
			nodes[best].children[tree] = append(nodes[best].children[tree], item{key, l, tree})
			leafDelay, leafCount = leafDelay+getDelay(nodes[best], nodes[l]), leafCount+1
		}
	}
	// An event's tree is -1 for a free uplink, below 768 for a verified chunk, and otherwise a first byte.
	var events items
	for tree := range 768 {
		heap.Push(&events, item{float64(tree) * 1e-6, 0, tree})
	}
	for len(events) > 0 {
		e := heap.Pop(&events).(item)
		n := nodes[e.to]
		switch {
		case e.tree >= 768:
			n.downFreeAt = max(n.downFreeAt, e.key) + n.sendTime
			if n.receivedCount++; n.receivedCount <= 36 {
				n.start = n.downFreeAt - float64(n.receivedCount)*chunkTime
			}
			heap.Push(&events, item{n.downFreeAt + verifyTime, e.to, e.tree - 768})
			continue
		case e.tree >= 0:
			for _, child := range n.children[e.tree] {
				heap.Push(&n.queue, child)
			}
		default:
			n.isSending = false
		}
		if !n.isSending && len(n.queue) > 0 {
			next := heap.Pop(&n.queue).(item)
			n.isSending = true
			if n.sentCount < 24 {
				n.upStart = e.key - float64(n.sentCount)*chunkTime
			}
			n.sentCount++
			heap.Push(&events, item{e.key + n.sendTime, e.to, -1})
			heap.Push(&events, item{e.key + getDelay(n, nodes[next.to]), next.to, next.tree + 768})
		}
	}
	var starts, upStarts []float64
	for _, n := range nodes[1+*hubCount:] {
		starts, upStarts = append(starts, n.start), append(upStarts, n.upStart)
	}
	sort.Float64s(starts)
	sort.Float64s(upStarts)
	fmt.Printf("uplink full from p50 %.0f p99 %.0f; ", upStarts[len(starts)/2], upStarts[len(starts)*99/100])
	fmt.Printf("leaf hop %.0f; downlink full from p50 %.0f p90 %.0f p99 %.0f\n", leafDelay/leafCount, starts[len(starts)/2], starts[len(starts)*9/10], starts[len(starts)*99/100])
}
