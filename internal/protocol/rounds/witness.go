package rounds

import (
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// WitnessesFound is a notice that a closed variant of round Number can now be accepted.
type WitnessesFound struct {
	core.EventMarker
	Number round.Number
}

// needsWitnesses reports whether custodians have yet to confirm that they store the round.
// The check is against the holders of the publisher key, so those omit it.
func (r *Round) needsWitnesses() bool {
	t := r.table
	return r.Header.RowCount() > 0 && !t.context.Config.IsPublisher && !t.witnesses.IsConfirmed(r.Header.ID)
}

// seekWitnesses starts the round's poll if the verdict needs nothing else. The seal
// starts it once before that, so that it overlaps the download.
func (r *Round) seekWitnesses() {
	isEarly := !r.hasPolled && r.NeedsVerdict() && (r.isSealStored || r.write.seal != nil)
	if r.needsWitnesses() && (isEarly || r.hasEvidence()) {
		r.hasPolled = true
		r.table.witnesses.StartPoll(r.Header.ID)
	}
}

func (t *Table) lacksOnlyWitnesses(id round.ID) bool {
	return t.awaitsWitnesses[id] || t.open[id] != nil && t.open[id].hasEvidence()
}

func (t *Table) handleWitnesses(id round.ID) {
	isAwaited := t.awaitsWitnesses[id]
	delete(t.awaitsWitnesses, id)
	if r := t.open[id]; r != nil {
		r.scheduleWrite()
	} else if isAwaited {
		t.context.Notify(WitnessesFound{Number: id.Number})
	}
}
