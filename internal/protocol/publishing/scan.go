package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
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
	term       round.Term
	releasedAt time.Time
	// age is a lower bound on the time since the round's acknowledgements.
	age     time.Duration
	entries []round.IndexEntry
	// record is nil if the round has none.
	record *wire.ReservedRecord
	// isRead is set once entries and record are those of the round's index.
	isRead  bool
	hasRows bool
}

// chainScan reads a committed chain backward: down to the round that an earlier scan
// reached, or else until it has the token table and the submissions of entryLifetime.
type chainScan struct {
	context *core.Context
	source  Source
	target  *checkpoint.Checkpoint
	// base is the target round of the earlier scan. It is zero if there was none, and
	// becomes zero if target does not descend from it.
	base       round.ID
	stored     storedRounds
	onFinished func()
	// isCanceled ends the scan without a call of onFinished.
	isCanceled bool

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
	// commitTime is how long this publisher has committed new rounds during the scan. failingSince
	// holds its value at the first failed read of each round.
	commitTime   time.Duration
	failingSince map[round.Number]time.Duration
	// hasTimedOut is set once a round has exceeded LossTimeout. No other is awaited after that.
	hasTimedOut bool
	// lostRound is the newest round whose read was given up, or 0.
	lostRound round.Number
	// lostHeader is zero, or the round at whose unreadable header the scan ended.
	lostHeader round.ID
	// timedOutRounds are those that were given up because of LossTimeout, perhaps by an earlier process.
	timedOutRounds []lostRound
	// lastFailure is the error of the latest failed attempt.
	lastFailure error
}

func (s *chainScan) getOldestRound() round.Number {
	return max(1, s.target.FirstRound, s.target.Retention.Floor, s.source.GetFloorRound())
}

func (s *chainScan) findNextHeader() *round.Header {
	if index := slices.IndexFunc(s.headers, func(header *round.Header) bool { return header.ID == s.next }); index >= 0 {
		return s.headers[index]
	}
	return nil
}

// getUnscannedRound returns the newest counted round that neither this finished scan nor the one before has reached, or 0.
func (s *chainScan) getUnscannedRound() round.Number {
	if s.next == s.base {
		return 0
	}
	return s.next.Number
}

// findFormerLeader returns the publisher of the last round from before checkpoints, or zero if that was not scanned.
func (s *chainScan) findFormerLeader() identity.NodeID {
	for _, counted := range s.rounds {
		if counted.id.Number < s.target.FirstSealedRound {
			return identity.NodeID(counted.term.Publisher)
		}
	}
	return identity.NodeID{}
}

// hasGivenUp reports whether this finished scan shows that a launch or a configuration update has given up
// the round of a stored token table. If that is older than all scanned rounds, tokens.Keeper.MarkUnread applies instead.
func (s *chainScan) hasGivenUp(stored tokens.Position) bool {
	if stored.Term.IsZero() {
		// 81e0f60 stored no round ID, but its tokens that count are in a chain whose table is readable.
		hasTable := s.lostRound == 0 &&
			slices.ContainsFunc(s.rounds, func(counted *countedRound) bool { return counted.record.GetFirstTokenRound() > s.next.Number })
		return stored.CompleteRound > 0 && hasTable && (s.target.Term.Counter >= round.MinLaunchStep ||
			slices.ContainsFunc(s.context.Config.EarlierConfigurations, func(earlier round.Configuration) bool { return earlier.IsRevoked }))
	}
	if s.target.Term.Compare(stored.Term) <= 0 {
		return false
	}
	if index := slices.IndexFunc(s.rounds, func(counted *countedRound) bool { return counted.id.Number == stored.Round.Number }); index >= 0 {
		return s.rounds[index].id != stored.Round
	}
	if s.next.Number == stored.Round.Number {
		return s.next != stored.Round
	}
	return stored.Round.Number > max(s.next.Number, s.lostRound)
}

// hasOtherPublisherAfter reports whether another publisher has held the target's term, or a scanned round's that is after term.
func (s *chainScan) hasOtherPublisherAfter(term round.Term) bool {
	isOther := func(held round.Term) bool {
		return held.Compare(term) > 0 && held.Publisher != round.Hash(s.context.Config.NodeID)
	}
	return isOther(s.target.Term) || slices.ContainsFunc(s.rounds, func(counted *countedRound) bool { return isOther(counted.term) })
}

// advanceScan starts every read that is due, and ends the scan when none is left.
func (s *chainScan) advanceScan() {
	for !s.isCanceled && !s.isLoadingHeaders && s.readingCount < maxConcurrentReads {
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
		if header := s.findNextHeader(); header != nil {
			s.addRound(header)
		} else {
			s.loadHeaders()
		}
	}
}

func (s *chainScan) needsNextRound() bool {
	if s.next == s.base || s.child != nil && s.child.Term.IsZero() || s.next.Number < s.getOldestRound() {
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
	next, first := s.next, min(s.next.Number, max(s.base.Number+1, s.getOldestRound()))
	repeatRead := func(onFinished func(bool)) {
		s.source.ReadHeaders(next, next.Number, func(headers []*round.Header) { onFinished(len(headers) > 0) })
	}
	s.source.ReadHeaders(next, first, func(headers []*round.Header) {
		if len(headers) == 0 {
			err := fmt.Errorf("the header of round %d: %w", s.next.Number, errUnavailable)
			if s.scheduleRetry(s.newLostRound(next.Number, s.age, repeatRead), nil, err, s.loadHeaders) {
				return
			}
			s.lostHeader, s.next = next, s.base // Nothing links the earlier rounds to the checkpoint.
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
	counted := &countedRound{id: header.ID, term: header.Term, releasedAt: header.ReleasedAt, age: s.age, hasRows: header.RowCount() > 0}
	s.rounds, s.child, s.next = append(s.rounds, counted), header, header.GetParentID()
	s.hasReachedUnsealed = header.Number < s.target.FirstSealedRound
	if header.IndexBytes > 0 {
		s.readingCount++
		s.readRound(header, counted)
	}
}

// readRound reads the index and then the record of a round.
func (s *chainScan) readRound(header *round.Header, counted *countedRound) {
	finish := func() {
		s.readingCount--
		s.advanceScan()
	}
	read := func(extent round.Extent, parse func([]byte) error) {
		repeatRead := func(onFinished func(bool)) {
			s.source.ReadPayload(header, extent, func(_ []byte, err error) { onFinished(err == nil) })
		}
		s.source.ReadPayload(header, extent, func(payload []byte, err error) {
			if err != nil {
				if !s.scheduleRetry(s.newLostRound(header.Number, counted.age, repeatRead), header, err, func() { s.readRound(header, counted) }) {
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
			counted.isRead = true
			finish()
		} else if err == nil {
			read(recordExtent, func(encoded []byte) (err error) {
				if counted.record, err = decodeRecord(encoded, len(entries)); err == nil {
					counted.isRead = true
					finish()
				}
				return err
			})
		}
		return err
	})
}

func (s *chainScan) newLostRound(number round.Number, age time.Duration, repeatRead func(func(bool))) lostRound {
	return lostRound{number: number, expiresAt: s.context.Now + min(RetryWindow, entryLifetime-age), repeatRead: repeatRead}
}

// scheduleRetry reports whether it will call retry, or else the round is given up.
// header is nil if that is what could not be read.
func (s *chainScan) scheduleRetry(failed lostRound, header *round.Header, err error, retry func()) bool {
	number := failed.number
	if _, hasFailed := s.failingSince[number]; !hasFailed {
		s.failingSince[number] = s.commitTime
	}
	s.hasTimedOut = s.hasTimedOut || s.commitTime-s.failingSince[number] >= LossTimeout
	failed.hasOnlyRecord = header != nil && s.stored.hasOnlyRecord(header)
	if header != nil && number >= s.target.FirstSealedRound { // Format version 2 may have stored only some records of a round.
		failed.signedHashes = s.stored.signedHashes[header.ID]
	}
	switch s.lastFailure = err; {
	case s.isCanceled:
	case number < s.getOldestRound():
		s.lostRound = max(s.lostRound, number)
	case header != nil && s.stored.hasKeys(header) && (!s.stored.needsLossTimeout(header) || s.hasTimedOut):
		s.skipRound(number, err)
	case s.hasTimedOut, failed.hasOnlyRecord && !s.stored.needsLossTimeout(header): // The table may have been stored after an earlier timeout.
		s.timedOutRounds = append(s.timedOutRounds, failed)
		s.skipRound(number, err)
	default:
		s.context.After(readRetryDelay, retry)
		return true
	}
	return false
}

func (s *chainScan) skipRound(number round.Number, err error) {
	s.lostRound = max(s.lostRound, number)
	s.context.Notify(RoundSkipped{Number: number, Err: err})
}
