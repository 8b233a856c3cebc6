package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

var (
	// ErrNotPublisher reports a request for the publisher to a node without its key.
	ErrNotPublisher = errors.New("node is not the publisher")
	// ErrRoundMismatch reports that ConfirmNewestRound named another round than the newest known one.
	ErrRoundMismatch = errors.New("round is not the newest that the publisher knows")
)

func (n *Node) openPublisher() (err error) {
	if !n.config.IsPublisher || n.IsReleaseExternal {
		return nil
	}
	n.publisher, err = publisher.Open(publisher.Options{
		Parameters: n.Network.Parameters, PrivateKey: n.config.PublisherPrivateKey, Codec: n.Codec, Store: n.Store,
		FS: n.FS, Directory: filepath.Join(n.DataDirectory, PublisherDirectoryName), Logger: n.Logger, Now: n.Now,
		MaxQueueBytes: n.Config.GetMaxQueueBytes(),
		OnRelease: func(ctx context.Context, header *round.Header, columns []commitment.VerifiedChunk) {
			// Inject fails only on a stopping node, which releases the round again after its restart.
			_ = n.Inject(ctx, core.RoundReleased{Header: header, Columns: columns})
		},
	})
	return err
}

// isAwaitingRelease reports whether the publisher stored a round and stopped
// before its release time. The machine must not serve that round until then.
func (n *Node) isAwaitingRelease(number round.Number) bool {
	rounds, err := n.Store.ListRounds(number, number)
	if err != nil || len(rounds) == 0 {
		return false // An unreadable round cannot be served either.
	}
	variant := rounds[0].Variants[0]
	return !variant.IsAccepted && variant.ReleasedAt.After(n.Now())
}

// informPublisher keeps the publisher from signing a number that the network already has.
func (n *Node) informPublisher(notice core.Event) {
	switch notice := notice.(type) {
	case headers.CaughtUp:
		n.publisher.SetCaughtUp(notice.NewestHeader)
	case core.HeaderVerified:
		n.publisher.ObserveHeader(notice.Header)
	}
}

// Publish queues data and returns its reference once its rounds are released.
func (n *Node) Publish(ctx context.Context, data io.Reader) (round.Reference, error) {
	if n.publisher == nil {
		return round.Reference{}, ErrNotPublisher
	}
	return n.publisher.Submit(ctx, data)
}

// ConfirmNewestRound states that no round after number was released, so that a
// publisher that reaches too few members signs the next one.
func (n *Node) ConfirmNewestRound(ctx context.Context, number round.Number) error {
	if !n.config.IsPublisher {
		return ErrNotPublisher
	}
	view, err := n.getView(ctx)
	if err != nil {
		return err
	}
	if number != view.NewestRound {
		return fmt.Errorf("%w: newest_round is %d, expected %d", ErrRoundMismatch, number, view.NewestRound)
	}
	return n.Inject(ctx, headers.NewestRoundConfirmed{Number: number})
}

// Release stores a round that was encoded and signed elsewhere and disseminates
// it. It is for a publisher with Options.IsReleaseExternal.
func (n *Node) Release(ctx context.Context, header *round.Header, columns []commitment.VerifiedChunk) error {
	batch := store.Batch{Header: header, PinnedGroupCount: round.ColumnCount}
	for _, column := range columns {
		batch.Columns = append(batch.Columns, []commitment.VerifiedChunk{column})
	}
	if err := n.Store.Commit(batch); err != nil {
		return fmt.Errorf("store round %d: %w", header.Number, err)
	}
	return n.Inject(ctx, core.RoundReleased{Header: header, Columns: columns})
}
