package backfill

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// joinedRoundKey names the state that holds the joined round, as a big-endian
	// 64-bit integer.
	joinedRoundKey = "joined-round"
	undecidedRound = round.Number(math.MaxUint64)
	// maxDeferredRequests bounds joinedRound.deferred. A later request still works.
	maxDeferredRequests = 4096
)

// joinedRound is the first round that gets a verdict without being asked for.
type joinedRound struct {
	// number is 0 until the state is read, then undecidedRound until the node
	// first catches up.
	number    round.Number
	startedAt time.Duration
	// firstMissed is the round after the newest one stored at the start, or
	// undecidedRound if the store was empty.
	firstMissed round.Number
	// deferred holds the rounds whose verdict was requested before number was decided.
	deferred []round.Number
}

func (j *joinedRound) deferRequest(number round.Number) {
	if len(j.deferred) < maxDeferredRequests && !slices.Contains(j.deferred, number) {
		j.deferred = append(j.deferred, number)
	}
}

func (b *Backfiller) replayDeferredRequests() {
	deferred := b.joined.deferred
	b.joined.deferred = nil
	for _, number := range deferred {
		b.requestVerdict(number)
	}
}

// stateJob reads the joined round if number is 0, and otherwise writes it.
type stateJob struct {
	number round.Number
	err    error
}

func (*stateJob) GetQueue() core.Queue { return core.QueueCommit }

func (j *stateJob) Run(resources core.Resources) {
	if j.number != 0 {
		j.err = resources.Store.WriteState(joinedRoundKey, binary.BigEndian.AppendUint64(nil, j.number))
		return
	}
	// Unreadable state counts as absent: a verdict can always be asked for.
	if value, err := resources.Store.ReadState(joinedRoundKey); err == nil && len(value) == 8 {
		j.number = binary.BigEndian.Uint64(value)
	}
}

func (b *Backfiller) readJoinedRound() {
	b.joined.startedAt, b.joined.firstMissed = b.context.Now, undecidedRound
	if b.context.NewestRound > 0 {
		b.joined.firstMissed = b.context.NewestRound + 1
	}
	job := &stateJob{}
	b.context.StartJob(job, func() {
		if b.joined.number = job.number; job.number == 0 {
			b.joined.number = undecidedRound
		}
		b.surveyAllRounds()
		b.replayDeferredRequests()
		if b.syncer.GetStatus().IsCaughtUp {
			b.decideJoinedRound()
		}
	})
}

// decideJoinedRound picks, on the first start, the oldest round that may have
// been released since the process started.
func (b *Backfiller) decideJoinedRound() {
	if b.joined.number != undecidedRound {
		return
	}
	newest := b.context.NewestRound
	elapsedRounds := uint64((b.context.Now - b.joined.startedAt) / b.context.Config.Interval)
	b.joined.number = min(b.joined.firstMissed, max(1, newest-min(newest, elapsedRounds)))
	b.surveyRounds(b.joined.number, newest)
	b.replayDeferredRequests()
	b.writeJoinedRound()
}

func (b *Backfiller) writeJoinedRound() {
	job := &stateJob{number: b.joined.number}
	b.context.StartJob(job, func() {
		if job.err != nil {
			b.context.After(b.context.Config.Interval, b.writeJoinedRound)
		}
	})
}
