package publishing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// submission is a Submission that is not acknowledged.
type submission struct {
	Submission
	progress
	// entries is never empty, and ends has the position after each in the submission's bytes.
	entries     []Entry
	ends        []int64
	fingerprint shortHash
	// tokenIDs holds TokenID, and those of the retries that have joined.
	tokenIDs []tokens.ID
	queuedAt time.Duration
	waiters  []*waiter
	// hasBytes is set if the Spool has the submission. isRecovered is set if an earlier process has put it there.
	hasBytes, isRecovered bool
	// hasRandomKey is Submitted.HasRandomKey.
	hasRandomKey bool
	// hasOutlivedTerm is set if a term of this process has ended since its upload.
	hasOutlivedTerm bool
	// earlierDuration is the time of the terms that ended while it was partly released. restartCount
	// counts those since its countedBytes last grew, to restartedBytes.
	earlierDuration time.Duration
	restartCount    int
	restartedBytes  int64
}

// progress is how far a submission is published, as the current term knows it.
type progress struct {
	// The first countedBytes are whole entries that count. signedBytes also includes what
	// undecided rounds hold, and packedBytes what drafts hold.
	countedBytes, signedBytes, packedBytes int64
	// runs holds the entries that end within signedBytes, and its first countedRunCount those within countedBytes.
	runs            []locatedRun
	countedRunCount int
	// cutStart is that of the entry within which signedBytes ends, if there is one.
	cutStart start
	// firstReleasedAt is set once signedBytes is positive.
	firstReleasedAt     time.Duration
	isDurabilityReduced bool
}

func newSubmission(event Submitted, now time.Duration) *submission {
	s := &submission{
		Submission: event.Submission, entries: event.ListEntries(), tokenIDs: []tokens.ID{event.TokenID},
		queuedAt: now, hasBytes: !event.IsRetryOnly, hasRandomKey: event.HasRandomKey,
	}
	s.fingerprint, s.ends = computeFingerprint(s.entries), make([]int64, len(s.entries))
	for index, entry := range s.entries {
		s.ends[index] = s.getEntryStart(index) + entry.Length
	}
	return s
}

// getEntryStart returns the number of bytes before an entry. entryIndex may be the entry count.
func (s *submission) getEntryStart(entryIndex int) int64 {
	if entryIndex == 0 {
		return 0
	}
	return s.ends[entryIndex-1]
}

// countEntries returns the number of whole entries in the first byteCount bytes.
func (s *submission) countEntries(byteCount int64) int {
	count, _ := slices.BinarySearch(s.ends, byteCount+1)
	return count
}

// isWithinEntry reports whether the first byteCount bytes end inside an entry.
func (s *submission) isWithinEntry(byteCount int64) bool {
	return s.getEntryStart(s.countEntries(byteCount)) != byteCount
}

func (s *submission) isCounted() bool { return s.countedBytes == s.Length }

// isUndecided reports whether the submission has signed bytes that do not count yet.
func (s *submission) isUndecided() bool { return s.signedBytes > s.countedBytes }

// isIdle reports whether no draft and no undecided round has bytes of the submission.
func (s *submission) isIdle() bool { return s.packedBytes == s.countedBytes }

// getRunStart returns the first round of runs[runIndex], or for len(runs) that of the cut entry.
func (s *submission) getRunStart(runIndex int) round.ID {
	if runIndex < len(s.runs) {
		return s.runs[runIndex].firstRound
	}
	return s.cutStart.ID
}

// getFirstUndecidedRound requires isUndecided.
func (s *submission) getFirstUndecidedRound() round.Number {
	return s.getRunStart(s.countedRunCount).Number
}

// countNextRun makes the first undecided run count.
func (s *submission) countNextRun(isDurabilityReduced bool) {
	s.countedBytes = s.getEntryStart(s.countEntries(s.countedBytes) + int(s.runs[s.countedRunCount].entryCount))
	s.countedRunCount, s.isDurabilityReduced = s.countedRunCount+1, s.isDurabilityReduced || isDurabilityReduced
}

// recordEndOfTerm must precede the loss of the progress.
func (s *submission) recordEndOfTerm(now time.Duration) {
	if s.signedBytes == s.countedBytes || s.signedBytes == s.Length {
		return
	}
	if s.countedBytes > s.restartedBytes {
		s.restartCount, s.restartedBytes = 0, s.countedBytes
	}
	s.earlierDuration, s.restartCount = s.earlierDuration+max(0, now-s.firstReleasedAt), s.restartCount+1
}

// restartUndecided makes the bytes after countedBytes unpublished again.
func (s *submission) restartUndecided() {
	s.runs, s.signedBytes, s.packedBytes = s.runs[:s.countedRunCount], s.countedBytes, s.countedBytes
}

// getAcknowledgement requires isCounted.
func (s *submission) getAcknowledgement(isRetry bool) Acknowledgement {
	references := make([]round.Reference, 0, len(s.entries))
	var reducedRounds []round.Number
	for _, run := range s.runs {
		references = s.appendReferences(references, run, len(references))
		for number := run.firstRound.Number; s.isDurabilityReduced && number <= run.lastRound; number++ {
			reducedRounds = append(reducedRounds, number)
		}
	}
	slices.Sort(reducedRounds)
	return Acknowledgement{
		Submission: s.Submission, Reference: references[0], References: references, IsRetry: isRetry,
		IsDurabilityReduced: s.isDurabilityReduced, ReducedRounds: slices.Compact(reducedRounds),
	}
}

// appendReferences appends those of run, which starts with an entry.
func (s *submission) appendReferences(references []round.Reference, run locatedRun, entryIndex int) []round.Reference {
	offset := int(run.offset)
	for _, entry := range s.entries[entryIndex:][:run.entryCount] {
		references = append(references, round.Reference{Round: run.firstRound, Offset: offset, Length: entry.Length, Digest: entry.Digest})
		offset += int(entry.Length)
	}
	return references
}
