package wire

// MaxUpdatesBytes bounds the updates of an UpdatesReply.
const MaxUpdatesBytes = 512 << 10

func init() {
	register[UpdatesRequest](39)
	register[UpdatesReply](40)
	register[ReservationRequest](41)
	register[ReservationReply](42)
	register[Unknown](255)
}

func (*UpdatesRequest) isControl()     {}
func (*UpdatesReply) isControl()       {}
func (*ReservationRequest) isControl() {}
func (*ReservationReply) isControl()   {}
func (*Unknown) isControl()            {}

// Validate implements Message.
func (*UpdatesRequest) Validate() error { return nil }

// Validate implements Message.
func (m *UpdatesReply) Validate() error {
	return checkRange("updates size", len(m.Updates), 0, MaxUpdatesBytes)
}

// Validate implements Message.
func (m *ReservationRequest) Validate() error {
	return checkRange("update size", len(m.Update), 0, MaxUpdatesBytes)
}

// Validate implements Message.
func (*ReservationReply) Validate() error { return nil }

// Validate implements Message.
func (*Unknown) Validate() error { return nil }
