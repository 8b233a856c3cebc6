package wire

// maxMarkCount is checkpoint.MarkCount.
const maxMarkCount = 64

func init() {
	register[MarksRequest](110)
	register[MarksReport](111)
}

func (*MarksRequest) isControl() {}
func (*MarksReport) isControl()  {}

// Validate implements Message.
func (*MarksRequest) Validate() error { return nil }

// Validate implements Message.
func (m *MarksReport) Validate() error {
	return checkRange("count of rounds", len(m.Rounds), 0, maxMarkCount)
}
