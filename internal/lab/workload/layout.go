package workload

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// affixBytes is how much of each end of a read identifies it in a payload.
const affixBytes = 32

// maxNumberDistance bounds the search for the number in a key's hash. It exceeds the rounds of any plan.
const maxNumberDistance = 1 << 22

// Layout says how a payload can be generated again.
type Layout struct {
	Parts []history.Part
	Index []byte
}

type spoolRead struct {
	history.Part
	prefix, suffix []byte
}

func (r spoolRead) matches(data []byte) bool {
	return r.Length <= len(data) && bytes.HasPrefix(data, r.prefix) && bytes.HasSuffix(data[:r.Length], r.suffix)
}

// ObservedSpool remembers what the publisher reads, to tell which submissions a
// payload consists of. It is safe for concurrent use.
type ObservedSpool struct {
	publishing.Spool
	mutex   sync.Mutex
	numbers map[uint64]uint64
	// lastNumber is where that search starts.
	lastNumber uint64
	reads      []spoolRead
}

// NewObservedSpool returns a wrapper of opened.Spool.
func NewObservedSpool(opened publishing.QueueOpened) *ObservedSpool {
	s := &ObservedSpool{Spool: opened.Spool, numbers: map[uint64]uint64{}}
	for _, submission := range opened.Submissions {
		s.AddSubmission(submission)
	}
	return s
}

// AddSubmission must precede the first read of a submission.
func (s *ObservedSpool) AddSubmission(submission publishing.Submission) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if submission.Namespace == CustomerNamespace {
		s.numbers[submission.Sequence] = firstCustomerNumber + uint64(submission.Length)
		return
	}
	// Any other key leaves 0, whose bytes the checker finds to differ.
	for distance := range uint64(maxNumberDistance) {
		for _, number := range []uint64{s.lastNumber + distance, s.lastNumber - min(distance, s.lastNumber)} {
			if submission.Key == sha256.Sum256([]byte(getKey(number, submission.Length))) {
				s.numbers[submission.Sequence], s.lastNumber = number, number
				return
			}
		}
	}
}

// Read implements publishing.Spool.
func (s *ObservedSpool) Read(sequence uint64, offset int64, buffer []byte) error {
	if err := s.Spool.Read(sequence, offset, buffer); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	affixLength := min(len(buffer), affixBytes)
	s.reads = append(s.reads, spoolRead{
		Part:   history.Part{Submission: s.numbers[sequence], Position: int(offset), Length: len(buffer)},
		prefix: slices.Clone(buffer[:affixLength]), suffix: slices.Clone(buffer[len(buffer)-affixLength:]),
	})
	return nil
}

// FindLayout returns the layout of a round. Its parts end at the first byte that
// did not come from the spool.
func (s *ObservedSpool) FindLayout(header *round.Header, rows []commitment.EncodedRow) (layout Layout) {
	payload := make([]byte, 0, header.PayloadBytes())
	for index := range rows {
		for _, cell := range rows[index].Cells[:round.DataColumnCount] {
			payload = round.AppendPayload(payload, cell[:round.CellBytes])
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A short read can match by chance, so longer ones come first.
	slices.SortStableFunc(s.reads, func(a, b spoolRead) int { return b.Length - a.Length })
	offset := 0
	for offset < header.DataBytes {
		index := slices.IndexFunc(s.reads, func(read spoolRead) bool { return read.matches(payload[offset:header.DataBytes]) })
		if index < 0 {
			break
		}
		layout.addPart(s.reads[index].Part)
		offset += s.reads[index].Length
		s.reads = slices.Delete(s.reads, index, index+1)
	}
	if header.IndexBytes > 0 {
		layout.Index = slices.Clone(payload[offset : header.DataBytes+header.IndexBytes])
	}
	return layout
}

func (l *Layout) addPart(part history.Part) {
	if len(l.Parts) > 0 {
		if last := &l.Parts[len(l.Parts)-1]; last.Submission == part.Submission && last.Position+last.Length == part.Position {
			last.Length += part.Length
			return
		}
	}
	l.Parts = append(l.Parts, part)
}
