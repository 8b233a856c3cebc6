package membership

import "github.com/cobalt-relay/colonnade/internal/custody"

// Advertisement is a node's durable state about its own custody and record.
type Advertisement struct {
	Schedule custody.Schedule
	// OfferedCount is the capacity that the operator offers; 0 means none.
	OfferedCount int
	// ConfiguredCount is the offer in the configuration when that was last
	// applied. A later offer through the API survives restarts until it changes.
	ConfiguredCount int
	// Record is the node's newest record, or nil before the first.
	Record *Record `json:"-"`
}
