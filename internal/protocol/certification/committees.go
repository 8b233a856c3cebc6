package certification

import (
	"encoding/binary"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// CommitteeHistoryKey is the key of the committeeHistory among the store's states.
	CommitteeHistoryKey = "committees"
	// maxPendingCheckpoints bounds the checkpoints that wait for a read of the store.
	maxPendingCheckpoints = 16
)

// committeeHistory holds the committee that a node first learned for each round. It is
// stored as configuration (8 bytes, big-endian) and the encoded ranges.
type committeeHistory struct {
	// configuration is the highest version whose base and launch the ranges reflect.
	configuration uint64
	ranges        round.CommitteeRanges
}

// addCheckpoint returns h with the rounds that follow its last one. Only the registry key's base or launch
// takes back a statement. floor is the node's oldest retained round.
func (h committeeHistory) addCheckpoint(file *network.File, added checkpoint.Contents, floor round.Number) committeeHistory {
	if h.configuration < file.LaunchVersion && file.LaunchVersion <= added.Term.Configuration {
		last := added.Round.Number
		if ranges := added.Committees.Ranges; len(ranges) > 0 {
			last = ranges[0].First - 1
		}
		h.ranges = h.ranges.Clip(1, last)
	}
	h = h.applyBase(file)
	if added.Term.Configuration >= h.configuration {
		h = committeeHistory{added.Term.Configuration, h.ranges.Append(added.Committees.Ranges.Clip(1, added.Round.Number)...)}
	}
	// A flood of new ranges must not displace those of retained rounds.
	for len(h.ranges) > round.MaxCommitteeRangeCount && h.ranges[0].Last < floor {
		h.ranges = h.ranges[1:]
	}
	h.ranges = h.ranges[:min(len(h.ranges), round.MaxCommitteeRangeCount)]
	return h
}

// applyBase returns h up to the base of file, if it precedes that. A base invalidates the stored proof,
// from which a restart would derive the last ranges, so they come from the base's checkpoint.
func (h committeeHistory) applyBase(file *network.File) committeeHistory {
	base := file.Base
	if h.configuration >= base.Version {
		return h
	}
	var last round.Number
	if base.Header != nil {
		last = base.Header.Number
	}
	ranges := h.ranges
	if decided := checkpoint.GetBase(file); decided != nil {
		ranges = ranges.Append(decided.Committees.Ranges...)
	}
	return committeeHistory{base.Version, ranges.Clip(1, last)}
}

// CommitteeRecorder is the component that remembers which committee certified which rounds. A key rotation
// signs what most voters have recorded, and the replaced keys can then certify no round with another committee.
//
// Each checkpoint lists those ranges, so a node learns the ones from before it joined. But whoever has both keys can
// seat a committee, and commit any list with it. The history therefore only grows at its end, whatever a later
// checkpoint says. It is written only when the stored proof could not restore it, which is rare.
//
// On a publisher, the recorder also maintains the checkpoint's list.
type CommitteeRecorder struct {
	context *core.Context
	headers HeaderSource
	// voter is nil on a publisher.
	voter            *election.Voter
	history, durable committeeHistory
	// pending is in the order of arrival. It is not processed while isReading is set.
	pending              []*checkpoint.Checkpoint
	isReading, isWriting bool
	// hasReadEarlierRounds is set once the store was searched for rounds before the first list.
	hasReadEarlierRounds bool
	// parent is that of the last term that this publisher won, or nil.
	parent *round.Header
}

// NewCommitteeRecorder returns a recorder that reads its history at core.Started. voter is nil on a publisher.
func NewCommitteeRecorder(context *core.Context, headers HeaderSource, voter *election.Voter) *CommitteeRecorder {
	return &CommitteeRecorder{context: context, headers: headers, voter: voter, isReading: true}
}

// HandleEvent implements core.Component.
func (c *CommitteeRecorder) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		c.loadHistory()
	case election.TermWon:
		c.parent = event.Parent
	case core.CheckpointLearned:
		c.pending = append(c.pending[:min(len(c.pending), maxPendingCheckpoints-1)], event.Proof.Checkpoint)
		c.recordPending()
	}
}

// GetRanges returns the history, with the rounds that this node has voted for since.
func (c *CommitteeRecorder) GetRanges() round.CommitteeRanges {
	if c.isReading {
		return c.history.ranges
	}
	var signed checkpoint.Contents // The zero value adds only the base.
	if newest := c.getSignedCheckpoint(); newest != nil {
		signed = newest.Contents
	}
	return c.extendHistory(c.history, signed).ranges
}

// AmendProposal implements SectionSource.
func (c *CommitteeRecorder) AmendProposal(committed checkpoint.Contents, next *checkpoint.Contents) (isDue bool) {
	ranges := committed.Committees.Ranges
	if len(ranges) == 0 && committed.Round.Number > 0 {
		if c.isReading {
			return false
		}
		ranges = c.history.ranges.Clip(1, committed.Round.Number)
	}
	own := round.CommitteeRange{Committee: next.Term.Committee, First: 1, Last: next.Round.Number}
	if c.parent != nil {
		// The term gives up the rounds from the inherited checkpoint to its parent, but they may have certificates.
		ranges = ranges.Append(round.CommitteeRange{Committee: c.parent.Term.Committee, First: committed.Round.Number + 1, Last: c.parent.Number})
		own.First = c.parent.Number + 1
	}
	next.SetCommittees(ranges.Append(own))
	return false
}

func (c *CommitteeRecorder) getSignedCheckpoint() *checkpoint.Checkpoint {
	if c.voter == nil {
		return nil
	}
	return c.voter.GetSignedCheckpoint()
}

func (c *CommitteeRecorder) extendHistory(history committeeHistory, added checkpoint.Contents) committeeHistory {
	return history.addCheckpoint(c.context.Config.Network, added, c.headers.GetFloorRound())
}

// loadHistory starts with an empty history if the stored one is missing or damaged.
func (c *CommitteeRecorder) loadHistory() {
	var stored committeeHistory
	c.context.StartTask(core.QueueCommit, func(resources core.Resources) error {
		encoded, err := resources.Store.ReadState(CommitteeHistoryKey)
		if err == nil && len(encoded) >= 8 {
			stored.configuration = binary.BigEndian.Uint64(encoded)
			stored.ranges, _ = round.DecodeCommitteeRanges(encoded[8:]) // The store has verified its checksum.
		}
		return err
	}, func(err error) {
		if err != nil && (!store.IsMissingOrDamaged(err) || store.MayBecomeReadable(err)) {
			c.context.After(retryPeriod, c.loadHistory)
			return
		}
		c.history, c.durable, c.isReading = stored, stored, false
		c.recordPending()
	})
}

func (c *CommitteeRecorder) recordPending() {
	for !c.isReading && len(c.pending) > 0 {
		learned := c.pending[0]
		if ranges := learned.Committees.Ranges; len(c.history.ranges) == 0 && !c.hasReadEarlierRounds && len(ranges) > 0 && ranges[0].First > c.headers.GetFloorRound() {
			// The publisher of an upgrade lists only the rounds that it had not pruned.
			c.hasReadEarlierRounds = true
			c.recordStoredHeaders(learned.Contents, ranges[0].First-1)
			continue
		}
		c.pending = c.pending[1:]
		if len(learned.Committees.Ranges) == 0 && learned.Round.Number > c.history.ranges.GetLastRound() {
			c.recordStoredHeaders(learned.Contents, learned.Round.Number)
			continue
		}
		// A voter may lack the proof of its last votes, whose rounds a forged proof could otherwise claim.
		if signed := c.getSignedCheckpoint(); signed != nil {
			voted := signed.Contents
			voted.Round.Number = min(voted.Round.Number, learned.Round.Number)
			c.history = c.extendHistory(c.history, voted)
		}
		c.history = c.extendHistory(c.history, learned.Contents)
		c.storeHistory(learned.Contents)
	}
}

// recordStoredHeaders records the rounds up to last, which the list of learned lacks. A checkpoint of format 1 has none.
func (c *CommitteeRecorder) recordStoredHeaders(learned checkpoint.Contents, last round.Number) {
	described, first := learned, c.history.ranges.GetLastRound()+1
	c.isReading = true
	c.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		described.Committees.Ranges = readCommitteeRanges(resources.Store, first, last)
	}, func() {
		c.history, c.isReading = c.extendHistory(c.history, described), false
		c.storeHistory(learned)
		c.recordPending()
	})
}

// storeHistory writes the history unless a restart would derive it from proven, the
// checkpoint of the stored proof. After a failure, the next checkpoint repeats the write.
func (c *CommitteeRecorder) storeHistory(proven checkpoint.Contents) {
	if c.isWriting || slices.Equal(c.extendHistory(c.durable, proven).ranges, c.history.ranges) {
		return
	}
	written := c.history
	c.isWriting = true
	c.context.WriteState(core.QueueCommit, CommitteeHistoryKey, func() ([]byte, error) {
		return append(binary.BigEndian.AppendUint64(nil, written.configuration), written.ranges.Encode()...), nil
	}, func(err error) {
		if c.isWriting = false; err == nil {
			c.durable = written
		}
	})
}

// readCommitteeRanges describes the stored chain from first to last. Within a configuration no committee acts
// again after its successor, so a bisection finds all. The rounds of an unreadable header between two committees stay unknown.
func readCommitteeRanges(source store.Store, first, last round.Number) (ranges round.CommitteeRanges) {
	var chain []round.ID
	oldest, _ := source.GetBounds()
	rounds, _ := source.ListRounds(max(first, oldest), last) // After an error it still lists the readable rounds.
	for _, stored := range rounds {
		if index := slices.IndexFunc(stored.Variants, func(variant store.Variant) bool { return !variant.IsSuperseded }); index >= 0 {
			chain = append(chain, round.ID{Number: stored.Number, Hash: stored.Variants[index].Hash})
		}
	}
	for len(chain) > 0 {
		start, err := source.ReadHeader(chain[0])
		if err != nil {
			chain = chain[1:]
			continue
		}
		// The rounds up to chain[low] have the committee of start, and those from chain[high] on do not.
		low := 0
		for high := len(chain); high-low > 1; {
			middle := (low + high) / 2
			switch header, err := source.ReadHeader(chain[middle]); {
			case err != nil:
				chain, high = slices.Delete(chain, middle, middle+1), high-1
			case header.Term.Configuration == start.Term.Configuration && header.Term.Committee == start.Term.Committee:
				low = middle
			default:
				high = middle
			}
		}
		ranges = ranges.Append(round.CommitteeRange{Committee: start.Term.Committee, First: start.Number, Last: chain[low].Number})
		chain = chain[low+1:]
	}
	return ranges
}
