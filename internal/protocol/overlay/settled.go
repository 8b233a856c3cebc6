package overlay

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// inputs are the values that maintenance depends on, and that change without an event for the overlay.
type inputs struct {
	publisher            *membership.Record
	columns, thinColumns round.ColumnSet
	uplink               int64
	avoidedCount         int
}

func (o *Overlay) readInputs() inputs {
	return inputs{
		publisher: o.context.GetPublisher(), columns: o.context.GetCustodyColumns(o.context.NewestRound + 1),
		thinColumns: o.thin.columns, uplink: o.context.Link.GetUplink(), avoidedCount: len(o.avoidedUntil),
	}
}

// isMaintenanceDue is false while the last maintenance found nothing to do and nothing has
// changed since. It still runs twice an interval, which keeps peers alive and ends expired rejections.
func (o *Overlay) isMaintenanceDue() bool {
	return o.isUnsettled || o.dialer.isBusy() || o.readInputs() != o.maintainedInputs ||
		o.context.Now-o.maintainedAt >= o.context.Config.GetBackgroundInterval()/2 ||
		slices.ContainsFunc(o.context.Peers.List(), isSuspect)
}

func (o *Overlay) maintainIfDue() {
	if o.context.IsBetweenRounds() && o.isMaintenanceDue() {
		o.maintain()
	} else {
		o.seekFullSource()
	}
}
