package wire

// MaxUpdatesBytes bounds the updates of an UpdatesReply.
const MaxUpdatesBytes = 512 << 10

// Capabilities is the set of optional features that a peer announces in its
// hello. A feature is used only toward peers that have its bit. Unknown bits are
// ignored, and no bit is ever reused.
type Capabilities uint64

// The capabilities.
const (
	// CapabilityRelay is set by a node that accepts relay reservations.
	CapabilityRelay Capabilities = 1 << iota
	// CapabilityDatagrams is set by a node that accepts authenticated datagrams.
	CapabilityDatagrams
)

// Has reports whether c contains all of other.
func (c Capabilities) Has(other Capabilities) bool { return c&other == other }

func init() {
	register[UpdatesRequest](39)
	register[UpdatesReply](40)
	register[Unknown](255)
}

func (*UpdatesRequest) isControl() {}
func (*UpdatesReply) isControl()   {}
func (*Unknown) isControl()        {}

// Validate implements Message.
func (*UpdatesRequest) Validate() error { return nil }

// Validate implements Message.
func (m *UpdatesReply) Validate() error {
	return checkRange("updates size", len(m.Updates), 0, MaxUpdatesBytes)
}

// Validate implements Message.
func (*Unknown) Validate() error { return nil }
