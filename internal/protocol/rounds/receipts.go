package rounds

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// ReceiptsFound is a notice that a closed variant of round Number can now be accepted.
type ReceiptsFound struct {
	core.EventMarker
	Number round.Number
}

// seekReceipts starts the search for the voters' receipts, and reports whether the verdict needs only those.
func (r *Round) seekReceipts() (isAwaited bool) {
	isAwaited = r.hasSealAndColumns() && !r.table.receipts.HasEvidence(r.Header, r.isCertified)
	if isAwaited {
		r.table.receipts.StartSearch(r.Header, r.isCertified)
		if !r.Header.Term.IsSealing() { // Such a round records its sampling only with its verdict.
			r.table.removeDeadline(r.Header.Number)
		}
	}
	return isAwaited
}

func (t *Table) handleReceipts(id round.ID) {
	isAwaited := t.awaitsReceipts[id]
	delete(t.awaitsReceipts, id)
	if r := t.open[id]; r != nil {
		r.scheduleWrite()
	} else if isAwaited {
		t.context.Notify(ReceiptsFound{Number: id.Number})
	}
}
