package certification

import (
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// scanDelay lets one scan of the store serve several changes of the directory.
const scanDelay = 500 * time.Millisecond

// assignment is what a CertificateRetainer knows about the stored rounds whose certificates it must retain.
type assignment struct {
	// residues holds the round numbers, modulo 128, of which this node is a holder.
	// The store has yet to be scanned for those in unscanned, from round firstUnscanned on.
	residues, unscanned round.ColumnSet
	firstUnscanned      round.Number
	// isScanning is set from a change of unscanned until the end of its scan.
	isScanning bool
	// caughtUpRound is the chain's height when isCaughtUp was set.
	isCaughtUp    bool
	caughtUpRound round.Number
}

// IsBackfilling reports whether this node may still lack a certificate or a
// proof that it must retain, other than those of the newest rounds and those that await a batch.
func (r *CertificateRetainer) IsBackfilling() bool {
	if r.assignment.isScanning || r.proofs.survey.isOpen() {
		return true
	}
	decided := r.context.Proof.GetCheckpoint()
	for id, running := range r.searches {
		// A proof that has arrived since the last attempt can show that a conclusive survey was wrong.
		isOutdated := running.survey != nil && running.survey.likelihood != itemCertain && r.getLikelihood(running) == itemCertain
		if isOutdated || running.survey.isOpen() && (decided == nil || !decided.IsAborted(id.Number)) {
			return true
		}
	}
	return false
}

func (r *CertificateRetainer) isHolder(number round.Number) bool {
	return certificate.IsHolder(r.context.Directory, r.context.Config.NodeID, number)
}

// isPastRound reports whether a round's certificate was probably distributed without this node.
func (r *CertificateRetainer) isPastRound(number round.Number) bool {
	return !r.assignment.isCaughtUp || number <= r.assignment.caughtUpRound || number+1 < r.context.GetChainHeight()
}

// updateAssignment schedules a scan for the new rounds of which this node has become a holder.
func (r *CertificateRetainer) updateAssignment() {
	residues := certificate.GetHeldResidues(r.context.Directory, r.context.Config.NodeID)
	a := &r.assignment
	if a.unscanned.IsEmpty() {
		a.firstUnscanned = r.context.GetFirstNewRound()
	}
	a.residues, a.unscanned = residues, a.unscanned.Union(residues.Subtract(a.residues))
	if a.isScanning || a.unscanned.IsEmpty() {
		return
	}
	a.isScanning = true
	r.context.After(scanDelay, func() {
		scanned := a.unscanned
		a.unscanned = round.ColumnSet{}
		r.context.ScanRangeThen(store.Range{First: a.firstUnscanned, Last: math.MaxUint64}, func(stored store.Round) {
			// A catch-up may have made the round old since.
			if scanned.Has(int(stored.Number%round.ColumnCount)) && !r.IsAwaitedByBackfill(stored.Number) {
				r.searchMissingCertificates(stored)
			}
		}, func() {
			a.isScanning = false
			r.proofs.startSurvey()
			r.updateAssignment()
		})
	})
}

func (r *CertificateRetainer) searchMissingCertificates(stored store.Round) {
	for _, variant := range stored.Variants {
		if variant.HasTerm && !variant.IsCertified && !variant.IsSuperseded {
			r.startSearch(round.ID{Number: stored.Number, Hash: variant.Hash}, true)
		}
	}
}
