package certification

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/certificate"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// scanDelay lets one scan of the store serve several changes of the directory.
const scanDelay = 500 * time.Millisecond

// assignment is what a Keeper knows about the stored rounds whose certificates it must retain.
type assignment struct {
	// residues holds the round numbers, modulo 128, of which this node is a holder.
	// The store has yet to be scanned for those in unscanned.
	residues, unscanned round.ColumnSet
	// isScanning is set from a change of unscanned until the end of its scan.
	isScanning bool
	// caughtUpRound is the chain's height when isCaughtUp was set.
	isCaughtUp    bool
	caughtUpRound round.Number
}

// IsBackfilling reports whether this node may still lack a certificate or a
// proof that it must retain, other than those of the newest rounds.
func (k *Keeper) IsBackfilling() bool {
	if k.assignment.isScanning || k.proofs.survey.isOpen() {
		return true
	}
	decided := k.context.Proof.GetCheckpoint()
	for id, running := range k.searches {
		if running.survey.isOpen() && (decided == nil || !decided.IsGivenUp(id.Number)) {
			return true
		}
	}
	return false
}

func (k *Keeper) isHolder(number round.Number) bool {
	return certificate.IsHolder(k.context.Directory, k.context.Config.NodeID, number)
}

// isPastRound reports whether a round's certificate was probably distributed without this node.
func (k *Keeper) isPastRound(number round.Number) bool {
	return !k.assignment.isCaughtUp || number <= k.assignment.caughtUpRound || number+1 < k.context.GetChainHeight()
}

// updateAssignment schedules a scan for the rounds of which this node has become a holder.
func (k *Keeper) updateAssignment() {
	var residues round.ColumnSet
	for column := range round.ColumnCount {
		if k.isHolder(round.Number(column)) {
			residues.Add(column)
		}
	}
	a := &k.assignment
	a.residues, a.unscanned = residues, a.unscanned.Union(residues.Subtract(a.residues))
	if a.isScanning || a.unscanned.IsEmpty() {
		return
	}
	a.isScanning = true
	k.context.After(scanDelay, func() {
		scanned := a.unscanned
		a.unscanned = round.ColumnSet{}
		k.context.ScanRoundsThen(func(stored store.Round) {
			if scanned.Has(int(stored.Number % round.ColumnCount)) {
				k.searchMissingCertificates(stored)
			}
		}, func() {
			a.isScanning = false
			k.proofs.startSurvey()
			k.updateAssignment()
		})
	})
}

func (k *Keeper) searchMissingCertificates(stored store.Round) {
	for _, variant := range stored.Variants {
		if variant.HasTerm && !variant.IsCertified && !variant.IsSuperseded {
			k.startSearch(round.ID{Number: stored.Number, Hash: variant.Hash}, true)
		}
	}
}
