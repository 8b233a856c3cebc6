package reader

import (
	"runtime"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// maxBatchCells makes the fixed cost of a KZG batch less than a tenth of the total.
const maxBatchCells = 256

// verifier verifies the chunks of concurrent callers. Chunks that wait for a
// free core are verified together.
type verifier struct {
	codec commitment.Codec
	// cores has one element per running batch.
	cores chan struct{}

	mutex   sync.Mutex
	waiting []*verification
}

type verification struct {
	header   *round.Header
	chunk    round.Chunk
	verified chan commitment.VerifiedChunk
}

func newVerifier(codec commitment.Codec) *verifier {
	return &verifier{codec: codec, cores: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// verifyChunk returns the zero value if chunk does not match header.
func (v *verifier) verifyChunk(header *round.Header, chunk round.Chunk) commitment.VerifiedChunk {
	own := &verification{header: header, chunk: chunk, verified: make(chan commitment.VerifiedChunk, 1)}
	v.mutex.Lock()
	v.waiting = append(v.waiting, own)
	v.mutex.Unlock()
	select {
	case verified := <-own.verified:
		return verified
	case v.cores <- struct{}{}:
	}
	if batch := v.takeBatch(own); len(batch) > 0 {
		chunks := make([]round.Chunk, len(batch))
		for index, entry := range batch {
			chunks[index] = entry.chunk
		}
		for index, verified := range v.codec.VerifyEach(header, chunks) {
			batch[index].verified <- verified
		}
	}
	<-v.cores
	return <-own.verified
}

// takeBatch removes own and other chunks of its round from the waiting list. It
// returns nil if another caller has taken own.
func (v *verifier) takeBatch(own *verification) []*verification {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.Contains(v.waiting, own) {
		return nil
	}
	var batch []*verification
	cellCount := 0
	v.waiting = slices.DeleteFunc(v.waiting, func(entry *verification) bool {
		isTaken := entry == own || entry.header.ID == own.header.ID && cellCount < maxBatchCells
		if isTaken {
			batch, cellCount = append(batch, entry), cellCount+entry.chunk.Rows.Count
		}
		return isTaken
	})
	return batch
}
