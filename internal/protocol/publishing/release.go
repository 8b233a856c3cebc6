package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// signedRound is a round of the current term.
type signedRound struct {
	id        round.ID
	releaseAt time.Duration
	hasRows   bool
	// rowLimit is the window's limit when the round was signed.
	rowLimit                         int
	isCertified, isDurabilityReduced bool
	// headerTime is the header's ReleasedAt.
	headerTime time.Time
	// abandonAt, if not 0, is the first round whose signing may give this one up.
	abandonAt round.Number
}

// signRound signs the sealed draft and starts its release.
func (p *producer) signRound() {
	context, config, source := p.context, p.context.Config, p.sealed
	releaseAt := max(source.releaseAt, context.Now+min(p.assemblyTime.median, p.getSigningLead()))
	if releaseAt-source.releaseAt > config.Interval/4 {
		p.open.releaseAt = releaseAt + config.Interval // Missed releases are skipped.
	}
	header, err := round.HeaderFields{
		NetworkID: config.NetworkID, Parent: p.tip, ReleasedAt: context.Wall.Add(releaseAt - context.Now), Term: p.term,
		DataBytes: source.dataBytes, IndexBytes: source.indexBytes, CertifiedAncestors: p.getCertifiedAncestors(),
		Fragments: source.listFragments(p.tip.Number + 1), Commitments: commitment.ListCommitments(source.rows),
	}.Sign(config.PublisherPrivateKey)
	if err != nil {
		panic(fmt.Sprintf("the draft of round %d is invalid: %v", p.tip.Number+1, err))
	}
	context.Notify(RoundSigned{Header: header, Trailer: source.index})
	signed := &signedRound{id: header.ID, releaseAt: releaseAt, headerTime: header.ReleasedAt, hasRows: header.RowCount() > 0, rowLimit: p.window.getRowLimit()}
	for _, packed := range source.pieces {
		if packed.position == 0 {
			packed.source.firstRound, packed.source.firstOffset = header.ID, packed.Offset
		}
		packed.source.signedBytes += int64(packed.Length)
		packed.source.rounds = append(packed.source.rounds, signed)
	}
	p.tip, p.sealed, p.rounds = header.ID, nil, append(p.rounds, signed)
	p.queue.recordTentative(source.pieces)
	p.deleteOldRounds(header.ReleasedAt)
	p.assembleRound(signed, header, source.rows)
}

func (p *producer) getCertifiedAncestors() (bitmap uint64) {
	for _, signed := range p.rounds {
		if signed.isCertified {
			bitmap |= 1 << (p.tip.Number - signed.id.Number)
		}
	}
	return bitmap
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
		if signed.hasRows {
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
			startWrite(context, func(resources core.Resources) error { return resources.Store.Commit(newBatch(header, columns)) }, func() {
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
			p.releaseRound(signed, core.RoundReleased{Header: header, Columns: columns})
			finishStep()
		})
	})
}

func newBatch(header *round.Header, columns []commitment.VerifiedChunk) store.Batch {
	return store.Batch{Header: header, PinnedGroupCount: round.ColumnCount, Columns: slices.Collect(slices.Chunk(columns, 1))}
}

func (p *producer) releaseRound(signed *signedRound, released core.RoundReleased) {
	if p.isStopped {
		return
	}
	p.context.Notify(released)
	p.context.After(p.window.getLagThreshold(), func() {
		if !signed.isCertified {
			p.window.shrinkAfter(signed)
		}
	})
}

// finishQuery applies the answer to a core.CertificateQueried, if there was one.
func (p *producer) finishQuery(id round.ID) {
	delete(p.queue.isQueried, id)
	p.queue.resolveTentative()
	p.advance()
}

func (p *producer) handleCertificate(event core.RoundCertified) {
	p.queue.retries.markCertified(event)
	index := slices.IndexFunc(p.rounds, func(signed *signedRound) bool { return signed.id == event.Header.ID })
	if index < 0 {
		return
	}
	certified := p.rounds[index]
	certified.isCertified, certified.isDurabilityReduced = true, event.IsDurabilityReduced
	for _, earlier := range p.rounds[:index] {
		if earlier.abandonAt == 0 {
			earlier.abandonAt = p.tip.Number + round.AbandonmentRoundCount
		}
	}
	p.window.growAfter(certified, p.context.Now-certified.releaseAt)
	p.queue.acknowledgeCertified()
}

// deleteOldRounds forgets the rounds that nothing needs any more, and publishes the
// submissions of an abandoned round again.
func (p *producer) deleteOldRounds(tipTime time.Time) {
	p.rounds = slices.DeleteFunc(p.rounds, func(signed *signedRound) bool {
		if signed.isCertified || !signed.hasRows {
			return p.tip.Number-signed.id.Number >= round.VouchedRoundCount
		}
		if signed.abandonAt == 0 || p.tip.Number < signed.abandonAt || tipTime.Sub(signed.headerTime).Abs() < round.MinAbandonmentDelay {
			return false
		}
		p.discardDrafts(0)
		p.queue.restartSubmissions(func(queued *submission) bool { return slices.Contains(queued.rounds, signed) })
		return true
	})
}
