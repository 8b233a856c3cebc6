// Package publishingtest has an in-memory publishing.Spool for tests and the simulator.
package publishingtest

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// Spool is a publishing.Spool whose every change is durable. It is not safe for concurrent use.
type Spool struct {
	nextSequence uint64
	submissions  []publishing.Submission
	contents     map[uint64][]byte
	rounds       []publishing.StoredRound
}

// NewSpool returns an empty spool.
func NewSpool() *Spool { return &Spool{contents: map[uint64][]byte{}} }

// Clone returns a copy, as a backup would.
func (s *Spool) Clone() *Spool {
	return &Spool{s.nextSequence, slices.Clone(s.submissions), maps.Clone(s.contents), slices.Clone(s.rounds)}
}

// Add queues a submission without content. It reads as zeros.
func (s *Spool) Add(namespace string, length int64, digest round.Hash) publishing.Submission {
	return s.appendSubmission(publishing.Submission{Namespace: namespace, Length: length, Digest: digest})
}

// AddContent queues content. key may be zero.
func (s *Spool) AddContent(namespace string, content []byte, key round.Hash) publishing.Submission {
	s.contents[s.nextSequence] = content
	return s.appendSubmission(publishing.Submission{Namespace: namespace, Length: int64(len(content)), Digest: sha256.Sum256(content), Key: key})
}

func (s *Spool) appendSubmission(added publishing.Submission) publishing.Submission {
	added.Sequence = s.nextSequence
	s.nextSequence, s.submissions = s.nextSequence+1, append(s.submissions, added)
	return added
}

// Open returns the event that gives the spool to a machine.
func (s *Spool) Open() publishing.QueueOpened {
	return publishing.QueueOpened{Spool: s, Submissions: slices.Clone(s.submissions), Rounds: slices.Clone(s.rounds)}
}

// Read implements publishing.Spool.
func (s *Spool) Read(sequence uint64, offset int64, buffer []byte) error {
	if content := s.contents[sequence]; content != nil {
		copy(buffer, content[offset:])
	}
	return nil
}

// Record implements publishing.Spool.
func (s *Spool) Record(rounds []publishing.StoredRound, published []uint64) error {
	for _, recorded := range rounds {
		if index := slices.IndexFunc(s.rounds, func(signed publishing.StoredRound) bool { return signed.ID == recorded.ID }); index >= 0 {
			recorded.Keys = s.rounds[index].Keys
			s.rounds[index] = recorded
		} else if !recorded.IsCommitted {
			s.rounds = append(s.rounds, recorded)
		}
	}
	return s.Remove(published)
}

// Remove implements publishing.Spool.
func (s *Spool) Remove(sequences []uint64) error {
	for _, sequence := range sequences {
		s.submissions = slices.DeleteFunc(s.submissions, func(queued publishing.Submission) bool { return queued.Sequence == sequence })
		delete(s.contents, sequence)
	}
	return nil
}
