package rounds

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// The keys of joinState's fields. The first two values are big-endian 64-bit integers.
const (
	joinedRoundKey = "joined-round"
	firstStartKey  = "first-start"
	joinedTermKey  = "joined-term"
)

const undecidedRound = round.Number(math.MaxUint64)

// maxJoinDuration bounds the time before a restart that counts as part of the first catch-up.
// The clock of the first start may have been wrong by any amount.
const maxJoinDuration = time.Hour

// joinState is the durable record of when the node joined.
type joinState struct {
	// number is the first round that gets a verdict without being asked for. It is 0
	// until the state is read, then undecidedRound until the node first catches up.
	number round.Number
	// firstStartedAt is the local time of the first start with this store.
	firstStartedAt time.Time
	// term was the newest when number was decided, or is nil. A later term may
	// continue below number, with rounds that are released after the node joined.
	term *round.Term
}

// joinedRound decides joinState.
type joinedRound struct {
	joinState
	// startedAt is firstStartedAt on the monotonic clock.
	startedAt time.Duration
	// firstMissed is the round after the newest one stored at the start, or
	// undecidedRound if the store was empty.
	firstMissed round.Number
	retryTimer  *core.Timer
}

// JoinedRoundChanged is a notice that Table.GetJoinedRound has changed.
type JoinedRoundChanged struct{ core.EventMarker }

// GetJoinedRound returns the first round that gets a verdict unasked, or 0 if undecided.
func (t *Table) GetJoinedRound() round.Number {
	if t.joined.number == undecidedRound {
		return 0
	}
	return t.joined.number
}

// readJoinState treats unreadable state as absent: a verdict can always be asked for.
func readJoinState(source store.Store) (state joinState) {
	if value, err := source.ReadState(joinedRoundKey); err == nil && len(value) == 8 {
		state.number = binary.BigEndian.Uint64(value)
	}
	if value, err := source.ReadState(firstStartKey); err == nil && len(value) == 8 {
		state.firstStartedAt = time.UnixMilli(int64(binary.BigEndian.Uint64(value)))
	}
	if value, err := source.ReadState(joinedTermKey); err == nil && len(value) == round.TermBytes {
		state.term = new(round.DecodeTerm(value))
	}
	state.number = cmp.Or(state.number, undecidedRound)
	return state
}

func (s joinState) writeTo(resources core.Resources) error {
	target := resources.Store
	if s.number == undecidedRound {
		return target.WriteState(firstStartKey, binary.BigEndian.AppendUint64(nil, uint64(s.firstStartedAt.UnixMilli())))
	}
	if err := target.WriteState(joinedRoundKey, binary.BigEndian.AppendUint64(nil, s.number)); err != nil {
		return err
	}
	return target.WriteState(joinedTermKey, s.term.Encode())
}

func (t *Table) loadJoinState() {
	joined, startedAt, wall := &t.joined, t.context.Now, t.context.Wall
	joined.firstMissed = undecidedRound
	if t.context.NewestRound > 0 {
		joined.firstMissed = t.context.NewestRound + 1
	}
	var stored joinState
	t.context.RunFunction(core.QueueCommit, func(resources core.Resources) {
		stored = readJoinState(resources.Store)
	}, func() {
		joined.joinState, joined.firstStartedAt = stored, cmp.Or(stored.firstStartedAt, wall)
		// A clock that was set back makes the node sample more rounds, not fewer.
		elapsed := wall.Sub(joined.firstStartedAt).Abs()
		// A publisher that resumes releases two rounds at once, and the next up to a quarter of an interval early.
		joined.startedAt = startedAt - min(elapsed+t.context.Config.Interval*5/4, maxJoinDuration)
		if stored.number != undecidedRound {
			t.context.Notify(JoinedRoundChanged{})
		} else if stored.firstStartedAt.IsZero() {
			t.storeJoinState() // This process may end before it catches up.
		}
		if t.syncer.IsCaughtUp() {
			t.decideJoinedRound()
		}
	})
}

// decideJoinedRound picks, after the first catch-up, the oldest round that may have
// been released since the first start.
func (t *Table) decideJoinedRound() {
	joined := &t.joined
	if joined.number == 0 || joined.number != undecidedRound && joined.term != nil {
		return
	}
	joined.term = new(round.Term)
	if newest := t.context.NewestHeader; newest != nil {
		joined.term = &newest.Term
	}
	height := t.context.GetChainHeight()
	elapsedRounds := uint64((t.context.Now - joined.startedAt) / t.context.Config.Interval)
	t.lowerJoinedRound(min(joined.firstMissed, max(1, height-min(height, elapsedRounds))))
}

// includeLaterTerm lowers the joined round to a header whose term began after the node joined.
func (t *Table) includeLaterTerm(header *round.Header) {
	if term := t.joined.term; term != nil && header.Number < t.GetJoinedRound() && header.Term.Compare(*term) > 0 {
		t.lowerJoinedRound(header.Number)
	}
}

func (t *Table) lowerJoinedRound(number round.Number) {
	t.joined.number = min(t.joined.number, number)
	t.context.Notify(JoinedRoundChanged{})
	t.storeJoinState()
}

func (t *Table) storeJoinState() {
	t.context.StartTask(core.QueueCommit, t.joined.writeTo, func(err error) {
		if err != nil && !t.joined.retryTimer.IsPending() {
			t.joined.retryTimer = t.context.After(t.context.Config.Interval, t.storeJoinState)
		}
	})
}
