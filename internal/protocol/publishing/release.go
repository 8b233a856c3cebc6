package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// signedRound is a round of the current term.
type signedRound struct {
	id                    round.ID
	releaseAt             time.Duration
	roundTime             roundTime
	firstRequiredRound    round.Number
	rowCount              int
	isCertified, isSealed bool
}

// signRound signs the closed draft and starts its release.
func (p *producer) signRound() {
	context, config, source := p.context, p.context.Config, p.closed
	releaseAt := max(source.releaseAt, context.Now+min(p.assemblyTime.median, p.getSigningLead()))
	if releaseAt-source.releaseAt > config.Interval/4 {
		p.open.releaseAt = releaseAt + config.Interval // Missed releases are skipped.
	}
	header, err := round.HeaderFields{
		NetworkID: config.NetworkID, Parent: p.tip, ReleasedAt: context.Wall.Add(releaseAt - context.Now), Term: p.term,
		DataBytes: source.dataBytes + source.metadataBytes, IndexBytes: len(source.trailer) - source.metadataBytes,
		CertifiedAncestors: p.getCertifiedAncestors(),
		Fragments:          source.listFragments(p.tip.Number + 1), Commitments: commitment.ListCommitments(source.rows),
	}.Sign(config.PublisherPrivateKey)
	if err != nil {
		panic(fmt.Sprintf("the draft of round %d is invalid: %v", p.tip.Number+1, err))
	}
	signed := &signedRound{
		id: header.ID, releaseAt: releaseAt, roundTime: getRoundTime(header), rowCount: header.RowCount(),
		firstRequiredRound: p.findFirstRequiredRound(source),
	}
	for _, packed := range source.pieces {
		if packed.position == 0 {
			packed.source.firstReleasedAt = releaseAt
		}
		packed.markSigned(header.ID)
	}
	p.recordKeys(header.ID, source.trailer[:source.metadataBytes])
	p.summaries.MarkSigned(header.ID, source.summary)
	p.tip, p.closed = header.ID, nil
	p.pacer.addRound(signed)
	p.rounds = core.AppendBounded(p.rounds, core.MaxUncertifiedRounds, signed)
	p.rounds = slices.DeleteFunc(p.rounds, func(old *signedRound) bool {
		return old.id.Number <= p.queue.committedRound && header.Number-old.id.Number >= round.VouchedRoundCount
	})
	p.assembleRound(signed, header, source.rows)
}

// findFirstRequiredRound returns the first undecided round of any predecessor of the entries that start in source, or 0.
func (p *producer) findFirstRequiredRound(source *draft) round.Number {
	first := p.tip.Number + 1
	for _, packed := range source.pieces {
		if oldest := p.queue.byName[packed.source.Namespace].submissions[0]; packed.startsEntry() && oldest.isUndecided() {
			first = min(first, oldest.getFirstUndecidedRound())
		}
	}
	if first = max(first, p.queue.committedRound+1); first > p.tip.Number {
		return 0
	}
	return first
}

// recordKeys keeps the metadata of round id for its commit, and stores it.
func (p *producer) recordKeys(id round.ID, metadata []byte) {
	if len(metadata) == 0 {
		return
	}
	keys, err := decodeRuns(id, metadata)
	if err != nil {
		panic(fmt.Sprintf("the draft of round %d is invalid: %v", id.Number, err))
	}
	p.undecidedKeys = append(p.undecidedKeys, keys)
	spool := p.queue.spool
	startWrite(p.context, func(core.Resources) error { return spool.Record([]StoredRound{{ID: id, Keys: metadata}}, nil) }, nil)
}

// getCertifiedAncestors returns 0 while acknowledgements are overdue, as without seals,
// so that no chainScan counts that time toward the retry window.
func (p *producer) getCertifiedAncestors() (bitmap uint64) {
	const maxCommitDelay = (keyLifetime - RetryWindow) / 2
	if oldest := p.findUndecidedRound(); oldest != nil && p.context.Now-oldest.releaseAt > maxCommitDelay {
		return 0
	}
	for _, signed := range p.rounds {
		if signed.isCertified {
			bitmap |= 1 << (p.tip.Number - signed.id.Number)
		}
	}
	return bitmap
}

// OwnRoundStored is the notice that all columns of a round that this node signed
// are durable in its store. It can precede the release, so it is only for drivers.
type OwnRoundStored struct {
	core.EventMarker
	Round round.ID
}

// assembleRound builds the columns, stores them, and releases them on time. The
// release does not wait for the store: acknowledgements rest on the members' disks,
// so a full or failing disk at the publisher must not stop rounds.
func (p *producer) assembleRound(signed *signedRound, header *round.Header, rows []commitment.EncodedRow) {
	context, encoder, signedAt := p.context, p.encoders.encoder, p.context.Now
	var columns []commitment.VerifiedChunk
	p.pendingStepCount = 2
	finishStep := func() {
		p.pendingStepCount--
		p.advance()
	}
	addSample := func(estimate *durationEstimate) {
		if signed.rowCount > 0 {
			estimate.addSample(context.Now - signedAt)
		}
	}
	context.StartTask(core.QueueVerify, func(resources core.Resources) (err error) {
		columns, err = encoder.AssembleColumns(resources, header, rows)
		return err
	}, func(err error) {
		if err != nil {
			panic(fmt.Sprintf("the encoded rows do not match round %d: %v", header.Number, err))
		}
		if p.isStopped {
			return
		}
		addSample(&p.assemblyTime)
		storeRound := func() {
			// Context.Commit would announce the round before its release.
			var commitErr error
			startWrite(context, func(resources core.Resources) error {
				commitErr = resources.Store.Commit(newBatch(header, columns))
				return commitErr
			}, func() {
				if commitErr == nil {
					context.Notify(OwnRoundStored{Round: header.ID})
				}
				addSample(&p.storeTime)
				finishStep()
			})
		}
		// Peers can read any stored round up to NewestRound, which a superseded one may have raised.
		isHidden := header.Number > context.NewestRound
		if isHidden {
			storeRound()
		}
		context.After(signed.releaseAt-context.Now, func() {
			if !isHidden && !p.isStopped {
				storeRound()
			}
			if !p.isStopped {
				p.queue.markReleased(header.ID)
				context.Notify(core.RoundReleased{Header: header, Columns: columns, FirstRequiredRound: signed.firstRequiredRound})
			}
			finishStep()
		})
	})
}

func newBatch(header *round.Header, columns []commitment.VerifiedChunk) store.Batch {
	return store.Batch{Header: header, PinnedGroupCount: round.ColumnCount, Columns: slices.Collect(slices.Chunk(columns, 1))}
}

func (p *producer) handleEvent(event core.Event) {
	if _, isReleased := event.(core.RoundReleased); isReleased {
		p.window.HasUncommittedData = p.queue.submissionCount > 0
	}
	p.window.HandleEvent(event)
	switch event := event.(type) {
	case core.RoundCertified:
		p.updateRound(event.Header.ID, func(signed *signedRound) { signed.isCertified = true })
	case core.RoundSealed:
		p.updateRound(event.Header.ID, func(signed *signedRound) { signed.isSealed = true })
	}
}

func (p *producer) updateRound(id round.ID, update func(*signedRound)) {
	signed := p.findRound(id)
	if signed == nil {
		return
	}
	if update(signed); signed.isCertified && (signed.isSealed || !p.term.IsSealing()) {
		if p.pacer.completeRound(signed, p.queue.submissionCount > 0); p.context.IsReleaseDelayed {
			p.advance()
		}
	}
}

// findRound returns a round of this term, or nil.
func (p *producer) findRound(id round.ID) *signedRound {
	index := slices.IndexFunc(p.rounds, func(signed *signedRound) bool { return signed.id == id })
	if index < 0 {
		return nil
	}
	return p.rounds[index]
}

// findUndecidedRound returns the oldest signed round after the committed ones, or nil.
func (p *producer) findUndecidedRound() *signedRound {
	for _, signed := range p.rounds {
		if signed.id.Number > p.follower.target.Round.Number {
			return signed
		}
	}
	return nil
}
