package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// maxConcurrentReads bounds the rounds whose payload a scan reads at once.
	maxConcurrentReads = 32
	readRetryDelay     = time.Second
	// indexStartBytes is the first read of an index. Of a compact one, a scan needs only the prefix.
	indexStartBytes = 512
)

// countedRound is what a scan has read of a round that counts.
type countedRound struct {
	id round.ID
	roundTime
	// age is a lower bound on the time since the round's acknowledgements.
	age time.Duration
	// keys is nil if the round has no index, or one of the first format. Its entries and metadata are then set, if it has any.
	keys     *keyRound
	entries  []round.IndexEntry
	metadata *wire.RoundMetadata
}

// chainScan reads a committed chain backward: down to the round that an earlier scan
// reached, or else until it has the submissions of keyLifetime.
type chainScan struct {
	context *core.Context
	source  Source
	target  *checkpoint.Checkpoint
	// base is the target round of the earlier scan. It is zero if there was none, and
	// becomes zero if target does not descend from it.
	base       round.ID
	retries    *retryTable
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
	// commitTime is how long this publisher has committed new rounds during the scan. failingSince
	// holds its value at the first failed read of each round.
	commitTime   time.Duration
	failingSince map[round.Number]time.Duration
	// hasTimedOut is set once a round has exceeded LossTimeout. No other is awaited after that.
	hasTimedOut bool
	// lostRound is the newest round whose read was given up, or 0.
	lostRound round.Number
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
	return s.age < keyLifetime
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
			s.next = s.base // Nothing links the earlier rounds to the checkpoint.
		}
		s.headers, s.isLoadingHeaders = headers, false
		s.advanceScan()
	})
}

func (s *chainScan) addRound(header *round.Header) {
	counted := &countedRound{id: header.ID, roundTime: getRoundTime(header)}
	if s.child != nil {
		s.age += getRoundTime(s.child).getDurationSince(counted.roundTime, s.context.Config.Interval)
	}
	counted.age = s.age
	s.rounds, s.child, s.next = append(s.rounds, counted), header, header.GetParentID()
	if counted.keys = s.retries.keys.byID[header.ID]; counted.keys == nil && header.IndexBytes > 0 {
		s.readingCount++
		s.readRound(header, counted)
	}
}

// readRound reads the start of the index and then the metadata of a round.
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
	parseFirstFormat := func(index []byte) error {
		entries, metadataExtent, err := splitIndex(header, index)
		if err == nil && metadataExtent.Length == 0 {
			counted.entries = entries
			finish()
		} else if err == nil {
			read(metadataExtent, func(encoded []byte) (err error) {
				if counted.metadata, err = decodeMetadata(encoded, len(entries)); err == nil {
					counted.entries = entries
					finish()
				}
				return err
			})
		}
		return err
	}
	indexStart := header.GetIndexStart(indexStartBytes)
	read(indexStart, func(start []byte) error {
		switch {
		case round.IsCompactIndex(start):
		case len(start) == header.IndexBytes:
			return parseFirstFormat(start)
		default:
			read(header.GetIndexExtent(), parseFirstFormat)
			return nil
		}
		layout, err := header.DecodeIndexLayout(start)
		if err == nil && layout.Metadata.Length == 0 {
			finish()
		} else if err == nil {
			read(layout.Metadata, func(encoded []byte) (err error) {
				if counted.keys, err = decodeRuns(header.ID, encoded); err == nil {
					finish()
				}
				return err
			})
		}
		return err
	})
}

func (s *chainScan) newLostRound(number round.Number, age time.Duration, repeatRead func(func(bool))) lostRound {
	return lostRound{number: number, expiresAt: min(RetryWindow, keyLifetime-age), repeatRead: repeatRead}
}

// scheduleRetry reports whether it will call retry, or else the round is given up.
// header is nil if that is what could not be read.
func (s *chainScan) scheduleRetry(failed lostRound, header *round.Header, err error, retry func()) bool {
	number := failed.number
	if _, hasFailed := s.failingSince[number]; !hasFailed {
		s.failingSince[number] = s.commitTime
	}
	s.hasTimedOut = s.hasTimedOut || s.commitTime-s.failingSince[number] >= LossTimeout
	switch s.lastFailure = err; {
	case s.isCanceled:
	case number < s.getOldestRound():
		s.lostRound = max(s.lostRound, number)
	case header != nil && s.retries.legacy.hasKeys(header):
		s.skipRound(number, err)
	case s.hasTimedOut:
		if header != nil {
			failed.runIDs = s.retries.collectRunIDs(header.ID)
		}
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
