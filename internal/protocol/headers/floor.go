package headers

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// floorProbeCount members are asked for the headers below a floor that lies inside the window.
const floorProbeCount = 8

// floorPageRounds are listed at a time in the search for a header that proves an expiry, which spans at most one window.
const floorPageRounds = 256

// floorProbe looks for retained rounds below the floor, which a rewind of the chain can create.
type floorProbe struct {
	replyCount int
	isRunning  bool
}

// LowerFloorRound records that the store accepts the rounds from number on again.
func (s *Syncer) LowerFloorRound(number round.Number) {
	if number < s.floorRound {
		s.context.Notify(core.StoreChanged{Rounds: store.Range{First: number, Last: s.floorRound}})
		s.floorRound, s.oldestReports, s.floorProbe.replyCount = number, nil, 0
	}
}

func (s *Syncer) probeBelowFloor() {
	probe := &s.floorProbe
	if probe.isRunning || probe.replyCount >= floorProbeCount || s.floorRound == 1 || !s.IsCaughtUp() {
		return
	}
	first := max(s.GetWindow().FirstRound, s.floorRound-min(s.floorRound, wire.MaxRoundsPerRequest))
	if first >= s.floorRound {
		return
	}
	for _, peer := range s.chooseMembers(1, nil) {
		probe.isRunning = true
		s.sendRequest(peer, first, int(s.floorRound-first), func(reply *wire.HeadersReply) {
			probe.isRunning = false
			if reply != nil {
				probe.replyCount++
			}
		})
	}
}

// adoptPrunedBound raises the floor toward claimed, below which a quorum of members has pruned.
// A shorter interval lengthens the window but brings no pruned round back, so a round that is
// outside an earlier window by number has also expired if its release time has.
func (s *Syncer) adoptPrunedBound(claimed round.Number) {
	window := s.GetWindow()
	s.RaiseFloorRound(min(claimed, window.FirstRound))
	height := s.context.GetChainHeight()
	claimed = min(claimed, s.context.Config.GetPruningLimit(height))
	if claimed <= s.floorRound {
		return
	}
	var rounds []store.Round
	s.context.RunFunction(core.QueueBackground, func(resources core.Resources) {
		// The rounds from claimed on can lack a header at every node, so the first later one also counts.
		for first := claimed - min(claimed, wire.MaxRoundsPerRequest); first <= height; first += floorPageRounds {
			page, _ := resources.Store.ListRounds(first, first+floorPageRounds-1) // The next reply repeats a failed listing.
			if rounds = append(rounds, page...); len(page) > 0 && page[len(page)-1].Number >= claimed {
				break
			}
		}
	}, func() {
		for _, stored := range rounds {
			if !slices.ContainsFunc(stored.Variants, func(variant store.Variant) bool { return !variant.ReleasedAt.Before(window.Cutoff) }) {
				s.RaiseFloorRound(min(claimed, stored.Number+1))
			}
		}
	})
}
