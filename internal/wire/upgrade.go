package wire

// MaxUpdatesBytes bounds the updates of an UpdatesReply.
const MaxUpdatesBytes = 512 << 10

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
