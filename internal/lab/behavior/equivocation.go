package behavior

import (
	"crypto/ed25519"
	"slices"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// equivocator signs and releases a second variant of some rounds.
type equivocator struct {
	publishing.Encoder
	context *core.Context
	key     ed25519.PrivateKey
	rounds  map[round.Number]Restriction
	// variants maps the ID of a first variant to the core.RoundReleased of the second.
	variants sync.Map
}

func (e *equivocator) wrapEncoder(opened publishing.QueueOpened) publishing.QueueOpened {
	e.Encoder, e.key = opened.Encoder, e.context.Config.PublisherPrivateKey
	opened.Encoder = e
	return opened
}

// AssembleColumns also prepares the second variant, so that both can leave at once.
func (e *equivocator) AssembleColumns(resources core.Resources, header *round.Header, rows []commitment.EncodedRow) ([]commitment.VerifiedChunk, error) {
	columns, err := e.Encoder.AssembleColumns(resources, header, rows)
	planned, isPlanned := e.rounds[header.Number]
	if err != nil || !isPlanned {
		return columns, err
	}
	rows, err = e.EncodeRows(resources, history.GeneratePayload(planned.Seed, header.Number, 1, header.RowCount()))
	if err != nil {
		return nil, err
	}
	var second core.RoundReleased
	// The release time makes the headers differ even without rows.
	second.Header, err = round.HeaderFields{
		NetworkID: header.NetworkID, Parent: header.GetParentID(), ReleasedAt: header.ReleasedAt.Add(planned.SecondHeaderAfter + 1), Term: header.Term,
		DataBytes: header.PayloadBytes(), Commitments: commitment.ListCommitments(rows),
	}.Sign(e.key)
	if err != nil {
		return nil, err
	}
	second.Columns, err = e.Encoder.AssembleColumns(resources, second.Header, rows)
	e.variants.Store(header.ID, second)
	return columns, err
}

// HandleEvent implements core.Component.
func (e *equivocator) HandleEvent(event core.Event) {
	first, isRelease := event.(core.RoundReleased)
	if !isRelease {
		return
	}
	stored, _ := e.variants.LoadAndDelete(first.Header.ID)
	if second, isPrepared := stored.(core.RoundReleased); isPrepared {
		e.context.After(e.rounds[first.Header.Number].SecondHeaderAfter, func() {
			e.context.StartJob(storeJob(second), func() {})
			e.context.Notify(second)
		})
	}
}

type storeJob core.RoundReleased

func (storeJob) GetQueue() core.Queue { return core.QueueCommit }

func (j storeJob) Run(resources core.Resources) {
	// Like the first variant, the second is released whether or not it is stored.
	_ = resources.Store.Commit(store.Batch{Header: j.Header, PinnedGroupCount: round.ColumnCount, Columns: slices.Collect(slices.Chunk(j.Columns, 1))})
}
