package confirmation

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// A downlink is slow if a chunk takes over slowChunkTime. Its queue holds few chunks, so their slots must not overlap.
const slowChunkTime = 20 * time.Millisecond

// getSlotTime returns how long a chunk's slot on a downlink lasts.
func (s *roundState) getSlotTime(chunk *chunkState, bitsPerSecond int64) time.Duration {
	transferTime := upload.GetTransferTime(s.stripes[chunk.stripe].chunkBytes, bitsPerSecond)
	return time.Duration(slotStretch * float64(transferTime))
}

func (s *roundState) hasExactSlots(member *membership.Record) bool {
	return !member.IsFullCustody() && upload.GetTransferTime(s.chunkBytes, s.plan.GetDownlink(member)) > slowChunkTime
}

// getSlotDelay returns the time from the release until a member's downlink is free for a custody
// chunk. All its parents derive the same slots, and so together send at its rate.
func (s *roundState) getSlotDelay(member *membership.Record, chunk *chunkState, isRelay bool) time.Duration {
	switch {
	case s.hasExactSlots(member):
		if s.exactSlots[member] == nil {
			s.exactSlots[member] = s.assignExactSlots(member)
		}
		return s.exactSlots[member][chunk.getIndex()]
	case isRelay:
		return 0
	default:
		return s.estimateLeafSlot(member, chunk)
	}
}

// assignExactSlots returns consecutive slots by chunk index. The chunks that member relays come first.
func (s *roundState) assignExactSlots(member *membership.Record) map[uint32]time.Duration {
	var relayed, others []*chunkState
	for column := range member.Columns.All() {
		for stripe := range s.stripeCount {
			if chunk := (&chunkState{column: column, stripe: stripe}); s.isRelay(member, chunk) {
				relayed = append(relayed, chunk)
			} else {
				others = append(others, chunk)
			}
		}
	}
	slices.SortFunc(relayed, s.compareRelease)
	slices.SortFunc(others, s.compareRelease)
	slots, delay := map[uint32]time.Duration{}, s.getHopTime(firstChunkHops)
	for _, chunk := range append(relayed, others...) {
		slots[chunk.getIndex()] = delay
		delay += s.getSlotTime(chunk, s.plan.GetDownlink(member))
	}
	return slots
}

func (s *roundState) isRelay(member *membership.Record, chunk *chunkState) bool {
	return s.plan.IsRelay(member, assignment.GetTree(chunk.column, chunk.stripe))
}

// getCustodyShare returns the share of a member's custody chunks that leave the publisher before chunk.
func (s *roundState) getCustodyShare(member *membership.Record, chunk *chunkState) float64 {
	index := assignment.GetReleaseIndex(member.Columns, s.stripeCount, chunk.column, chunk.stripe)
	return float64(index) / float64(member.Columns.Len()*s.stripeCount)
}

// estimateLeafSlot spreads a leaf's chunks by their positions in the release order.
func (s *roundState) estimateLeafSlot(leaf *membership.Record, chunk *chunkState) time.Duration {
	columnBytes := s.stripeCount * s.chunkBytes
	custodyTime := float64(upload.GetTransferTime(leaf.Columns.Len()*columnBytes, s.plan.GetDownlink(leaf)))
	// A slower member than most is still busy with the chunks that it relays, in proportion to its uplink.
	busyTime := 0.0
	if !leaf.IsFullCustody() {
		usualTime := s.plan.MeanColumnCount * float64(upload.GetTransferTime(columnBytes, s.plan.MedianDownlink))
		excessTime := max(0, custodyTime-usualTime)
		relayShare := s.plan.RelayShare * min(1, s.plan.GetWeight(s.plan.GetUplink(leaf)))
		busyTime = relayShare * excessTime * s.plan.MeanColumnCount / float64(leaf.Columns.Len())
	}
	startTime := busyTime + min(float64(s.hopTime)*1.5, busyTime)
	offset := slotStretch * s.getCustodyShare(leaf, chunk) * (custodyTime - busyTime)
	return s.getHopTime(firstLeafHops) + time.Duration(startTime+offset)
}
