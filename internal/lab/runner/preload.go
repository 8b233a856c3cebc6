package runner

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// preloadBatchRows bounds the rows in memory, at about 0.3 MB each.
const preloadBatchRows = 512

type preloadedRound struct {
	header  *round.Header
	columns []commitment.VerifiedChunk
}

// signRound encodes the round after parent and signs its header, which is of term 0.
func (r *run) signRound(parent round.ID, releasedAt time.Time) (*round.Header, []commitment.EncodedRow, error) {
	rows, err := r.source.EncodePayload(history.GeneratePayload(r.plan.Seed, parent.Number+1, 0, r.plan.RowCount))
	if err != nil {
		return nil, nil, err
	}
	header, err := round.SignHeader(r.plan.Network.PublisherKey, r.plan.Network.File.NetworkID, parent, releasedAt, commitment.ListCommitments(rows))
	return header, rows, err
}

// preloadRounds writes the preloaded rounds to the stores of this host's nodes.
// Every host signs the same headers, since keys, data and times are common.
func (r *run) preloadRounds(ctx context.Context) error {
	if r.plan.PreloadedRounds == 0 {
		return nil
	}
	r.printProgress("preparing %d preloaded rounds", r.plan.PreloadedRounds)
	var parent round.ID
	var batch []preloadedRound
	for parent.Number < r.plan.PreloadedRounds && ctx.Err() == nil {
		releasedAt := r.cluster.StartAt.Add(-time.Duration(r.plan.PreloadedRounds-parent.Number) * r.plan.Interval)
		header, rows, err := r.signRound(parent, releasedAt)
		if err != nil {
			return err
		}
		parent = header.ID
		release := history.NewRelease(r.plan.GetRound(header.Number), 0, header.Hash, history.NewTime(releasedAt))
		r.addRelease(release)
		if r.isResumed {
			continue
		}
		if r.cluster.isLocal(scenario.PublisherIndex) {
			r.writer.Write(history.Record{Release: &release})
		}
		columns, err := r.source.Codec.AssembleColumns(header, rows)
		if err != nil {
			return err
		}
		batch = append(batch, preloadedRound{header, columns})
		if len(batch)*r.plan.RowCount >= preloadBatchRows || parent.Number == r.plan.PreloadedRounds {
			if err := r.storeRounds(batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	return ctx.Err()
}

func (r *run) storeRounds(rounds []preloadedRound) error {
	var group errgroup.Group
	group.SetLimit(diskConcurrency)
	for _, node := range r.nodes {
		if !node.IsAbsent {
			group.Go(func() error { return node.storeRounds(rounds) })
		}
	}
	return group.Wait()
}

func (n *node) storeRounds(rounds []preloadedRound) error {
	file := n.run.plan.Network.File
	disk, err := store.Open(vfs.OS, n.getStoreDirectory(), store.Options{NetworkID: file.NetworkID, RetentionRounds: file.RetentionRounds})
	if err != nil {
		return err
	}
	batches := make([]store.Batch, len(rounds))
	for index, preloaded := range rounds {
		header := preloaded.header
		batches[index] = store.Batch{Header: header, PinnedGroupCount: n.GroupCount, Verdict: &store.Verdict{
			AcceptedAt: header.ReleasedAt.Add(time.Second), CustodyColumns: n.Columns, SampledColumns: sampling.DrawColumns(n.Key, header.Hash, n.Columns),
		}}
		for column := range n.Columns.All() {
			batches[index].Columns = append(batches[index].Columns, preloaded.columns[column:column+1])
		}
	}
	return errors.Join(disk.Commit(batches...), disk.Close())
}
