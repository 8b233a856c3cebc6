package wire

const (
	// maxMarkCount is checkpoint.MarkCount.
	maxMarkCount = 64
	// MaxAgeCount bounds AgesReport.Rounds.
	MaxAgeCount = 258
)

func init() {
	register[MarksRequest](110)
	register[MarksReport](111)
	register[AgesRequest](130)
	register[AgesReport](131)
}

func (*MarksRequest) isControl() {}
func (*MarksReport) isControl()  {}
func (*AgesRequest) isControl()  {}
func (*AgesReport) isControl()   {}

// Validate implements Message.
func (*MarksRequest) Validate() error { return nil }

// Validate implements Message.
func (m *MarksReport) Validate() error {
	return checkRange("count of rounds", len(m.Rounds), 0, maxMarkCount)
}

// Validate implements Message.
func (*AgesRequest) Validate() error { return nil }

// Validate implements Message.
func (m *AgesReport) Validate() error {
	return checkRange("count of rounds", len(m.Rounds), 0, MaxAgeCount)
}
