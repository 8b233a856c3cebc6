package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/seal"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxConcurrentReads bounds the rounds whose payload a scan reads at once.
	maxConcurrentReads = 32
	readRetryDelay     = time.Second
	// maxIdleRoundCount is the run of counted rounds without an index that shows the token
	// table to be empty. Any other table is written in every epoch.
	maxIdleRoundCount = 16 * tokens.MaxEpochRounds
)

// countedRound is what a scan has read of a round that counts.
type countedRound struct {
	id         round.ID
	releasedAt time.Time
	// age is a lower bound on the time since the round's acknowledgements.
	age     time.Duration
	entries []round.IndexEntry
	// record is nil if the round has none.
	record              *wire.ReservedRecord
	isDurabilityReduced bool
	// isRead is set once entries and record are those of the round's index.
	isRead bool
}

// chainScan reads a committed chain backward: down to the round that an earlier scan
// reached, or else until it has the token table and the submissions of entryLifetime.
type chainScan struct {
	context *core.Context
	source  Source
	target  *checkpoint.Checkpoint
	// base is the target round of the earlier scan. It is zero if there was none, and
	// becomes zero if target does not descend from it.
	base round.ID
	// isStored reports whether the publisher's disk has what reading the round would supply.
	isStored   func(*round.Header) bool
	onFinished func()

	// next is the newest round that is not in rounds.
	next round.ID
	// headers may hold that of next, and child is the header before it.
	headers []*round.Header
	child   *round.Header
	age     time.Duration
	// rounds is descending. readingCount of them are not read yet.
	rounds           []*countedRound
	readingCount     int
	isLoadingHeaders bool
	// hasReachedUnsealed is set at a round from before checkpoints, which has no record.
	hasReachedUnsealed bool
	// commitTime is how long new rounds have been committed during the scan. failingSince
	// holds its value at the first failed read of each round.
	commitTime   time.Duration
	failingSince map[round.Number]time.Duration
	// hasTimedOut is set once a round has exceeded LossTimeout. No other is awaited after that.
	hasTimedOut bool
	// lostRound is the newest round that was given up, or 0.
	lostRound round.Number
	// lastFailure is the error of the latest failed attempt.
	lastFailure error
}

func (s *chainScan) getOldestRound() round.Number {
	newest := s.target.Round.Number
	windowStart := newest - min(newest, s.context.Config.GetWindowRounds(newest)) + 1
	return max(s.target.FirstRound, s.source.GetFloorRound(), windowStart)
}

// advanceScan starts every read that is due, and ends the scan when none is left.
func (s *chainScan) advanceScan() {
	for !s.isLoadingHeaders && s.readingCount < maxConcurrentReads {
		s.next = s.target.SkipGap(s.next)
		if s.next.Number <= s.base.Number && s.next != s.base {
			s.base = round.ID{}
		}
		if !s.needsNextRound() {
			if s.readingCount == 0 {
				s.onFinished()
			}
			return
		}
		index := slices.IndexFunc(s.headers, func(header *round.Header) bool { return header.ID == s.next })
		if index >= 0 {
			s.addRound(s.headers[index])
		} else {
			s.loadHeaders()
		}
	}
}

func (s *chainScan) needsNextRound() bool {
	if s.next == s.base || s.next.Number < s.getOldestRound() || s.child != nil && s.child.Term.IsZero() {
		return false
	}
	if s.age < entryLifetime {
		return true
	}
	// The newest index says where the token table starts.
	index := slices.IndexFunc(s.rounds, func(counted *countedRound) bool { return counted.isRead })
	if index < 0 {
		return s.readingCount == 0 && !s.hasReachedUnsealed && len(s.rounds) < maxIdleRoundCount
	}
	firstRound := s.rounds[index].record.GetFirstTokenRound()
	return firstRound > 0 && s.next.Number >= firstRound
}

func (s *chainScan) loadHeaders() {
	s.isLoadingHeaders = true
	first := min(s.next.Number, max(s.base.Number+1, s.getOldestRound()))
	s.source.ReadHeaders(s.next, first, func(headers []*round.Header) {
		if len(headers) == 0 {
			err := fmt.Errorf("the header of round %d: %w", s.next.Number, errUnavailable)
			if s.scheduleRetry(s.next.Number, nil, err, s.loadHeaders) {
				return
			}
			s.next = s.base // Nothing links the earlier rounds to the checkpoint.
		}
		s.headers, s.isLoadingHeaders = headers, false
		s.advanceScan()
	})
}

func (s *chainScan) addRound(header *round.Header) {
	// Neither a publisher's clock nor a time without certificates, in which the
	// acknowledgements of earlier rounds wait too, may shorten the retry window.
	if s.child != nil && s.child.CertifiedAncestors != 0 {
		s.age += min(max(0, s.child.ReleasedAt.Sub(header.ReleasedAt)), s.context.Config.Interval)
	}
	counted := &countedRound{id: header.ID, releasedAt: header.ReleasedAt, age: s.age}
	s.rounds, s.child, s.next = append(s.rounds, counted), header, header.GetParentID()
	s.hasReachedUnsealed = header.Number < s.target.FirstSealedRound
	if header.IndexBytes > 0 {
		s.readingCount++
		s.readRound(header, counted)
	}
}

// readRound reads the index, the record and the seal of a round, in that order.
func (s *chainScan) readRound(header *round.Header, counted *countedRound) {
	finish := func() {
		s.readingCount--
		s.advanceScan()
	}
	read := func(extent round.Extent, parse func([]byte) error) {
		s.source.ReadPayload(header, extent, func(payload []byte, err error) {
			if err != nil {
				if !s.scheduleRetry(header.Number, header, err, func() { s.readRound(header, counted) }) {
					finish()
				}
			} else if err := parse(payload); err != nil {
				s.skipRound(header.Number, err)
				finish()
			}
		})
	}
	read(header.GetIndexExtent(), func(index []byte) error {
		entries, recordExtent, err := splitIndex(header, index)
		counted.entries = entries
		if err == nil && recordExtent.Length == 0 {
			s.readSeal(counted, finish)
		} else if err == nil {
			read(recordExtent, func(encoded []byte) (err error) {
				if counted.record, err = decodeRecord(encoded, len(entries)); err == nil {
					s.readSeal(counted, finish)
				}
				return err
			})
		}
		return err
	})
}

// readSeal completes counted. If the store lacks the seal, the directory decides the durability.
func (s *chainScan) readSeal(counted *countedRound, onFinished func()) {
	id, directory, isReduced := counted.id, s.context.Directory, false
	s.context.RunFunction(core.QueueRead, func(resources core.Resources) {
		if encoded, err := resources.Store.ReadSeal(id); err == nil && len(encoded) == seal.Bytes {
			isReduced = (*seal.Seal)(encoded).IsDurabilityReduced()
			return
		}
		coveredCount := 0
		for column := range round.ColumnCount {
			coveredCount += min(1, len(directory.ListCustodians(column)))
		}
		isReduced = coveredCount < round.DataColumnCount
	}, func() {
		counted.isRead, counted.isDurabilityReduced = true, isReduced
		onFinished()
	})
}

// scheduleRetry reports whether it will call retry, or else the round is given up.
// header is nil if that is what could not be read.
func (s *chainScan) scheduleRetry(number round.Number, header *round.Header, err error, retry func()) bool {
	if _, hasFailed := s.failingSince[number]; !hasFailed {
		s.failingSince[number] = s.commitTime
	}
	s.hasTimedOut = s.hasTimedOut || s.commitTime-s.failingSince[number] >= LossTimeout
	switch s.lastFailure = err; {
	case number < s.source.GetFloorRound():
		return false
	case s.hasTimedOut || header != nil && s.isStored(header):
		s.skipRound(number, err)
		return false
	}
	s.context.After(readRetryDelay, retry)
	return true
}

func (s *chainScan) skipRound(number round.Number, err error) {
	s.lostRound = max(s.lostRound, number)
	s.context.Notify(RoundSkipped{Number: number, Err: err})
}
