package generator

import (
	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/indexing"
)

// indexedRoundCount rounds stay readable for the builder, besides those with a summary.
const indexedRoundCount = 4096

// namespaceIndex runs the product's builder as if each round were committed at once. It is that builder's source.
type namespaceIndex struct {
	*indexing.Builder
	committed checkpoint.Contents
	rounds    map[round.Number]indexedRound
}

type indexedRound struct {
	header         *round.Header
	summary, index []byte
}

// newNamespaceIndex returns the index of a chain whose rounds up to last have expired.
func newNamespaceIndex(last round.ID) *namespaceIndex {
	i := &namespaceIndex{committed: checkpoint.Contents{Round: last, FirstRound: 1}, rounds: map[round.Number]indexedRound{}}
	i.committed.Retention.Floor = last.Number + 1
	i.Builder = indexing.NewBuilder(i, &checkpoint.Checkpoint{Contents: i.committed})
	return i
}

func (i *namespaceIndex) commitRound(header *round.Header, content payload) {
	i.rounds[header.Number] = indexedRound{header, content.summary, content.index}
	if old := header.Number - indexedRoundCount; i.rounds[old].summary == nil {
		delete(i.rounds, old)
	}
	i.MarkSigned(header.ID, content.summary)
	i.committed = i.committed.AddRound(header.ID)
	if span, ok := i.GetCandidate(); ok {
		i.committed.Index = i.committed.Index.AddSpan(span)
	}
	i.ApplyCheckpoint(&checkpoint.Checkpoint{Contents: i.committed})
}

// ReadHeaders implements indexing.Source.
func (i *namespaceIndex) ReadHeaders(id round.ID, _ round.Number, onFinished func([]*round.Header)) {
	onFinished([]*round.Header{i.rounds[id.Number].header})
}

// ReadPayload implements indexing.Source for summaries and indexes.
func (i *namespaceIndex) ReadPayload(header *round.Header, extent round.Extent, onFinished func([]byte, error)) {
	if stored := i.rounds[header.Number]; extent.Offset == 0 {
		onFinished(stored.summary, nil)
	} else {
		onFinished(stored.index[:extent.Length], nil)
	}
}
